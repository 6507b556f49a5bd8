package dev.packtable.cluster.raft;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.metadata.HashRange;
import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.proto.ConfirmTerm;
import dev.packtable.cluster.proto.JoinGroup;
import dev.packtable.cluster.proto.MetadataRead;
import dev.packtable.cluster.proto.MetadataReadResult;
import dev.packtable.cluster.proto.RaftEnvelope;
import dev.packtable.cluster.proto.ReadIndex;
import dev.packtable.cluster.proto.ReadIndexRequest;
import dev.packtable.cluster.proto.ReplicaRecord;
import dev.packtable.cluster.proto.ReplicaReport;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.Status;
import dev.packtable.cluster.proto.WriteOutcome;
import dev.packtable.cluster.rpc.RpcException;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.storage.Batch;
import dev.packtable.cluster.storage.StorageException;
import dev.packtable.cluster.storage.Watermark;
import dev.packtable.table.ClusterVersion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** All Raft replicas of a node. It creates and deletes them as the tablet map says, and routes requests to them. */
public final class RaftHost {
    private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(1);

    private static final Duration FIRST_SCRUB_DELAY = Duration.ofMinutes(1);

    private record Group(
            RaftReplica replica, MembershipDriver membership, LeaderBalancer balancer, HistoryCheck history) {}

    private final class LocalChildHost implements BatchWriter.ChildHost {
        @Override
        public boolean isInitialMemberRejected(long groupId) {
            return formerReplicas.isInitialMemberRejected(groupId);
        }

        @Override
        public void startWhenDurable(StoredReplica child, CompletableFuture<Done> durable) {
            startingChildren.add(child.record());
            context.scheduler()
                    .onCompletion(
                            durable,
                            _ -> {
                                startingChildren.remove(child.record());
                                startReplica(child);
                                getGroup(child.record().getGroupId()).replica().startFirstElection();
                            },
                            context.failureListener());
        }
    }

    private final BatchWriter.ChildHost childHost = new LocalChildHost();
    private final RaftContext context;
    private final FormerReplicas formerReplicas;
    private final Map<Long, Group> groups = new TreeMap<>();
    private final Set<Group> recoveringGroups = new HashSet<>();

    /** The children whose first write is not durable yet. */
    private final Set<ReplicaRecord> startingChildren = new HashSet<>();

    /** {@code groupWatermarks} belongs to {@link FormerReplicas}, and is kept apart from the store. */
    public RaftHost(RaftContext context, List<Watermark> groupWatermarks) {
        this.context = context;
        this.formerReplicas = new FormerReplicas(context.store(), groupWatermarks);
    }

    /** Starts the stored replicas. A store that lost writes has none, so its endpoints never vote again. */
    public void start(TabletMap initialMap) {
        switch (context.store().getOrigin()) {
            case INTACT -> resumeReplicas(loadReplicas());
            case LOST_WRITES -> persist(RaftKeys.deleteAllGroups());
            case NEW -> bootstrapReplicas(initialMap);
        }
        new StateScrubber(context.store(), context.scheduler(), context.workers(), context::reportFailure)
                .schedulePass(FIRST_SCRUB_DELAY);
    }

    /** All records share the store's first write. After a crash, a group without one would be joined as a learner. */
    private void bootstrapReplicas(TabletMap initialMap) {
        List<StoredReplica> replicas = initialMap.getHostedTablets(context.nodeId()).stream()
                .filter(tablet -> !tablet.isContent())
                .map(tablet -> createEmptyReplica(tablet, /* depth= */ 0, Endpoint.INITIAL_MEMBER_TOKEN))
                .toList();
        Batch records = new Batch();
        replicas.forEach(stored -> records.put(
                RaftKeys.ofReplica(stored.record().getGroupId()),
                stored.record().toByteArray()));
        context.store().includeInFirstWrite(records);
        replicas.forEach(this::startReplica);
    }

