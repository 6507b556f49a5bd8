package dev.packtable.bench.distributed;

import static dev.packtable.bench.distributed.BusyPlan.REPOSITORY;
import static java.util.Objects.requireNonNull;

import dev.packtable.bench.workload.BaseHistory;
import dev.packtable.bench.workload.Observation;
import dev.packtable.bench.workload.PushLog;
import dev.packtable.bench.workload.Request;
import dev.packtable.bench.workload.RequestKind;
import dev.packtable.bench.workload.SharedBranch;
import dev.packtable.bench.workload.TaskWriter;
import dev.packtable.bench.workload.WriterAccess;
import dev.packtable.testkit.client.GitClient;
import dev.packtable.testkit.client.RefUpdate;
import dev.packtable.testkit.client.RefusedException;
import dev.packtable.testkit.client.Retry;
import dev.packtable.testkit.pack.ObjectId;
import dev.packtable.testkit.pack.PackOutput;
import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Progress;
import dev.packtable.testkit.process.Subprocess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.Constants;
import org.jspecify.annotations.Nullable;

/** One repository with millions of refs, thousands of writers, and readers that follow its default branch. */
final class BusyWorkload implements Workload {
    private static final int REFS_PER_BRANCH = 10;
    private static final int REFS_PER_BULK_PUSH = 20_000;

    private final Job job;
    private final RemoteCluster cluster;
    private final BusyPlan plan;
    private final String readToken;
    private final Map<Integer, TaskWriter> writersByIndex = new HashMap<>();
    private @Nullable SharedBranch defaultBranch;
    private String defaultBranchToken = "";

    BusyWorkload(Job job, RemoteCluster cluster, int driverIndex, long runId) {
        this.job = job;
        this.cluster = cluster;
        plan = new BusyPlan(job, driverIndex, runId);
        readToken = cluster.createReadToken(REPOSITORY);
    }

    /** The first driver creates the repository. The others only generate its history. */
    @Override
    public void createRepositories() throws IOException {
        BaseHistory base = loadBaseHistory();
        if (plan.ownsDefaultBranch()) {
            Progress.log("importing %s", REPOSITORY);
            cluster.createRepository(REPOSITORY, base.defaultBranch());
            cluster.getRestClient().updateRepository(REPOSITORY, Map.of("allow_force_push", true));
            Retry.runUntilAccepted(() -> base.pushAllRefs(cluster, REPOSITORY));
            SharedBranch branch = new SharedBranch(REPOSITORY, base, job.seed);
            Retry.callUntilAccepted(() -> requireNonNull(branch.preparePush(cluster, SharedBranch.MAX_COMMITS_BEHIND))
                    .execute());
            createIdleRefs(base);
        }
        base.awaitExpectedObjects();
    }

    /** Gives each writer its initial branches, and deletes those that it has from an earlier run. */
    @Override
    public void loadModel() throws IOException {
        BaseHistory base = loadBaseHistory();
        defaultBranch = new SharedBranch(REPOSITORY, base, job.seed);
        defaultBranch.replayHistory(
                cluster,
                plan.ownsDefaultBranch()
                        ? 0
                        : job.phases.stream()
                                .mapToInt(plan::countDefaultBranchPushes)
                                .sum());
        defaultBranchToken =
                cluster.createWriteToken("merge-queue", REPOSITORY, base.defaultBranch(), !job.usesPlainTokens);
        for (int index = 0; index < job.writerCount; index++) {
            if (plan.ownsWriter(index)) {
                writersByIndex.put(
                        index,
                        new TaskWriter(
                                base,
                                cluster.createWriterAccess(REPOSITORY, index, !job.usesPlainTokens),
                                plan.runId() * job.writerCount + index));
            }
        }
        Retry.runUntilAccepted(this::resetWriterBranches);
        base.awaitExpectedObjects();
    }

    @Override
    public PhaseLoad planPhase(int phaseIndex) {
        return ScheduledRequest.planOpenLoop(plan.listArrivals(phaseIndex).stream()
                .map(arrival -> new ScheduledRequest(
                        arrival.offsetNanos(), arrival.kind(), route -> prepareRequest(arrival, route))));
    }

