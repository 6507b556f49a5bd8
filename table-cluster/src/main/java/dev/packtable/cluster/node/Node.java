package dev.packtable.cluster.node;

import dev.packtable.cluster.content.CellStore;
import dev.packtable.cluster.content.ContentReplicas;
import dev.packtable.cluster.content.ReplicaView;
import dev.packtable.cluster.content.SpaceReclaimer;
import dev.packtable.cluster.content.TabletStatistics;
import dev.packtable.cluster.metadata.CacheBudget;
import dev.packtable.cluster.metadata.MetadataLimits;
import dev.packtable.cluster.placement.ClusterHealth;
import dev.packtable.cluster.placement.ClusterVersions;
import dev.packtable.cluster.placement.MapEditor;
import dev.packtable.cluster.placement.SeedVote;
import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.proto.Heartbeat;
import dev.packtable.cluster.proto.MapRecord;
import dev.packtable.cluster.proto.NodeRecord;
import dev.packtable.cluster.proto.NodeReport;
import dev.packtable.cluster.proto.Ping;
import dev.packtable.cluster.proto.Pong;
import dev.packtable.cluster.proto.ReplicaReport;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.raft.RaftContext;
import dev.packtable.cluster.raft.RaftHost;
import dev.packtable.cluster.repair.AntiEntropy;
import dev.packtable.cluster.repair.CatchUp;
import dev.packtable.cluster.repair.CellCopier;
import dev.packtable.cluster.repair.Handoff;
import dev.packtable.cluster.repair.LostValueRepair;
import dev.packtable.cluster.repair.Scrubber;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.runtime.Futures;
import dev.packtable.cluster.runtime.Scheduler;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One boot of a storage node. It runs until its scheduler stops, and its state is confined to that scheduler.
 *
 * <p>It starts out serving only reads of single cells, which callers verify. Once peers have <em>admitted</em> it, it
 * starts its Raft replicas. Once the tablet map has <em>registered</em> its content store, it accepts content writes.
 * It is <em>ready</em> when all its replicas have caught up.
 */
