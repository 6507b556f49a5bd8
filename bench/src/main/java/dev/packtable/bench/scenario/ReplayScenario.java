package dev.packtable.bench.scenario;

import dev.packtable.bench.host.GitHost;
import dev.packtable.bench.host.PacktableHost;
import dev.packtable.bench.report.Goal;
import dev.packtable.bench.report.Report;
import dev.packtable.bench.testbed.Testbed;
import dev.packtable.testkit.client.WrongAnswerException;
import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Subprocess;
import dev.packtable.testkit.process.Timing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.HdrHistogram.DoubleHistogram;

/**
 * Stock git pushes the newest first-parent commits of a real repository one by one, and another clone fetches each.
 * Every request to packtable meets a front end with empty caches.
 */
record ReplayScenario(Testbed testbed) {
    private static final String BRANCH = "refs/heads/main";

    void measureReplay() throws IOException {
        Path source = testbed.getSettings().replaySource;
        if (source == null) {
            throw new IOException("the replay scenario needs --replay-source");
        }
        Subprocess writer = testbed.createGit(source);
        List<String> commitIds = writer.run(
                        "rev-list",
                        "--first-parent",
                        "--reverse",
                        "-" + (testbed.getSettings().replayCommitCount + 1),
                        "HEAD")
                .lines()
                .toList();
        List<Replay> replays = testbed.getHosts().stream()
                .map(host -> new Replay(testbed, host, writer))
                .toList();
        testbed.loadWarmTargets();
        Parallel.forEach(replays, replay -> replay.importHistory(commitIds.getFirst()));
        testbed.waitUntilIdle();
        for (String commitId : commitIds.subList(1, commitIds.size())) {
            for (Replay replay : replays) {
                replay.pushAndFetch(commitId);
            }
        }
        for (Replay replay : replays) {
            reportLatency("replay: git push", replay.host, replay.pushMillis);
            reportLatency("replay: git fetch", replay.host, replay.fetchMillis);
            replay.host.deleteRepository(replay.name);
        }
    }

    private void reportLatency(String label, GitHost host, DoubleHistogram millis) {
        Report.Section section = testbed.getReport().getSection(label, host.getName());
        for (int percentile : List.of(50, 90, 99)) {
            section.addValue(
                    "p" + percentile + ", ms", Goal.atMostTimesPeer(1), millis.getValueAtPercentile(percentile));
        }
    }

    /** The repository on one host, and the clone that fetches from it. */
    private static final class Replay {
        private final String name = Testbed.createOwnerName("replay") + "/upstream";
        private final DoubleHistogram pushMillis = new DoubleHistogram(3);
        private final DoubleHistogram fetchMillis = new DoubleHistogram(3);
        private final GitHost host;
        private final Subprocess writer;
        private final Path readerDirectory;
        private final Subprocess reader;

        Replay(Testbed testbed, GitHost host, Subprocess writer) {
            this.host = host;
            this.writer = writer;
            readerDirectory = testbed.getScratchDirectory().resolve(name);
            reader = testbed.createGit(readerDirectory).withArguments("-c", "maintenance.auto=false");
        }

        void importHistory(String commitId) throws IOException {
            String url = host.pickEndpoint().getGitUrl(name);
            host.createRepository(name, BRANCH);
            writer.run("push", "--quiet", "--no-verify", url, commitId + ":" + BRANCH);
            host.optimizePool(List.of(name));
            writer.run("clone", "--quiet", "--bare", url, readerDirectory);
        }

        void pushAndFetch(String commitId) throws IOException {
            pushMillis.recordValue(measureMillis(writer.withArguments("push", "--no-verify"), commitId));
            host.onPush(name);
            fetchMillis.recordValue(measureMillis(reader.withArguments("fetch"), BRANCH));
            WrongAnswerException.checkEqual(
                    "the fetched tip", commitId, reader.run("rev-parse", BRANCH).strip());
        }

        private double measureMillis(Subprocess command, String sourceRevision) throws IOException {
            if (host instanceof PacktableHost packtable) {
                packtable.clearFrontendCaches();
            }
            String url = host.pickEndpoint().getGitUrl(name);
            return 1e3 * Timing.measureSeconds(() -> command.run("--quiet", url, sourceRevision + ":" + BRANCH));
        }
    }
}
