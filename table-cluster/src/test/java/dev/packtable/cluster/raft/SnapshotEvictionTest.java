package dev.packtable.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.proto.ReplicaRecord;
import dev.packtable.cluster.proto.SnapshotChunkRecord;
import dev.packtable.cluster.runtime.CallerScheduler;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.storage.Batch;
import dev.packtable.cluster.storage.RocksStore;
import io.microraft.model.log.SnapshotChunk;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A durable snapshot chunk has no copy on the heap. Each test replaces the stored chunk to see where its state is read. */
class SnapshotEvictionTest {
    private static final Endpoint SELF = new Endpoint("self", 0);
    private static final ReplicaRecord REPLICA = ReplicaRecord.newBuilder()
            .setGroupId(1)
            .setEndpoint(Endpoint.encode(SELF))
            .setVoting(true)
            .setInitialMembers(LogCodec.encodeMembers(0, List.of(SELF), List.of(SELF)))
            .build();
    private static final SnapshotChunkRecord ORIGINAL = SnapshotChunkRecord.newBuilder()
            .setIndex(5)
            .setTerm(2)
            .setChunkCount(1)
            .setMembers(REPLICA.getInitialMembers())
            .setState(ByteString.copyFromUtf8("original"))
            .build();
    private static final SnapshotChunkRecord REPLACEMENT = ORIGINAL.toBuilder()
            .setState(ByteString.copyFromUtf8("replacement"))
            .build();

    @Test
    void persistedChunkIsEvictedOnceDurable(@TempDir Path directory) throws InterruptedException {
        SnapshotChunk chunk = LogCodec.decodeChunk(ORIGINAL);
        try (RocksStore store = new RocksStore(directory, 8 << 20, () -> {}, _ -> {})) {
            CallerScheduler.run(scheduler -> {
                CompletableFuture<Done> durable = new CompletableFuture<>();
                RaftLogStore log = new RaftLogStore(
                        store, scheduler, StoredReplica.ofEmptyLog(REPLICA), durable::completeExceptionally);
                log.persistSnapshotChunk(chunk);
                assertThat(LogCodec.encodeChunk(chunk)).isEqualTo(ORIGINAL);
                log.runWhenDurable(() -> durable.complete(Done.DONE));
                return durable;
            });
            assertThat(LogCodec.encodeChunk(chunk)).isEqualTo(ORIGINAL);

            writeChunk(store, REPLACEMENT);

            assertThat(LogCodec.encodeChunk(chunk)).isEqualTo(REPLACEMENT);
        }
    }

    @Test
    void restoredChunkIsReadOnDemand(@TempDir Path directory) throws InterruptedException {
        try (RocksStore store = new RocksStore(directory, 8 << 20, () -> {}, _ -> {})) {
            writeChunk(store, ORIGINAL);
            StoredReplica stored = StoredReplica.load(store, REPLICA);
            RaftLogStore log = CallerScheduler.run(scheduler ->
                    CompletableFuture.completedFuture(new RaftLogStore(store, scheduler, stored, _ -> {})));
            List<?> chunks =
                    (List<?>) stored.toRaftState(log).getSnapshotEntry().getOperation();

            writeChunk(store, REPLACEMENT);

            assertThat(LogCodec.encodeChunk((SnapshotChunk) chunks.getFirst())).isEqualTo(REPLACEMENT);
        }
    }

    private static void writeChunk(RocksStore store, SnapshotChunkRecord chunk) {
        byte[] key = RaftKeys.ofSnapshotChunk(REPLICA.getGroupId(), chunk.getIndex(), chunk.getChunkIndex());
        store.write(new Batch().put(key, chunk.toByteArray())).join();
    }
}
