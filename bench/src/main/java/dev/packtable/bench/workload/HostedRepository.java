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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** The clients of one repository: its base history plus the branches that they push to. Thread-safe. */
public final class HostedRepository {
    /** Half of the pushes go to the default branch. A push whose branch is busy takes the next idle one. */
    private static final int TOPIC_BRANCH_COUNT = 3;

    private static final int MAX_BRANCH_COUNT = 16;
    private static final int MAX_COMMITS_BEHIND = 50;
    private static final int MAX_COMMITS_PER_BULK_PUSH = 500;

    private final String name;
    private final BaseHistory base;
    private final long seed;
    private final Map<Integer, Branch> branches = new ConcurrentHashMap<>();

    /** What a fetch sends, and the objects that it must receive. */
    private record FetchPlan(
            Collection<ObjectId> wants, List<ObjectId> haves, List<String> options, ObjectSet expected) {}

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
                ReceivedPack pack = fetchPack(client, planFetch(kind, advertisement, commitsBehind), null);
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

    SavedPack savePack(RequestKind kind, GitServer server, WritableByteChannel output) throws IOException {
        try (GitClient client = server.connect(name)) {
            Advertisement advertisement = listRefs(client);
            FetchPlan plan = planFetch(kind, advertisement, MAX_COMMITS_BEHIND / 2);
            fetchPack(client, plan, output);
            Revision tip = advertisement.defaultTip();
            return new SavedPack(tip.id(), Math.max(0, tip.index() - MAX_COMMITS_BEHIND / 2), plan.expected());
        }
    }

    /** Saves the thin pack from the base history to commit {@code index} of the default branch. */
    void saveCommits(GitServer server, int index, WritableByteChannel output) throws IOException {
        try (GitClient client = server.connect(name)) {
            fetchPack(client, planIncrementalFetch(getBranch(0).getRevision(index), index), output);
        }
    }

    private ReceivedPack fetchPack(GitClient client, FetchPlan plan, @Nullable WritableByteChannel copy)
            throws IOException {
        ReceivedPack pack = client.fetchPack(plan.wants(), plan.haves(), plan.options(), copy);
        if (pack.objectCount() != plan.expected().count()) {
            throw new WrongAnswerException(
                    "%s: a fetch with %d wants, %d haves and options %s has %d objects, expected %d"
                            .formatted(
                                    name,
                                    plan.wants().size(),
                                    plan.haves().size(),
                                    plan.options(),
                                    pack.objectCount(),
                                    plan.expected().count()));
        }
        return pack;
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
            case DEPTH_ONE ->
                new FetchPlan(
                        List.of(tip.id()),
                        List.of(),
                        List.of("include-tag", "deepen 1"),
                        objects.depthOne().plus(tip.snapshotChange()));
            case FETCH -> planIncrementalFetch(tip, commitsBehind);
            case PUSH, POLL -> throw new IllegalArgumentException("kind " + kind + " fetches no pack");
        };
    }

    private FetchPlan planIncrementalFetch(Revision tip, int commitsBehind) {
        Branch branch = getBranch(0);
        Revision have = branch.getRevision(Math.max(0, tip.index() - commitsBehind));
        Stream<ObjectId> ownCommits = IntStream.iterate(have.index(), i -> i > 0, i -> i - 1)
                .mapToObj(i -> branch.getRevision(i).id());
        List<ObjectId> haves = Stream.concat(ownCommits, base.recentCommits().stream())
                .limit(BaseHistory.HAVE_COUNT)
                .toList();
        return new FetchPlan(
                List.of(tip.id()), haves, List.of("include-tag"), tip.added().minus(have.added()));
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
        return branchIndex == 0 ? base.defaultBranch() : R_HEADS + "bench-topic-" + branchIndex;
    }
}
