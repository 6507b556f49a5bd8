package dev.packtable.cli.config;

import dev.packtable.cluster.Address;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.net.UnknownHostException;

/** Resolves listen addresses. */
final class Addresses {
    private Addresses() {}

    static InetSocketAddress resolve(Address address) {
        try {
            return new InetSocketAddress(InetAddress.getAllByName(address.host())[0], address.port());
        } catch (UnknownHostException e) {
            throw new IllegalArgumentException("cannot resolve the host of listen address " + address, e);
        }
    }

    /** Returns the IP address of {@code listener}, or for a wildcard the one from which this machine reaches {@code remote}. */
    static String findLocalHost(Address listener, Address remote) {
        InetAddress local = resolve(listener).getAddress();
        if (!local.isAnyLocalAddress()) {
            return local.getHostAddress();
        }
        // Connecting a UDP socket selects a route, and sends nothing.
        try (DatagramSocket socket = new DatagramSocket()) {
            socket.connect(new InetSocketAddress(remote.host(), remote.port()));
            return socket.getLocalAddress().getHostAddress();
        } catch (SocketException e) {
            throw new UncheckedIOException("cannot find this machine's route to " + remote + "; set advertise", e);
        }
    }

    /** Returns {@code address}, with this machine's name in place of a wildcard. */
    static String describeListener(Address address) {
        try {
            return resolve(address).getAddress().isAnyLocalAddress()
                    ? InetAddress.getLocalHost().getHostName() + ":" + address.port()
                    : address.toString();
        } catch (UnknownHostException _) {
            return address.toString();
        }
    }
}
