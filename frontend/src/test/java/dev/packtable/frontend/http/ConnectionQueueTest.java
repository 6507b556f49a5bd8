package dev.packtable.frontend.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

final class ConnectionQueueTest {
    private final Queue<Runnable> iterations = new ArrayDeque<>();
    private final ConnectionQueue queue = new ConnectionQueue(iterations::add);
    private final List<String> started = new ArrayList<>();

    @Test
    void startsAFewPerIterationAndAlternatesBetweenAddresses() {
        for (int i = 0; i < 100; i++) {
            addConnection("10.0.0.1", true);
        }
        addConnection("10.0.0.2", true);
        assertThat(started).hasSize(1);

        iterations.remove().run();

        assertThat(started).containsExactly("10.0.0.1", "10.0.0.1", "10.0.0.2", "10.0.0.1");
        while (!iterations.isEmpty()) {
            iterations.remove().run();
        }
        addConnection("10.0.0.3", true);
        assertThat(started).hasSize(102);
    }

    @Test
    void floodStartsOnePerIterationOnlyWhileAnotherAddressIsActive() {
        addConnection("10.0.0.2", true);
        for (int i = 0; i < 2 * ConnectionQueue.MAX_EXCLUSIVE_START_COUNT; i++) {
            addConnection("10.0.0.1", true);
        }
        assertThat(queue.getQueuedCount(InetAddress.ofLiteral("10.0.0.2"))).isZero();

        for (int i = 1; i <= ConnectionQueue.MAX_EXCLUSIVE_START_COUNT; i++) {
            iterations.remove().run();
            assertThat(started).hasSize(1 + i);
        }
        iterations.remove().run();

        assertThat(started)
                .hasSize(1 + ConnectionQueue.MAX_EXCLUSIVE_START_COUNT + ConnectionQueue.STARTS_PER_ITERATION);
    }

    @Test
    void closesAnyNumberOfRefusedConnectionsInOneIteration() {
        addConnection("10.0.0.1", true);
        for (int i = 0; i < 100; i++) {
            addConnection("10.0.0.1", false);
        }

        iterations.remove().run();

        assertThat(started).hasSize(101);
    }

    private void addConnection(String address, boolean isAdmitted) {
        queue.addConnection(InetAddress.ofLiteral(address), () -> started.add(address) && isAdmitted);
    }
}
