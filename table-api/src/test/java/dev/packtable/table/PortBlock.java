package dev.packtable.table;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/**
 * Consecutive loopback ports that no other test on this machine uses until {@link #close} or the JVM's exit, for servers
 * that cannot listen on port 0. They are below the ephemeral range, so no outgoing connection takes the port of a
 * stopped node. The lock is a listener on the port after the block, so it covers all processes that share the ports.
 */
public final class PortBlock implements AutoCloseable {
    public static final int PORT_COUNT = 99;

    private static final int FIRST_BASE_PORT = 22_000;
    private static final int BLOCK_COUNT = 107;
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    private final ServerSocket lock;

    private PortBlock(ServerSocket lock) {
        this.lock = lock;
    }

    public static PortBlock reserveAny() {
        return waitForBlock(() ->
                FIRST_BASE_PORT + (PORT_COUNT + 1) * ThreadLocalRandom.current().nextInt(BLOCK_COUNT));
    }

    /** Waits until the block at {@code basePort} is free, for a test whose stored data contains addresses. */
    public static PortBlock reserveAt(int basePort) {
        return waitForBlock(() -> basePort);
    }

    private static PortBlock waitForBlock(IntSupplier basePorts) {
        return await("a free block of ports")
                .atMost(TIMEOUT)
                .pollDelay(Duration.ZERO)
                .pollInSameThread()
                .dontCatchUncaughtExceptions()
                .until(() -> tryReserve(basePorts.getAsInt()), Optional::isPresent)
                .orElseThrow();
    }

    /** Probes each port too, since other programs and the nodes of a killed test hold no lock. */
    static Optional<PortBlock> tryReserve(int basePort) {
        PortBlock block;
        try {
            block = new PortBlock(listenOn(basePort + PORT_COUNT));
        } catch (IOException _) {
            return Optional.empty();
        }
        if (IntStream.range(basePort, basePort + PORT_COUNT).allMatch(PortBlock::isFree)) {
            return Optional.of(block);
        }
        block.close();
        return Optional.empty();
    }

    private static boolean isFree(int port) {
        try (var _ = listenOn(port)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    static ServerSocket listenOn(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }

    public int getBasePort() {
        return getPort(0);
    }

    public int getPort(int index) {
        return lock.getLocalPort() - PORT_COUNT + Objects.checkIndex(index, PORT_COUNT);
    }

    @Override
    public void close() {
        try {
            lock.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