public final class Node {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);
    private static final Duration TICK_PERIOD = Duration.ofSeconds(1);
    private static final Duration BUSY_TICK_PERIOD = Duration.ofMillis(200);

    /** A map made without the placement group must be newer than any that the lost group could have made. */
    private static final long RECOVERY_EPOCH_GAP = 1 << 20;

    final NodeContext context;
    final ContentReplicas content;
    final TabletStatistics statistics;
    final RaftHost raft;
    final PeerMonitor peers;
    final PlacementController controller;
    private final String nodeId;
    private final PeerWatermarks peerWatermarks;
    private final SlownessDetector slownessDetector;
    private final SeedVote seedVote;
    private final RecentClients clients;
    private final CatchUp catchUp;
    private final AntiEntropy antiEntropy;
    private final Scrubber scrubber;
    private final Handoff handoff;
    private final LostValueRepair lostValues;
    private final Set<String> peerIdsWithHints = new TreeSet<>();

    /** The tablets whose replica has been caught up at some time since this boot. */
    private final Set<Long> caughtUpTabletIds = new TreeSet<>();

    private Scheduler.Timer reconcileTimer = Scheduler.Timer.NONE;
    private boolean admitted;
    private boolean raftStarted;
    private volatile boolean redundant;

    /** The newest map that a peer sent before this node was admitted and could store it. */
    private volatile @Nullable TabletMap pendingMap;

    private volatile NodeReport lastReport = NodeReport.getDefaultInstance();

    public Node(NodeContext context) {
        this.context = context;
        nodeId = context.getNodeId();
        NodeContext.Disk disk = context.disk();
        content = new ContentReplicas(
                nodeId,
                context.settings().initialMap(),
                disk.contentStore(),
                new CellStore(disk.contentStore(), disk.valueFiles()),
                context::isDiskFull,
                context::isReservedSpaceFull,
                context.random());
        if (!ClusterVersions.isSupportedOrOlder(
                content.getMap().getRecord(), context.settings().software())) {
            throw ClusterVersions.createFailure(
                    content.getMap().getRecord(), context.settings().software());
        }
        seedVote = new SeedVote(context.settings().initialMap().getNodes().stream()
                .map(NodeRecord::getId)
                .filter(seedId -> !seedId.equals(nodeId))
                .toList());
        clients = new RecentClients(context.scheduler());
        statistics = new TabletStatistics(content, context.settings().tabletSplitBytes());
        peers = new PeerMonitor(context, this::getNewestMap, this::handlePingReply);
        slownessDetector =
                new SlownessDetector(context, peers, content::getMap, () -> lastReport.getReady(), this::reconcile);
        peerWatermarks = new PeerWatermarks(disk.raftStore(), context.scheduler());
        MetadataLimits limits = context.settings().metadataLimits();
        raft = new RaftHost(
                new RaftContext(
                        nodeId,
                        disk.raftStore(),
                        context.scheduler(),
                        context.stateThreads(),
                        context.workers(),
                        limits,
                        new CacheBudget(
                                limits.cacheBytes(),
                                1 + context.settings().initialMap().getMetadataGroupCount()),
                        peers,
                        context.random(),
                        context.failureListener()),
                disk.groupWatermarks());
        controller = new PlacementController(context, raft, content::getMap, this::installMap);
        CellCopier copier = createCopier(context::isDiskFull);
        catchUp = new CatchUp(copier, peers::isReachable);
        antiEntropy = new AntiEntropy(createCopier(this::isOutOfSpaceForMissedWrites), peers::isReachable);
        lostValues = new LostValueRepair(copier);
        handoff = new Handoff(copier);
        scrubber = new Scrubber(copier, context.random(), context.meters());
    }

    private CellCopier createCopier(BooleanSupplier outOfSpace) {
        return new CellCopier(
                content,
                context.scheduler(),
                context.workers(),
                peers,
                peers::isAbandoned,
                outOfSpace,
                context.meters());
    }

    /** Only the writes that readiness waits for may use reserved space. Otherwise every refused write would. */
    private boolean isOutOfSpaceForMissedWrites() {
        return antiEntropy.hasAppliedBacklog() ? context.isDiskFull() : context.isBacklogSpaceFull();
    }

    /** May be called on any thread. */
    public void start() {
        context.scheduler().execute(this::reconcile);
    }

    /** Returns a report that is at most a second old. May be called on any thread. */
    public NodeReport getLastReport() {
        return lastReport;
    }

    /** Is empty unless this node leads the placement group. May be called on any thread. */
    public Optional<ClusterHealth> findClusterHealth() {
        return controller.findHealth();
    }

    /** Returns whether ready peers hold every acknowledged write of this node's tablets. May be called on any thread. */
    public boolean isRedundant() {
        return redundant;
    }

    private boolean isHeldByReadyPeers(Tablet tablet) {
        return tablet.getReplicas().stream()
                        .filter(peerId -> !peerId.equals(nodeId)
                                && tablet.getTargetReplicas().contains(peerId)
                                && peers.isReady(peerId))
                        .count()
                >= tablet.getCatchUpSourceCount();
    }

    private void startReplicas() {
        admitted = true;
        try {
            content.activate();
            raft.start(context.settings().initialMap());
            raftStarted = true;
            installMap(getNewestMap().getRecord());
        } catch (RuntimeException e) {
            context.failureListener().accept(e);
        }
        slownessDetector.start();
        scrubber.start();
        handoff.start();
        new SpaceReclaimer(
                        content.getCells(),
                        context.scheduler(),
                        context.workers(),
                        context.disk().freeBytes())
                .start();
        context.scheduler().repeat(TICK_PERIOD, () -> {
            content.getHints().advanceOfferedSequence();
            Futures.onCompletion(
                    CompletableFuture.runAsync(() -> statistics.refresh(TICK_PERIOD), context.workers())
                            .thenApply(_ -> Done.DONE),
                    _ -> {},
                    context.failureListener());
            controller.runPlanner(this::createReport);
        });
    }

    /** Takes the next step toward what the tablet map asks of this node. It repeats faster while there is work to do. */
    private void reconcile() {
        reconcileTimer.cancel();
        boolean converged = lastReport.getReady()
                && content.getMap().getHostedTablets(nodeId).stream().noneMatch(Tablet::isMoving);
        reconcileTimer = context.scheduler().schedule(converged ? TICK_PERIOD : BUSY_TICK_PERIOD, this::reconcile);
        Set<String> peerIds = selectPeerIds();
        if (!admitted
                && (getNewestMap().getClusterId() != 0 || !seedVote.isUndecided())
                && peers.isAdmittedBy(peerIds)) {
            startReplicas();
        }
        if (controller.isLeader()) {
            peerIds.forEach(peerId -> peers.ping(peerId, true));
        } else {
            peers.pingRoundRobin(peerIds, converged);
        }
        // After a failed start, an empty replica would replace each stored one that was not loaded.
        if (raftStarted) {
            registerIfNeeded();
            raft.reconcile(content.getMap(), slownessDetector::isSlow);
            catchUp.startPass();
            lostValues.startPass();
            pullHints();
            peerWatermarks.persistIfDue(content.getMap().getClusterId());
        } else {
            peers.fetchMapFromSeed(this::receiveMap);
        }
        NodeReport report = createReport();
        if (report.getReady() != lastReport.getReady()) {
            LOG.info("node {} is {}", nodeId, report.getReady() ? "ready" : "catching up");
        }
        lastReport = report;
        redundant = content.getView().registered()
                && content.getMap().getHostedTablets(nodeId).stream().allMatch(this::isHeldByReadyPeers);
    }

    TabletMap getNewestMap() {
        TabletMap pending = pendingMap;
        return pending != null && content.getMap().isSupersededBy(pending.getRecord()) ? pending : content.getMap();
    }

    private Set<String> selectPeerIds() {
        TabletMap map = getNewestMap();
        Set<String> peerIds = map.getPeerIds(nodeId);
        peerIds.addAll(map.getTablet(TabletMap.PLACEMENT_GROUP_ID).getHosts());
        if (controller.isLeader() || !content.getView().registered()) {
            map.getNodes().forEach(node -> peerIds.add(node.getId()));
        }
        peerIds.remove(nodeId);
        return peerIds;
    }

    private void registerIfNeeded() {
        NodeRecord known = content.getMap().findNode(nodeId);
        NodeRecord self = context.settings().self().toBuilder()
                .setContentStoreId(content.getStoreId())
                .build();
        if (known == null || !self.equals(known.toBuilder().clearState().build())) {
            peers.fetchMapFromSeed(this::receiveMap);
            Tablet placement = content.getMap().getTablet(TabletMap.PLACEMENT_GROUP_ID);
            Request request = placement.newRequest().setRegisterNode(self).build();
            for (String hostId : placement.getHosts()) {
                context.scheduler()
                        .onSuccess(
                                peers.call(hostId, request, TICK_PERIOD),
                                reply -> receiveMap(reply.response().getMap()));
            }
        }
    }

    private void pullHints() {
        peerIdsWithHints.forEach(antiEntropy::pullFrom);
        peerIdsWithHints.clear();
        antiEntropy.pullBacklog();
    }

    private void handlePingReply(String peerId, Reply reply) {
        Pong pong = reply.response().getPong();
        controller.recordPingReply(peerId, reply);
        if (pong.getHasHints()) {
            peerIdsWithHints.add(peerId);
        }
        if (getNewestMap().getClusterId() == 0) {
            seedVote.recordAnswer(peerId, pong.getMap().getClusterId());
        }
        receiveMap(pong.getMap());
    }

    private void receiveMap(MapRecord map) {
        if (getNewestMap().getClusterId() == 0
                && ClusterVersions.isSupportedOrOlder(map, context.settings().software())) {
            seedVote.selectMap(map).ifPresent(this::installMap);
        } else {
            installMap(map);
        }
    }

    private void installMap(MapRecord map) {
        if (!ClusterVersions.isSupportedOrOlder(map, context.settings().software())) {
            context.failureListener()
                    .accept(ClusterVersions.createFailure(
                            map, context.settings().software()));
        } else if (admitted && content.installMap(map)) {
            context.scheduler().execute(this::reconcile);
        } else if (!admitted && getNewestMap().isSupersededBy(map)) {
            pendingMap = new TabletMap(map);
        }
    }

    Pong answerPing(Ping ping, long senderClusterId) {
        TabletMap map = content.getMap();
        Pong.Builder pong = Pong.newBuilder()
                .setInitialMembersChecksum(peers.getInitialMembersChecksum())
                .setSupportsHintPaging(true)
                .setEpochMillis(context.clock().millis())
                .setSlowness(slownessDetector.getSlowness())
                .setLatencies(slownessDetector.createLatencyReport())
                .setReady(lastReport.getReady());
        if (ping.getMapEpoch() < map.getEpoch()) {
            pong.setMap(map.getRecord());
        }
        clients.recordPing(ping.getClient());
        if (ping.getRequestsLatencySample()) {
            slownessDetector.sampleSoon();
        }

        if (ping.getIncludeReport()) {
            pong.setReport(createReport());
        }
        if (ping.hasSender()) {
            pong.addAllUnregisteredAddresses(peers.exchangeAddresses(ping.getSender()));
        }
        if (ping.hasHeartbeat()) {
            Heartbeat heartbeat = ping.getHeartbeat().toBuilder()
                    .setClusterId(senderClusterId)
                    .build();
            String peerId = heartbeat.getNodeId();
            long clusterId = getNewestMap().getClusterId();
            boolean peerRestarted = peerWatermarks.isNewBoot(heartbeat, clusterId);
            peerWatermarks.checkAndRecord(heartbeat, clusterId).ifPresent(pong::setLostSequences);
            pong.setHasHints(content.getHints().hasHints(peerId));
            if (ping.getMapEpoch() > getNewestMap().getEpoch()) {
                peers.pingAt(ping.getSender());
            } else if (getNewestMap().findNode(peerId) != null
                    && ((peerRestarted && !pong.hasLostSequences()) || !peers.isReachable(peerId))) {
                peers.ping(peerId, false);
            }
        }
        return pong.build();
    }

    /** Makes this node the only member of the placement group, which has lost its quorum and cannot decide that. */
    void recoverPlacementGroup(long clusterId) {
        if (!admitted) {
            startReplicas();
        }
        MapEditor editor = new MapEditor(content.getMap(), content.getMap().getEpoch() + RECOVERY_EPOCH_GAP);
        editor.setClusterIdIfAbsent(() -> clusterId);
        editor.recoverTablet(TabletMap.PLACEMENT_GROUP_ID, nodeId, /* isLossless= */ false);
        installMap(editor.build());
    }

    private NodeReport createReport() {
        ReplicaView view = content.getView();
        NodeReport.Builder report = NodeReport.newBuilder()
                .setFreeDiskBytes(context.disk().freeBytes().getAsLong())
                .setUsableDiskBytes(context.getUsableDiskBytes())
                .setDiskFull(context.isDiskFull())
                .setAdmitted(admitted)
                .setSlowness(slownessDetector.getSlowness())
                .setSoftware(context.settings().software())
                .addAllClients(clients.createReports());
        boolean ready = view.registered()
                && lostValues.isFinished()
                && view.map().getClusterId() != 0
                && antiEntropy.hasAppliedBacklog();
        for (Tablet tablet : view.map().getHostedTablets(nodeId)) {
            ReplicaReport.Builder replica =
                    report.addReplicasBuilder().setTabletId(tablet.getId()).setTabletEpoch(tablet.getEpoch());
            if (tablet.isContent()) {
                boolean complete = view.isComplete(tablet.getId());
                statistics.describeReplica(
                        tablet,
                        replica.setVoting(complete)
                                .setCaughtUp(complete && lostValues.isFinished() && antiEntropy.hasAppliedBacklog()));
            } else {
                raft.describeReplica(tablet.getId(), replica);
            }
            if (replica.getCaughtUp()) {
                caughtUpTabletIds.add(tablet.getId());
            }
            // The source of a move leaves its group before the map says so. One that has lost its disk is not rebuilt,
            // so the tablet lacks a replica until the move ends.
            boolean isExempt = !tablet.getReplicas().contains(nodeId)
                    || tablet.isSplitPending()
                    || (!tablet.getTargetReplicas().contains(nodeId) && caughtUpTabletIds.contains(tablet.getId()));
            ready &= replica.getCaughtUp() || isExempt;
        }
        return report.setReady(ready).build();
    }
}
