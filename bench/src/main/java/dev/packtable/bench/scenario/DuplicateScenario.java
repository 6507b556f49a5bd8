package dev.packtable.bench.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.packtable.bench.host.GitHost;
import dev.packtable.bench.host.PacktableHost;
import dev.packtable.bench.load.Measurement;
import dev.packtable.bench.report.Goal;
import dev.packtable.bench.report.Report;
import dev.packtable.bench.testbed.Testbed;
import dev.packtable.bench.workload.BaseHistory;
import dev.packtable.bench.workload.ObjectSet;
import dev.packtable.testkit.client.GitClient;
import dev.packtable.testkit.client.RefUpdate;
import dev.packtable.testkit.client.Retry;
import dev.packtable.testkit.client.WrongAnswerException;
import dev.packtable.testkit.pack.ObjectId;
import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Subprocess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.eclipse.jgit.internal.storage.file.FileRepository;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.CommitBuilder;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;
import org.jspecify.annotations.Nullable;

/** A stale fork receives objects that its pool already holds, in the packs that {@code git push} would send. */
final class DuplicateScenario {
    private static final int DUPLICATE_COUNT = 500_000;
    private static final int CONCURRENT_PUSH_COUNT = 6;

    private final Testbed testbed;
    private final BaseHistory history;
    private final Path gitDirectory;
    private final Subprocess git;

    private record PreparedPush(RefUpdate update, Path packFile) {
        void sendPush(GitHost host, String repository) throws IOException {
            host.pushPackFile(repository, List.of(update), packFile);
        }
    }

    DuplicateScenario(Testbed testbed) throws IOException {
        this.testbed = testbed;
        history = testbed.loadBigHistory();
        gitDirectory = Files.createTempDirectory(testbed.getScratchDirectory(), "duplicates");
        git = testbed.getSettings().getStockGit().withArguments("-C", gitDirectory);
        git.run("clone", "--quiet", "--bare", "--shared", history.gitDirectory(), ".");
    }

    void measureDuplicatePushes() throws IOException {
        ObjectId staleTip = findStaleTip();
        PreparedPush[] pushes = new PreparedPush[3];
        Parallel.runAll(
                () -> pushes[0] = preparePush(ObjectId.zeroId(), staleTip),
                () -> pushes[1] = preparePush(staleTip, history.getTip()),
                () -> pushes[2] = preparePush(staleTip, rewriteCommits(staleTip), "--no-reuse-delta", "--window=4"));
        String owner = Testbed.createOwnerName("duplicates");
        Parallel.forEach(testbed.getHosts(), host -> createStaleFork(host, owner, pushes[0], pushes[1]));
        testbed.getReport()
                .addNote("the duplicate push has " + countObjectsSince(staleTip.name()) + " objects in "
                        + Files.size(pushes[1].packFile()) + " bytes");
        testbed.runAlternately(
                testbed.getHosts(), host -> measurePush("duplicate push", host, owner, pushes[1], Goal.atMost(1)));
        List<String> rebasedForks = new ArrayList<>();
        // Runs once, because in a repeat the rebased commits would be duplicates too.
        for (GitHost host : testbed.getHosts()) {
            rebasedForks.add(measurePush("rebased duplicate push", host, owner, pushes[2], null));
        }
        if (testbed.getHosts().getFirst() instanceof PacktableHost packtable) {
            verifyColdClone(
                    packtable, rebasedForks.getFirst(), pushes[2].update().newId());
        }
    }

    void measureConcurrentPushes() throws IOException {
        ObjectId staleTip = findStaleTip();
        PreparedPush push = preparePush(staleTip, history.getTip());
        GitHost host = testbed.getPacktable().getImportHost();
        String owner = Testbed.createOwnerName("duplicates");
        createStaleFork(host, owner, preparePush(ObjectId.zeroId(), staleTip), push);
        StorageLoad load = new StorageLoad(
                testbed,
                CONCURRENT_PUSH_COUNT + " concurrent pushes of " + countObjectsSince(staleTip.name()) + " duplicates");
        for (int repeat = 0; repeat < testbed.getSettings().repeatCount; repeat++) {
            List<String> forks = Stream.generate(() -> Testbed.createOwnerName("duplicates") + "/fork")
                    .limit(CONCURRENT_PUSH_COUNT)
                    .toList();
            Parallel.forEach(forks, fork -> host.forkRepository(owner + "/stale", fork));
            load.measureDuring(() ->
                    Parallel.forEach(forks, fork -> Retry.runUntilAccepted(() -> push.sendPush(host, fork))));
        }
    }

    /** Creates {@code owner/upstream} with both pushes, and {@code owner/stale} with only the first. */
    private void createStaleFork(GitHost host, String owner, PreparedPush firstPush, PreparedPush secondPush)
            throws IOException {
        host.createRepository(owner + "/upstream", history.defaultBranch());
        firstPush.sendPush(host, owner + "/upstream");
        host.forkRepository(owner + "/upstream", owner + "/stale");
        secondPush.sendPush(host, owner + "/upstream");
        host.optimizePool(List.of(owner + "/upstream", owner + "/stale"));
    }