    /** The deletions share the store's first write, after which it no longer counts as one that has returned. */
    private void resumeReplicas(List<StoredReplica> replicas) {
        Batch deletions = new Batch();
        List<StoredReplica> resumed = new ArrayList<>();
        for (StoredReplica stored : replicas) {
            if (formerReplicas.isRejected(stored.record())) {
                RaftKeys.deleteGroup(deletions, stored.record());
            } else {
                resumed.add(stored);
            }
        }
        // Release 0.3.0 leaves the checkpoint of a replica that it deletes.
        context.store().scan(RaftKeys.ofCheckpoint(0), RaftKeys.ofCheckpoint(Long.MAX_VALUE), (key, _) -> {
            long groupId = RaftKeys.decodeGroupId(key);
            if (replicas.stream().noneMatch(stored -> stored.record().getGroupId() == groupId)) {
                RaftKeys.deleteState(deletions, HashRange.ofNewGroup(groupId));
            }
            return true;
        });
        context.store().includeInFirstWrite(deletions);
        resumed.forEach(this::startReplica);
    }

    private List<StoredReplica> loadReplicas() {
        try {
            return StoredReplica.loadAll(context.store());
        } catch (StorageException e) {
            if (e.getKind() == StorageException.Kind.CORRUPTION) {
                context.store().markWritesLost();
            }
            throw e;
        }
    }

    /** A learner starts from a guess of the initial members, which the leader's log or snapshot then replaces. */
    private StoredReplica createEmptyReplica(Tablet tablet, int depth, long token) {
        List<Endpoint> initialMembers = tablet.getReplicas().stream()
                .map(nodeId -> new Endpoint(nodeId, Endpoint.INITIAL_MEMBER_TOKEN))
                .toList();
        return StoredReplica.ofEmptyLog(
                createRecord(tablet, depth, new Endpoint(context.nodeId(), token), initialMembers));
    }

    private static ReplicaRecord createRecord(
            Tablet tablet, int depth, Endpoint endpoint, List<Endpoint> initialMembers) {
        return ReplicaRecord.newBuilder()
                .setGroupId(tablet.getId())
                .setDepth(depth)
                .setCreatedEpoch(tablet.getEpoch())
                .setEndpoint(Endpoint.encode(endpoint))
                .setVoting(initialMembers.contains(endpoint))
                .setInitialMembers(LogCodec.encodeMembers(0, initialMembers, initialMembers))
                .build();
    }

    private void startReplica(StoredReplica stored) {
        RaftReplica replica = new RaftReplica(stored, context, childHost);
        groups.put(
                replica.getGroupId(),
                new Group(
                        replica,
                        new MembershipDriver(replica, context),
                        new LeaderBalancer(replica, context),
                        new HistoryCheck(replica, context)));
    }

    /** Returns the group of a local replica that has some of the cells of {@code range}. */
    private Optional<Long> findOverlappingGroupId(HashRange range) {
        return Stream.concat(
                        groups.values().stream()
                                .map(group -> group.replica().getLog().getRecord()),
                        startingChildren.stream())
                .filter(record -> StoredReplica.getRange(record).overlaps(range))
                .map(ReplicaRecord::getGroupId)
                .min(Comparator.naturalOrder());
    }

    private void deleteReplica(Group group) {
        if (groups.remove(group.replica().getGroupId(), group)) {
            recoveringGroups.remove(group);
            group.replica().stop();
            group.replica().getLog().flush();
            persist(RaftKeys.deleteGroup(new Batch(), group.replica().getLog().getRecord()));
        }
    }

    /** A removed replica may be the only witness of acknowledged writes that the group has lost. */
    private void deleteIfConfirmed(Group group, Tablet tablet) {
        if (group.history().confirmPosition(tablet)) {
            deleteReplica(group);
        }
    }

    private void persist(Batch batch) {
        context.scheduler().onCompletion(context.store().write(batch), _ -> {}, context.failureListener());
    }

