package dev.packtable.bench.distributed;

import dev.packtable.bench.load.OpenLoop;
import dev.packtable.bench.result.Phase;
import dev.packtable.bench.workload.Pool;
import dev.packtable.bench.workload.Population;
import dev.packtable.bench.workload.RequestKind;
import dev.packtable.bench.workload.ZipfDistribution;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The fleet's repositories and arrivals. Every process computes all of them, and takes its share. Immutable. */
final class FleetPlan {
    static final int LARGE_POOL_COUNT = 5;

    /** 3,000 full clones per hour. */
    private static final double UNITS_PER_SECOND_AT_LOAD_1 = 3000.0 / 3600;

    private static final int REPOSITORIES_PER_SMALL_ONE = 20;

    /** A repository: member 0 of a pool is its upstream. The large pools come first. */
    record Member(int poolIndex, int memberIndex) {
        String formatName() {
            return Pool.formatName(formatOwner(poolIndex), memberIndex);
        }
    }

    /** A request to the repository of {@code rank}. If it is a clone, {@code agentIndex} sends it. */
    record Arrival(long offsetNanos, RequestKind kind, int rank, int agentIndex) {}

    private final Job job;
    private final long runId;
    private final List<Member> ranking;
    private final ZipfDistribution popularity;

    FleetPlan(Job job, long runId) {
        this.job = job;
        this.runId = runId;
        ranking = Population.rankMembers(IntStream.range(0, getPoolCount())
                .mapToObj(poolIndex -> IntStream.range(0, getMemberCount(poolIndex))
                        .mapToObj(memberIndex -> new Member(poolIndex, memberIndex))
                        .toList())
                .toList());
        popularity = new ZipfDistribution(ranking.size());
    }

    static String formatOwner(int poolIndex) {
        return "fleet-" + poolIndex;
    }

    int getPoolCount() {
        return LARGE_POOL_COUNT + job.repositoryCount / REPOSITORIES_PER_SMALL_ONE;
    }

    int getMemberCount(int poolIndex) {
        int totalCount = job.repositoryCount - job.repositoryCount / REPOSITORIES_PER_SMALL_ONE;
        return poolIndex >= LARGE_POOL_COUNT ? 1 : Math.ceilDiv(totalCount - poolIndex, LARGE_POOL_COUNT);
    }

    /** Returns the repositories by descending popularity. */
    List<Member> getRanking() {
        return ranking;
    }

    /** Returns the one driver that pushes to, polls and fetches the repository of {@code rank}. */
    int getDriverIndex(int rank) {
        // Alternating the direction spreads the weight of the first ranks more evenly than a remainder does.
        int position = rank % (2 * job.driverCount);
        return position < job.driverCount ? position : 2 * job.driverCount - 1 - position;
    }

    boolean isSentByAgent(Arrival arrival) {
        return job.agentCount > 0 && arrival.kind().isClone();
    }

    List<Arrival> listArrivals(int phaseIndex) {
        Phase phase = job.phases.get(phaseIndex);
        RandomGenerator random = new SplittableRandom(runId * 1000 + phaseIndex);
        int unitCount = (int) Math.round(phase.load() * UNITS_PER_SECOND_AT_LOAD_1 * phase.seconds());
        return OpenLoop.scheduleArrivals(
                        unitCount, Duration.ofSeconds(phase.seconds()).toNanos(), random)
                .stream()
                .filter(arrival -> !job.omitsClones || !arrival.kind().isClone())
                .map(arrival -> new Arrival(
                        arrival.offsetNanos(),
                        arrival.kind(),
                        popularity.pickRank(random),
                        random.nextInt(Math.max(1, job.agentCount))))
                .toList();
    }
}
