package dev.packtable.cluster.node;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;

/** The latest samples of one latency, in nanoseconds. Not thread-safe. */
final class LatencyWindow {
    private static final int CAPACITY = 16;

    /** The newest is first. */
    private final Deque<Long> samples = new ArrayDeque<>();

    void add(long nanos) {
        samples.addFirst(nanos);
        if (samples.size() > CAPACITY) {
            samples.removeLast();
        }
    }

    /** Returns how many of the newest {@code sampleCount} samples exceed {@code limitNanos}. */
    long countAbove(long limitNanos, int sampleCount) {
        return samples.stream()
                .limit(sampleCount)
                .filter(nanos -> nanos > limitNanos)
                .count();
    }

    /** Returns the second highest sample, so that a single pause does not count. */
    OptionalLong findUpperNanos() {
        return samples.size() < 2
                ? OptionalLong.empty()
                : samples.stream()
                        .mapToLong(Long::longValue)
                        .sorted()
                        .skip(samples.size() - 2L)
                        .findFirst();
    }
}
