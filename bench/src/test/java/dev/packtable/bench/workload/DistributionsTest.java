package dev.packtable.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.SplittableRandom;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DistributionsTest {
    @Test
    void packSizesHaveAMedianOf2KibAndAP99Of64Kib() {
        int[] sizes = drawSorted(TaskWriter::pickPackBytes);

        assertThat(sizes[50_000]).isCloseTo(2 << 10, withinPercentage(3));
        assertThat(sizes[99_000]).isCloseTo(64 << 10, withinPercentage(5));
    }

    @Test
    void distancesAreLogUniformFrom1To1000() {
        int[] distances = drawSorted(SharedBranch::pickCommitsBehind);

        assertThat(distances).startsWith(1).endsWith(1000);
        assertThat(distances[66_667]).isCloseTo(100, withinPercentage(5));
    }

    @Test
    void ranksAreInverselyProportional() {
        int[] ranks = drawSorted(new ZipfDistribution(3)::pickRank);

        assertThat(IntStream.of(ranks).filter(rank -> rank == 0).count()).isCloseTo(54_545, withinPercentage(2));
        assertThat(IntStream.of(ranks).filter(rank -> rank == 2).count()).isCloseTo(18_182, withinPercentage(2));
    }

    private static int[] drawSorted(ToIntFunction<RandomGenerator> distribution) {
        RandomGenerator random = new SplittableRandom(1);
        return IntStream.generate(() -> distribution.applyAsInt(random))
                .limit(100_000)
                .sorted()
                .toArray();
    }
}
