package dev.packtable.cluster.client;

import static java.util.Objects.requireNonNull;

import dev.packtable.cluster.placement.ClusterVersions;
import dev.packtable.cluster.placement.SeedVote;
import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.proto.ClientRecord;
import dev.packtable.cluster.proto.MapRecord;
import dev.packtable.cluster.proto.NodeRecord;
import dev.packtable.cluster.proto.Ping;
import dev.packtable.cluster.proto.Pong;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.Response;
import dev.packtable.cluster.proto.Slowness;
import dev.packtable.cluster.proto.Software;
import dev.packtable.cluster.proto.Status;
import dev.packtable.cluster.rpc.NodeCaller;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.cluster.rpc.Transport;
import dev.packtable.cluster.runtime.Futures;
import dev.packtable.cluster.runtime.Scheduler;
import dev.packtable.table.UnavailableException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What all operations of one client share: the cached tablet map, and what is known about slow and dead nodes.
 * Thread-safe.
 */
public final class ClusterConnection implements NodeCaller {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterConnection.class);
    private static final Duration PING_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration MAP_REFRESH_PERIOD = Duration.ofSeconds(2);
    private static final long MAP_FETCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long MAP_SEARCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final int MAP_SEARCH_NODE_COUNT = 3;

    /** By group ID, the node that last answered as leader. */
    final Map<Long, String> leaderIds = new ConcurrentHashMap<>();

    /** By group ID, when a response last proved that leader. */
    private final Map<Long, Long> leaderProofNanos = new ConcurrentHashMap<>();

    final HedgeDelays hedgeDelays = new HedgeDelays(Duration.ofMillis(10));

    /** A bulk read takes milliseconds of the network, and its caller has read ahead. */
    final HedgeDelays bulkHedgeDelays = new HedgeDelays(Duration.ofMillis(50));

    final HedgeDelays metadataReadHedgeDelays = new HedgeDelays(Duration.ofMillis(10));
    final HedgeDelays metadataWriteHedgeDelays = new HedgeDelays(Duration.ofMillis(25));

    /** Limits the late metadata writes that followers pass on to a leader that has them already. */
    final HedgeBudget forwardingBudget = new HedgeBudget();

    final ClientRecord self;
    final NodeHealth health;
    final RetryThrottle retries;
    final Counter readRepairs;
    private final Counter requests;
    private final List<NodeRecord> seeds;
    private final SeedVote seedVote;
    private final Transport transport;
    private final LongSupplier nanoClock;
    private final Duration requestTimeout;
    private final AtomicLong nextId;
    private final AtomicReference<@Nullable TabletMap> map = new AtomicReference<>();
    private final AtomicLong lastMapFetchNanos;
    private final AtomicLong lastMapSearchNanos;

    /** The nodes that ran an unsupported release at their last ping. */
    private final Set<String> unsupportedNodeIds = ConcurrentHashMap.newKeySet();

    private volatile String lastPingError = "no seed has answered";

    /** {@code firstId} must be random, since IDs that count up from it have to be unique among all clients. */
    public ClusterConnection(
            ClientRecord self,
            List<NodeRecord> seeds,
            Transport transport,
            LongSupplier nanoClock,
            Duration requestTimeout,
            long firstId,
            MeterRegistry meters) {
        this.self = self;
        this.retries = new RetryThrottle(nanoClock);
        this.seeds = seeds;
        this.seedVote = new SeedVote(seeds.stream().map(NodeRecord::getId).toList());
        this.transport = transport;
        this.nanoClock = nanoClock;
        this.requestTimeout = requestTimeout;
        this.health = new NodeHealth(nanoClock, nodeId -> pingInBackground(requireNonNull(getMap().findNode(nodeId))));
        this.nextId = new AtomicLong(firstId);
        this.requests = meters.counter("packtable.storage.requests");
        this.readRepairs = meters.counter("packtable.read.repairs");
        this.lastMapFetchNanos = new AtomicLong(nanoClock.getAsLong() - MAP_FETCH_INTERVAL_NANOS);
        this.lastMapSearchNanos = new AtomicLong(nanoClock.getAsLong() - MAP_SEARCH_INTERVAL_NANOS);
    }

    boolean isInOwnZone(String nodeId) {
        return requireNonNull(getMap().findNode(nodeId)).getZone().equals(self.getZone());
    }

    /** Notes the leader that a successful {@code response} of {@code nodeId} names, or else that node itself. */
    void recordLeader(long groupId, String nodeId, Response response) {
        leaderIds.put(groupId, response.getLeaderId().isEmpty() ? nodeId : response.getLeaderId());
        leaderProofNanos.put(groupId, nanoClock.getAsLong());
        health.recordReply(nodeId);
    }

    boolean hasProvedLeaderWithin(long groupId, Duration duration) {
        Long proofNanos = leaderProofNanos.get(groupId);
        return proofNanos != null && nanoClock.getAsLong() - proofNanos < duration.toNanos();
    }

    long createId() {
        return nextId.incrementAndGet();
    }

    Deadline startDeadline(Scheduler scheduler) {
        return new Deadline(scheduler, requestTimeout);
    }

    /** Returns whether a map is cached. If not, starts to fetch one. */
    public boolean hasMapOrStartFetch() {
        if (map.get() == null) {
            searchForNewerMap();
        }
        return map.get() != null;
    }

    /** Valid once a map is cached. */
    public boolean isVersionSupported() {
        return ClusterVersions.isSupported(getMap().getRecord(), self.getSoftware());
    }

    private String describeUnsupportedVersion() {
        return ClusterVersions.describeMismatch(getMap().getRecord(), self.getSoftware());
    }

    /** Valid once {@link #awaitMap} has completed. */
    TabletMap getMap() {
        return requireNonNull(map.get());
    }

    CompletableFuture<TabletMap> awaitMap(Deadline deadline) {
        return awaitMap(deadline, ClusterVersions::isSupported);
    }

    /** Also accepts a cluster that has yet to be migrated, which may need a recovery first. */
    CompletableFuture<TabletMap> awaitMapForAdmin(Deadline deadline) {
        return awaitMap(deadline, ClusterVersions::isSupportedOrOlder);
    }

    private CompletableFuture<TabletMap> awaitMap(Deadline deadline, BiPredicate<MapRecord, Software> versionCheck) {
        if (hasMapOrStartFetch()) {
            return versionCheck.test(getMap().getRecord(), self.getSoftware())
                    ? CompletableFuture.completedFuture(getMap())
                    : CompletableFuture.failedFuture(new UnavailableException(describeUnsupportedVersion()));
        }
        if (!seeds.isEmpty() && seeds.stream().map(NodeRecord::getId).allMatch(unsupportedNodeIds::contains)) {
            return CompletableFuture.failedFuture(new UnavailableException(
                    Reply.UNSUPPORTED_RELEASE.response().getError()));
        }
        if (deadline.isExpired()) {
            return CompletableFuture.failedFuture(deadline.createFailure(
                    "the tablet map",
                    seedVote.isUndecided()
                            ? "too few seeds agree on the cluster: " + seedVote.describeAnswers()
                            : lastPingError));
        }
        return deadline.getScheduler()
                .sleep(deadline.getRetryDelay())
                .thenCompose(_ -> awaitMap(deadline, versionCheck));
    }

    /** Asks one node for its map at intervals, so that an idle client learns of new nodes while an old one is left. */
    public void startRefreshingMap(Scheduler scheduler) {
        scheduler.execute(() -> scheduler.repeat(
                MAP_REFRESH_PERIOD,
                () -> Futures.onSuccess(fetchMap(shuffleKnownNodes().getFirst()), reply -> {
                    if (!reply.isOk()) {
                        searchForNewerMap();
                    }
                })));
    }

    /** Asks a few nodes for their map, in case a tablet has left all the nodes that the cached map names. */
    void searchForNewerMap() {
        if (acquireInterval(lastMapSearchNanos, MAP_SEARCH_INTERVAL_NANOS)) {
            shuffleKnownNodes().stream()
                    .limit(hasClusterId() ? MAP_SEARCH_NODE_COUNT : Long.MAX_VALUE)
                    .forEach(node -> Futures.onSuccess(fetchMap(node), _ -> {}));
        }
    }

    /** Includes the seeds that the cached map does not know at their address, since the map may be the older of the two. */
    private List<NodeRecord> shuffleKnownNodes() {
        TabletMap cached = map.get();
        List<NodeRecord> nodes = new ArrayList<>(cached == null ? List.of() : cached.getNodes());
        seeds.stream().filter(seed -> !isInMap(seed)).forEach(nodes::add);
        Collections.shuffle(nodes, new SplittableRandom(createId()));
        return nodes;
    }

    private boolean acquireInterval(AtomicLong lastNanos, long intervalNanos) {
        long last = lastNanos.get();
        long now = nanoClock.getAsLong();
        return now - last >= intervalNanos && lastNanos.compareAndSet(last, now);
    }

    private void pingInBackground(NodeRecord node) {
        Futures.onSuccess(ping(node, false), _ -> {});
    }

    CompletableFuture<Reply> ping(NodeRecord node, boolean includeReport) {
        return sendPing(node, Ping.newBuilder().setIncludeReport(includeReport));
    }

    /** The address of a seed, or one in the cached map, may have passed to another node. */
    private CompletableFuture<Reply> fetchMap(NodeRecord node) {
        boolean isInMap = isInMap(node);
        return sendPing(node, Ping.newBuilder().setAnyNode(!isInMap))
                .thenCompose(reply -> isInMap && reply.getStatus() == Status.NOT_SENT
                        ? sendPing(node, Ping.newBuilder().setAnyNode(true))
                        : CompletableFuture.completedFuture(reply));
    }

    private boolean isInMap(NodeRecord node) {
        NodeRecord known = map.get() == null ? null : getMap().findNode(node.getId());
        return known != null && known.getHost().equals(node.getHost()) && known.getPort() == node.getPort();
    }

    private CompletableFuture<Reply> sendPing(NodeRecord node, Ping.Builder ping) {
        ping.setMapEpoch(map.get() == null ? 0 : getMap().getEpoch())
                .setClient(self.toBuilder().addAllUnreachableNodeIds(health.listUnresponsiveIds()));
        Request request = Request.newBuilder().setPing(ping).build();
        return transport
                .call(node, map.get() == null ? request : getMap().addClusterId(request), PING_TIMEOUT)
                .thenApply(reply -> {
                    if (reply.isOk()) {
                        if (!ping.getAnyNode()) {
                            recordPong(node.getId(), reply.response().getPong());
                        }
                    } else {
                        lastPingError = node.getId() + ": " + reply.response().getError();
                    }
                    if (reply.isUnsupportedRelease()) {
                        unsupportedNodeIds.add(node.getId());
                    } else {
                        unsupportedNodeIds.remove(node.getId());
                    }
                    receiveMap(node.getId(), reply.response().getPong().getMap());
                    return reply;
                });
    }

    private void recordPong(String nodeId, Pong pong) {
        if (pong.getReady() && pong.getSlowness() != Slowness.NOT_SLOW) {
            health.recordSlowPong(nodeId);
        } else {
            health.recordPong(nodeId, pong.getReady());
        }
    }

    private boolean hasClusterId() {
        return map.get() != null && getMap().getClusterId() != 0;
    }

    private void receiveMap(String nodeId, MapRecord record) {
        if (hasClusterId()) {
            installMap(record);
        } else {
            seedVote.recordAnswer(nodeId, record.getClusterId());
            seedVote.selectMap(record).ifPresent(this::installMap);
        }
    }

    synchronized void installMap(MapRecord record) {
        if (map.get() == null ? record.getEpoch() > 0 : getMap().isSupersededBy(record)) {
            map.set(new TabletMap(record));
            if (!isVersionSupported()) {
                LOG.error("refusing requests: {}", describeUnsupportedVersion());
            }
        }
    }

    @Override
    public CompletableFuture<Reply> call(String nodeId, Request request, Duration timeout) {
        return trackCall(nodeId, node -> transport.call(node, getMap().addClusterId(request), timeout));
    }

    /** See {@link Transport#callBulk}. */
    CompletableFuture<Reply> callBulk(String nodeId, Request request, Duration timeout, IntFunction<byte[]> allocator) {
        return trackCall(nodeId, node -> transport.callBulk(node, getMap().addClusterId(request), timeout, allocator));
    }

    private CompletableFuture<Reply> trackCall(String nodeId, Function<NodeRecord, CompletableFuture<Reply>> sender) {
        NodeRecord node = requireNonNull(getMap().findNode(nodeId));
        requests.increment();
        return sender.apply(node).thenApply(reply -> {
            if (!reply.isFromNode()) {
                health.markSlow(nodeId);
            } else if (reply.response().getMapEpoch() > getMap().getEpoch()
                    && acquireInterval(lastMapFetchNanos, MAP_FETCH_INTERVAL_NANOS)) {
                pingInBackground(node);
            }
            return reply;
        });
    }
}
