package dev.packtable.store.chunk;

import static dev.packtable.store.chunk.CachePriority.LOW;
import static dev.packtable.store.chunk.CachePriority.NORMAL;
import static dev.packtable.store.chunk.ChunkStore.MAX_CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.packtable.store.runtime.InlineRuntime;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.SystemRuntime;
import dev.packtable.table.Cell;
import dev.packtable.table.CellKey;
import dev.packtable.table.DataLossException;
import dev.packtable.table.memory.InMemoryContentTable;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BulkChunkReaderTest {
    private static final int CACHED_CHUNK_COUNT = 32;
    private static final WriteId WRITE_ID = new WriteId(new PoolId(1), 2, 3);

    private final InMemoryContentTable table = new InMemoryContentTable();
    private final SplittableRandom random = new SplittableRandom(1);
    private long nowNanos;
    private final StoreRuntime runtime = new InlineRuntime() {
        @Override
        public long getMonotonicNanos() {
            return nowNanos;
        }
    };
    private final StoreCaches caches = StoreCaches.create(runtime, 0, (long) CACHED_CHUNK_COUNT * MAX_CHUNK_BYTES);
    private final ChunkStore chunks = new ChunkStore(table, caches.bulk(), caches.offHeap(), _ -> true, runtime);

    @AfterEach
    void closeCaches() {
        caches.close();
    }

    @Test
    void reusesArrayOnlyAfterItsLeaseIsClosed() {
        List<ChunkAddress> addresses = writeChunks(3);
        ChunkLease first = chunks.leaseAll(addresses.subList(0, 1), NORMAL).getFirst();
        byte[] firstArray = first.getArray();
        assertThat(chunks.leaseAll(addresses.subList(1, 2), NORMAL).getFirst().getArray())
                .isNotSameAs(firstArray);

        first.close();
        first.close();

        assertThatIllegalStateException().isThrownBy(first::getArray);
        assertThat(first.tryShare()).isNull();
        List<ChunkLease> leases = chunks.leaseAll(addresses, NORMAL);
        assertThat(leases.getFirst().getArray()).isSameAs(firstArray);
        assertContents(leases, addresses);
    }

    @Test
    void concurrentReadersOfTheSameChunksGetExactBytes() throws Exception {
        List<ChunkAddress> addresses = new ArrayList<>(writeChunks(6));
        addresses.add(addresses.getFirst());
        try (StoreRuntime threaded = new SystemRuntime(new SimpleMeterRegistry());
                var threads = Executors.newCachedThreadPool()) {
            StoreCaches empty = StoreCaches.create(threaded, 0);
            ChunkStore shared = new ChunkStore(table, empty.bulk(), empty.offHeap(), _ -> true, threaded);
            Callable<Object> reader = Executors.callable(() -> {
                for (int round = 0; round < 200; round++) {
                    List<ChunkLease> leases = shared.leaseAll(addresses, LOW);
                    assertContents(leases, addresses);
                    leases.forEach(ChunkLease::close);
                }
            });
            for (Future<Object> result : threads.invokeAll(Collections.nCopies(6, reader))) {
                result.get();
            }
        }
    }

    @Test
    void frequentScanFillsFreeSpaceAndEvictsNothingThatWasUsedRecently() {
        List<ChunkAddress> readOnce = writeChunks(CACHED_CHUNK_COUNT / 2);
        chunks.readAll(readOnce);
        List<ChunkAddress> scanned = writeChunks(2 * CACHED_CHUNK_COUNT);

        for (int pass = 0; pass < 20; pass++) {
            nowNanos = Duration.ofSeconds(5L * pass).toNanos();
            scanChunks(scanned);
        }

        assertThat(readOnce).allMatch(chunks::isCached);
        assertThat(scanned)
                .filteredOn(chunks::isCached)
                .hasSizeBetween(CACHED_CHUNK_COUNT / 2 - 3, CACHED_CHUNK_COUNT / 2);
    }

    @Test
    void scanTakesTheSpaceOfChunksThatAreIdleForLongerThanItsInterval() {
        List<ChunkAddress> used = writeChunks(4);
        List<ChunkAddress> unused = writeChunks(CACHED_CHUNK_COUNT - 8);
        List<ChunkAddress> scanned = writeChunks(2 * CACHED_CHUNK_COUNT);
        chunks.readAll(unused);

        for (int minute = 0; minute <= 4; minute++) {
            assertThat(unused).allMatch(chunks::isCached);
            nowNanos = Duration.ofMinutes(minute).toNanos();
            chunks.readAll(used);
            scanChunks(scanned);
        }

        assertThat(used).allMatch(chunks::isCached);
        assertThat(unused).noneMatch(chunks::isCached);
        assertThat(scanned).filteredOn(chunks::isCached).hasSizeGreaterThan(unused.size());
    }

    @Test
    void popularScanThatExceedsTheCacheReplacesARareOneAndKeepsItsSpace() {
        List<ChunkAddress> rare = writeChunks(CACHED_CHUNK_COUNT - 4);
        List<ChunkAddress> popular = writeChunks(2 * CACHED_CHUNK_COUNT);

        scanChunks(rare);
        scanChunks(popular);
        assertThat(rare).as("after equally many scans").allMatch(chunks::isCached);
        scanChunks(popular);
        scanChunks(rare);

        assertThat(rare).noneMatch(chunks::isCached);
        assertThat(popular).filteredOn(chunks::isCached).hasSizeGreaterThan(CACHED_CHUNK_COUNT - 4);
    }

    @Test
    void corruptChunkIsNeitherReturnedNorCached() {
        List<ChunkAddress> addresses = writeChunks(2);
        getStoredValue(addresses.getLast())[1000] ^= 1;

        assertThatThrownBy(() -> chunks.leaseAll(addresses, NORMAL)).isInstanceOf(DataLossException.class);
        assertThat(chunks.isCached(addresses.getLast())).isFalse();
    }

    @Test
    void maintenanceAndVerificationCheckTheIdAndNotOnlyTheChecksum() {
        byte[] content = new byte[100];
        ByteString row = ChunkRows.encode(
                ByteString.fromHex("00000001"), ByteString.copyFrom(new byte[32]), ByteBuffer.wrap(content));
        CellKey key = new CellKey(row, WRITE_ID.toBytes());
        table.write(List.of(new Cell(key, content)));
        List<ChunkAddress> addresses = List.of(new ChunkAddress.Stored(key, content.length));

        assertThat(chunks.readAll(addresses)).containsExactly(content);
        assertThatThrownBy(() -> chunks.readOnce(addresses)).isInstanceOf(DataLossException.class);
        assertThatThrownBy(
                        () -> chunks.withCaches(StoreCaches.create(runtime, 0)).readAll(addresses))
                .isInstanceOf(DataLossException.class);
    }

    private void scanChunks(List<ChunkAddress> addresses) {
        chunks.prepareRead(addresses, LOW, new PoolId(2), Set::of);
        List<ChunkLease> leases = chunks.leaseAll(addresses, LOW);
        assertContents(leases, addresses);
        leases.forEach(ChunkLease::close);
    }

    private void assertContents(List<ChunkLease> leases, List<ChunkAddress> addresses) {
        assertThat(leases).hasSameSizeAs(addresses);
        for (int index = 0; index < leases.size(); index++) {
            ByteBuffer actual = ByteBuffer.wrap(
                    leases.get(index).getArray(), 0, leases.get(index).getSizeBytes());
            assertThat(actual.mismatch(ByteBuffer.wrap(getStoredValue(addresses.get(index)))))
                    .isEqualTo(-1);
        }
    }

    private byte[] getStoredValue(ChunkAddress address) {
        return table.getValues().get(((ChunkAddress.Stored) address).key());
    }

    private List<ChunkAddress> writeChunks(int count) {
        WriteId writeId = new WriteId(WRITE_ID.pool(), 2, random.nextLong());
        ChunkWriter writer = chunks.createWriter(writeId);
        ChunkSequence sequence = new ChunkSequence();
        List<ChunkAddress> addresses = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            byte[] chunk = new byte[MAX_CHUNK_BYTES - index];
            random.nextBytes(chunk);
            addresses.add(ChunkAddress.of(writeId.toBytes(), writer.write(chunk, sequence)));
        }
        writer.flush();
        return addresses;
    }
}
