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
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OffHeapChunkCacheTest {
    private static final int PASS_COUNT = 30;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, PAGE_BYTES - 1, PAGE_BYTES, PAGE_BYTES + 1, MAX_CHUNK_BYTES})
    void returnsExactBytes(int size) {
        try (OffHeapChunkCache cache = new OffHeapChunkCache(1 << 20, () -> 0)) {
            byte[] copy = new byte[size];
            assertThat(cache.tryRead(createAddress(1, size), copy)).isFalse();

            cache.add(createAddress(1, size), createChunk(1, size));

            assertThat(cache.tryRead(createAddress(1, size), copy)).isTrue();
            assertThat(copy).isEqualTo(createChunk(1, size));
        }
    }

    @Test
    void refusesChunkOfAnotherSizeThanItsAddress() {
        try (OffHeapChunkCache cache = new OffHeapChunkCache(1 << 20, () -> 0)) {
            cache.add(createAddress(1, 20), createChunk(1, 10));

            assertThat(cache.contains(createAddress(1, 20))).isFalse();
        }
    }

    /** Caffeine admits some entries at random and takes no seed, so the limits apply to the mean of many caches. */
    @Test
    void keepsStablePartOfScanThatDoesNotFit() {
        List<int[]> scans = Stream.generate(OffHeapChunkCacheTest::countHitsPerPass)
                .limit(25)
                .toList();
        List<Double> meanHitCounts = IntStream.range(1, PASS_COUNT)
                .mapToObj(pass -> scans.stream()
                        .mapToInt(hitCounts -> hitCounts[pass])
                        .average()
                        .orElseThrow())
                .toList();

        assertThat(meanHitCounts).allSatisfy(hitCount -> assertThat(hitCount).isBetween(750.0, 1_000.0));
        assertThat(meanHitCounts.stream()
                        .mapToDouble(Double::doubleValue)
                        .average()
                        .orElseThrow())
                .isGreaterThan(870);
    }

    @Test
    void neverReturnsBytesOfAnotherChunkWhilePagesAreReused() throws Exception {
        List<byte[]> chunks = IntStream.range(0, 12)
                .mapToObj(i -> createChunk(i, 1 + i * 9_001))
                .toList();
        try (OffHeapChunkCache cache = new OffHeapChunkCache(32L * PAGE_BYTES, () -> 0);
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
        OffHeapChunkCache cache = new OffHeapChunkCache(1 << 20, () -> 0);
        cache.add(createAddress(1, 10), createChunk(1, 10));

        cache.close();

        assertThatIllegalStateException().isThrownBy(() -> cache.tryRead(createAddress(1, 10), new byte[10]));
    }

    /** Scans 3,000 chunks repeatedly through a cache of 1,000 pages. */
    private static int[] countHitsPerPass() {
        byte[] chunk = new byte[100];
        List<ChunkAddress.Stored> addresses = IntStream.range(0, 3_000)
                .mapToObj(i -> createAddress(i, chunk.length))
                .toList();
        int[] hitCounts = new int[PASS_COUNT];
        try (OffHeapChunkCache cache = new OffHeapChunkCache(1_000L * PAGE_BYTES, () -> 0)) {
            for (int pass = 0; pass < PASS_COUNT; pass++) {
                for (ChunkAddress.Stored address : addresses) {
                    if (cache.tryRead(address, chunk)) {
                        hitCounts[pass]++;
                    } else {
                        cache.add(address, chunk);
                    }
                }
            }
        }
        return hitCounts;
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
