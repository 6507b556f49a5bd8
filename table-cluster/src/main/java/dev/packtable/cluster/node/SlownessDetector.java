package dev.packtable.cluster.node;

import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.proto.LatencyReport;
import dev.packtable.cluster.proto.Ping;
import dev.packtable.cluster.proto.Pong;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.Slowness;
import dev.packtable.cluster.runtime.Futures;
import dev.packtable.cluster.runtime.Scheduler;
import dev.packtable.cluster.storage.Batch;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node is much slower than its peers. A slow node gives up its leaderships, and clients avoid it. No
 * safety property depends on the result. See journal/slow-nodes.md.
 *
 * <p>Each round pings a few peers. Its sample is the time from when the round was due until the first reply from another
 * zone, which includes this process's wait for a CPU and excludes any one slow peer. The node compares its typical latency
 * with the highest ones of its peers, so neither distant zones nor an overload of the whole cluster make it slow. Nor
 * does its own load, which would follow its leaderships: a sample counts for less the more CPU time the scheduler has had.
 */
final class SlownessDetector {
    private static final Logger LOG = LoggerFactory.getLogger(SlownessDetector.class);
    private static final int MIN_PEER_COUNT = 4;

    /** Without a suspicion, the rounds take the peers in turn, and reach each within this many. */
    private static final int MAX_ROUNDS_PER_PEER = 4;

    private static final Duration ROUND_INTERVAL = Duration.ofMillis(700);
    private static final Duration SUSPICIOUS_ROUND_INTERVAL = Duration.ofMillis(100);

    /** When a load rises on all nodes, the peers' reports need these rounds to show it. */
    private static final int MIN_SLOW_RESPONSE_ROUND_COUNT = 3;

    private static final int MIN_SLOW_DISK_ROUND_COUNT = 10;

    /** A scheduler that runs for this share of the time is saturated, since it shares a small machine with other threads. */
    private static final double SATURATED_CPU_SHARE = 0.3;

    private static final int ROUND_TRIP_SAMPLE_COUNT = 8;
    private static final int MIN_SLOW_ROUND_TRIP_COUNT = 5;
    private static final int ROUND_TRIP_FACTOR = 2;
    private static final Duration ROUND_TRIP_MARGIN = Duration.ofMillis(25);
    private static final int SYNC_FACTOR = 3;
    private static final Duration SYNC_MARGIN = Duration.ofMillis(50);

    /** A node stays slow this long after the last evidence. Each relapse doubles the time. */
    private static final Duration MIN_HOLD_TIME = Duration.ofSeconds(10);

    private static final Duration MAX_HOLD_TIME = Duration.ofSeconds(320);
    private static final Duration RELAPSE_WINDOW = Duration.ofMinutes(10);

    /** The time at which a round was scheduled, the scheduler's CPU time then, and the delay until the round is due. */
    private record RoundStart(long scheduledNanos, long cpuNanos, long delayNanos) {}

    private final NodeContext context;
    private final Scheduler scheduler;
    private final PeerMonitor peers;
    private final Supplier<TabletMap> mapSupplier;
    private final BooleanSupplier isReady;
    private final Runnable slownessListener;
    private final LatencyWindow roundTrips = new LatencyWindow();
    private final SyncLatencies syncs;

    /** The last reply of each probed peer that is reachable. */
    private final Map<String, Pong> pongs = new HashMap<>();

    private List<String> peerIds = List.of();
    private int nextPeerIndex;
    private long peerIdsEpoch = -1;
    private Slowness slowness = Slowness.NOT_SLOW;
    private Scheduler.Timer roundTimer = Scheduler.Timer.NONE;
    private boolean isNextRoundLate;
    private int slowRoundCount;
    private Duration holdTime = MIN_HOLD_TIME;
    private long lastEvidenceNanos;

    /** {@code slownessListener} runs when this node becomes slow. */
    SlownessDetector(
            NodeContext context,
            PeerMonitor peers,
            Supplier<TabletMap> mapSupplier,
            BooleanSupplier isReady,
            Runnable slownessListener) {
        this.context = context;
        this.peers = peers;
        this.mapSupplier = mapSupplier;
        this.isReady = isReady;
        this.slownessListener = slownessListener;
        scheduler = context.scheduler();
        syncs = new SyncLatencies(scheduler::getNanoTime);
        lastEvidenceNanos = scheduler.getNanoTime() - RELAPSE_WINDOW.toNanos();
    }

