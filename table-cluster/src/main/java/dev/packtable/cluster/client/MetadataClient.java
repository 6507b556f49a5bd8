package dev.packtable.cluster.client;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.placement.ClusterReports;
import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.proto.HistoryPosition;
import dev.packtable.cluster.proto.MetadataWrite;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.WriteOutcome;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.cluster.runtime.Scheduler;
import dev.packtable.table.BatchedWrite;
import dev.packtable.table.Condition;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.WriteResult;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;

/** The operations of {@link MetadataTable}, asynchronously. Each is called and completes on the scheduler that it is given. */
public final class MetadataClient {
    private static final int MAX_FINISHED_IDS_PER_WRITE = 64;

    /** What this client remembers about one Raft group. */
    private record Session(long groupId, AtomicReference<HistoryPosition> observed, Queue<ByteString> finishedIds) {
        HistoryPosition getObserved() {
            return requireNonNull(observed.get());
        }

        void observePosition(long version, long termId) {
            HistoryPosition position = HistoryPosition.newBuilder()
                    .setVersion(version)
                    .setTermId(termId)
                    .build();
            observed.updateAndGet(last -> version > last.getVersion() ? position : last);
        }

        Request.Builder newRequest() {
            return Request.newBuilder().setTabletId(groupId);
        }
    }

    private final ClusterConnection cluster;
    private final long clientId;
    private final Map<Long, Session> sessions = new ConcurrentHashMap<>();

    /** {@code clientId} must be random. */
    public MetadataClient(ClusterConnection cluster, long clientId) {
        this.cluster = cluster;
        this.clientId = clientId;
    }

    public CompletableFuture<Integer> getClusterVersion(Scheduler scheduler) {
        return cluster.awaitMap(cluster.startDeadline(scheduler))
                .thenApply(map -> Math.max(
                        map.getClusterVersion(), cluster.self.getSoftware().getMinClusterVersion()));
    }

    public CompletableFuture<Integer> getTabletCount(Scheduler scheduler) {
        return cluster.awaitMap(cluster.startDeadline(scheduler)).thenApply(TabletMap::getMetadataGroupCount);
    }

    public CompletableFuture<Boolean> isOnAllReplicas(Scheduler scheduler, ByteString partition, long version) {
        return cluster.awaitMap(cluster.startDeadline(scheduler)).thenCompose(map -> {
            Tablet tablet = map.getTablet(map.getMetadataGroupId(partition));
            return ClusterReports.collectReports(
                            tablet.getReplicas(),
                            nodeId -> cluster.ping(requireNonNull(map.findNode(nodeId)), /* includeReport= */ true)
                                    .thenApply(Reply::response))
                    .thenApplyAsync(
                            reports -> tablet.getReplicas().stream()
                                    .allMatch(nodeId -> reports.getReplicaReport(tablet, nodeId)
                                                    .getLastWriteVersion()
                                            >= version),
                            scheduler);
        });
    }

    private CompletableFuture<Session> openSession(Deadline deadline, ByteString partition) {
        return cluster.awaitMap(deadline)
                .thenApply(map -> sessions.computeIfAbsent(
                        map.getMetadataGroupId(partition),
                        groupId -> new Session(
                                groupId,
                                new AtomicReference<>(HistoryPosition.getDefaultInstance()),
                                new ConcurrentLinkedQueue<>())));
    }

    public CompletableFuture<ReadResult> read(Scheduler scheduler, ByteString partition, List<RangeQuery> queries) {
        Deadline deadline = cluster.startDeadline(scheduler);
        return openSession(deadline, partition).thenCompose(session -> {
            Request.Builder request = session.newRequest()
                    .setMetadataRead(
                            MetadataCodec.encodeRead(partition, queries).setObserved(session.getObserved()));
            return new LeaderCall(cluster, deadline, request).start().thenApply(response -> {
                session.observePosition(
                        response.getMetadataRead().getVersion(),
                        response.getMetadataRead().getTermId());
                return MetadataCodec.decodeResult(response.getMetadataRead());
            });
        });
    }

    public CompletableFuture<WriteResult> write(
            Scheduler scheduler, ByteString partition, List<Condition> conditions, List<Mutation> mutations) {
        return writeBatch(scheduler, partition, conditions, mutations, List.of())
                .thenApply(List::getFirst);
    }

    public CompletableFuture<List<WriteResult>> writeBatch(
            Scheduler scheduler,
            ByteString partition,
            List<Condition> conditions,
            List<Mutation> mutations,
            List<BatchedWrite> followers) {
        ByteString idempotencyId = ByteString.copyFrom(ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(clientId)
                .putLong(cluster.createId())
                .array());
        MetadataWrite.Builder write = MetadataCodec.encodeWrite(partition, conditions, mutations, followers)
                .setIdempotencyId(idempotencyId);
        Deadline deadline = cluster.startDeadline(scheduler);
        return openSession(deadline, partition).thenCompose(session -> {
            if (MetadataCodec.streamMutations(mutations, followers).anyMatch(Mutation.PutInOutbox.class::isInstance)) {
                write.setOutboxPartition(TabletMap.getOutboxPartition(session.groupId()));
            }
            return submit(session, write, deadline);
        });
    }

    private CompletableFuture<List<WriteResult>> submit(
            Session session, MetadataWrite.Builder write, Deadline deadline) {
        HistoryPosition observed = session.getObserved();
        write.setKnownVersion(observed.getVersion()).setObserved(observed);
        ByteString finishedId;
        while (write.getFinishedIdsCount() < MAX_FINISHED_IDS_PER_WRITE
                && (finishedId = session.finishedIds().poll()) != null) {
            write.addFinishedIds(finishedId);
        }
        LeaderCall call = new LeaderCall(
                cluster,
                deadline,
                session.newRequest().setMetadataWrite(write.build().toByteString()));
        return call.start()
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        call.hasUnresolvedCopies()
                                ? new UnknownOutcomeException(
                                        "the write may have been applied; " + failure.getMessage(), failure)
                                : failure))
                .thenCompose(response -> {
                    WriteOutcome outcome = response.getWriteOutcome();
                    session.observePosition(outcome.getVersion(), outcome.getTermId());
                    if (call.hasUnresolvedCopies()) {
                        return CompletableFuture.completedFuture(decodeOutcome(outcome));
                    }
                    if (outcome.getKind() == WriteOutcome.Kind.EXPIRED) {
                        return submit(session, write, deadline);
                    }
                    session.finishedIds().add(write.getIdempotencyId());
                    return CompletableFuture.completedFuture(decodeOutcome(outcome));
                });
    }

    private static List<WriteResult> decodeOutcome(WriteOutcome outcome) {
        return switch (outcome.getKind()) {
            case APPLIED -> MetadataCodec.decodeApplied(outcome);
            case CONFLICT -> List.of(new WriteResult.Conflict(outcome.getConditionIndex()));
            case HALTED, UNRECOGNIZED ->
                throw new UnknownOutcomeException("unexpected write outcome " + outcome.getKindValue(), null);
            case EXPIRED -> throw new UnknownOutcomeException("the outcome of an earlier attempt has expired", null);
        };
    }
}
