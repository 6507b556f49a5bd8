package dev.packtable.store.chunk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.proto.ChunkPointer;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.support.SharedCache;
import dev.packtable.table.CellKey;
import dev.packtable.table.CellVerifier;
import dev.packtable.table.ContentTable;
import dev.packtable.table.DataLossException;
import dev.packtable.table.MissingCellException;
import dev.packtable.table.RepairReport;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.VersionRange;
import dev.packtable.table.memory.InMemoryContentTable;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChunkStoreTest {
    private static final WriteId WRITE_ID = new WriteId(new PoolId(1), 2, 3);

    private final InMemoryContentTable cells = new InMemoryContentTable();

    @ParameterizedTest
    @CsvSource({"2, 18, 18", "3, 17, 1", "3, 18, 2"})
    void consecutivePackDataSharesRowsFromClusterVersion3(int clusterVersion, int chunkCount, int expectedRowCount) {
        ChunkStore store = createStore(new OffHeapChunkCache(0), clusterVersion);
        ChunkWriter writer = store.createWriter(WRITE_ID);
        List<byte[]> chunks = new ArrayList<>();
        List<ChunkAddress> addresses = new ArrayList<>();
        for (int i = 0; i < chunkCount; i++) {
            chunks.add(new byte[ChunkStore.MAX_CHUNK_BYTES]);
            chunks.getLast()[i] = 1;
            addresses.add(ChunkAddress.of(WRITE_ID.toBytes(), writer.writePackData(chunks.getLast())));
        }
        writer.flush();

        assertThat(cells.getValues().keySet().stream().map(CellKey::row).distinct())
                .hasSize(expectedRowCount);
        assertThat(store.readAllForStreaming(addresses)).containsExactlyElementsOf(chunks);
        assertThat(store.readOnce(addresses)).containsExactlyElementsOf(chunks);
        cells.getValues().values().forEach(value -> value[value.length - 1] ^= 1);
        assertThatThrownBy(() -> store.readAllForStreaming(addresses)).isInstanceOf(DataLossException.class);
    }

    @Test
    void onlyStreamingReliesOnTheFastDigest() {
        try (OffHeapChunkCache offHeapCache = new OffHeapChunkCache(4 << 20)) {
            ChunkStore store = createStore(offHeapCache, 3);
            ChunkWriter writer = store.createWriter(WRITE_ID);
            byte[] collision = {2};
            ChunkPointer pointer = writer.writePackData(new byte[] {1}).toBuilder()
                    .setFastDigest(ChunkDigests.computeFastDigest(collision))
                    .build();
            writer.flush();
            cells.getValues().replaceAll((_, _) -> collision);
            ChunkAddress address = ChunkAddress.of(WRITE_ID.toBytes(), pointer);

            assertThat(store.readAllForStreaming(List.of(address))).containsExactly(collision);
            assertThat(store.isCached(address)).isTrue();
            assertThatThrownBy(() -> store.read(address)).isInstanceOf(DataLossException.class);
            assertThatThrownBy(() -> store.readAll(List.of(address))).isInstanceOf(DataLossException.class);
        }
    }

    private ChunkStore createStore(OffHeapChunkCache offHeapCache, int clusterVersion) {
        return new ChunkStore(
                cells,
                new SharedCache(StoreFixture.RUNTIME, 1 << 20),
                offHeapCache,
                _ -> true,
                () -> clusterVersion,
                StoreFixture.RUNTIME);
    }

    @ParameterizedTest
    @CsvSource({"true, a replica is down", "false, outlasted the grace period"})
    void explainsAMissingChunkWhileAReplicaIsDown(boolean isReferenced, String expectedMessage) {
        ContentTable table = new InMemoryContentTable() {
            @Override
            public List<byte[]> read(List<CellKey> keys, CellVerifier verifier) {
                throw createFailure(keys);
            }

            @Override
            public RepairReport repair(List<CellKey> keys) {
                throw createFailure(keys);
            }
        };
        ChunkStore store = new ChunkStore(
                table,
                new SharedCache(StoreFixture.RUNTIME, 0),
                new OffHeapChunkCache(0),
                _ -> isReferenced,
                VersionRange.SUPPORTED::max,
                StoreFixture.RUNTIME);
        StoredValue value = store.createWriter(WRITE_ID).writeValue(ByteString.copyFromUtf8("content"));

        assertThatThrownBy(() -> store.readValue(value)).hasMessageContaining(expectedMessage);
        assertThatThrownBy(() -> store.repair(ChunkAddress.listKeys(ChunkAddress.listParts(value))))
                .hasMessageContaining(expectedMessage);
    }

    private static MissingCellException createFailure(List<CellKey> keys) {
        return new MissingCellException(keys.getFirst(), new UnavailableException("a replica is down"));
    }
}
