package dev.packtable.cluster.client;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.metadata.HashRange;
import dev.packtable.cluster.placement.ClusterReports;
import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.proto.HistoryPosition;
import dev.packtable.cluster.proto.MetadataRead;
import dev.packtable.cluster.proto.MetadataReadResult;
import dev.packtable.cluster.proto.MetadataWrite;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.Response;
import dev.packtable.cluster.proto.WriteOutcome;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.cluster.rpc.RpcException;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.runtime.Futures;
import dev.packtable.cluster.runtime.Scheduler;
import dev.packtable.table.BatchedWrite;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.Condition;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.WriteResult;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * The operations of {@link MetadataTable}, asynchronously. Each is called and completes on the scheduler that it is given. The calls of
 * reads and writes run on one shared scheduler, since they wait for each other, and a shared call must outlast an interrupted caller.
 */
public final class MetadataClient {
    private static final int MAX_FINISHED_IDS_PER_WRITE = 64;
    private static final String CLOSED_MESSAGE = "the table client is closed";

    private final ClusterConnection cluster;
    private final long clientId;
    private final Map<Long, GroupSession> sessions = new HashMap<>();
    private final Scheduler sharedScheduler;
    private final ReadCoalescer reads = new ReadCoalescer(
            (partition, queries, deadline) -> submitRead(MetadataCodec.encodeRead(partition, queries), deadline));

    /** Each action fails an operation that is running on the shared scheduler. */
    private final Set<Runnable> abortActions = ConcurrentHashMap.newKeySet();

    private volatile boolean closed;

    /** The number of groups that the splits in the answers prove. The cached map may have fewer. */
    private final AtomicInteger observedGroupCount = new AtomicInteger();

    /** {@code clientId} must be random. */
    public MetadataClient(ClusterConnection cluster, Scheduler sharedScheduler, long clientId) {
        this.sharedScheduler = sharedScheduler;
        this.cluster = cluster;
        this.clientId = clientId;
    }

    public CompletableFuture<Integer> getClusterVersion(Scheduler scheduler) {
        return cluster.awaitMap(cluster.startDeadline(scheduler))
                .thenApply(map -> Math.max(
                        map.getClusterVersion(), cluster.self.getSoftware().getMinClusterVersion()));
    }

    public CompletableFuture<Integer> getTabletCount(Scheduler scheduler) {
        return cluster.awaitMap(cluster.startDeadline(scheduler))
                .thenApply(map -> Math.max(
                        observedGroupCount.get(),
                        map.getMetadataGroupCount() - (map.findPendingChild().isPresent() ? 1 : 0)));
    }

