package dev.packtable.cluster.runtime;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/** Splits work into bounded requests. */
public final class Batches {
    /** Small enough that one request delays others on its connection by about a millisecond. */
    private static final int MAX_BATCH_BYTES = 1 << 20;

    private Batches() {}

    /** Returns views of {@code items}. A batch ends at {@code maxCount} items, or once it has reached 1 MiB. */
    public static <T> List<List<T>> split(List<T> items, int maxCount, ToIntFunction<T> sizeFunction) {
        List<List<T>> batches = new ArrayList<>();
        int start = 0;
        long sizeBytes = 0;
        for (int end = 1; end <= items.size(); end++) {
            sizeBytes += sizeFunction.applyAsInt(items.get(end - 1));
            if (end == items.size() || end - start == maxCount || sizeBytes >= MAX_BATCH_BYTES) {
                batches.add(items.subList(start, end));
                start = end;
                sizeBytes = 0;
            }
        }
        return batches;
    }

    /** Runs {@code action} for one item after another, and stops at the first failure. */
    public static <T> CompletableFuture<Done> runSequentially(
            Collection<T> items, Executor executor, Function<T, CompletableFuture<Done>> action) {
        CompletableFuture<Done> previous = Done.asFuture();
        for (T item : items) {
            previous = previous.thenComposeAsync(_ -> action.apply(item), executor);
        }
        return previous;
    }
}