    @Override
    public int verifyPushes() throws IOException {
        Retry.callUntilAccepted(() -> requireNonNull(defaultBranch)
                .prepareRead(RequestKind.FETCH, cluster, ThreadLocalRandom.current())
                .execute());
        List<TaskWriter> writers = List.copyOf(writersByIndex.values());
        Parallel.forEachIndex(
                2 * cluster.endpoints().size(),
                writers.size(),
                i -> Retry.runUntilAccepted(() -> {
                    try (GitClient client = cluster.connect(REPOSITORY)) {
                        writers.get(i).verifyBranches(client);
                    }
                }));
        return writers.size();
    }

    @Override
    public List<PushLog> listPushLogs() {
        return plan.ownsDefaultBranch() ? List.of(requireNonNull(defaultBranch).createPushLog()) : List.of();
    }

    @Override
    public List<Observation> listObservations() {
        return requireNonNull(defaultBranch).listObservations();
    }

    private @Nullable Request prepareRequest(BusyPlan.Arrival arrival, RequestRoute route) throws IOException {
        if (arrival.writerIndex() == BusyPlan.NO_WRITER) {
            SharedBranch branch = requireNonNull(defaultBranch);
            return arrival.kind().isPush()
                    ? branch.preparePush(route.setToken(defaultBranchToken), 1)
                    : branch.prepareRead(arrival.kind(), route.setToken(readToken), ThreadLocalRandom.current());
        }
        TaskWriter writer = requireNonNull(writersByIndex.get(arrival.writerIndex()));
        TaskWriter.Task task = writer.preparePush(arrival.kind());
        route.setToken(writer.getAccess().token()).setKind(task.getKind());
        return () -> {
            try (GitClient client = route.connect(REPOSITORY)) {
                return new Request.Transfer(task.sendPush(client), 0);
            } finally {
                task.releaseBranch();
            }
        };
    }

    private BaseHistory loadBaseHistory() throws IOException {
        return job.openHistories().loadGeneratedHistory(job.objectCount, job.seed);
    }

    /** Creates the refs that no request moves, each at a random commit. */
    private void createIdleRefs(BaseHistory base) throws IOException {
        List<ObjectId> commits = Subprocess.forGit(job.git)
                .run("--git-dir", base.gitDirectory(), "rev-list", "--all")
                .lines()
                .map(ObjectId::fromString)
                .toList();
        int branchCount = Math.max(0, job.refCount / REFS_PER_BRANCH - job.getInitialWriterBranchCount());
        int refCount = Math.max(
                0,
                job.refCount - job.getInitialWriterBranchCount() - base.refs().size());
        Progress.log("creating %,d refs", refCount);
        RandomGenerator random = new SplittableRandom(job.seed);
        updateRefs(IntStream.range(0, refCount)
                .mapToObj(i -> new RefUpdate(
                        i < branchCount ? Constants.R_HEADS + "idle/" + i : "refs/pull/" + i + "/head",
                        ObjectId.zeroId(),
                        commits.get(random.nextInt(commits.size())))));
    }

    private void resetWriterBranches() throws IOException {
        Map<String, Map<String, ObjectId>> refsByPrefix = new HashMap<>();
        try (GitClient client = cluster.connect(REPOSITORY)) {
            client.listRefs(WriterAccess.COMMON_REF_PREFIX)
                    .forEach((name, id) -> refsByPrefix
                            .computeIfAbsent(name.substring(0, name.lastIndexOf('/') + 1), _ -> new HashMap<>())
                            .put(name, id));
        }
        List<RefUpdate> updates = new ArrayList<>();
        for (TaskWriter writer : writersByIndex.values()) {
            updates.addAll(writer.listResetUpdates(
                    refsByPrefix.getOrDefault(writer.getAccess().refPrefix(), Map.of())));
        }
        updateRefs(updates.stream());
    }

    private void updateRefs(Stream<RefUpdate> updates) throws IOException {
        Iterator<List<RefUpdate>> batches =
                updates.gather(Gatherers.windowFixed(REFS_PER_BULK_PUSH)).iterator();
        while (batches.hasNext()) {
            List<RefUpdate> batch = batches.next();
            boolean hasPack = batch.stream().anyMatch(update -> !update.newId().equals(ObjectId.zeroId()));
            try (GitClient client = cluster.connect(REPOSITORY)) {
                Map<String, String> rejections =
                        client.pushPackAtomically(batch, hasPack ? PackOutput.encodePack(List.of()) : new byte[0]);
                if (!rejections.isEmpty()) {
                    throw new RefusedException(
                            200,
                            REPOSITORY + ": " + rejections.entrySet().iterator().next());
                }
            }
        }
    }
}
