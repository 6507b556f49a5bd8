package dev.packtable.frontend.http;

import static java.util.Objects.requireNonNull;

import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * The new connections of one event loop, before their handshakes. Only that loop may use it. It starts a few per iteration,
 * so that under overload a client waits once, here, and not at each message of its connection. Client addresses take turns,
 * since nothing else tells clients apart yet. See journal/load-shedding.md.
 */
final class ConnectionQueue {
    static final int STARTS_PER_ITERATION = 4;

    private final Executor nextIteration;
    private final LinkedHashMap<InetAddress, Queue<BooleanSupplier>> startersByAddress = new LinkedHashMap<>();
    private boolean isScheduled;
    private int queuedCount;

    /** {@code nextIteration} runs a task after the loop has served its sockets again. */
    ConnectionQueue(Executor nextIteration) {
        this.nextIteration = nextIteration;
    }

    /** {@code starter} returns false if it has closed the connection instead, which takes little time. */
    void addConnection(InetAddress clientAddress, BooleanSupplier starter) {
        startersByAddress
                .computeIfAbsent(clientAddress, _ -> new ArrayDeque<>())
                .add(starter);
        queuedCount++;
        if (!isScheduled) {
            startConnections(1);
        }
    }

    int getQueuedCount() {
        return queuedCount;
    }

    private void startConnections(int maxCount) {
        int startedCount = 0;
        while (startedCount < maxCount && !startersByAddress.isEmpty()) {
            Map.Entry<InetAddress, Queue<BooleanSupplier>> next = requireNonNull(startersByAddress.pollFirstEntry());
            BooleanSupplier starter = next.getValue().remove();
            queuedCount--;
            if (!next.getValue().isEmpty()) {
                startersByAddress.put(next.getKey(), next.getValue());
            }
            startedCount += starter.getAsBoolean() ? 1 : 0;
        }
        isScheduled = startedCount == maxCount;
        if (isScheduled) {
            nextIteration.execute(() -> startConnections(STARTS_PER_ITERATION));
        }
    }
}