    void start() {
        context.disk().raftStore().setWriteListener(syncs::recordWrite);
        scheduleRound(ROUND_INTERVAL);
    }

    Slowness getSlowness() {
        return slowness;
    }

    LatencyReport createLatencyReport() {
        LatencyReport.Builder report = LatencyReport.newBuilder();
        roundTrips.findUpperNanos().ifPresent(report::setRoundTripNanos);
        syncs.findUpperNanos().ifPresent(report::setSyncNanos);
        return report.build();
    }

    /** Knows this node and the other hosts of its Raft groups. */
    boolean isSlow(String nodeId) {
        return nodeId.equals(context.getNodeId())
                ? slowness != Slowness.NOT_SLOW
                : isSlow(pongs.getOrDefault(nodeId, Pong.getDefaultInstance()));
    }

    private static boolean isSlow(Pong pong) {
        return pong.getSlowness() != Slowness.NOT_SLOW;
    }

    /** A peer that compared its new samples with this node's old ones would take a general overload for its own. */
    void sampleSoon() {
        if (isNextRoundLate) {
            roundTimer.cancel();
            scheduleRound(SUSPICIOUS_ROUND_INTERVAL.dividedBy(2));
        }
    }

    /** The delay is random, so that the rounds cannot stay in phase with periodic pauses. */
    private void scheduleRound(Duration meanDelay) {
        long delayNanos = meanDelay.toNanos() / 2 + context.random().nextLong(meanDelay.toNanos());
        RoundStart start = new RoundStart(scheduler.getNanoTime(), scheduler.getCpuNanos(), delayNanos);
        isNextRoundLate = meanDelay.equals(ROUND_INTERVAL);
        roundTimer = scheduler.schedule(Duration.ofNanos(delayNanos), () -> runRound(start));
    }

    /** Returns the time since the round was due, less the part that this node's load explains. */
    private long measureDelayNanos(RoundStart start) {
        long elapsedNanos = scheduler.getNanoTime() - start.scheduledNanos();
        double cpuShare = (double) (scheduler.getCpuNanos() - start.cpuNanos()) / elapsedNanos;
        return (long) ((elapsedNanos - start.delayNanos()) * Math.max(0, 1 - cpuShare / SATURATED_CPU_SHARE));
    }

    private void runRound(RoundStart start) {
        long roundTripLimitNanos = computeLimitNanos(
                LatencyReport::hasRoundTripNanos,
                LatencyReport::getRoundTripNanos,
                ROUND_TRIP_FACTOR,
                ROUND_TRIP_MARGIN);
        long syncLimitNanos =
                computeLimitNanos(LatencyReport::hasSyncNanos, LatencyReport::getSyncNanos, SYNC_FACTOR, SYNC_MARGIN);
        long slowRoundTripCount = roundTrips.countAbove(roundTripLimitNanos, ROUND_TRIP_SAMPLE_COUNT);
        boolean hasSlowResponse = slowRoundTripCount >= MIN_SLOW_ROUND_TRIP_COUNT;
        slowRoundCount = hasSlowResponse || syncs.isAbove(syncLimitNanos) ? slowRoundCount + 1 : 0;
        boolean isSuspicious = slowRoundCount > 0
                || slowRoundTripCount > 0
                || measureDelayNanos(start) > roundTripLimitNanos
                || syncs.getPendingNanos() > syncLimitNanos;
        scheduleRound(isSuspicious ? SUSPICIOUS_ROUND_INTERVAL : ROUND_INTERVAL);
        probePeers(start, isSuspicious, slowRoundTripCount > 1 && slowness == Slowness.NOT_SLOW);
        if (slowRoundCount >= (hasSlowResponse ? MIN_SLOW_RESPONSE_ROUND_COUNT : MIN_SLOW_DISK_ROUND_COUNT)) {
            recordEvidence(
                    hasSlowResponse ? Slowness.SLOW_RESPONSE : Slowness.SLOW_DISK,
                    hasSlowResponse ? roundTripLimitNanos : syncLimitNanos);
        } else if (slowness != Slowness.NOT_SLOW && scheduler.hasElapsed(lastEvidenceNanos, holdTime)) {
            slowness = Slowness.NOT_SLOW;
            LOG.info("node {} is no longer slow", context.getNodeId());
        }
        if (slowness == Slowness.SLOW_DISK && syncs.getPendingNanos() == 0) {
            // An idle node would never find that its disk has recovered. The store reports a failure itself.
            Futures.onCompletion(context.disk().raftStore().write(new Batch()), _ -> {}, _ -> {});
        }
    }

