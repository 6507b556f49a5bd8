package dev.packtable.store.simulation;

import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.Threshold;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Counts the paths, thresholds, faults and outcomes that runs have reached. */
final class Coverage {
    private final Map<Object, Long> counts = new HashMap<>();

    /** The outcomes that show that the workload reaches each check of the model. */
    enum Outcome {
        PUSH_APPLIED,
        PUSH_FROM_SOURCE_APPLIED,
        PUSH_REJECTED,
        PUSH_OF_FOREIGN_OBJECTS_REJECTED,
        FETCH_SERVED,
        FETCH_OF_FOREIGN_OBJECTS_REFUSED,
        STATIC_PACK_SERVED,
        STATIC_PACK_SERVED_AFTER_DETACH,
        POOL_PACK_SERVED,
        QUARANTINE_READ,
        SHA_256_FETCH_SERVED,
        REPOSITORY_FORKED,
        REPOSITORY_RENAMED,
        REPOSITORY_DELETED,
        REPOSITORY_DETACHED,
        REPOSITORY_RESTORED,
        REPOSITORY_PURGED,
        REF_RESTORED,
        NAME_TAKEN,
        GRANT_OF_EARLIER_REPOSITORY_REFUSED,
        OBJECTS_COLLECTED,
        POOL_VERIFIED,
        APPLIED_AFTER_UNKNOWN_OUTCOME
    }

    /** One side of a call to {@link StoreRuntime#exceeds}. */
    record Comparison(Threshold threshold, boolean isExceeded) {
        @Override
        public String toString() {
            return threshold + (isExceeded ? " exceeded" : " not exceeded");
        }
    }

    void recordHit(Object key) {
        counts.merge(key, 1L, Long::sum);
    }

    synchronized void addAll(Coverage other) {
        other.counts.forEach((key, count) -> counts.merge(key, count, Long::sum));
    }

    /** A threshold that the store compares with needs both sides. Any other only needs to be read. */
    List<Object> listMissing() {
        Stream<Comparison> comparisons = counts.keySet().stream()
                .flatMap(key -> key instanceof Comparison(Threshold threshold, boolean isExceeded)
                        ? Stream.of(new Comparison(threshold, !isExceeded))
                        : Stream.empty());
        return Stream.of(RarePath.values(), Threshold.values(), Fault.values(), Outcome.values(), comparisons.toArray())
                .flatMap(Arrays::stream)
                .filter(key -> !counts.containsKey(key))
                .toList();
    }

    String formatReport() {
        return counts.entrySet().stream()
                .map(entry -> "%-11s %-50s %,14d"
                        .formatted(entry.getKey().getClass().getSimpleName(), entry.getKey(), entry.getValue()))
                .sorted()
                .collect(Collectors.joining("\n"));
    }
}
