package dev.packtable.cluster.client;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.proto.Status;
import dev.packtable.cluster.rpc.RpcException;
import dev.packtable.cluster.runtime.Batches;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Routes items to their tablets, and runs an operation on bounded batches of them, a few at a time. Each batch has its
 * own deadline, so the number of items is unlimited.
 */
final class BatchRunner<T> {
    private static final int MAX_CONCURRENT_BATCHES = 8;

    /** What to do with the items of one kind of call. */
    record Operation<T>(
            Function<T, ByteString> keyFunction,
            ToIntFunction<T> sizeFunction,
            int maxBatchSize,
            BiFunction<Attempt, List<T>, CompletableFuture<Done>> action) {}

    /** {@code deadline} is null until the batch first runs. */
    private record PendingBatch<T>(
            Tablet tablet, List<T> items, @Nullable Deadline deadline) {}

    private final ClusterConnection cluster;
    private final Scheduler scheduler;
    private final Operation<T> operation;
    private final Deque<PendingBatch<T>> pendingBatches = new ArrayDeque<>();
    private final CompletableFuture<Done> result = new CompletableFuture<>();
    private int runningCount;

    private BatchRunner(ClusterConnection cluster, Scheduler scheduler, Operation<T> operation) {
        this.cluster = cluster;
        this.scheduler = scheduler;
        this.operation = operation;
    }

    static <T> CompletableFuture<Done> run(
            ClusterConnection cluster, Scheduler scheduler, List<T> items, Operation<T> operation) {
        if (items.isEmpty()) {
            return Done.asFuture();
        }
        return cluster.awaitMap(cluster.startDeadline(scheduler)).thenCompose(_ -> {
            BatchRunner<T> runner = new BatchRunner<>(cluster, scheduler, operation);
            runner.route(items, operation.maxBatchSize(), null);
            runner.startBatches();
            return runner.result;
        });
    }

    /** Puts the batches first in the queue, because those of a retry are already spending their deadline. */
    private void route(List<T> items, int maxBatchSize, @Nullable Deadline deadline) {
        cluster.getMap().groupByTablet(items, operation.keyFunction()).forEach((tablet, tabletItems) -> {
            for (List<T> batch : Batches.split(tabletItems, maxBatchSize, operation.sizeFunction())
                    .reversed()) {
                pendingBatches.addFirst(new PendingBatch<>(tablet, batch, deadline));
            }
        });
    }

    private void startBatches() {
        while (runningCount < MAX_CONCURRENT_BATCHES && !pendingBatches.isEmpty() && !result.isDone()) {
            PendingBatch<T> batch = pendingBatches.remove();
            Attempt attempt = new Attempt(
                    cluster,
                    batch.tablet(),
                    batch.deadline() == null ? cluster.startDeadline(scheduler) : batch.deadline());
            if (attempt.isTabletCurrent()) {
                runningCount++;
                scheduler.onCompletion(
                        operation.action().apply(attempt, batch.items()),
                        _ -> finishBatch(),
                        failure -> handleFailure(attempt, batch.items(), failure));
            } else {
                route(batch.items(), batch.items().size(), batch.deadline());
            }
        }
        if (runningCount == 0) {
            result.complete(Done.DONE);
        }
    }

    private void finishBatch() {
        runningCount--;
        startBatches();
    }

    private void handleFailure(Attempt attempt, List<T> items, Throwable failure) {
        Deadline deadline = attempt.deadline();
        if (!(failure instanceof RpcException refusal)) {
            result.completeExceptionally(failure);
        } else if (refusal.getStatus() == Status.TOO_LARGE && items.size() == 1) {
            result.completeExceptionally(
                    new IllegalArgumentException("one row is too large to read: " + failure.getMessage()));
        } else if (refusal.getStatus() == Status.TOO_LARGE) {
            route(items, Math.ceilDiv(items.size(), 4), null);
            finishBatch();
        } else if (deadline.isExpired()) {
            result.completeExceptionally(
                    deadline.createFailure(attempt.tablet(), String.valueOf(failure.getMessage())));
        } else {
            scheduler.schedule(attempt.isTabletCurrent() ? deadline.getRetryDelay() : Duration.ZERO, () -> {
                route(items, items.size(), deadline);
                finishBatch();
            });
        }
    }
}
