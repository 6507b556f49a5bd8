package dev.packtable.frontend.http;

import static java.util.Objects.requireNonNull;

import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The new connections of one event loop, before their handshakes. Only that loop may use it. It starts a few per iteration,
 * so that under overload a client waits once, here, and not at each message of its connection. Client addresses take turns,
 * since nothing else tells clients apart yet. See journal/load-shedding.md.
 */
final class ConnectionQueue {
    static final int STARTS_PER_ITERATION = 4;

    /** An address with this many queued connections starts one per iteration, while another address has started any recently. */
    static final int MIN_FLOOD_COUNT = 16;

    /** "Recently" is within this many starts. */
    static final int MAX_EXCLUSIVE_START_COUNT = 4_096;

    private final Executor nextIteration;
    private final LinkedHashMap<InetAddress, Queue<BooleanSupplier>> startersByAddress = new LinkedHashMap<>();
    private boolean isScheduled;
    private @Nullable InetAddress lastAddress;
    private int remainingSharedStartCount;

    /** {@code nextIteration} runs a task after the loop has served its sockets again. */
    ConnectionQueue(Executor nextIteration) {
        this.nextIteration = nextIteration;
    }

    /** {@code starter} returns false if it has closed the connection instead, which takes little time. */
    void addConnection(InetAddress clientAddress, BooleanSupplier starter) {
        startersByAddress
                .computeIfAbsent(clientAddress, _ -> new ArrayDeque<>())
                .add(starter);
        if (!isScheduled) {
            startConnections(1);
        }
    }

    int getQueuedCount(InetAddress clientAddress) {
        Queue<BooleanSupplier> starters = startersByAddress.get(clientAddress);
        return starters == null ? 0 : starters.size();
    }

    private void startConnections(int maxCount) {
        int startedCount = 0;
        while (startedCount < maxCount && !startersByAddress.isEmpty()) {
            Map.Entry<InetAddress, Queue<BooleanSupplier>> next = requireNonNull(startersByAddress.pollFirstEntry());
            BooleanSupplier starter = next.getValue().remove();
            if (!next.getValue().isEmpty()) {
                startersByAddress.put(next.getKey(), next.getValue());
            }
            if (starter.getAsBoolean()) {
                boolean isShared = recordStart(next.getKey());
                startedCount = isShared && next.getValue().size() >= MIN_FLOOD_COUNT ? maxCount : startedCount + 1;
            }
        }
        isScheduled = startedCount == maxCount;
        if (isScheduled) {
            nextIteration.execute(() -> startConnections(STARTS_PER_ITERATION));
        }
    }

    /** Returns whether another address has started a connection recently. */
    private boolean recordStart(InetAddress address) {
        boolean isOtherAddress = lastAddress != null && !lastAddress.equals(address);
        remainingSharedStartCount =
                isOtherAddress ? MAX_EXCLUSIVE_START_COUNT : Math.max(0, remainingSharedStartCount - 1);
        lastAddress = address;
        return remainingSharedStartCount > 0;
    }
}
