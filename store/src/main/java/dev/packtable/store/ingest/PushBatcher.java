package dev.packtable.store.ingest;

import dev.packtable.store.RequestContext;
import dev.packtable.store.RequestCpu;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.index.ObjectIndex;
import dev.packtable.store.pool.PoolSnapshot;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.UnavailableException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Group commit. Thread-safe. A process runs a few writers per pool at once, each a lone push or a {@link PushBatch}. Further pushes
 * gather in a batch until a writer ends and the {@link CommitPacer} allows the next, so slow storage gets larger writes and not more.
 * See journal/group-commit.md.
 */
final class PushBatcher {
    /** A batch is overdue after this wait, since the running writers may be waiting for a failed node that it does not need. */
    private static final long MAX_GATHER_NANOS = CommitPacer.MAX_INTERVAL.toNanos();

    /** New pushes are refused while a full batch has waited for longer. */
    private static final Duration MAX_BACKLOG_AGE = Duration.ofSeconds(1);

    /** Outlasts a leader election. */
    private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(10);

    private static final int MAX_PAYLOAD_BYTES = 1 << 20;
    private static final int MAX_UNRESERVED_BYTES = 48 << 10;
    private static final int MAX_OBJECT_COUNT = ObjectIndex.BATCH_SIZE;

    /** Leaves space for the segment's record. */
    private static final int MAX_WRITE_BYTES = MetadataTable.MAX_WRITE_BYTES / 4;

    /** Exists while its pool has a writer or a waiting batch. Guarded by the batcher. */
    private static final class PoolQueue {
        final Deque<WaitingBatch> waiting = new ArrayDeque<>();
        int writerCount;
        boolean hasRecentCompetitor;
    }

    /** Guarded by the batcher. */
    private final class WaitingBatch {
        final List<BatchedPush> pushes = new ArrayList<>();
        final long creationNanos = runtime.getMonotonicNanos();
        CompletableFuture<Boolean> wakeUpSignal = new CompletableFuture<>();
        long payloadBytes;
        long objectCount;
        long writeBytes;
        boolean isFull;

        boolean tryAddPush(BatchedPush push) {
            if (!pushes.isEmpty()) {
                if (!push.hasSameControl(pushes.getFirst())) {
                    return false;
                }
                isFull |= runtime.exceeds(Threshold.BATCH_PUSH_COUNT, pushes.size() + 1L)
                        || payloadBytes + push.entries.getPayloadBytes() > MAX_PAYLOAD_BYTES
                        || objectCount + push.ids.size() > MAX_OBJECT_COUNT
                        || writeBytes + push.writeBytes > MAX_WRITE_BYTES;
                if (isFull) {
                    return false;
                }
            }
            payloadBytes += push.entries.getPayloadBytes();
            objectCount += push.ids.size();
            writeBytes += push.writeBytes;
            boolean hadGathered = hasGathered();
            pushes.add(push);
            if (!hadGathered && hasGathered()) {
                wakeUpSignal.complete(true);
            }
            return true;
        }

        /** A larger batch would save little more per push, and its clients would compute in bursts with idle cores between. */
        boolean hasGathered() {
            return runtime.exceeds(Threshold.WAITING_PUSH_COUNT, pushes.size());
        }

        long getAgeNanos() {
            return runtime.getMonotonicNanos() - creationNanos;
        }
    }

    private final StoreServices services;
    private final StoreRuntime runtime;
    private final CommitPacer pacer;
    private final PushBacklog backlog;
    private final Map<PoolId, PoolQueue> queues = new HashMap<>();

    PushBatcher(StoreServices services, CommitPacer pacer) {
        this.services = services;
        this.pacer = pacer;
        runtime = services.runtime();
        backlog = new PushBacklog(runtime::getMonotonicNanos);
    }

    /** Throws {@link UnavailableException} if pushes into {@code pool} arrive faster than storage serves them. */
    PushBacklog.Permit admitPush(PoolId pool, long objectCount) {
        checkWaitingBatches(pool);
        if (runtime.exceeds(Threshold.SMALL_SEGMENT_OBJECT_COUNT, objectCount)) {
            // A large push waits for storage for long even if that is idle.
            return () -> {};
        }
        return backlog.tryAdmitPush(pool, RequestContext.getStorageWaitReader())
                .orElseThrow(() -> createRefusal(PushBacklog.INTERVAL));
    }

    private synchronized void checkWaitingBatches(PoolId pool) {
        PoolQueue queue = queues.get(pool);
        if (queue != null
                && queue.waiting.stream()
                        .anyMatch(batch -> batch.isFull && batch.getAgeNanos() > MAX_BACKLOG_AGE.toNanos())) {
            throw createRefusal(MAX_BACKLOG_AGE);
        }
    }

    /** Runs {@code writer} on this thread, unless it would have to wait. */
    <T> Optional<T> tryRunAlone(PoolSnapshot snapshot, Supplier<T> writer) {
        PoolId pool = snapshot.id();
        synchronized (this) {
            PoolQueue queue = queues.get(pool);
            if ((queue != null && (!queue.waiting.isEmpty() || !hasCapacity(queue.writerCount)))
                    || pacer.computeDelayNanos(snapshot) > 0) {
                return Optional.empty();
            }
            startWriter(pool);
        }
        try {
            return Optional.of(writer.get());
        } finally {
            finishWriter(pool);
        }
    }

