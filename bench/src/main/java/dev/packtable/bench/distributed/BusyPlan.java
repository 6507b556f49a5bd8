package dev.packtable.bench.distributed;

import dev.packtable.bench.result.Phase;
import dev.packtable.bench.workload.RequestKind;
import dev.packtable.bench.workload.ZipfDistribution;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The arrivals at the busy repository that one driver sends. */
record BusyPlan(Job job, int driverIndex, long runId) {
    static final String REPOSITORY = "busy/upstream";

    /** The writer index of a read, and of a push to the default branch. */
    static final int NO_WRITER = -1;

    private static final Map<RequestKind, Double> PUSH_SHARES = new EnumMap<>(Map.of(
            RequestKind.CREATE_BRANCH, 0.2,
            RequestKind.PUSH, 0.5,
            RequestKind.FORCE_PUSH, 0.1,
            RequestKind.DELETE_BRANCH, 0.2));
    private static final Map<RequestKind, Double> FETCH_SHARES = new EnumMap<>(Map.of(
            RequestKind.FETCH, 0.7,
            RequestKind.SHALLOW_UPDATE, 0.22,
            RequestKind.BLOB, 0.075,
            RequestKind.DEPTH_ONE, 0.005));

    record Arrival(long offsetNanos, RequestKind kind, int writerIndex) {}

    boolean ownsDefaultBranch() {
        return driverIndex == 0;
    }

    boolean ownsWriter(int writerIndex) {
        return writerIndex % job.driverCount == driverIndex;
    }

    int countDefaultBranchPushes(Phase phase) {
        return (int) Math.round(job.defaultBranchPushRate * phase.seconds());
    }

    List<Arrival> listArrivals(int phaseIndex) {
        Phase phase = job.phases.get(phaseIndex);
        long durationNanos = Duration.ofSeconds(phase.seconds()).toNanos();
        double loadSeconds = phase.load() * phase.seconds();
        List<Arrival> arrivals = new ArrayList<>();

        // All drivers draw the same pushes, and keep those of their own writers.
        RandomGenerator common = new SplittableRandom(runId * 1000 + phaseIndex);
        ZipfDistribution writers = new ZipfDistribution(job.writerCount);
        PUSH_SHARES.forEach(
                (kind, share) -> common.longs(Math.round(job.pushRate * share * loadSeconds), 0, durationNanos)
                        .mapToObj(offset -> new Arrival(offset, kind, writers.pickRank(common)))
                        .filter(arrival -> ownsWriter(arrival.writerIndex()))
                        .forEach(arrivals::add));

        RandomGenerator own = new SplittableRandom(common.nextLong() + driverIndex);
        arrivals.addAll(drawReads(RequestKind.POLL, phase, own, driverIndex, job.driverCount));
        FETCH_SHARES.keySet().stream()
                .filter(kind -> job.agentCount == 0 || !kind.isClone())
                .forEach(kind -> arrivals.addAll(drawReads(kind, phase, own, driverIndex, job.driverCount)));

        // One client moves the default branch, so its pushes are evenly spaced instead of overlapping.
        int moveCount = ownsDefaultBranch() ? countDefaultBranchPushes(phase) : 0;
        for (int i = 0; i < moveCount; i++) {
            arrivals.add(new Arrival(durationNanos / moveCount * i, RequestKind.DEFAULT_BRANCH_PUSH, NO_WRITER));
        }
        return arrivals;
    }

    /** Returns one agent's share of the clones. */
    List<Arrival> listAgentArrivals(int phaseIndex, int agentIndex) {
        RandomGenerator random = new SplittableRandom((runId * 1000 + phaseIndex) * job.agentCount + agentIndex);
        return drawReads(RequestKind.DEPTH_ONE, job.phases.get(phaseIndex), random, agentIndex, job.agentCount);
    }

    private List<Arrival> drawReads(
            RequestKind kind, Phase phase, RandomGenerator random, int index, int processCount) {
        double rate = kind == RequestKind.POLL ? job.pollRate : job.fetchRate * FETCH_SHARES.getOrDefault(kind, 0.0);
        long ownCount = Math.ceilDiv(Math.round(rate * phase.load() * phase.seconds()) - index, processCount);
        return random.longs(ownCount, 0, Duration.ofSeconds(phase.seconds()).toNanos())
                .mapToObj(offset -> new Arrival(offset, kind, NO_WRITER))
                .toList();
    }
}
