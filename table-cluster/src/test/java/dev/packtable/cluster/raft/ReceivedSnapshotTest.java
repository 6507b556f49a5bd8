package dev.packtable.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.proto.MembersRecord;
import dev.packtable.cluster.proto.ReplicaRecord;
import dev.packtable.cluster.proto.SnapshotChunkRecord;
import dev.packtable.cluster.runtime.CallerScheduler;
import dev.packtable.cluster.storage.Batch;
import dev.packtable.cluster.storage.RocksStore;
import io.microraft.model.log.SnapshotChunk;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReceivedSnapshotTest {
    @Test
    void storedChunkHasNoCopyOnTheHeap(@TempDir Path directory) throws InterruptedException {
        SnapshotChunkRecord record = SnapshotChunkRecord.newBuilder()
                .setIndex(5)
                .setTerm(2)
                .setChunkCount(1)
                .setMembers(MembersRecord.getDefaultInstance())
                .setState(ByteString.copyFromUtf8("state"))
                .build();
        SnapshotChunk chunk = LogCodec.decodeChunk(record);
        StoredReplica replica = StoredReplica.ofEmptyLog(
                ReplicaRecord.newBuilder().setGroupId(1).build());
        try (RocksStore store = new RocksStore(directory, 8 << 20, () -> {}, _ -> {})) {
            CallerScheduler.run(scheduler -> {
                RaftLogStore log = new RaftLogStore(store, scheduler, replica, _ -> {});
                log.persistSnapshotChunk(chunk);
                return log.write(new Batch());
            });

            assertThat(((LogCommand) chunk.getOperation()).findBytes()).isNull();
            assertThat(store.get(RaftKeys.ofSnapshotChunk(1, 5, 0))).isEqualTo(record.toByteArray());
        }
    }
}
