package dev.packtable.store.simulation;

import com.google.protobuf.ByteString;
import dev.packtable.table.Condition;
import dev.packtable.table.KeyRange;
import dev.packtable.table.Mutation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Holds conditional writes back until the last instant at which they can succeed: just before another write changes a
 * cell of their conditions. A write that lacks a condition is thus applied after the write that should have stopped it.
 */
final class HeldWrites {
    private record HeldWrite(ByteString partition, List<KeyRange> conditionRanges, Runnable action) {}

    private final Scheduler scheduler;
    private final List<HeldWrite> writes = new ArrayList<>();

    HeldWrites(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    <T> T holdWrite(ByteString partition, List<Condition> conditions, Supplier<T> write, Duration timeout) {
        CompletableFuture<T> result = new CompletableFuture<>();
        HeldWrite held = new HeldWrite(
                partition,
                conditions.stream().flatMap(HeldWrites::listRanges).toList(),
                () -> result.complete(write.get()));
        writes.add(held);
        try {
            scheduler.await(result, timeout);
        } finally {
            writes.remove(held);
        }
        return result.isDone() ? result.resultNow() : write.get();
    }

    /** Applies the first held write whose conditions {@code mutations} are about to affect. */
    void releaseConflicting(ByteString partition, List<Mutation> mutations) {
        writes.stream()
                .filter(held -> held.partition().equals(partition)
                        && held.conditionRanges().stream()
                                .anyMatch(range -> mutations.stream().anyMatch(mutation -> affects(mutation, range))))
                .findFirst()
                .ifPresent(held -> {
                    writes.remove(held);
                    held.action().run();
                });
    }

    private static boolean affects(Mutation mutation, KeyRange range) {
        return switch (mutation) {
            case Mutation.Put put -> range.contains(put.key());
            case Mutation.Increment increment -> range.contains(increment.key());
            case Mutation.PutInOutbox _ -> false;
            case Mutation.Delete delete -> delete.range().contains(range.start());
        };
    }

    private static Stream<KeyRange> listRanges(Condition condition) {
        return switch (condition) {
            case Condition.VersionEquals equals -> Stream.of(KeyRange.ofKey(equals.key()));
            case Condition.NoneNewer noneNewer -> Stream.of(noneNewer.range());
            case Condition.CounterAtMost counter -> Stream.of(KeyRange.ofKey(counter.key()));
            case Condition.SameGeneration _ -> Stream.empty();
        };
    }
}
