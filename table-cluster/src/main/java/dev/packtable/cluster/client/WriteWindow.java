package dev.packtable.cluster.client;

import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.runtime.Scheduler;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds a client's writes in flight to one metadata group, in inverse proportion to the leader's backlog. The queue of an overload thus
 * forms in the clients, where it delays neither Raft's messages nor reads, and where an expired write is known to have no effect.
 * Confined to the scheduler of the deadlines. See journal/metadata-overload.md.
 */
final class WriteWindow {
    private static final int MIN_SIZE = 4;
    private static final int MAX_SIZE = 128;

    /** The size of the window times the backlog. With up to 256 clients, the leader then refuses nothing. */
    private static final int SIZE_TIMES_BACKLOG = 4096;

    private final SequencedSet<Deadline> runningWrites = new LinkedHashSet<>();
    private final SequencedMap<Deadline, Runnable> waitingWrites = new LinkedHashMap<>();
    private double meanBacklog = (double) SIZE_TIMES_BACKLOG / MAX_SIZE;

    /** Fails with {@link UnavailableException} if too little of {@code deadline} is left before {@code write} can start. */
    <T> CompletableFuture<T> run(Deadline deadline, Supplier<CompletableFuture<T>> write) {
        return acquireSlot(deadline)
                .thenCompose(_ ->
                        Done.asFuture().thenCompose(_ -> write.get()).whenComplete((_, _) -> releaseSlot(deadline)));
    }

    /** {@code pendingWriteCount} is from the leader's response, and counts the writes of all clients. */
    void recordBacklog(int pendingWriteCount) {
        meanBacklog += (pendingWriteCount - meanBacklog) / 4;
    }

    private boolean hasFreeSlot() {
        return runningWrites.size() < Math.clamp((long) (SIZE_TIMES_BACKLOG / (1 + meanBacklog)), MIN_SIZE, MAX_SIZE);
    }

    private CompletableFuture<Done> acquireSlot(Deadline deadline) {
        if (waitingWrites.isEmpty() && hasFreeSlot()) {
            runningWrites.add(deadline);
            return Done.asFuture();
        }
        CompletableFuture<Done> acquired = new CompletableFuture<>();
        Scheduler scheduler = deadline.getScheduler();
        // A write that started just before its deadline would cost the leader as much, and end with an unknown outcome.
        Scheduler.Timer timer =
                scheduler.schedule(deadline.getCallTimeout().multipliedBy(7).dividedBy(8), deadline::cancel);
        deadline.setCancelAction(() -> {
            if (waitingWrites.remove(deadline) != null) {
                timer.cancel();
                acquired.completeExceptionally(runningWrites.getFirst().createPendingFailure());
            }
        });
        waitingWrites.put(deadline, () -> {
            timer.cancel();
            scheduler.execute(() -> acquired.complete(Done.DONE));
        });
        return acquired;
    }

    private void releaseSlot(Deadline deadline) {
        runningWrites.remove(deadline);
        while (!waitingWrites.isEmpty() && hasFreeSlot()) {
            runningWrites.add(waitingWrites.firstEntry().getKey());
            waitingWrites.pollFirstEntry().getValue().run();
        }
    }
}
