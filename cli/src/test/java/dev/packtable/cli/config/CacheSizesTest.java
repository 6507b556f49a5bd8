package dev.packtable.cli.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.store.MemoryLayout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All sizes in the tables are in MiB. */
class CacheSizesTest {
    @ParameterizedTest
    @CsvSource({"1024, 512, 128, 17", "4096, 1228, 307, 1863", "4096, 4000, 1000, 0", "65536, 2048, 512, 4096"})
    void defaultFollowsMemoryAndHeap(long memory, long heap, long expectedOnHeap, long expectedOffHeap) {
        assertThat(toMebibytes(CacheSizes.computeDefault(new MemoryLayout(memory << 20, heap << 20))))
                .containsExactly(expectedOnHeap, expectedOffHeap);
    }

    @ParameterizedTest
    @CsvSource({"128, 1228, 32, 96", "2048, 1228, 307, 1741", "2048, 3328, 2048, 0", "2784, 1228, 920, 1863"})
    void dividesConfiguredSizeOn4GiB(long cacheSize, long heap, long expectedOnHeap, long expectedOffHeap) {
        assertThat(toMebibytes(
                        CacheSizes.divide(new ByteSize(cacheSize << 20), new MemoryLayout(4L << 30, heap << 20))))
                .containsExactly(expectedOnHeap, expectedOffHeap);
    }

    @ParameterizedTest
    @CsvSource({"512, 160", "1024, 512", "4096, 1228", "65536, 19660"})
    void heapFollowsMemoryLimit(long memory, long expectedHeap) {
        assertThat(MemoryLayout.forLimit(memory << 20).heapBytes()).isEqualTo(expectedHeap << 20);
    }

    @Test
    void refusesSizeThatDoesNotFit() {
        assertThatThrownBy(() -> CacheSizes.divide(new ByteSize(2785L << 20), new MemoryLayout(4L << 30, 1228 << 20)))
                .hasMessageContaining("is over three quarters of the");
    }

    private static long[] toMebibytes(CacheSizes sizes) {
        return new long[] {sizes.heapBytes() >> 20, sizes.offHeapBytes() >> 20};
    }
}
