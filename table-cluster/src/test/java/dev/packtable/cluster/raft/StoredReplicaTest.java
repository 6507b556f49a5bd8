package dev.packtable.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.cluster.proto.LogEntryRecord;
import dev.packtable.cluster.proto.ReplicaRecord;
import dev.packtable.cluster.proto.SnapshotChunkRecord;
import dev.packtable.cluster.storage.Batch;
import dev.packtable.cluster.storage.RocksStore;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The states that a crash leaves while MicroRaft installs a snapshot, which it cannot restore by itself. */
class StoredReplicaTest {
    private static final Endpoint LEADER = new Endpoint("leader", 0);
    private static final Endpoint SELF = new Endpoint("self", 7);
    private static final ReplicaRecord LEARNER = ReplicaRecord.newBuilder()
            .setGroupId(1)
            .setEndpoint(Endpoint.encode(SELF))
            .setInitialMembers(LogCodec.encodeMembers(0, List.of(LEADER), List.of(LEADER)))
            .build();
    private static final SnapshotChunkRecord SNAPSHOT = SnapshotChunkRecord.newBuilder()
            .setIndex(5)
            .setTerm(2)
            .setChunkCount(1)
            .setMembers(LogCodec.encodeMembers(4, List.of(LEADER, SELF), List.of(LEADER, SELF)))
            .build();

    @Test
    void learnerThatItsSnapshotPromotesIsRestoredAsVoter() {
        assertThat(StoredReplica.ofEmptyLog(LEARNER, StoredReplica.NO_HEADER, SNAPSHOT)
                        .toRaftState()
                        .getLocalEndpointPersistentState()
                        .isVoting())
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"1, 5", "2, 6"})
    void logIsDroppedIfItConflictsWithTheSnapshot(int entryTerm, long expectedLastIndex, @TempDir Path directory) {
        Batch batch = new Batch().put(RaftKeys.ofSnapshotChunk(1, 5, 0), SNAPSHOT.toByteArray());
        for (int index = 5; index <= 6; index++) {
            batch.put(
                    RaftKeys.ofEntry(1, index),
                    LogEntryRecord.newBuilder()
                            .setIndex(index)
                            .setTerm(entryTerm)
                            .build()
                            .toByteArray());
        }
        try (RocksStore store = new RocksStore(directory, 8 << 20, () -> {}, _ -> {})) {
            store.write(batch).join();
            assertThat(StoredReplica.load(store, LEARNER).getLastIndex()).isEqualTo(expectedLastIndex);
        }
    }

    /** Release 0.3.0 has replaced the replica, or has taken a later snapshot, and has left the checkpoint as it was. */
    @ParameterizedTest
    @CsvSource({"7, 5, true", "8, 5, false", "7, 4, false"})
    void checkpointIsUsedOnlyIfItIsOfThisReplicaAndNotOutdated(
            long token, long index, boolean expectedCurrent, @TempDir Path directory) {
        ReplicaRecord owner = LEARNER.toBuilder()
                .setEndpoint(Endpoint.encode(new Endpoint("self", token)))
                .build();
        Batch batch = RaftKeys.putCheckpoint(
                new Batch(), owner, SNAPSHOT.toBuilder().setIndex(index).build());
        try (RocksStore store = new RocksStore(directory, 8 << 20, () -> {}, _ -> {})) {
            store.write(RaftKeys.putChunk(batch, 1, SNAPSHOT)).join();
            assertThat(StoredReplica.load(store, LEARNER).hasCurrentCheckpoint())
                    .isEqualTo(expectedCurrent);
        }
    }

    @Test
    void logWithGapIsCorrupt(@TempDir Path directory) {
        try (RocksStore store = new RocksStore(directory, 8 << 20, () -> {}, _ -> {})) {
            store.write(new Batch()
                            .put(
                                    RaftKeys.ofEntry(1, 2),
                                    LogEntryRecord.newBuilder()
                                            .setIndex(2)
                                            .build()
                                            .toByteArray()))
                    .join();
            assertThatThrownBy(() -> StoredReplica.load(store, LEARNER))
                    .hasMessage("the log of group 1 has a gap after index 0");
        }
    }
}
