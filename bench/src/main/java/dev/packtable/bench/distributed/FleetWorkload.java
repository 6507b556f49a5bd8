package dev.packtable.bench.distributed;

import dev.packtable.bench.distributed.FleetPlan.Member;
import dev.packtable.bench.testbed.BaseHistories;
import dev.packtable.bench.workload.BaseHistory;
import dev.packtable.bench.workload.HostedRepository;
import dev.packtable.bench.workload.Pool;
import dev.packtable.bench.workload.PushLog;
import dev.packtable.bench.workload.RequestKind;
import dev.packtable.testkit.client.Retry;
import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Progress;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The hosting mix on five fork networks and many small repositories. Each repository belongs to one driver. */
final class FleetWorkload implements Workload {
    private static final int COMMITS_PER_FORK = 2;

    /** Of 40,000 repositories, these get two thirds of the requests. Only they have 50 commits to fetch. */
    private static final int ACTIVE_RANK_COUNT = 1000;

    private final Job job;
    private final RemoteCluster cluster;
    private final int driverIndex;
    private final FleetPlan plan;
    private final BaseHistories histories;
    private final Map<Integer, Pool> poolsByIndex = new ConcurrentHashMap<>();
    private final Set<Integer> pushedRanks = new HashSet<>();
    private final Set<Integer> ranksOfAgents = new HashSet<>();

    FleetWorkload(Job job, RemoteCluster cluster, int driverIndex, long runId) {
        this.job = job;
        this.cluster = cluster;
        this.driverIndex = driverIndex;
        plan = new FleetPlan(job, runId);
        histories = job.openHistories();
    }

    /** A pool is created by the driver of its upstream repository. Every driver generates the large histories. */
    @Override
    public void createRepositories() throws IOException {
        List<Member> ranking = plan.getRanking();
        List<Integer> ownPoolIndexes = IntStream.range(0, ranking.size())
                .filter(rank -> ranking.get(rank).memberIndex() == 0 && plan.getDriverIndex(rank) == driverIndex)
                .mapToObj(rank -> ranking.get(rank).poolIndex())
                .sorted()
                .toList();
        Set<Integer> poolIndexes = new TreeSet<>(ownPoolIndexes);
        IntStream.range(0, FleetPlan.LARGE_POOL_COUNT).forEach(poolIndexes::add);
        loadPools(poolIndexes);
        Progress.log("importing and forking %,d pools", ownPoolIndexes.size());
        Map<Integer, List<Member>> activeMembers =
                ranking.stream().limit(ACTIVE_RANK_COUNT).collect(Collectors.groupingBy(Member::poolIndex));
        Parallel.forEachIndex(cluster.endpoints().size(), ownPoolIndexes.size(), i -> {
            int poolIndex = ownPoolIndexes.get(i);
            Pool pool = Objects.requireNonNull(poolsByIndex.get(poolIndex));
            // One front end has the memory for only one large import.
            pool.importHistory(cluster.selectFrontend(poolIndex));
            pool.createForks(cluster, COMMITS_PER_FORK);
            Parallel.forEach(
                    activeMembers.getOrDefault(poolIndex, List.of()),
                    member -> getRepository(member).pushRecentHistory(cluster));
        });
        poolsByIndex.values().forEach(pool -> pool.getUpstream().getBase().awaitExpectedObjects());
    }

    /** Loads only the repositories that this run uses. */
    @Override
    public void loadModel() throws IOException {
        Set<Integer> ranks = new HashSet<>();
        for (int phaseIndex = 0; phaseIndex < job.phases.size(); phaseIndex++) {
            for (FleetPlan.Arrival arrival : listOwnArrivals(phaseIndex)) {
                ranks.add(arrival.rank());
                if (plan.isSentByAgent(arrival)) {
                    ranksOfAgents.add(arrival.rank());
                } else if (arrival.kind() == RequestKind.PUSH) {
                    pushedRanks.add(arrival.rank());
                }
            }
        }
        loadPools(new TreeSet<>(ranks.stream()
                .map(rank -> plan.getRanking().get(rank).poolIndex())
                .toList()));
        Parallel.forEach(
                List.copyOf(ranks),
                rank -> Retry.runUntilAccepted(() -> getRepository(rank).replayHistory(cluster)));
        poolsByIndex.values().forEach(pool -> pool.getUpstream().getBase().awaitExpectedObjects());
    }

    @Override
    public PhaseLoad planPhase(int phaseIndex) {
        return ScheduledRequest.planOpenLoop(listOwnArrivals(phaseIndex).stream()
                .filter(arrival -> !plan.isSentByAgent(arrival))
                .map(arrival -> new ScheduledRequest(
                        arrival.offsetNanos(),
                        arrival.kind(),
                        route -> getRepository(arrival.rank())
                                .prepareRequest(arrival.kind(), route, ThreadLocalRandom.current()))));
    }

    @Override
    public int verifyPushes() throws IOException {
        Parallel.forEach(
                List.copyOf(pushedRanks),
                rank -> Retry.runUntilAccepted(() -> getRepository(rank).verifyPushes(cluster)));
        return pushedRanks.size();
    }

    @Override
    public List<PushLog> listPushLogs() {
        return ranksOfAgents.stream()
                .map(rank -> getRepository(rank).createPushLog())
                .toList();
    }

    private List<FleetPlan.Arrival> listOwnArrivals(int phaseIndex) {
        return plan.listArrivals(phaseIndex).stream()
                .filter(arrival -> plan.getDriverIndex(arrival.rank()) == driverIndex)
                .toList();
    }

    private HostedRepository getRepository(int rank) {
        return getRepository(plan.getRanking().get(rank));
    }

    private HostedRepository getRepository(Member member) {
        return Objects.requireNonNull(poolsByIndex.get(member.poolIndex()))
                .members()
                .get(member.memberIndex());
    }

    private void loadPools(Set<Integer> poolIndexes) throws IOException {
        List<Integer> indexes = List.copyOf(poolIndexes);
        Parallel.forEachIndex(Runtime.getRuntime().availableProcessors(), indexes.size(), i -> {
            int poolIndex = indexes.get(i);
            long seed = job.seed * 100_000 + poolIndex;
            BaseHistory history = poolIndex == 0
                    ? histories.loadGeneratedHistory(job.objectCount, job.seed)
                    : poolIndex < FleetPlan.LARGE_POOL_COUNT
                            ? histories.loadGeneratedHistory(job.objectCount / 4, seed)
                            : histories.loadSmallHistory(seed);
            poolsByIndex.put(
                    poolIndex,
                    Pool.createModel(
                            FleetPlan.formatOwner(poolIndex), history, plan.getMemberCount(poolIndex) - 1, seed));
        });
    }
}
