package dev.packtable.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.metadata.CacheBudget;
import dev.packtable.cluster.metadata.MetadataLimits;
import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.proto.MembersRecord;
import dev.packtable.cluster.proto.RaftEnvelope;
import dev.packtable.cluster.proto.ReplicaRecord;
import dev.packtable.cluster.proto.SnapshotChunkRecord;
import dev.packtable.cluster.runtime.CallerScheduler;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.storage.RocksStore;
import dev.packtable.cluster.storage.SequencedStore;
import dev.packtable.cluster.storage.WatermarkFile;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower receives part of a snapshot, gets the log from the next leader, and takes its own snapshot at that index. */
class AbandonedSnapshotTest {
    private static final MetadataLimits LIMITS = MetadataLimits.withCacheBytes(1 << 20);
    private static final int SNAPSHOT_INDEX =
            LogLimits.forGroup(TabletMap.PLACEMENT_GROUP_ID, LIMITS).snapshotInterval();
    private static final List<Endpoint> VOTERS =
            List.of(new Endpoint("self", 0), new Endpoint("first", 0), new Endpoint("second", 0));
    private static final MembersRecord MEMBERS = LogCodec.encodeMembers(0, VOTERS, VOTERS);
    private static final ReplicaRecord FOLLOWER = ReplicaRecord.newBuilder()
            .setGroupId(TabletMap.PLACEMENT_GROUP_ID)
            .setEndpoint(Endpoint.encode(VOTERS.getFirst()))
            .setVoting(true)
            .setInitialMembers(MEMBERS)
            .build();
    private static final RaftNetwork DISCARDING_NETWORK = (RaftNetwork) Proxy.newProxyInstance(
            RaftNetwork.class.getClassLoader(), new Class<?>[] {RaftNetwork.class}, (_, _, _) -> true);

    private static RaftEnvelope.Builder createMessage(int term) {
        return RaftEnvelope.newBuilder().setTerm(term).setSender(Endpoint.encode(VOTERS.get(term)));
    }

    private static RaftEnvelope createChunk(int term, int snapshotIndex, int chunkIndex) {
        return createMessage(term)
                .setKind(RaftEnvelope.Kind.INSTALL_SNAPSHOT)
                .setHasSnapshotState(true)
                .setSnapshot(SnapshotChunkRecord.newBuilder()
                        .setIndex(snapshotIndex)
                        .setTerm(1)
                        .setChunkIndex(chunkIndex)
                        .setChunkCount(3)
                        .setMembers(MEMBERS))
                .build();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void localSnapshotStaysComplete(boolean startsNextTransfer, @TempDir Path directory)
            throws IOException, InterruptedException {
        RaftEnvelope.Builder append = createMessage(2).setCommitIndex(SNAPSHOT_INDEX);
        for (int index = 1; index <= SNAPSHOT_INDEX; index++) {
            append.addEntriesBuilder().setIndex(index).setTerm(1).setCommand(ByteString.EMPTY);
        }
        try (WatermarkFile watermark = new WatermarkFile(directory.resolve("watermark"));
                RocksStore rocks = new RocksStore(directory, 8 << 20, () -> {}, _ -> {})) {
            SequencedStore store = new SequencedStore(rocks, watermark, "self");
            CallerScheduler.run(scheduler -> {
                CompletableFuture<Done> durable = new CompletableFuture<>();
                RaftReplica replica = new RaftReplica(
                        StoredReplica.ofEmptyLog(FOLLOWER),
                        new RaftContext(
                                "self",
                                store,
                                scheduler,
                                scheduler,
                                scheduler,
                                LIMITS,
                                new CacheBudget(LIMITS.cacheBytes(), 1),
                                DISCARDING_NETWORK,
                                new SplittableRandom(1),
                                durable::completeExceptionally),
                        /* childHost= */ null);
                replica.receive(createChunk(1, SNAPSHOT_INDEX, 0));
                replica.receive(createChunk(1, SNAPSHOT_INDEX, 1));
                replica.receive(append.build());
                scheduler.repeat(Duration.ofMillis(10), () -> {
                    if (StoredReplica.load(store, FOLLOWER).snapshot().getIndex() == SNAPSHOT_INDEX) {
                        if (startsNextTransfer) {
                            replica.receive(createChunk(2, 2 * SNAPSHOT_INDEX, 0));
                        }
                        scheduler.execute(() -> replica.getLog().runWhenDurable(() -> durable.complete(Done.DONE)));
                    }
                });
                return durable;
            });

            assertThat(StoredReplica.load(store, FOLLOWER).snapshot().getIndex())
                    .isEqualTo(SNAPSHOT_INDEX);
        }
    }
}
