package dev.packtable.cluster.node;

import static java.util.Objects.requireNonNull;

import dev.packtable.cluster.placement.ClusterVersions;
import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.proto.Heartbeat;
import dev.packtable.cluster.proto.MapRecord;
import dev.packtable.cluster.proto.NodeRecord;
import dev.packtable.cluster.proto.Ping;
import dev.packtable.cluster.proto.Pong;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.Sequences;
import dev.packtable.cluster.proto.Status;
import dev.packtable.cluster.raft.RaftNetwork;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.cluster.storage.SequencedStore;
import dev.packtable.cluster.storage.StorageException;
import dev.packtable.table.ClusterVersion;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pings other nodes. The replies say who is reachable, carry newer tablet maps, and verify that this node has lost no
 * write that the peer knows of.
 */
final class PeerMonitor implements RaftNetwork {
    private static final Logger LOG = LoggerFactory.getLogger(PeerMonitor.class);
    static final Duration PING_TIMEOUT = Duration.ofSeconds(2);

    /** Pings are most of the idle CPU time of a large cluster: see journal/request-cost.md. */
    private static final int MIN_PINGS_PER_SECOND = 2;

    private static final int MAX_PINGS_PER_SECOND = 8;

    /** A reply prompts a pull of hints, which is cheap only while this node still remembers their batch IDs. */
    private static final int WRITES_PER_PING = 128;

    private static final class Peer {
        long lastPingNanos;
        long unreachableSinceNanos;
        boolean pinging;
        boolean attempted;
        boolean reachable;
        boolean verified;
        boolean ready;
        boolean hasUnsupportedRelease;
    }

    private final NodeContext context;
    private final Supplier<TabletMap> mapSupplier;
    private final BiConsumer<String, Reply> replyListener;
    private final PeerAddresses addresses;
    private final long bootId;
    private final int initialMembersChecksum;
    private final Map<String, Peer> peers = new HashMap<>();
    private long lastTickSequence;
    private int seedFetchCount;

    PeerMonitor(NodeContext context, Supplier<TabletMap> mapSupplier, BiConsumer<String, Reply> replyListener) {
        this.context = context;
        this.mapSupplier = mapSupplier;
        this.replyListener = replyListener;
        this.addresses = new PeerAddresses(mapSupplier, context.settings().initialMap());
        this.bootId = context.random().nextLong();
        this.initialMembersChecksum = context.settings().initialMap().getNodes().stream()
                .map(node -> node.getId() + "/" + node.getZone())
                .toList()
                .hashCode();
    }

    int getInitialMembersChecksum() {
        return initialMembersChecksum;
    }

    private Peer getPeer(String nodeId) {
        return peers.computeIfAbsent(nodeId, _ -> new Peer());
    }

    /** Records the address of {@code sender}, and returns those that it cannot find in the tablet map. */
    List<NodeRecord> exchangeAddresses(NodeRecord sender) {
        addresses.recordAdvertisedAddress(sender);
        return addresses.listUnregisteredAddresses();
    }

    boolean isReachable(String nodeId) {
        return getPeer(nodeId).reachable;
    }

    /** Returns whether an operator has abandoned the node, and it has been unreachable for the dead-node timeout. */
    boolean isAbandoned(String nodeId) {
        Peer peer = getPeer(nodeId);
        TabletMap map = mapSupplier.get();
        return map.isRemovalRequested(nodeId)
                && requireNonNull(map.findNode(nodeId)).getAbandoned()
                && peer.attempted
                && !peer.reachable
                && context.scheduler()
                        .hasElapsed(
                                peer.unreachableSinceNanos, context.settings().deadNodeTimeout());
    }

    @Override
    public boolean isVerifiedBy(String nodeId) {
        return getPeer(nodeId).verified;
    }

    @Override
    public String getZone(String nodeId) {
        NodeRecord node = mapSupplier.get().findNode(nodeId);
        return node == null ? "" : node.getZone();
    }

    @Override
    public boolean isReady(String nodeId) {
        return getPeer(nodeId).ready;
    }

