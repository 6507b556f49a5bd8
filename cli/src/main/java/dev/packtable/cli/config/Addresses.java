package dev.packtable.cli.config;

import dev.packtable.cluster.Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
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
