package dev.packtable.store.chunk;

import static dev.packtable.store.chunk.ChunkStore.MAX_CHUNK_BYTES;
import static dev.packtable.store.chunk.OffHeapPages.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.packtable.store.support.Codecs;
import dev.packtable.table.CellKey;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OffHeapChunkCacheTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, PAGE_BYTES - 1, PAGE_BYTES, PAGE_BYTES + 1, MAX_CHUNK_BYTES})
    void returnsExactBytes(int size) {
        try (OffHeapChunkCache cache = new OffHeapChunkCache(1 << 20)) {
            byte[] copy = new byte[size];
            assertThat(cache.tryRead(createAddress(1, size), copy)).isFalse();

            cache.add(createAddress(1, size), createChunk(1, size));

            assertThat(cache.tryRead(createAddress(1, size), copy)).isTrue();
            assertThat(copy).isEqualTo(createChunk(1, size));
        }
    }

    @Test
    void refusesChunkOfAnotherSizeThanItsAddress() {
        try (OffHeapChunkCache cache = new OffHeapChunkCache(1 << 20)) {
            cache.add(createAddress(1, 20), createChunk(1, 10));

            assertThat(cache.contains(createAddress(1, 20))).isFalse();
        }
    }

    @Test
    void keepsStablePartOfScanThatDoesNotFit() {
        byte[] chunk = new byte[100];
        try (OffHeapChunkCache cache = new OffHeapChunkCache(1_000L * PAGE_BYTES)) {
            for (int pass = 0; pass < 30; pass++) {
                int hitCount = 0;
                for (int i = 0; i < 3_000; i++) {
                    if (cache.tryRead(createAddress(i, chunk.length), chunk)) {
                        hitCount++;
                    } else {
                        cache.add(createAddress(i, chunk.length), chunk);
                    }
                }
                assertThat(hitCount).as("pass %d", pass).isBetween(pass == 0 ? 0 : 750, 1_000);
            }
        }
    }

    @Test
    void neverReturnsBytesOfAnotherChunkWhilePagesAreReused() throws Exception {
        List<byte[]> chunks = IntStream.range(0, 12)
                .mapToObj(i -> createChunk(i, 1 + i * 9_001))
                .toList();
        try (OffHeapChunkCache cache = new OffHeapChunkCache(32L * PAGE_BYTES);
                var threads = Executors.newCachedThreadPool()) {
            List<Callable<Integer>> readers = IntStream.range(0, 8)
                    .<Callable<Integer>>mapToObj(seed -> () -> readAndReplaceChunks(cache, chunks, seed))
                    .toList();
            for (Future<Integer> hitCount : threads.invokeAll(readers)) {
                assertThat(hitCount.get()).isPositive();
            }

            cache.removeIf(_ -> true);
            assertThat(cache.getUsedBytes()).isZero();
        }
    }

    @Test
    void failsInsteadOfReadingReleasedMemory() {
        OffHeapChunkCache cache = new OffHeapChunkCache(1 << 20);
        cache.add(createAddress(1, 10), createChunk(1, 10));

        cache.close();

        assertThatIllegalStateException().isThrownBy(() -> cache.tryRead(createAddress(1, 10), new byte[10]));
    }

    private static int readAndReplaceChunks(OffHeapChunkCache cache, List<byte[]> chunks, int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        byte[] buffer = new byte[MAX_CHUNK_BYTES];
        int hitCount = 0;
        for (int step = 0; step < 5_000; step++) {
            int index = random.nextInt(chunks.size());
            byte[] chunk = chunks.get(index);
            if (random.nextBoolean()) {
                cache.add(createAddress(index, chunk.length), chunk);
            } else if (cache.tryRead(createAddress(index, chunk.length), buffer)) {
                assertThat(Arrays.mismatch(buffer, 0, chunk.length, chunk, 0, chunk.length))
                        .isEqualTo(-1);
                hitCount++;
            }
        }
        return hitCount;
    }

    private static ChunkAddress.Stored createAddress(long index, int size) {
        return new ChunkAddress.Stored(
                new CellKey(Codecs.encodeLongs(new SplittableRandom(index).nextLong()), Codecs.encodeLongs(1, 2, 3)),
                size);
    }

    private static byte[] createChunk(long seed, int size) {
        byte[] chunk = new byte[size];
        new SplittableRandom(seed).nextBytes(chunk);
        return chunk;
    }
}