    /**
     * Returns whether this node may start to vote and answer. One peer must have verified it, and the others must have
     * had their chance to object. An initial member with new stores needs all of them, or two replaced machines could bootstrap a
     * second, empty cluster.
     */
    boolean isAdmittedBy(Set<String> peerIds) {
        if (isOldClusterRunning(peerIds)) {
            return false;
        }
        return peerIds.stream().allMatch(this::isVerifiedBy)
                || (!isBootstrapping()
                        && (peerIds.stream().anyMatch(this::isVerifiedBy) || isSoleSurvivor())
                        && peerIds.stream().allMatch(nodeId -> getPeer(nodeId).attempted));
    }

    /** An admitted node converts its stores, after which release 0.1.0 or 0.2.0 may not open them. */
    private boolean isOldClusterRunning(Set<String> peerIds) {
        return !mapSupplier.get().isEnabled(ClusterVersion.V3)
                && peerIds.stream().anyMatch(nodeId -> getPeer(nodeId).hasUnsupportedRelease);
    }

    /** Such a node may have no peer left that could verify it, and no node can join until it runs. */
    private boolean isSoleSurvivor() {
        Tablet placement = mapSupplier.get().getTablet(TabletMap.PLACEMENT_GROUP_ID);
        return placement.getRecord().getRecoveryEpoch() > 0
                && placement.getReplicas().equals(List.of(context.getNodeId()))
                && context.disk().raftStore().getOrigin() == SequencedStore.Origin.INTACT
                && context.disk().contentStore().getOrigin() == SequencedStore.Origin.INTACT;
    }

    private boolean isBootstrapping() {
        return context.settings().initialMap().findNode(context.getNodeId()) != null
                && (context.disk().raftStore().getOrigin() == SequencedStore.Origin.NEW
                        || context.disk().contentStore().getOrigin() == SequencedStore.Origin.NEW);
    }

    /**
     * Pings the unreachable ones of {@code peerIds}, and the few others whose last ping is oldest. Called once per tick.
     *
     * @param converged whether this node is ready and none of its tablets is moving
     */
    void pingRoundRobin(Set<String> peerIds, boolean converged) {
        long sequence = context.disk().contentStore().getDurableSequence();
        int pingCount = converged && peerIds.size() > MAX_PINGS_PER_SECOND
                ? Math.clamp(
                        (sequence - lastTickSequence) / WRITES_PER_PING, MIN_PINGS_PER_SECOND, MAX_PINGS_PER_SECOND)
                : MAX_PINGS_PER_SECOND;
        lastTickSequence = sequence;
        Duration minPeriod = Duration.ofSeconds(peerIds.size()).dividedBy(MAX_PINGS_PER_SECOND);
        peerIds.stream().filter(peerId -> !isReachable(peerId)).forEach(peerId -> ping(peerId, false));
        peerIds.stream()
                .filter(peerId ->
                        isReachable(peerId) && context.scheduler().hasElapsed(getPeer(peerId).lastPingNanos, minPeriod))
                .sorted(Comparator.comparingLong(peerId -> getPeer(peerId).lastPingNanos))
                .limit(pingCount)
                .forEach(peerId -> ping(peerId, false));
    }

    /** Does nothing if a ping of {@code nodeId} is in flight. */
    void ping(String nodeId, boolean includeReport) {
        ping(nodeId, includeReport, request -> call(nodeId, request, PING_TIMEOUT));
    }

    /** Fetches the map and exchanges addresses at the next initial member's address, which another node may have now. */
    void fetchMapFromSeed(Consumer<MapRecord> mapConsumer) {
        List<NodeRecord> seeds = context.settings().initialMap().getNodes();
        NodeRecord seed = seeds.get(Math.floorMod(seedFetchCount++, seeds.size()));
        if (!seed.getId().equals(context.getNodeId()) && !isReachable(seed.getId())) {
            TabletMap map = mapSupplier.get();
            Request request = Request.newBuilder()
                    .setPing(Ping.newBuilder()
                            .setMapEpoch(map.getEpoch())
                            .setAnyNode(true)
                            .setSender(context.settings().self()))
                    .build();
            context.scheduler()
                    .onSuccess(context.transport().call(seed, map.addClusterId(request), PING_TIMEOUT), reply -> {
                        Pong pong = reply.response().getPong();
                        pong.getUnregisteredAddressesList().forEach(addresses::recordRelayedAddress);
                        mapConsumer.accept(pong.getMap());
                    });
        }
    }

    /** Pings a node at an address that the tablet map may be too old to have. */
    void pingAt(NodeRecord node) {
        ping(
                node.getId(),
                false,
                request -> context.transport().call(node, mapSupplier.get().addClusterId(request), PING_TIMEOUT));
    }

