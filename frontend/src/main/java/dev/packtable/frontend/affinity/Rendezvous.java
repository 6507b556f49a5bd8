package dev.packtable.frontend.affinity;

import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;

/** Ranks front ends for a pool, so that all agree, and one that joins or leaves changes only its own share of the pools. */
final class Rendezvous {
    private Rendezvous() {}

    /** Returns the seed of the front end at {@code address}, which a restart keeps. */
    static long computeSeed(String address) {
        return mix(address.hashCode());
    }

    /** Returns the {@code count} elements of {@code candidates} that rank first for {@code poolId}, in that order. */
    static <T> List<T> selectFirst(List<T> candidates, ToLongFunction<T> seedReader, long poolId, int count) {
        Comparator<T> byScore = Comparator.comparingLong(candidate -> mix(seedReader.applyAsLong(candidate) ^ poolId));
        return candidates.stream().sorted(byScore).limit(count).toList();
    }

    private static long mix(long value) {
        return new SplittableRandom(value).nextLong();
    }
}
