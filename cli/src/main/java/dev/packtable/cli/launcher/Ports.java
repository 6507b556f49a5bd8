package dev.packtable.cli.launcher;

import dev.packtable.cli.support.CommandException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Assigns and probes loopback ports. */
final class Ports {
    static final int PORTS_PER_NODE = 4;
    static final int DEFAULT_BASE_PORT = 7400;
    private static final int MAX_PORT = 65535;

    private Ports() {}

    /** Returns {@code requestedPort} if {@code nodeCount} nodes fit there or, if it is null, the first port where they do. */
    static int selectBasePort(@Nullable Integer requestedPort, int nodeCount) {
        int basePort = requestedPort == null ? DEFAULT_BASE_PORT : requestedPort;
        while (basePort > 0 && basePort + (long) nodeCount * PORTS_PER_NODE - 1 <= MAX_PORT) {
            OptionalInt usedPort = IntStream.iterate(basePort, port -> port + PORTS_PER_NODE)
                    .limit(nodeCount)
                    .filter(port -> !areNodePortsFree(port))
                    .findFirst();
            if (usedPort.isEmpty()) {
                return basePort;
            } else if (requestedPort != null) {
                throw new CommandException(describeConflict(usedPort.getAsInt()) + "; choose another --base-port");
            }
            basePort = usedPort.getAsInt() + PORTS_PER_NODE;
        }
        throw new CommandException(
                nodeCount + " nodes from base port " + basePort + " do not fit in ports 1 to " + MAX_PORT);
    }

    /** Probes the two ports that a node listens on. Its other two are reserved. */
    static boolean areNodePortsFree(int firstPort) {
        return isFree(firstPort) && isFree(firstPort + 1);
    }

    static String describeConflict(int firstPort) {
        return "port " + firstPort + " or " + (firstPort + 1) + " is in use";
    }

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.ofLiteral(LocalNode.HOST))) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
