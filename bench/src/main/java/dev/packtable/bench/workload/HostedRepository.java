package dev.packtable.bench.workload;

import static java.util.Objects.requireNonNull;
import static org.eclipse.jgit.lib.Constants.R_HEADS;
import static org.eclipse.jgit.lib.Constants.R_TAGS;

import dev.packtable.bench.host.GitServer;
import dev.packtable.bench.workload.Branch.Revision;
import dev.packtable.bench.workload.Request.Transfer;
import dev.packtable.testkit.client.GitClient;
import dev.packtable.testkit.client.ReceivedPack;
import dev.packtable.testkit.client.Retry;
import dev.packtable.testkit.client.WrongAnswerException;
import dev.packtable.testkit.pack.ObjectId;
import java.io.IOException;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.eclipse.jgit.lib.Constants;

/** The clients of one repository: its base history plus the branches that they push to. Thread-safe. */
public final class HostedRepository {
    /** Half of the pushes go to the default branch. A push whose branch is busy takes the next idle one. */
    private static final int TOPIC_BRANCH_COUNT = 3;

    static final String TOPIC_BRANCH_PREFIX = R_HEADS + "bench-topic-";

    private static final int MAX_BRANCH_COUNT = 16;
    private static final int MAX_COMMITS_BEHIND = 50;
    private static final int MAX_COMMITS_PER_BULK_PUSH = 500;

    private final String name;
    private final BaseHistory base;
    private final long seed;
    private final Map<Integer, Branch> branches = new ConcurrentHashMap<>();

    private record Advertisement(Map<String, ObjectId> refs, Revision defaultTip, List<Revision> tips) {
        ObjectSet sumTips(ObjectSet initial, Function<Revision, ObjectSet> objects) {
            return tips.stream().map(objects).reduce(initial, ObjectSet::plus);
        }
    }

    /** A fetched pack: the commit at its tip, the number of its newest have, and the objects that it must hold. */
    record SavedPack(ObjectId tip, int haveIndex, ObjectSet expected) {}

    private interface PushPreparation {
        void preparePack(Branch branch) throws IOException;
    }

    public HostedRepository(String name, BaseHistory base, long seed) {
        this.name = name;
        this.base = base;
        this.seed = seed;
        getBranch(0);
    }

    /** Models a new repository whose branches get the same commits as this one's. */
    public HostedRepository createEmptyCopy(String copyName) {
        return new HostedRepository(copyName, base, seed);
    }

    public String getName() {
        return name;
    }

    public BaseHistory getBase() {
        return base;
    }

    public static int pickBranchIndex(RandomGenerator random) {
        return random.nextBoolean() ? 0 : 1 + random.nextInt(TOPIC_BRANCH_COUNT);
    }

    public Request prepareRequest(RequestKind kind, GitServer server, RandomGenerator random) throws IOException {
        if (kind == RequestKind.PUSH) {
            return preparePush(
                    server, acquireIdleBranch(pickBranchIndex(random)), branch -> branch.prepareSmallPushes(1));
        }
        int commitsBehind = 1 + random.nextInt(MAX_COMMITS_BEHIND);
        return () -> {
            try (GitClient client = server.connect(name)) {
                Advertisement advertisement = listRefs(client);
                if (kind == RequestKind.POLL) {
                    return new Transfer(0, 0);
                }
                ReceivedPack pack =
                        planFetch(kind, advertisement, commitsBehind).fetchPack(client, name, null);
                return new Transfer(pack.byteCount(), pack.firstByteNanos());
            }
        };
    }

    /** Prepares the history of {@code pushCount} small pushes as one push. */
    public Request prepareSmallPushes(GitServer server, int branchIndex, int pushCount) throws IOException {
        return preparePush(server, acquireBranch(branchIndex), branch -> branch.prepareSmallPushes(pushCount));
    }

