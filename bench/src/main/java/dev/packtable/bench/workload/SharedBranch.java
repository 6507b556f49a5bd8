package dev.packtable.bench.workload;

import dev.packtable.bench.host.GitServer;
import dev.packtable.bench.workload.Branch.Revision;
import dev.packtable.bench.workload.Request.Transfer;
import dev.packtable.testkit.client.GitClient;
import dev.packtable.testkit.client.ReceivedPack;
import dev.packtable.testkit.client.WrongAnswerException;
import dev.packtable.testkit.pack.ObjectId;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The default branch of the busy repository, which one process pushes to and all processes read. Its commits depend only
 * on the seed, so every process knows the exact answer to a fetch. Thread-safe.
 */
public final class SharedBranch {
    public static final int MAX_COMMITS_BEHIND = 1000;

    private final String repository;
    private final BaseHistory base;
    private final Branch branch;
    private final AtomicInteger queuedCommitCount = new AtomicInteger();

    /** If the last request that saw a tip was early enough to see it, so were all others. */
    private final Map<ObjectId, AtomicLong> lastStartMillisByTip = new ConcurrentHashMap<>();

    public SharedBranch(String repository, BaseHistory base, long seed) {
        this.repository = repository;
        this.base = base;
        branch = new Branch(base, base.defaultBranch(), seed);
    }

    /** Catches up with the server, and generates the {@code predictedCount} commits that another process may push. */
    public void replayHistory(GitServer server, int predictedCount) throws IOException {
        try (GitClient client = server.connect(repository)) {
            branch.replayUntil(client.listRefs(branch.refName).getOrDefault(branch.refName, ObjectId.zeroId()));
        }
        branch.predictCommits(predictedCount);
    }

    /**
     * Prepares a push of {@code commitCount} new commits. While another push is running, returns null and leaves them to
     * the next one, as a merge queue would.
     */
    public @Nullable Request preparePush(GitServer server, int commitCount) throws IOException {
        queuedCommitCount.addAndGet(commitCount);
        if (!branch.pushPermit.tryAcquire()) {
            return null;
        }
        if (!branch.hasPendingPack()) {
            branch.prepareCommits(queuedCommitCount.getAndSet(0));
        }
        return () -> {
            try (GitClient client = server.connect(repository)) {
                return new Transfer(branch.sendPush(client), 0);
            } finally {
                branch.pushPermit.release();
            }
        };
    }

    /** Prepares a poll or fetch that names only this branch, or the fetch of one blob of a partial clone. */
    public Request prepareRead(RequestKind kind, GitServer server, RandomGenerator random) {
        int commitsBehind = pickCommitsBehind(random);
        ObjectId blob = kind == RequestKind.BLOB ? pickBlob(random) : ObjectId.zeroId();
        return () -> {
            try (GitClient client = server.connect(repository)) {
                if (kind == RequestKind.POLL) {
                    listTip(client);
                    return new Transfer(0, 0);
                }
                FetchPlan plan = switch (kind) {
                    case BLOB ->
                        new FetchPlan(List.of(blob), List.of(), List.of("filter blob:none"), ObjectSet.of(blob));
                    case FETCH -> branch.planIncrementalFetch(listTip(client), commitsBehind);
                    case SHALLOW_UPDATE -> branch.planShallowUpdate(listTip(client), commitsBehind);
                    case DEPTH_ONE -> branch.planDepthOneClone(listTip(client));
                    default -> throw new IllegalArgumentException("kind " + kind + " is no read of one branch");
                };
                ReceivedPack pack = plan.fetchPack(client, repository, null);
                return new Transfer(pack.byteCount(), pack.firstByteNanos());
            }
        };
    }

    /** Returns the log of the process that pushes. No push may be in progress. */
    public PushLog createPushLog() {
        return new PushLog(
                repository,
                branch.refName,
                0,
                0,
                base.awaitExpectedObjects().depthOne().count(),
                Map.of(branch.refName, branch.listTips()));
    }

    /** Returns one observation per tip that this process has seen. */
    public List<Observation> listObservations() {
        return lastStartMillisByTip.entrySet().stream()
                .map(tip -> new Observation(
                        repository,
                        RequestKind.POLL,
                        tip.getValue().get(),
                        Map.of(branch.refName, tip.getKey().name()),
                        0,
                        0))
                .toList();
    }

    /** Returns a log-uniform distance from 1 to {@link #MAX_COMMITS_BEHIND}. */
    static int pickCommitsBehind(RandomGenerator random) {
        return (int) Math.exp(random.nextDouble(Math.log(MAX_COMMITS_BEHIND + 1)));
    }

    private ObjectId pickBlob(RandomGenerator random) {
        List<Snapshot.Directory> directories = base.snapshot().directories();
        List<Snapshot.Node> files =
                directories.get(random.nextInt(directories.size())).files();
        return files.get(random.nextInt(files.size())).id;
    }

    private Revision listTip(GitClient client) throws IOException {
        long startMillis = System.currentTimeMillis();
        Revision oldest = branch.getNewestKnown();
        Map<String, ObjectId> refs = client.listRefs(branch.refName);
        WrongAnswerException.checkEqual("refs with the prefix of the default branch", 1, refs.size());
        Revision tip = branch.findAdvertised(refs, oldest);
        branch.confirmRevision(tip);
        lastStartMillisByTip.computeIfAbsent(tip.id(), _ -> new AtomicLong()).accumulateAndGet(startMillis, Math::max);
        return tip;
    }
}
