package dev.packtable.store.support;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.runtime.InlineRuntime;
import dev.packtable.store.runtime.Threshold;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScratchSpaceTest {
    private static final int MAX_HEAP_BYTES = Threshold.HEAP_ARRAY_BYTES.getDefaultValue();

    private ScratchSpace scratch;

    @BeforeEach
    void createScratchSpace(@TempDir Path directory) {
        scratch = new ScratchSpace(directory, new InlineRuntime());
    }

    @Test
    void onlyAnArrayAboveTheThresholdIsAFile() {
        for (int excess = 0; excess <= 1; excess++) {
            assertThat(scratch.allocateBytes(MAX_HEAP_BYTES + excess).isDirect())
                    .isEqualTo(excess > 0);
            assertThat(scratch.allocateInts(MAX_HEAP_BYTES / Integer.BYTES + excess)
                            .isDirect())
                    .isEqualTo(excess > 0);
            assertThat(scratch.allocateLongs(MAX_HEAP_BYTES / Long.BYTES + excess)
                            .isDirect())
                    .isEqualTo(excess > 0);
        }
    }

    @Test
    void unreachableFileIsCollectedOnceAQuarterOfTheHeapHasBeenMapped() {
        int fileBytes = 32 << 20;
        List<ByteBuffer> strongReferences = new ArrayList<>(List.of(scratch.allocateBytes(fileBytes)));
        WeakReference<ByteBuffer> weakReference = new WeakReference<>(strongReferences.getFirst());
        // This promotes the buffer, so that no young collection clears weakReference.
        System.gc();
        strongReferences.clear();

        for (long mappedBytes = 0; mappedBytes < scratch.getRuntime().getHeapBytes() / 4; mappedBytes += fileBytes) {
            scratch.allocateBytes(fileBytes);
        }

        assertThat(weakReference.get()).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {10_000, 300_000})
    void sortsTheElementsBelowTheLimit(int capacity) {
        long[] expected = new Random(capacity).longs(capacity - 1).toArray();
        LongBuffer array = scratch.allocateLongs(capacity).put(expected).flip();

        scratch.sortLongs(array);

        long[] actual = new long[expected.length];
        array.get(actual);
        Arrays.sort(expected);
        assertThat(actual).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3, 4, 300_000})
    void fullMapFindsExactlyItsKeys(int capacity) {
        ScratchIntMap map = new ScratchIntMap(scratch, capacity);
        IntStream.range(0, capacity).forEach(index -> map.put(-2 * index, index));

        assertThat(IntStream.range(0, capacity).filter(index -> map.getOrDefault(-2 * index, -1) != index))
                .isEmpty();
        assertThat(map.getOrDefault(-1, 7)).isEqualTo(7);
        assertThat(map.getOrDefault(-2 * capacity, 7)).isEqualTo(7);
    }
}
