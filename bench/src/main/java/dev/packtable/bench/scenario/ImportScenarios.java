package dev.packtable.bench.scenario;

import static org.eclipse.jgit.lib.Constants.R_TAGS;

import dev.packtable.bench.host.GitHost;
import dev.packtable.bench.host.PacktableHost;
import dev.packtable.bench.load.ClosedLoop;
import dev.packtable.bench.load.Measurement;
import dev.packtable.bench.load.Target;
import dev.packtable.bench.report.Goal;
import dev.packtable.bench.report.Report;
import dev.packtable.bench.testbed.Testbed;
import dev.packtable.bench.workload.BaseHistory;
import dev.packtable.bench.workload.Pool;
import dev.packtable.bench.workload.Population;
import dev.packtable.bench.workload.RequestKind;
import dev.packtable.testkit.client.GitClient;
import dev.packtable.testkit.client.RefUpdate;
import dev.packtable.testkit.client.WrongAnswerException;
import dev.packtable.testkit.pack.ObjectId;
import dev.packtable.testkit.pack.PackOutput;
import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Timing;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** Creating repositories: by import and by fork. */
record ImportScenarios(Testbed testbed) {
    private static final int FORKED_REF_COUNT = 50_000;
    private static final int FORK_COUNT = 200;

    void measureImport() throws IOException {
        BaseHistory history = testbed.loadBigHistory();
        testbed.runAlternately(testbed.getHosts(), host -> {
            Report.Section section = testbed.getReport().getSection("import", host.getName());
            Pool pool = Pool.createModel(Testbed.createOwnerName("import"), history, 0, 0);
            String name = pool.getUpstream().getName();
            host.createRepository(name, history.defaultBranch());
            Measurement measurement = Measurement.measureLoad(host, _ -> {
                history.pushAllRefs(host, name);
                host.finishImport(name);
            });
            section.addValue("time, s", Goal.atMostTimesPeer(0.5), measurement.getSeconds());
            section.addValue("CPU, s", measurement.getServerCpuSeconds());
            Measurement clone = ClosedLoop.sendToEach(
                    new Target(host, new Population(List.of(pool))), RequestKind.CLONE, pool.members(), 1);
            section.addValue("first clone afterwards, ms", clone.getSeconds() * 1e3);
            if (host instanceof PacktableHost packtable) {
                section.addValue("largest front-end peak RSS, MiB", packtable.readPeakFrontendMebibytes());
            }
            host.deleteRepository(name);
        });
    }

    void measureFork() throws IOException {
        PacktableHost host = testbed.getPacktable();
        BaseHistory history = testbed.getHistories().loadGeneratedHistory(1000, 0);
        String parent = Testbed.createOwnerName("refs") + "/upstream";
        host.createRepository(parent, history.defaultBranch());
        history.pushAllRefs(host, parent);
        pushTags(host, parent, history);
        Report.Section section = testbed.getReport().getSubjectSection("fork with 50,000 refs");
        testbed.runAlternately(List.of(host), _ -> {
            String owner = Testbed.createOwnerName("refs");
            long bytesBefore = host.getRestClient().getStoredBytes(parent);
            long fileBytesBefore = host.measureDiskBytes();
            double seconds = Timing.measureSeconds(
                    () -> Parallel.forEachIndex(1, FORK_COUNT, i -> host.forkRepository(parent, owner + "/fork-" + i)));
            section.addValue("time, ms", Goal.atMost(50), seconds * 1e3 / FORK_COUNT);
            section.addValue(
                    "growth of the pool's chunks, bytes",
                    Goal.atMost(4096),
                    (double) (host.getRestClient().getStoredBytes(parent) - bytesBefore) / FORK_COUNT);
            section.addValue(
                    "growth of all files per replica, Raft log included, bytes",
                    Goal.atMost(4096),
                    (double) (host.measureDiskBytes() - fileBytesBefore) / FORK_COUNT / PacktableHost.REPLICA_COUNT);
            try (GitClient original = host.connect(parent);
                    GitClient fork = host.connect(owner + "/fork-0")) {
                WrongAnswerException.checkEqual(
                        "the fork has its parent's refs",
                        true,
                        original.listRefs().equals(fork.listRefs()));
            }
        });
    }

    private void pushTags(GitHost host, String repository, BaseHistory history) throws IOException {
        List<RefUpdate> updates = IntStream.range(0, FORKED_REF_COUNT)
                .mapToObj(i -> new RefUpdate(
                        R_TAGS + "build-" + i,
                        ObjectId.zeroId(),
                        history.recentCommits().get(i % history.recentCommits().size())))
                .toList();
        Path emptyPack = testbed.getScratchDirectory().resolve("empty.pack");
        try (OutputStream output = Files.newOutputStream(emptyPack)) {
            new PackOutput(output, 0).writeTrailer();
        }
        host.pushPackFile(repository, updates, emptyPack);
    }
}