    /** Takes the next step toward the replicas and members that {@code map} names. Called periodically. */
    public void reconcile(TabletMap map, Predicate<String> isNodeSlow) {
        if (map.isEnabled(ClusterVersion.V4)) {
            context.store().finalizeFormat();
        }
        map.getTablets().stream()
                .filter(tablet -> !tablet.isContent() && !isSoleReplica(tablet))
                .forEach(tablet -> formerReplicas.rejectReplicaCreatedBefore(
                        tablet.getId(), tablet.getRecord().getRecoveryEpoch()));
        for (Group group : List.copyOf(groups.values())) {
            Tablet tablet = map.findTablet(group.replica().getGroupId());
            group.replica().compactLog();
            // The map is kept in the content store, so it is older than a replica after that store lost writes.
            if (tablet != null
                    && tablet.getEpoch() >= group.replica().getLog().getRecord().getCreatedEpoch()) {
                reconcileGroup(group, map, tablet, isNodeSlow);
            }
        }
        for (Tablet tablet : map.getTablets()) {
            if (!tablet.isContent()
                    && tablet.getTargetReplicas().contains(context.nodeId())
                    && !groups.containsKey(tablet.getId())) {
                HashRange range = map.getSettledRange(tablet.getId());
                // A child waits for the local replica of its parent to split, or to be deleted.
                if (findOverlappingGroupId(range).isEmpty()) {
                    startReplica(createEmptyReplica(tablet, range.depth(), Endpoint.createToken(context.random())));
                }
            }
        }
        context.cacheBudget().setGroupCount(Math.max(1 + map.getRootCount(), groups.size()));
    }

    private boolean isSoleReplica(Tablet tablet) {
        return tablet.getReplicas().equals(List.of(context.nodeId()));
    }

    private void reconcileGroup(Group group, TabletMap map, Tablet tablet, Predicate<String> isNodeSlow) {
        RaftReplica replica = group.replica();
        HashRange range = map.getRange(tablet.getId());
        boolean superseded = tablet.getRecord().getRecoveryEpoch()
                > replica.getLog().getRecord().getCreatedEpoch();
        if (superseded && isSoleReplica(tablet)) {
            replica.stop();
            replica.getLog().runWhenDurable(() -> restartAsSoleMember(group, tablet, range.depth()));
        } else if (superseded) {
            deleteReplica(group);
        } else if (!tablet.getHosts().contains(context.nodeId()) || replica.isRemoved()) {
            deleteIfConfirmed(group, tablet);
        } else {
            if (group.membership().reconcile(tablet)) {
                if (replica.getRange().depth() < range.depth()) {
                    replica.proposeSplit(
                            map.getTablet(range.getChildId(replica.getRange().depth() + 1))
                                    .getEpoch());
                } else {
                    group.balancer().moveLeadershipIfDue(tablet, isNodeSlow);
                }
            }
            group.history().checkLeader(tablet);
            if (!replica.isCaughtUp() && !replica.hasDiverged()) {
                requestMembership(group, tablet);
            }
        }
    }

    /** Carries out an operator's recovery. The new token keeps the former members out of the new group. */
    private void restartAsSoleMember(Group group, Tablet tablet, int depth) {
        BooleanSupplier isDeleted = () -> !group.equals(groups.get(tablet.getId()));
        if (isDeleted.getAsBoolean() || !recoveringGroups.add(group)) {
            return;
        }
        Endpoint endpoint = new Endpoint(context.nodeId(), Endpoint.createToken(context.random()));
        formerReplicas.rejectReplica(tablet.getId());
        RaftLogStore log = group.replica().getLog();
        SoleMemberRecovery recovery = new SoleMemberRecovery(
                context,
                createRecord(tablet, depth, endpoint, List.of(endpoint)),
                tablet.getRecord(),
                new BatchWriter(context, log, isDeleted, childHost));
        context.scheduler()
                .onCompletion(
                        recovery.recoverReplica(log.getRecord()),
                        recovered -> {
                            if (recoveringGroups.remove(group)) {
                                startReplica(recovered);
                            }
                        },
                        failure -> {
                            if (recoveringGroups.contains(group)) {
                                context.reportFailure(failure);
                            }
                        });
    }

    private void requestMembership(Group group, Tablet tablet) {
        JoinGroup join = group.replica().createJoinRequest();
        Request request = tablet.newRequest().setJoinGroup(join).build();
        for (String peer : tablet.getHostsExcept(context.nodeId())) {
            context.scheduler().onSuccess(context.network().call(peer, request, JOIN_TIMEOUT), reply -> {
                if (reply.getStatus() == Status.INVALID
                        && join.equals(group.replica().createJoinRequest())) {
                    deleteIfConfirmed(group, tablet);
                }
            });
        }
    }

