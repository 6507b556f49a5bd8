package dev.packtable.store.ingest;

import dev.packtable.store.RequestContext;
import dev.packtable.store.RequestCpu;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.index.ObjectIndex;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.table.MetadataTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Supplier;

/**
 * Group commit. Thread-safe. A process runs a few writers per pool at once, each a lone push or a {@link PushBatch}. Further
 * pushes wait, and form the next batch when a writer ends or enough have gathered. See journal/group-commit.md.
 */
final class PushBatcher {
    /** A push starts a batch after this wait, so that the timeouts of an unavailable table do not add up. */
    private static final Duration MAX_QUEUE_TIME = Duration.ofMillis(200);

    private static final int MAX_PAYLOAD_BYTES = 1 << 20;
    private static final int MAX_UNRESERVED_BYTES = 48 << 10;
    private static final int MAX_OBJECT_COUNT = ObjectIndex.BATCH_SIZE;

    /** Leaves space for the segment's record. */
    private static final int MAX_WRITE_BYTES = MetadataTable.MAX_WRITE_BYTES / 4;

    /** Exists while its pool has a writer. Guarded by the batcher. */
    private static final class PoolQueue {
        final SequencedSet<BatchedPush> waiting = new LinkedHashSet<>();
        int writerCount;
    }

    private final StoreServices services;
    private final StoreRuntime runtime;
    private final Map<PoolId, PoolQueue> queues = new HashMap<>();

    PushBatcher(StoreServices services) {
        this.services = services;
        runtime = services.runtime();
    }

    /** Runs {@code writer} on this thread, unless {@code pool} has its limit of writers. */
    <T> Optional<T> tryRunAlone(PoolId pool, Supplier<T> writer) {
        synchronized (this) {
            PoolQueue queue = getQueue(pool);
            if (!hasCapacity(queue)) {
                return Optional.empty();
            }
            queue.writerCount++;
        }
        try {
            return Optional.of(writer.get());
        } finally {
            assignBatch(finishWriter(pool));
        }
    }

    /** Returns when the batch of {@code push} has ended, even if the caller is interrupted. Throws what that batch threw. */
    BatchedPush.Outcome commitInBatch(BatchedPush push) {
        PoolId pool = push.loader.getPoolId();
        List<BatchedPush> batch;
        synchronized (this) {
            PoolQueue queue = getQueue(pool);
            queue.waiting.add(push);
            batch = isBatchDue(queue) ? takeBatch(queue, queue.waiting.getFirst()) : List.of();
        }
        assignBatch(batch);

        if (push.entries.getPayloadBytes() <= MAX_UNRESERVED_BYTES) {
            RequestContext.startCommitWait();
        }
        RequestCpu.callWithoutCpuPermit(() -> RequestContext.callAsRoundTrip(() -> {
            if (!Tasks.join(runtime, push.turn, MAX_QUEUE_TIME)) {
                assignBatch(takeBatchIfWaiting(pool, push));
                Tasks.join(runtime, push.turn);
            }
            startBatch(pool, push.turn.resultNow());
            Tasks.join(runtime, push.result);
            return true;
        }));
        BatchedPush.Result result = Tasks.getResult(runtime, push.result);
        for (int count = 1; count < result.roundTripCount(); count++) {
            RequestContext.callAsRoundTrip(() -> true);
        }
        return result.outcome();
    }

    /** The oldest push starts its batch, so that the batch has that request's priority, and not that of the previous writer. */
    private static void assignBatch(List<BatchedPush> batch) {
        if (!batch.isEmpty()) {
            batch.getFirst().turn.complete(batch);
        }
    }

    /** The task does not inherit the request's context, so no client's disconnection cancels it. */
    private void startBatch(PoolId pool, List<BatchedPush> batch) {
        if (!batch.isEmpty()) {
            runtime.startIoTask(() -> {
                new PushBatch(services, batch).run();
                assignBatch(finishWriter(pool));
            });
        }
    }

    /** Returns the batch that replaces the writer, or an empty list. */
    private synchronized List<BatchedPush> finishWriter(PoolId pool) {
        PoolQueue queue = getQueue(pool);
        queue.writerCount--;
        if (!queue.waiting.isEmpty() && isBatchDue(queue)) {
            return takeBatch(queue, queue.waiting.getFirst());
        }
        if (queue.writerCount == 0) {
            queues.remove(pool);
        }
        return List.of();
    }

    private synchronized List<BatchedPush> takeBatchIfWaiting(PoolId pool, BatchedPush push) {
        PoolQueue queue = queues.get(pool);
        return queue != null && queue.waiting.contains(push) ? takeBatch(queue, push) : List.of();
    }

    private PoolQueue getQueue(PoolId pool) {
        return queues.computeIfAbsent(pool, _ -> new PoolQueue());
    }

    /** A larger batch would save little more per push, and each of its steps would take longer. */
    private boolean isBatchDue(PoolQueue queue) {
        return hasCapacity(queue) || runtime.exceeds(Threshold.WAITING_PUSH_COUNT, queue.waiting.size());
    }

    private boolean hasCapacity(PoolQueue queue) {
        return !runtime.exceeds(Threshold.POOL_WRITER_COUNT, queue.writerCount + 1L);
    }

    /** Removes {@code first} and the oldest pushes that fit with it from {@code queue}, and counts them as one writer. */
    private static List<BatchedPush> takeBatch(PoolQueue queue, BatchedPush first) {
        queue.writerCount++;
        queue.waiting.addFirst(first);
        List<BatchedPush> batch = new ArrayList<>();
        long payloadBytes = 0;
        long objectCount = 0;
        long writeBytes = 0;
        for (Iterator<BatchedPush> waiting = queue.waiting.iterator(); waiting.hasNext(); ) {
            BatchedPush push = waiting.next();
            if (push.hasSameControl(first)) {
                payloadBytes += push.entries.getPayloadBytes();
                objectCount += push.ids.size();
                writeBytes += push.writeBytes;
                if (!batch.isEmpty()
                        && (payloadBytes > MAX_PAYLOAD_BYTES
                                || objectCount > MAX_OBJECT_COUNT
                                || writeBytes > MAX_WRITE_BYTES)) {
                    break;
                }
                batch.add(push);
                waiting.remove();
            }
        }
        return batch;
    }
}
