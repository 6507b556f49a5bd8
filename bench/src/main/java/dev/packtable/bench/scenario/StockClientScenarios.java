package dev.packtable.bench.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.packtable.bench.host.PacktableHost;
import dev.packtable.bench.load.Target;
import dev.packtable.bench.report.Goal;
import dev.packtable.bench.testbed.Testbed;
import dev.packtable.bench.workload.BaseHistory;
import dev.packtable.bench.workload.HostedRepository;
import dev.packtable.bench.workload.PackVerifier;
import dev.packtable.testkit.client.Endpoint;
import dev.packtable.testkit.client.WrongAnswerException;
import dev.packtable.testkit.cluster.RestClient;
import dev.packtable.testkit.pack.ObjectId;
import dev.packtable.testkit.process.Directories;
import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Subprocess;
import dev.packtable.testkit.process.Timing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Scenarios whose client is the {@code git} program itself. */
record StockClientScenarios(Testbed testbed) {
    /** Pushes through one front end, forks, pushes again, and clones through another with a storage node killed. */
    void verifyRoundTrip() throws IOException {
        PacktableHost host = testbed.getPacktable();
        BaseHistory history = testbed.loadBigHistory();
        Endpoint writer = host.getEndpoints().getFirst();
        String owner = Testbed.createOwnerName("round-trip");
        Path source = cloneRepository(history.gitDirectory().toString());
        Subprocess git = testbed.createGit(source);
        host.createRepository(owner + "/upstream", history.defaultBranch());
        double pushSeconds = Timing.measureSeconds(
                () -> git.run("push", "--quiet", "--mirror", writer.getGitUrl(owner + "/upstream")));
        testbed.getReport().addValue("round trip: git push --mirror, s", host.getName(), pushSeconds);

        new RestClient(writer).forkRepository(owner + "/upstream", owner + "/fork");
        git.withArguments("fast-import", "--quiet").runWithInput("""
                commit %s
                committer Developer <developer@example.com> %d +0000
                data 11
                Add a file
                from %s
                M 100644 inline round-trip.txt
                data 8
                content
                """.formatted(
                        history.defaultBranch(),
                        history.snapshot().epochSecond() + 1,
                        history.getTip().name())
                .getBytes(UTF_8));
        git.run("push", "--quiet", writer.getGitUrl(owner + "/fork"), history.defaultBranch());

        host.clearFrontendCaches();
        host.runWithNodeDown(() -> {
            double keysBefore = CloneScenarios.readIndexKeyCount(testbed);
            long startNanos = System.nanoTime();
            Path clone = cloneRepository(host.getEndpoints().getLast().getGitUrl(owner + "/fork"));
            testbed.getReport()
                    .addValue("round trip: git clone --bare, s", host.getName(), Timing.getSecondsSince(startNanos));
            CloneScenarios.reportIndexKeys(
                    testbed,
                    "round trip",
                    keysBefore,
                    history.awaitExpectedObjects().full().count());
            compareRepositories(source, clone);
            Directories.deleteRecursively(clone);
        });
        host.deleteRepository(owner + "/fork");
        host.deleteRepository(owner + "/upstream");
    }

    void measureGitClone() throws IOException {
        testbed.runAlternately(testbed.loadTargetPerHost(), target -> {
            HostedRepository fork = pickFork(target);
            target.moveDefaultBranches(List.of(fork));
            long startNanos = System.nanoTime();
            Path clone = cloneRepository(target.server().pickEndpoint().getGitUrl(fork.getName()));
            testbed.getReport()
                    .addValue(
                            "git clone --bare: wall time, s",
                            Goal.atMostTimesPeer(1),
                            target.getName(),
                            Timing.getSecondsSince(startNanos));
            Directories.deleteRecursively(clone);
        });
    }

    void verifySamplePacks() throws IOException {
        PackVerifier verifier = new PackVerifier(testbed.getSettings().getStockGit(), testbed.getScratchDirectory());
        Parallel.forEach(Testbed.selectTargetPerHost(testbed.loadTargets()), target -> {
            Parallel.forEach(PackVerifier.KINDS, kind -> verifier.verifyPack(kind, pickFork(target), target.server()));
            testbed.getReport()
                    .addNote(target.getName()
                            + ": a pack of each kind passed git index-pack and has the expected object IDs");
        });
    }

    private static HostedRepository pickFork(Target target) {
        List<HostedRepository> members = target.population().getBigPool().members();
        return members.get(Math.min(1, members.size() - 1));
    }

    private void compareRepositories(Path source, Path clone) throws IOException {
        Map<String, ObjectId> refs = BaseHistory.readRefs(testbed.createGit(source));
        WrongAnswerException.checkEqual("refs of the clone", refs, BaseHistory.readRefs(testbed.createGit(clone)));
        Set<String> sourceFindings = new TreeSet<>();
        Set<String> cloneFindings = new TreeSet<>();
        Parallel.runAll(() -> sourceFindings.addAll(runFsck(source)), () -> cloneFindings.addAll(runFsck(clone)));
        cloneFindings.removeAll(sourceFindings);
        WrongAnswerException.checkEqual("fsck findings that the source does not have", Set.of(), cloneFindings);
        testbed.getReport()
                .addNote("round trip: all " + refs.size()
                        + " refs match, and git fsck finds nothing that it does not find in the source");
    }

    private List<String> runFsck(Path gitDirectory) throws IOException {
        Subprocess.Result result = testbed.createGit(gitDirectory)
                .withArguments("fsck", "--full", "--unreachable")
                .runUnchecked(new byte[0]);
        return ("exit code " + result.exitCode() + "\n" + new String(result.output(), UTF_8) + result.error())
                .lines()
                .toList();
    }

    private Path cloneRepository(String url) throws IOException {
        Path directory = Files.createTempDirectory(testbed.getScratchDirectory(), "clone");
        testbed.createGit(directory).run("clone", "--quiet", "--bare", url, ".");
        return directory;
    }
}