    /** Returns when the batch of {@code push} has ended, even if the caller is interrupted. Throws what that batch threw. */
    BatchedPush.Outcome commitInBatch(BatchedPush push) {
        PoolId pool = push.loader.getPoolId();
        // The task has the priority of this request but not its context, so no client's disconnection cancels it.
        addPush(pool, push).ifPresent(batch -> runtime.startIoTask(() -> runBatch(pool, batch)));
        if (push.entries.getPayloadBytes() <= MAX_UNRESERVED_BYTES) {
            RequestContext.startCommitWait();
        }
        RequestCpu.callWithoutCpuPermit(() -> RequestContext.callAsRoundTrip(() -> {
            Tasks.join(runtime, push.result);
            return true;
        }));
        BatchedPush.Result result = Tasks.getResult(runtime, push.result);
        for (int count = 1; count < result.roundTripCount(); count++) {
            RequestContext.callAsRoundTrip(() -> true);
        }
        return result.outcome();
    }

    /** Returns the batch of {@code push} if that is new. */
    private synchronized Optional<WaitingBatch> addPush(PoolId pool, BatchedPush push) {
        PoolQueue queue = getQueue(pool);
        for (WaitingBatch batch : queue.waiting.reversed()) {
            if (batch.tryAddPush(push)) {
                return Optional.empty();
            }
        }
        WaitingBatch batch = new WaitingBatch();
        var _ = batch.tryAddPush(push);
        queue.waiting.add(batch);
        onQueueChange(pool, queue);
        return Optional.of(batch);
    }

    private void runBatch(PoolId pool, WaitingBatch batch) {
        if (!awaitStart(pool, batch)) {
            UnavailableException refusal = createRefusal(QUEUE_TIMEOUT);
            batch.pushes.forEach(push -> push.result.completeExceptionally(refusal));
            return;
        }
        boolean expectsCompetitor;
        synchronized (this) {
            expectsCompetitor = getQueue(pool).hasRecentCompetitor;
        }
        boolean hasCompetitor = new PushBatch(services, pacer, batch.pushes).run(expectsCompetitor);
        synchronized (this) {
            getQueue(pool).hasRecentCompetitor = hasCompetitor;
            finishWriter(pool);
        }
    }

    /** Removes {@code batch} from its queue, and returns whether it has become a writer. */
    private boolean awaitStart(PoolId pool, WaitingBatch batch) {
        while (true) {
            CompletableFuture<Boolean> signal = new CompletableFuture<>();
            long waitNanos;
            synchronized (this) {
                PoolQueue queue = getQueue(pool);
                long delayNanos = computeDelayNanos(queue, batch);
                waitNanos = Math.min(delayNanos, QUEUE_TIMEOUT.toNanos() - batch.getAgeNanos());
                if (waitNanos <= 0) {
                    queue.waiting.remove(batch);
                    if (delayNanos <= 0) {
                        startWriter(pool);
                    }
                    onQueueChange(pool, queue);
                    return delayNanos <= 0;
                }
                batch.wakeUpSignal = signal;
            }
            var _ = Tasks.join(runtime, signal, Duration.ofNanos(waitNanos));
        }
    }

    /** Returns the time until {@code batch} starts, if {@code queue} does not change meanwhile. */
    private long computeDelayNanos(PoolQueue queue, WaitingBatch batch) {
        if (!batch.equals(queue.waiting.getFirst())) {
            return Long.MAX_VALUE;
        }
        long overdueNanos = queue.waiting.size() > 1 ? 0 : MAX_GATHER_NANOS - batch.getAgeNanos();
        boolean mayStartInTurn = hasCapacity(batch.hasGathered() ? queue.writerCount / 4 : queue.writerCount);
        return Math.min(
                hasCapacity(queue.writerCount / 2) ? overdueNanos : Long.MAX_VALUE,
                mayStartInTurn
                        ? pacer.computeDelayNanos(batch.pushes.getLast().loader.getSnapshot())
                        : Long.MAX_VALUE);
    }

    private void startWriter(PoolId pool) {
        getQueue(pool).writerCount++;
        pacer.recordStart(pool);
    }

    private synchronized void finishWriter(PoolId pool) {
        PoolQueue queue = getQueue(pool);
        queue.writerCount--;
        onQueueChange(pool, queue);
    }

    private void onQueueChange(PoolId pool, PoolQueue queue) {
        if (!queue.waiting.isEmpty()) {
            queue.waiting.getFirst().wakeUpSignal.complete(true);
        } else if (queue.writerCount == 0) {
            queues.remove(pool);
        }
    }

    private PoolQueue getQueue(PoolId pool) {
        return queues.computeIfAbsent(pool, _ -> new PoolQueue());
    }

    private boolean hasCapacity(int writerCount) {
        return !runtime.exceeds(Threshold.POOL_WRITER_COUNT, writerCount + 1L);
    }

    private UnavailableException createRefusal(Duration waitTime) {
        runtime.getMetrics().counter("packtable.push.batch.refusals").increment();
        return new UnavailableException(
                "the pool is overloaded (pushes wait over " + waitTime.toSeconds() + " s for storage)");
    }
}
