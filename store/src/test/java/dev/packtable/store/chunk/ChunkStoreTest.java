package dev.packtable.store.chunk;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.support.SharedCache;
import dev.packtable.table.CellKey;
import dev.packtable.table.CellVerifier;
import dev.packtable.table.ContentTable;
import dev.packtable.table.MissingCellException;
import dev.packtable.table.RepairReport;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.memory.InMemoryContentTable;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChunkStoreTest {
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
                new OffHeapChunkCache(0, () -> 0),
                _ -> isReferenced,
                StoreFixture.RUNTIME);
        StoredValue value =
                store.createWriter(new WriteId(new PoolId(1), 2, 3)).writeValue(ByteString.copyFromUtf8("content"));

        assertThatThrownBy(() -> store.readValue(value)).hasMessageContaining(expectedMessage);
        assertThatThrownBy(() -> store.repair(ChunkAddress.listKeys(ChunkAddress.listParts(value))))
                .hasMessageContaining(expectedMessage);
    }

    private static MissingCellException createFailure(List<CellKey> keys) {
        return new MissingCellException(keys.getFirst(), new UnavailableException("a replica is down"));
    }
}