    public Request prepareCommits(GitServer server, int branchIndex, int commitCount) throws IOException {
        return preparePush(server, acquireBranch(branchIndex), branch -> branch.prepareCommits(commitCount));
    }

    /** Pushes in bulk until this repository has the history of {@code original}, which has the same base and seed. */
    public void copyHistory(GitServer server, HostedRepository original) throws IOException {
        for (int index : original.branches.keySet()) {
            int commitCount = original.getBranch(index).getAcknowledged().index();
            while (getBranch(index).getAcknowledged().index() < commitCount) {
                int batchSize = Math.min(
                        MAX_COMMITS_PER_BULK_PUSH,
                        commitCount - getBranch(index).getAcknowledged().index());
                Retry.callUntilAccepted(
                        () -> prepareCommits(server, index, batchSize).execute());
            }
        }
    }

    /** Brings this new model up to the refs that earlier invocations left on the server. */
    public void replayHistory(GitServer server) throws IOException {
        Map<String, ObjectId> refs;
        try (GitClient client = server.connect(name)) {
            refs = client.listRefs(R_HEADS);
        }
        for (int index = 0; index < MAX_BRANCH_COUNT; index++) {
            ObjectId tip = refs.get(getRefName(index));
            if (tip != null) {
                getBranch(index).replayUntil(tip);
            }
        }
    }

    /** Returns what another process needs to check its own answers. No push may be in progress. */
    public PushLog createPushLog() {
        Map<String, List<PushLog.Tip>> tipsByRef = new HashMap<>();
        branches.values().forEach(branch -> tipsByRef.put(branch.refName, branch.listTips()));
        Map<String, ObjectId> fixedRefs = new HashMap<>(base.refs());
        fixedRefs.remove(base.defaultBranch());
        BaseHistory.ExpectedObjects objects = base.awaitExpectedObjects();
        return new PushLog(
                name,
                base.defaultBranch(),
                PushLog.hashRefs(fixedRefs),
                objects.full().count(),
                objects.depthOne().count(),
                tipsByRef);
    }

    /** Checks that every acknowledged push is listed, and fetches the commits of all branches. */
    public void verifyPushes(GitServer server) throws IOException {
        try (GitClient client = server.connect(name)) {
            Advertisement advertisement = listRefs(client);
            List<ObjectId> wants =
                    advertisement.tips().stream().map(Revision::id).toList();
            new FetchPlan(
                            wants,
                            List.of(base.getTip()),
                            List.of(),
                            advertisement.sumTips(ObjectSet.EMPTY, Revision::added))
                    .fetchPack(client, name, null);
        }
    }

    /** Pushes enough commits to the default branch that a fetch can be the largest distance behind. */
    public void pushRecentHistory(GitServer server) throws IOException {
        Retry.callUntilAccepted(
                () -> prepareCommits(server, 0, MAX_COMMITS_BEHIND).execute());
    }

    SavedPack savePack(RequestKind kind, GitServer server, WritableByteChannel output) throws IOException {
        try (GitClient client = server.connect(name)) {
            Advertisement advertisement = listRefs(client);
            FetchPlan plan = planFetch(kind, advertisement, MAX_COMMITS_BEHIND / 2);
            plan.fetchPack(client, name, output);
            Revision tip = advertisement.defaultTip();
            return new SavedPack(tip.id(), Math.max(0, tip.index() - MAX_COMMITS_BEHIND / 2), plan.expected());
        }
    }

    /** Saves the thin pack from the base history to commit {@code index} of the default branch. */
    void saveCommits(GitServer server, int index, WritableByteChannel output) throws IOException {
        try (GitClient client = server.connect(name)) {
            getBranch(0)
                    .planIncrementalFetch(getBranch(0).getRevision(index), index)
                    .fetchPack(client, name, output);
        }
    }

