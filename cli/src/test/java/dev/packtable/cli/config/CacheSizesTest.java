package dev.packtable.cli.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All sizes in the tables are in MiB. */
class CacheSizesTest {
    @ParameterizedTest
    @CsvSource({"1024, 512, 128, 32", "4096, 1228, 307, 2292", "4096, 4000, 1000, 0", "65536, 2048, 512, 4096"})
    void defaultFollowsMemoryAndHeap(long memory, long heap, long expectedOnHeap, long expectedOffHeap) {
        assertThat(CacheSizes.computeDefault(memory << 20, heap << 20))
                .isEqualTo(new CacheSizes(expectedOnHeap << 20, expectedOffHeap << 20));
    }

    @ParameterizedTest
    @CsvSource({"128, 1228, 32, 96", "2048, 1228, 307, 1741", "2048, 3328, 1856, 192", "3213, 1228, 921, 2292"})
    void dividesConfiguredSizeOn4GiB(long cacheSize, long heap, long expectedOnHeap, long expectedOffHeap) {
        assertThat(CacheSizes.divide(new ByteSize(cacheSize << 20), 4L << 30, heap << 20))
                .isEqualTo(new CacheSizes(expectedOnHeap << 20, expectedOffHeap << 20));
    }

    @Test
    void refusesSizeThatDoesNotFit() {
        assertThatThrownBy(() -> CacheSizes.divide(new ByteSize(3214L << 20), 4L << 30, 1228 << 20))
                .hasMessageContaining("is over three quarters of the");
    }
}