    public void admitMember(Tablet tablet, JoinGroup request) {
        getGroup(tablet.getId()).membership().admit(request, tablet);
    }

    public void receive(long groupId, RaftEnvelope envelope) {
        Group group = groups.get(groupId);
        if (group == null
                || !context.network().isVerifiedBy(envelope.getSender().getNodeId())) {
            return;
        }
        if ((envelope.getKind() == RaftEnvelope.Kind.APPEND || envelope.hasSnapshot())
                && envelope.getTargetToken()
                        == group.replica().getLog().getRecord().getEndpoint().getToken()) {
            // The group has admitted this endpoint, and so gives up any that a former store of this node has.
            formerReplicas.rejectReplica(groupId);
        }
        if (envelope.getKind() != RaftEnvelope.Kind.APPEND_SUCCESS
                || !group.membership().wouldCommitInOneZone(Endpoint.of(envelope.getSender()))) {
            group.replica().receive(envelope);
        }
    }

    public void confirmTerm(long groupId, ConfirmTerm request) {
        if (!getGroup(groupId).replica().confirmTerm(request)) {
            throw RpcException.ofRefusal("term " + request.getTerm() + " is not current");
        }
    }

    public CompletableFuture<MetadataReadResult> read(long groupId, MetadataRead read, boolean acceptsFollower) {
        return getGroup(groupId).replica().getReads().read(read, acceptsFollower);
    }

    public CompletableFuture<ReadIndex> getReadIndex(long groupId, ReadIndexRequest request) {
        if (!context.network().isVerifiedBy(request.getSender().getNodeId())) {
            throw RpcException.ofRefusal("the sender has not verified this node yet");
        }
        return getGroup(groupId).replica().getReads().getReadIndex(request);
    }

    /** {@code command} is a serialized {@link MetadataWrite}. */
    public CompletableFuture<WriteOutcome> write(long groupId, ByteString command) {
        return getGroup(groupId).replica().write(command);
    }

    public int getPendingWriteCount(long groupId) {
        return getGroup(groupId).replica().getPendingWriteCount();
    }

    private Group getGroup(long groupId) {
        Group group = groups.get(groupId);
        if (group == null) {
            throw RpcException.ofRefusal("no replica of group " + groupId);
        }
        return group;
    }

    public boolean isLeader(long groupId) {
        Group group = groups.get(groupId);
        return group != null && group.replica().isEstablishedLeader();
    }

    public Optional<String> findLeaderId(long groupId) {
        return Optional.ofNullable(groups.get(groupId))
                .map(group -> group.replica().findLeader())
                .map(Endpoint::nodeId);
    }

    /** Returns the group's leader if that is another node, and checks in the background that it still answers. */
    public Optional<String> probeRemoteLeader(long groupId) {
        getGroup(groupId).replica().probeLeader();
        return findLeaderId(groupId).filter(leaderId -> !leaderId.equals(context.nodeId()));
    }

    public void describeReplica(long groupId, ReplicaReport.Builder report) {
        Group group = groups.get(groupId);
        if (group != null) {
            RaftReplica replica = group.replica();
            report.setCaughtUp(replica.isCaughtUp())
                    .setHalted(replica.isHalted())
                    .setDepth(replica.getRange().depth())
                    .setDiverged(replica.hasDiverged())
                    .setLastWriteVersion(replica.getCommit().getLastWriteVersion())
                    .setLeader(replica.isEstablishedLeader())
                    .setStoredBytes(replica.getSummary().getSizeBytes())
                    .setLastLogIndex(replica.getLog().getLastIndex())
                    .setLastLogTerm(replica.getLastLogTerm())
                    .setVoting(replica.getLog().getRecord().getVoting());
            replica.getVoters().forEach(voter -> report.addEffectiveVoterIds(voter.nodeId()));
            Endpoint.castAll(replica.getNode().getCommittedMembers().getVotingMembers())
                    .forEach(voter -> report.addVoterIds(voter.nodeId()));
        } else {
            findOverlappingGroupId(HashRange.ofNewGroup(groupId))
                    .filter(otherId -> otherId < groupId)
                    .ifPresent(report::setAncestorTabletId);
        }
    }
}