    private FetchPlan planFetch(RequestKind kind, Advertisement advertisement, int commitsBehind) {
        Revision tip = advertisement.defaultTip();
        BaseHistory.ExpectedObjects objects = base.awaitExpectedObjects();
        Collection<ObjectId> allTips = advertisement.refs().values();
        return switch (kind) {
            case CLONE ->
                new FetchPlan(allTips, List.of(), List.of(), advertisement.sumTips(objects.full(), Revision::added));
            case BLOBLESS ->
                new FetchPlan(
                        allTips,
                        List.of(),
                        List.of("filter blob:none"),
                        advertisement.sumTips(
                                objects.blobless(), revision -> revision.added().minus(revision.addedBlobs())));
            case SINGLE_BRANCH ->
                new FetchPlan(
                        List.of(tip.id()),
                        List.of(),
                        List.of("include-tag"),
                        objects.singleBranch().plus(tip.added()));
            case DEPTH_ONE -> getBranch(0).planDepthOneClone(tip);
            case FETCH -> getBranch(0).planIncrementalFetch(tip, commitsBehind);
            default -> throw new IllegalArgumentException("kind " + kind + " is no clone or incremental fetch");
        };
    }

    /** Lists the refs, and checks that they include every push acknowledged before the request, and nothing else. */
    private Advertisement listRefs(GitClient client) throws IOException {
        Map<Branch, Revision> acknowledged = new HashMap<>();
        branches.values().forEach(branch -> acknowledged.put(branch, branch.getAcknowledged()));
        Map<String, ObjectId> refs = client.listRefs(R_HEADS, R_TAGS, Constants.HEAD);
        List<Revision> tips = new ArrayList<>();
        int expectedRefCount = base.refs().size() + 1;
        for (Branch branch : branches.values()) {
            tips.add(branch.findAdvertised(refs, acknowledged.getOrDefault(branch, branch.getRevision(0))));
            expectedRefCount += tips.getLast().index() > 0 && !branch.refName.equals(base.defaultBranch()) ? 1 : 0;
        }
        WrongAnswerException.checkEqual("ref count of " + name, expectedRefCount, refs.size());
        base.refs().forEach((refName, id) -> {
            if (!refName.equals(base.defaultBranch())) {
                WrongAnswerException.checkEqual(refName, id, refs.get(refName));
            }
        });
        // Stock git reads HEAD and its branch at different instants, so during a push they can differ.
        WrongAnswerException.checkEqual("HEAD is advertised", true, refs.remove(Constants.HEAD) != null);
        Branch defaultBranch = getBranch(0);
        return new Advertisement(
                refs, defaultBranch.findAdvertised(refs, requireNonNull(acknowledged.get(defaultBranch))), tips);
    }

    private Request preparePush(GitServer server, Branch branch, PushPreparation preparation) throws IOException {
        preparation.preparePack(branch);
        return () -> {
            try (GitClient client = server.connect(name)) {
                int packBytes = branch.sendPush(client);
                server.onPush(name);
                return new Transfer(packBytes, 0);
            } finally {
                branch.pushPermit.release();
            }
        };
    }

    private Branch acquireIdleBranch(int preferredIndex) {
        for (int index = preferredIndex; index < MAX_BRANCH_COUNT; index++) {
            if (getBranch(index).pushPermit.tryAcquire()) {
                return getBranch(index);
            }
        }
        return acquireBranch(ThreadLocalRandom.current().nextInt(MAX_BRANCH_COUNT));
    }

    private Branch acquireBranch(int index) {
        Branch branch = getBranch(index);
        branch.pushPermit.acquireUninterruptibly();
        return branch;
    }

    private Branch getBranch(int index) {
        return branches.computeIfAbsent(
                index, _ -> new Branch(base, getRefName(index), seed * MAX_BRANCH_COUNT + index));
    }

    private String getRefName(int branchIndex) {
        return branchIndex == 0 ? base.defaultBranch() : TOPIC_BRANCH_PREFIX + branchIndex;
    }
}
