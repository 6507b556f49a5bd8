package dev.packtable.store.simulation;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The only source of randomness in a simulation run. */
final class SeededRandom implements RandomGenerator {
    private final SplittableRandom source;

    SeededRandom(long seed) {
        source = new SplittableRandom(seed);
    }

    @Override
    public long nextLong() {
        return source.nextLong();
    }

    boolean nextBoolean(double probability) {
        return nextDouble() < probability;
    }

    /** Returns a value from {@code min} to {@code max}, inclusive, with each order of magnitude equally likely. */
    int nextLogUniform(int min, int max) {
        return Math.clamp((long) (min * StrictMath.pow((max + 1.0) / min, nextDouble())), min, max);
    }

    Duration nextDuration(int minMillis, int maxMillis) {
        return Duration.ofMillis(nextLogUniform(minMillis, maxMillis));
    }

    <T> T selectOne(List<T> items) {
        return items.get(nextInt(items.size()));
    }

    /** Prefers the end of {@code items}. */
    <T> T selectRecent(List<T> items) {
        return items.get(items.size() - nextLogUniform(1, items.size()));
    }

    <T> List<T> selectSubset(Collection<T> items, double probability) {
        return items.stream().filter(_ -> nextBoolean(probability)).toList();
    }
}