    public CompletableFuture<Integer> getTabletIndex(Scheduler scheduler, ByteString partition) {
        return cluster.awaitMap(cluster.startDeadline(scheduler))
                .thenApply(map -> HashRange.getIndex(map.getMetadataGroupId(partition), map.getRootCount()));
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

    /** Fails the running operations and all later ones. Called when the shared scheduler has stopped. */
    public void close() {
        closed = true;
        abortActions.forEach(Runnable::run);
    }

    /** The result completes on {@code scheduler}. It fails with that of {@code abortFailure} if the client is closed meanwhile. */
    private <T> CompletableFuture<T> runShared(
            Scheduler scheduler, Supplier<RuntimeException> abortFailure, Supplier<CompletableFuture<T>> operation) {
        CompletableFuture<T> result = new CompletableFuture<>();
        Runnable abort = () -> result.completeExceptionally(abortFailure.get());
        abortActions.add(abort);
        if (closed) {
            result.completeExceptionally(new UnavailableException(CLOSED_MESSAGE));
        } else {
            Futures.onCompletion(
                    Done.asFuture().thenComposeAsync(_ -> operation.get(), sharedScheduler),
                    result::complete,
                    result::completeExceptionally);
        }
        return result.whenComplete((_, _) -> abortActions.remove(abort)).whenCompleteAsync((_, _) -> {}, scheduler);
    }

    private CompletableFuture<GroupSession> openSession(Deadline deadline, ByteString partition) {
        return cluster.awaitMap(deadline).thenCompose(map -> {
            long groupId = map.getFirstGroupId(partition);
            while (map.findTablet(groupId) != null) {
                GroupSession session =
                        sessions.computeIfAbsent(groupId, id -> new GroupSession(map.getSettledRange(id)));
                HashRange range = session.getRange();
                if (range.contains(partition)) {
                    return CompletableFuture.completedFuture(session);
                }
                groupId = range.getChildId(partition);
            }
            if (deadline.isExpired()) {
                throw deadline.createFailure("metadata tablet " + groupId, "it is not in the tablet map");
            }
            cluster.searchForNewerMap();
            return deadline.getScheduler()
                    .sleep(deadline.getRetryDelay())
                    .thenCompose(_ -> openSession(deadline, partition));
        });
    }

    private void recordAnswer(GroupSession session, long version, long termId, int depth) {
        HashRange range = session.getRange();
        if (depth > range.depth()) {
            observedGroupCount.accumulateAndGet(
                    1
                            + HashRange.getIndex(
                                    range.getChildId(depth), cluster.getMap().getRootCount()),
                    Math::max);
        }
        session.recordAnswer(version, termId, depth);
    }

    public CompletableFuture<ReadResult> read(Scheduler scheduler, ByteString partition, List<RangeQuery> queries) {
        Deadline deadline = cluster.startDeadline(sharedScheduler);
        return runShared(
                        scheduler,
                        () -> new UnavailableException(CLOSED_MESSAGE),
                        () -> cluster.awaitMap(deadline).thenCompose(_ -> reads.read(partition, queries, deadline)))
                .thenApply(answer -> MetadataCodec.decodeResult(answer, queries));
    }

    private CompletableFuture<MetadataReadResult> submitRead(MetadataRead.Builder read, Deadline deadline) {
        return openSession(deadline, read.getPartition()).thenCompose(session -> {
            Request.Builder request = session.newRequest().setMetadataRead(read.setObserved(session.getObserved()));
            return callReplicas(request, deadline).thenCompose(response -> {
                MetadataReadResult result = response.getMetadataRead();
                recordAnswer(session, result.getVersion(), result.getTermId(), result.getDepth());
                return new HashRange(request.getTabletId(), result.getDepth()).contains(read.getPartition())
                        ? CompletableFuture.completedFuture(result)
                        : submitRead(read, deadline);
            });
        });
    }

    private CompletableFuture<Response> callReplicas(Request.Builder read, Deadline deadline) {
        if (!cluster.getMap().isEnabled(ClusterVersion.V4)) {
            return new LeaderCall(cluster, deadline, read).start();
        }
        Attempt attempt = new Attempt(cluster, cluster.getMap().getTablet(read.getTabletId()), deadline);
        return new MetadataReadCall(attempt, read)
                .start(Long.hashCode(clientId))
                .exceptionallyCompose(failure -> Futures.unwrap(failure) instanceof RpcException
                        ? callReplicas(read, deadline)
                        : CompletableFuture.failedFuture(failure));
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
        boolean usesOutbox =
                MetadataCodec.streamMutations(mutations, followers).anyMatch(Mutation.PutInOutbox.class::isInstance);
        Deadline deadline = cluster.startDeadline(sharedScheduler);
        scheduler.setInterruptAction(() -> sharedScheduler.execute(deadline::cancel));
        return runShared(
                scheduler,
                () -> new UnknownOutcomeException(CLOSED_MESSAGE, null),
                () -> openSession(deadline, partition)
                        .thenCompose(session ->
                                session.writeWindow.run(deadline, () -> routeWrite(write, usesOutbox, deadline))));
    }

    private CompletableFuture<List<WriteResult>> routeWrite(
            MetadataWrite.Builder write, boolean usesOutbox, Deadline deadline) {
        return openSession(deadline, write.getPartition()).thenCompose(session -> {
            if (usesOutbox) {
                write.setOutboxPartition(
                        cluster.getMap().getOutboxPartition(session.getRange().groupId()));
            }
            return submitWrite(session, write, deadline);
        });
    }

    private CompletableFuture<List<WriteResult>> submitWrite(
            GroupSession session, MetadataWrite.Builder write, Deadline deadline) {
        HistoryPosition observed = session.getObserved();
        write.setKnownVersion(observed.getVersion()).setObserved(observed);
        ByteString finishedId;
        while (write.getFinishedIdsCount() < MAX_FINISHED_IDS_PER_WRITE
                && (finishedId = session.finishedIds.poll()) != null) {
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
                    session.writeWindow.recordBacklog(response.getPendingWriteCount());
                    WriteOutcome outcome = response.getWriteOutcome();
                    recordAnswer(session, outcome.getVersion(), outcome.getTermId(), outcome.getDepth());
                    if (outcome.getKind() == WriteOutcome.Kind.MOVED) {
                        return routeWrite(
                                write.clearFinishedIds(),
                                !write.getOutboxPartition().isEmpty(),
                                deadline);
                    }
                    if (call.hasUnresolvedCopies()) {
                        return CompletableFuture.completedFuture(decodeOutcome(outcome));
                    }
                    if (outcome.getKind() == WriteOutcome.Kind.EXPIRED) {
                        return submitWrite(session, write, deadline);
                    }
                    session.finishedIds.add(write.getIdempotencyId());
                    return CompletableFuture.completedFuture(decodeOutcome(outcome));
                });
    }

    private static List<WriteResult> decodeOutcome(WriteOutcome outcome) {
        return switch (outcome.getKind()) {
            case APPLIED -> MetadataCodec.decodeApplied(outcome);
            case CONFLICT -> List.of(new WriteResult.Conflict(outcome.getConditionIndex()));
            case HALTED, MOVED, UNRECOGNIZED ->
                throw new UnknownOutcomeException("unexpected write outcome " + outcome.getKindValue(), null);
            case EXPIRED -> throw new UnknownOutcomeException("the outcome of an earlier attempt has expired", null);
        };
    }
}
