package dev.packtable.bench.testbed;

import dev.packtable.bench.host.GitHost;
import dev.packtable.bench.host.PacktableHost;
import dev.packtable.bench.report.Report;
import dev.packtable.bench.usage.ProcessUsage;
import dev.packtable.bench.workload.Ageing;
import dev.packtable.bench.workload.Pool;
import dev.packtable.bench.workload.Population;
import dev.packtable.testkit.client.Retry;
import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Progress;
import dev.packtable.testkit.process.Timing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Creates, diverges and ages the repositories of one host, or finds that an earlier run did. */
record HostSetUp(Testbed testbed, Settings settings, GitHost host) {
    private static final String INCOMPLETE = "an incomplete set-up";
    private static final Duration MAX_MAINTENANCE_WAIT = Duration.ofMinutes(1);

    /** Brings the host and {@code population} to the same state. */
    void populateHost(Population population) throws IOException {
        Path hostDirectory = settings.resolvePath(host.getName());
        Path stateFile = hostDirectory.resolve("dataset.txt");
        if (Files.exists(stateFile)) {
            String state = Files.readString(stateFile);
            if (!state.equals(settings.describeDataset())) {
                throw new IOException(hostDirectory + " holds " + state + "; delete it, or choose another --dir");
            }
            Parallel.forEach(
                    population.getRepositories(),
                    repository -> Retry.runUntilAccepted(() -> repository.replayHistory(host)));
            return;
        }
        Files.writeString(stateFile, INCOMPLETE);
        Progress.log(
                "%s: creating %,d repositories",
                host.getName(), population.getRepositories().size());
        List<Pool> pools = population.getPools();
        Parallel.Task creation = () -> Parallel.forEachIndex(
                4,
                pools.size(),
                index -> pools.get(index).createRepositories(host.getImportHost(), settings.forkCommitCount));
        if (host instanceof PacktableHost) {
            testbed.runWithImportHeap(creation);
        } else {
            creation.run();
        }
        if (settings.ageingPushCount > 0) {
            agePool(population.getBigPool());
        }
        Progress.log("%s: finishing the set-up", host.getName());
        Parallel.forEach(pools, pool -> host.optimizePool(pool.listNames()));
        Files.writeString(stateFile, settings.describeDataset());
    }

    private void agePool(Pool pool) throws IOException {
        Progress.log("%s: ageing by %,d pushes", host.getName(), settings.ageingPushCount);
        Ageing ageing = new Ageing(pool, settings.ageingPushCount, settings.seed);
        if (!(host instanceof PacktableHost packtable)) {
            ageing.pushInBatches(host);
            return;
        }
        Report.Section section = testbed.getReport().getSubjectSection("ageing");
        double chunkBytesBefore = packtable.readFrontendMetric(PacktableHost.WRITTEN_BYTES_METRIC);
        long diskBytesBefore = packtable.readDiskWrittenBytes();
        long startNanos = System.nanoTime();
        double pushedBytes = (double) ageing.pushIndividually(host);
        section.addValue("pushes per second", settings.ageingPushCount / Timing.getSecondsSince(startNanos));
        // The compactions that the last pushes triggered are part of their write amplification.
        ProcessUsage.waitUntilIdle(host.getProcessIds(), MAX_MAINTENANCE_WAIT);
        section.addValue("pushed, MB", pushedBytes / 1e6);
        section.addValue(
                "chunk bytes written per pushed byte, one replica",
                (packtable.readFrontendMetric(PacktableHost.WRITTEN_BYTES_METRIC) - chunkBytesBefore) / pushedBytes);
        section.addValue(
                "disk bytes written per pushed byte, one replica",
                (double) (packtable.readDiskWrittenBytes() - diskBytesBefore)
                        / pushedBytes
                        / PacktableHost.REPLICA_COUNT);
        section.addValue("disk of all nodes afterwards, MB", packtable.measureDiskBytes() / 1e6);
    }
}