    private void ping(String nodeId, boolean includeReport, Function<Request, CompletableFuture<Reply>> sender) {
        Peer peer = getPeer(nodeId);
        if (peer.pinging) {
            return;
        }
        peer.pinging = true;
        peer.lastPingNanos = context.scheduler().getNanoTime();
        Heartbeat.Builder heartbeat = Heartbeat.newBuilder()
                .setNodeId(context.getNodeId())
                .setBootId(bootId)
                .setAtBoot(readSequences(SequencedStore::getBootWatermark))
                .setDurable(readSequences(SequencedStore::getDurableSequence));
        Ping.Builder ping = Ping.newBuilder()
                .setMapEpoch(mapSupplier.get().getEpoch())
                .setHeartbeat(heartbeat)
                .setSender(context.settings().self())
                .setIncludeReport(includeReport);
        context.scheduler()
                .onSuccess(
                        sender.apply(Request.newBuilder().setPing(ping).build()),
                        reply -> handleReply(nodeId, peer, reply));
    }

    private Sequences readSequences(ToLongFunction<SequencedStore> getter) {
        return Sequences.newBuilder()
                .setRaft(getter.applyAsLong(context.disk().raftStore()))
                .setContent(getter.applyAsLong(context.disk().contentStore()))
                .build();
    }

    private void handleReply(String nodeId, Peer peer, Reply reply) {
        boolean changed = !peer.attempted || peer.reachable != reply.isOk();
        if (changed && !reply.isOk()) {
            peer.unreachableSinceNanos = context.scheduler().getNanoTime();
            LOG.info("node {} is unreachable: {}", nodeId, reply.response().getError());
        }
        if (!reply.isOk()) {
            addresses.selectNextAddress(nodeId);
        }
        peer.pinging = false;
        peer.reachable = reply.isOk();
        if (reply.isUnsupportedRelease() && !peer.hasUnsupportedRelease) {
            LOG.error("node {}: {}", nodeId, reply.response().getError());
        }
        peer.hasUnsupportedRelease = reply.isUnsupportedRelease();
        Pong pong = reply.response().getPong();
        pong.getUnregisteredAddressesList().forEach(addresses::recordRelayedAddress);
        peer.ready = pong.getReady();

        if (pong.hasLostSequences()) {
            context.disk()
                    .raftStore()
                    .recordPeerWatermark(pong.getLostSequences().getRaft());
            context.disk()
                    .contentStore()
                    .recordPeerWatermark(pong.getLostSequences().getContent());
            context.failureListener()
                    .accept(new StorageException(
                            StorageException.Kind.INVALID_STATE,
                            "node " + nodeId + " remembers writes that this node has lost",
                            null));
            return;
        }
        if (!ClusterVersions.isSupportedOrOlder(
                pong.getMap(), context.settings().software())) {
            // The listener stops this node, which must not be admitted meanwhile.
            replyListener.accept(nodeId, reply);
            return;
        }
        peer.attempted = true;
        boolean bootstrapPeer =
                isBootstrapping() && context.settings().initialMap().findNode(nodeId) != null;
        if (reply.isOk() && bootstrapPeer && pong.getInitialMembersChecksum() != initialMembersChecksum) {
            if (changed) {
                LOG.error("node {} has other initial members; this node waits until their IDs and zones agree", nodeId);
            }
            return;
        }
        peer.verified |= reply.isOk();
        replyListener.accept(nodeId, reply);
    }

    /** Thread-safe, unlike the other methods. */
    @Override
    public CompletableFuture<Reply> call(String nodeId, Request request, Duration timeout) {
        NodeRecord node =
                nodeId.equals(context.getNodeId()) ? context.settings().self() : addresses.findAddress(nodeId);
        return node == null
                ? CompletableFuture.completedFuture(Reply.ofError(Status.NOT_SENT, "the node is not in the tablet map"))
                : context.transport().call(node, mapSupplier.get().addClusterId(request), timeout);
    }

    @Override
    public void send(String nodeId, Request request) {
        NodeRecord node = addresses.findAddress(nodeId);
        if (node != null && isVerifiedBy(nodeId)) {
            context.transport().send(node, mapSupplier.get().addClusterId(request));
        }
    }
}
