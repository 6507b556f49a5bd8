package dev.packtable.bench.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** The Zipf distribution of exponent 1 over ranks that start at 0. Immutable. */
public final class ZipfDistribution {
    private final double[] cumulativeWeights;

    public ZipfDistribution(int rankCount) {
        cumulativeWeights = new double[rankCount];
        Arrays.setAll(cumulativeWeights, rank -> 1.0 / (rank + 1) + (rank == 0 ? 0 : cumulativeWeights[rank - 1]));
    }

    public int pickRank(RandomGenerator random) {
        int index = Arrays.binarySearch(
                cumulativeWeights, random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]));
        return index < 0 ? -index - 1 : index;
    }
}
