package dev.packtable.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.proto.MetadataRead;
import dev.packtable.cluster.proto.MetadataWrite;
import dev.packtable.cluster.storage.RocksStore;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests to a stored partition of 30 MB. The cell at index N has version N + 1. */
class LargePartitionTest {
    private static final long GROUP_ID = 1;
    private static final int CELL_COUNT = 30;
    private static final int VALUE_BYTES = 1_000_000;

    private RocksStore store;

    @BeforeEach
    void storeCells(@TempDir Path directory) {
        store = new RocksStore(directory, RocksStore.Workload.METADATA, 32 << 20, () -> {}, _ -> {});
        MetadataState writer = new MetadataState(store, GROUP_ID, new CacheBudget(1 << 20, 1));
        for (int index = 0; index < CELL_COUNT; index++) {
            writer.apply(index + 1, createPut(index));
        }
        store.write(writer.createCheckpoint()).join();
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    /** Every replica applies a delete, and again after a restart, so one that exhausts the heap would stop the group. */
    @ParameterizedTest
    @ValueSource(ints = {2, 20})
    void deleteOfOldCellsKeepsFewNewerOnesOnTheHeap(int maxVersion) {
        CacheBudget budget = new CacheBudget(1L << 30, 1);
        MetadataState state = new MetadataState(store, GROUP_ID, budget);
        // The store still has an old version of this cell, beyond the part of the range that the delete loads.
        state.apply(CELL_COUNT + 1, createPut(15));
        MetadataWrite.Builder write = MetadataWrite.newBuilder();
        write.addChangesBuilder().getDeleteBuilder().setVersion(maxVersion);

        state.apply(CELL_COUNT + 2, write.build());

        assertThat(budget.getUsedBytes()).isLessThan(12 << 20);
        List<Integer> expectedIndexes = IntStream.range(0, CELL_COUNT)
                .filter(index -> index >= maxVersion || index == 15)
                .boxed()
                .toList();
        assertThat(state.getSummary().getSizeBytes()).isEqualTo(expectedIndexes.size() * (1L + VALUE_BYTES));
        assertThat(listIndexes(state)).isEqualTo(expectedIndexes);
        store.write(state.createCheckpoint()).join();
        assertThat(listIndexes(new MetadataState(store, GROUP_ID, budget))).isEqualTo(expectedIndexes);
    }

    @Test
    void queryOfChangesIsRefusedLikeAQueryOfKeys() {
        MetadataState state = new MetadataState(store, GROUP_ID, new CacheBudget(1 << 20, 1));

        assertThatThrownBy(() -> state.read(createRead(1))).isInstanceOf(ReadTooLargeException.class);
        assertThat(state.read(createRead(20)).getMatches(0).getCellsCount()).isEqualTo(10);
    }

    private static MetadataWrite createPut(int index) {
        MetadataWrite.Builder write = MetadataWrite.newBuilder();
        write.addChangesBuilder()
                .getPutBuilder()
                .setKey(ByteString.copyFrom(new byte[] {(byte) index}))
                .setValue(ByteString.copyFrom(new byte[VALUE_BYTES]));
        return write.build();
    }

    private static MetadataRead createRead(long afterVersion) {
        MetadataRead.Builder read = MetadataRead.newBuilder();
        read.addQueriesBuilder().setLimit(Integer.MAX_VALUE).getRangeBuilder().setVersion(afterVersion);
        return read.build();
    }

    private static List<Integer> listIndexes(MetadataState state) {
        return state.read(createRead(0)).getMatches(0).getCellsList().stream()
                .map(cell -> (int) cell.getKey().byteAt(0))
                .toList();
    }
}