    /** Pushes into a new stale fork, and returns its name. */
    private String measurePush(String label, GitHost host, String owner, PreparedPush push, @Nullable Goal growthGoal)
            throws IOException {
        String fork = Testbed.createOwnerName("duplicates") + "/fork";
        host.forkRepository(owner + "/stale", fork);
        double bytesBefore = host instanceof PacktableHost packtable
                ? packtable.readFrontendMetric(PacktableHost.WRITTEN_BYTES_METRIC)
                : 0;
        Measurement measurement = Measurement.measureLoad(host, _ -> push.sendPush(host, fork));
        Report report = testbed.getReport();
        report.addValue(label + ": time, s", Goal.atMostTimesPeer(0.5), host.getName(), measurement.getSeconds());
        report.addValue(label + ": CPU, s", host.getName(), measurement.getServerCpuSeconds());
        if (host instanceof PacktableHost packtable) {
            double percent = 100.0
                    * (packtable.readFrontendMetric(PacktableHost.WRITTEN_BYTES_METRIC) - bytesBefore)
                    / Files.size(push.packFile());
            report.addValue(
                    label + ": chunk bytes written, % of the pushed bytes", growthGoal, host.getName(), percent);
        }
        return fork;
    }

    private void verifyColdClone(PacktableHost packtable, String fork, ObjectId tip) throws IOException {
        int expectedCount = ObjectSet.listObjects(git, tip.name()).count();
        packtable.clearFrontendCaches();
        double keysBefore = CloneScenarios.readIndexKeyCount(testbed);
        try (GitClient client = packtable.connect(fork)) {
            WrongAnswerException.checkEqual(
                    "objects of the rebased fork",
                    expectedCount,
                    client.fetchPack(List.of(tip), List.of(), List.of(), null).objectCount());
        }
        CloneScenarios.reportIndexKeys(testbed, "cold clone of the rebased fork", keysBefore, expectedCount);
    }

    /** Returns a first-parent ancestor that lacks at least 500,000 of the tip's objects, or 3/4 of a small history. */
    private ObjectId findStaleTip() throws IOException {
        List<String> ancestors =
                git.run("rev-list", "--first-parent", "HEAD").lines().toList();
        int totalCount = history.awaitExpectedObjects().singleBranch().count();
        double targetCount = Math.min(DUPLICATE_COUNT, totalCount * 0.75);
        double distance = ancestors.size() * targetCount / totalCount;
        while (distance < ancestors.size() - 1) {
            int count = countObjectsSince(ancestors.get((int) distance));
            if (count >= targetCount) {
                return ObjectId.fromString(ancestors.get((int) distance));
            }
            distance = 1 + distance * Math.min(2, 1.01 * targetCount / count);
        }
        return ObjectId.fromString(ancestors.getLast());
    }

    private int countObjectsSince(String ancestor) throws IOException {
        return Integer.parseInt(
                git.run("rev-list", "--objects", "--count", ancestor + "..HEAD").strip());
    }

    private PreparedPush preparePush(ObjectId oldId, ObjectId newId, Object... options) throws IOException {
        String revisions = newId.name() + "\n" + (oldId.equals(ObjectId.zeroId()) ? "" : "^" + oldId.name() + "\n");
        Path packFile = gitDirectory.resolve(newId.name() + ".pack");
        git.withArguments("pack-objects", "--revs", "--thin", "--delta-base-offset", "--stdout", "--quiet")
                .withArguments(options)
                .withOutputFile(packFile)
                .runWithInput(revisions.getBytes(UTF_8));
        return new PreparedPush(new RefUpdate(history.defaultBranch(), oldId, newId), packFile);
    }

    /** Gives every commit after {@code staleTip} a new ID and its old tree, as a rebase does, and returns the new tip. */
    private ObjectId rewriteCommits(ObjectId staleTip) throws IOException {
        Map<String, AnyObjectId> newIds = new HashMap<>();
        try (FileRepository repository = new FileRepository(gitDirectory.toFile());
                ObjectInserter inserter = repository.getObjectDatabase().newPackInserter();
                RevWalk walk = new RevWalk(repository)) {
            for (String line : git.run("rev-list", "--topo-order", "--reverse", staleTip.name() + "..HEAD")
                    .lines()
                    .toList()) {
                RevCommit commit = walk.parseCommit(repository.resolve(line));
                CommitBuilder builder = new CommitBuilder();
                builder.setTreeId(commit.getTree());
                builder.setParentIds(Stream.of(commit.getParents())
                        .map(parent -> newIds.getOrDefault(parent.name(), parent))
                        .toList());
                builder.setAuthor(commit.getCommitterIdent());
                builder.setCommitter(commit.getCommitterIdent());
                builder.setMessage(commit.getFullMessage() + "\nRebased from " + line + "\n");
                newIds.put(line, inserter.insert(builder));
            }
            inserter.flush();
        }
        testbed.getReport().addNote("the rebased push has " + newIds.size() + " new commits");
        return ObjectId.fromString(
                requireNonNull(newIds.get(history.getTip().name())).name());
    }
}