    /**
     * Scales the second highest of the peers' values: one peer may be slow too, but a busy group loads two. Without any value,
     * nothing exceeds the result.
     */
    private long computeLimitNanos(
            Predicate<LatencyReport> hasValue, ToLongFunction<LatencyReport> getValue, int factor, Duration margin) {
        long[] values = pongs.values().stream()
                .map(Pong::getLatencies)
                .filter(hasValue)
                .mapToLong(getValue)
                .sorted()
                .toArray();
        return values.length == 0 ? Long.MAX_VALUE : factor * values[Math.max(0, values.length - 2)] + margin.toNanos();
    }

    private void recordEvidence(Slowness cause, long limitNanos) {
        if (slowness == Slowness.NOT_SLOW) {
            // Load that follows the leaderships must not make one node after the other slow.
            if (!isReady.getAsBoolean()
                    || 2
                                    * pongs.values().stream()
                                            .filter(SlownessDetector::isSlow)
                                            .count()
                            > pongs.size()) {
                return;
            }
            holdTime = scheduler.hasElapsed(lastEvidenceNanos, RELAPSE_WINDOW)
                    ? MIN_HOLD_TIME
                    : Duration.ofNanos(Math.min(2 * holdTime.toNanos(), MAX_HOLD_TIME.toNanos()));
            LOG.warn(
                    "node {} gives up its leaderships: its {} take over {} ms, much longer than its peers'",
                    context.getNodeId(),
                    cause == Slowness.SLOW_DISK ? "syncs" : "round trips",
                    Duration.ofNanos(limitNanos).toMillis());
            scheduler.execute(slownessListener);
        }
        slowness = cause;
        lastEvidenceNanos = scheduler.getNanoTime();
    }

    private void probePeers(RoundStart start, boolean isSuspicious, boolean requestsSample) {
        TabletMap map = mapSupplier.get();
        if (map.getEpoch() != peerIdsEpoch) {
            peerIdsEpoch = map.getEpoch();
            peerIds = List.copyOf(selectPeerIds(map));
            pongs.keySet().retainAll(peerIds);
        }
        boolean hasOtherZone = peerIds.stream().anyMatch(this::isInOtherZone);
        // The highest epoch keeps the map out of the reply.
        Request probe = Request.newBuilder()
                .setPing(Ping.newBuilder().setMapEpoch(Long.MAX_VALUE).setRequestsLatencySample(requestsSample))
                .build();
        AtomicBoolean isSampled = new AtomicBoolean();
        // Two peers at least, so that the first reply excludes a slow one.
        int peerCount = isSuspicious ? peerIds.size() : Math.max(2, Math.ceilDiv(peerIds.size(), MAX_ROUNDS_PER_PEER));
        for (int count = 0; count < Math.min(peerCount, peerIds.size()); count++) {
            nextPeerIndex = (nextPeerIndex + 1) % peerIds.size();
            String peerId = peerIds.get(nextPeerIndex);
            scheduler.onSuccess(peers.call(peerId, probe, PeerMonitor.PING_TIMEOUT), reply -> {
                if (!reply.isOk() || !peerIds.contains(peerId)) {
                    pongs.remove(peerId);
                    return;
                }
                pongs.put(peerId, reply.response().getPong());
                if (isInOtherZone(peerId) == hasOtherZone && !isSampled.getAndSet(true)) {
                    roundTrips.add(measureDelayNanos(start));
                }
            });
        }
    }

    private boolean isInOtherZone(String nodeId) {
        return !peers.getZone(nodeId).equals(context.settings().self().getZone());
    }

    /** Returns the other hosts of this node's Raft groups, and if those are few, also some of its content tablets'. */
    private Set<String> selectPeerIds(TabletMap map) {
        Set<String> selectedIds = new TreeSet<>();
        List<Tablet> tablets = map.getHostedTablets(context.getNodeId()).stream()
                .sorted(Comparator.comparing(Tablet::isContent))
                .toList();
        for (Tablet tablet : tablets) {
            if (!tablet.isContent() || selectedIds.size() < MIN_PEER_COUNT) {
                selectedIds.addAll(tablet.getHostsExcept(context.getNodeId()));
            }
        }
        return selectedIds;
    }
}
