package dev.packtable.chaos;

import dev.packtable.chaos.check.Coverage;
import dev.packtable.chaos.check.HistoryChecker;
import dev.packtable.chaos.check.Violation;
import dev.packtable.chaos.fault.Fault;
import dev.packtable.chaos.record.HistoryFile;
import dev.packtable.chaos.record.Operation;
import dev.packtable.testkit.cluster.LocalCluster;
import dev.packtable.testkit.process.Directories;
import dev.packtable.testkit.process.Parallel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code packtable-bench chaos}. */
@Command(
        name = "chaos",
        description =
                "Runs clients on a local cluster under faults, and checks their history. Exits with 1 if any seed fails.")
public final class ChaosCommand implements Callable<Integer> {
    private static final int PORTS_PER_SEED = 90;
    private static final int RESTORE_PORT_OFFSET = 80;
    private static final int MAX_PRINTED_VIOLATIONS_PER_KIND = 2;

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Option(names = "--output-dir", description = "Gets seed-N/history.jsonl and seed-N/report.txt.")
    private Path outputDirectory = Path.of("local", "chaos");

    @Option(
            names = "--cluster-dir",
            description = "Gets seed-N/cluster, which is kept only if the seed fails. Default: --output-dir."
                    + " For ATTACH, the directory of the running cluster, whose nodes the run kills and empties.")
    private @Nullable Path clusterDirectory;

    @Option(
            names = "--packtable",
            paramLabel = "FILE",
            description = "The bin/packtable of the checkout or release to test. Default: that of this checkout.")
    private @Nullable Path executable;

    @Option(names = "--scenario", description = "One of ${COMPLETION-CANDIDATES}.")
    ChaosScenario scenario = ChaosScenario.FAULTS;

    @Option(names = "--seed", description = "The first seed. A seed fixes the faults, but not the timing of requests.")
    private long firstSeed = 1;

    @Option(names = "--seed-count", description = "The number of consecutive seeds, each on a new cluster.")
    private int seedCount = 1;

    @Option(names = "--parallel", description = "The number of seeds that run at once.")
    private int parallelSeedCount = 1;

    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "FAULT",
            description = "The faults of a round. The default depends on --scenario.")
    private @Nullable List<Fault> faults;

    @Option(names = "--rounds", description = "How often each fault is injected.")
    int roundCount = 1;

    @Option(
            names = "--storage-nodes",
            description = "From 3 to 9. Default: 3 + seed %% 4 for the scenario FAULTS, 6 for OPERATIONS, otherwise 3.")
    private @Nullable Integer storageNodeCount;

    @Option(
            names = "--frontends",
            description =
                    "From 1 to 8. From 5, all but the first forward requests to each other. Default: 5 for the scenario FAULTS, otherwise 3.")
    private @Nullable Integer frontendCount;

    @Option(
            names = "--clients",
            description = "The number of clients of each front end, or of each eighth of over 8 front ends.")
    int clientsPerFrontend = 4;

    @Option(
            names = "--min-pushes",
            description =
                    "A seed with faults fails with fewer acknowledged pushes, or with under a tenth as many races or clones."
                            + " For ACCESS, also with fewer access checks.")
    private int minPushCount = 500;

    @Option(names = "--base-port", description = "Each seed uses the next " + PORTS_PER_SEED + " loopback ports.")
    private int basePort = 21000;

    @Option(names = "--jvm-option", description = "An extra JVM option for every node.")
    private List<String> jvmOptions = List.of();

    @Override
    public Integer call() throws IOException {
        checkOptions();
        AtomicInteger failedCount = new AtomicInteger();
        Parallel.forEachIndex(parallelSeedCount, seedCount, index -> {
            if (!runSeed(firstSeed + index)) {
                failedCount.incrementAndGet();
            }
        });
        System.out.println((seedCount - failedCount.get()) + " of " + seedCount + " seeds passed");
        return failedCount.get() == 0 ? 0 : 1;
    }

    Path getExecutable() {
        return executable == null ? LocalCluster.getDefaultExecutable() : executable.toAbsolutePath();
    }

    Path getHistoryFile(long seed) {
        return outputDirectory.resolve("seed-" + seed, "history.jsonl");
    }

    List<Fault> listFaults() {
        return Objects.requireNonNullElse(faults, scenario.listDefaultFaults());
    }

    Path getClusterDirectory(long seed) {
        Path directory = Objects.requireNonNullElse(clusterDirectory, outputDirectory)
                .toAbsolutePath()
                .normalize();
        return scenario == ChaosScenario.ATTACH ? directory : directory.resolve("seed-" + seed, "cluster");
    }

    List<String> listLauncherOptions(long seed, String preReceiveUrl) {
        int defaultNodeCount = scenario.getDefaultStorageNodeCount(seed);
        List<String> options = new ArrayList<>(List.of(
                "--storage-nodes=" + Objects.requireNonNullElse(storageNodeCount, defaultNodeCount),
                "--frontends=" + getFrontendCount(),
                "--base-port=" + getBasePort(seed)));
        if (scenario == ChaosScenario.TRANSPORTS) {
            options.addAll(List.of("--tls", "--mutual-tls", "--ssh"));
        } else if (scenario == ChaosScenario.ACCESS) {
            options.addAll(List.of("--ssh", "--frontend-setting=pre_receive_url=" + preReceiveUrl));
        }
        options.addAll(listJvmOptions());
        return options;
    }

    /** Returns the options of the cluster that a backup is restored into. */
    List<String> listRestoreLauncherOptions(long seed) {
        List<String> options = new ArrayList<>(listJvmOptions());
        options.addAll(List.of(
                "--storage-nodes=1", "--frontends=1", "--base-port=" + (getBasePort(seed) + RESTORE_PORT_OFFSET)));
        return options;
    }

    private int getFrontendCount() {
        return Objects.requireNonNullElse(frontendCount, scenario == ChaosScenario.FAULTS ? 5 : 3);
    }

    private long getBasePort(long seed) {
        return basePort + (seed - firstSeed) * PORTS_PER_SEED;
    }

    private List<String> listJvmOptions() {
        return Stream.concat(Stream.of("-Xms64m", "-Xmx512m"), jvmOptions.stream())
                .map(option -> "--jvm-option=" + option)
                .toList();
    }

    private void checkOptions() {
        checkExistence(getExecutable(), true);
        checkRange("--seed-count", seedCount, 1, 100);
        checkRange("--parallel", parallelSeedCount, 1, 100);
        checkRange("--storage-nodes", Objects.requireNonNullElse(storageNodeCount, 3), 3, 9);
        checkRange("--frontends", getFrontendCount(), 1, 8);
        boolean needsHistory = scenario == ChaosScenario.RESUME || scenario == ChaosScenario.CHECK;
        for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
            checkExistence(getHistoryFile(seed), needsHistory);
            if (scenario == ChaosScenario.ATTACH) {
                checkAttachOptions();
            } else if (scenario != ChaosScenario.CHECK) {
                checkExistence(getClusterDirectory(seed), needsHistory);
            }
        }
    }

    private void checkAttachOptions() {
        checkRange("--seed-count", seedCount, 1, 1);
        checkExistence(getClusterDirectory(firstSeed).resolve("cluster.json"), true);
        if (!Fault.WITHOUT_PROXIES.containsAll(listFaults())) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--faults of ATTACH must be among " + Fault.WITHOUT_PROXIES + ": " + listFaults());
        }
    }

    private void checkRange(String option, int value, int min, int max) {
        if (value < min || value > max) {
            throw new ParameterException(
                    spec.commandLine(), option + " must be from " + min + " to " + max + ": " + value);
        }
    }

    private void checkExistence(Path path, boolean isExpected) {
        if (Files.exists(path) != isExpected) {
            throw new ParameterException(
                    spec.commandLine(), path + (isExpected ? " does not exist" : " already exists"));
        }
    }

    /** A seed that cannot run fails without stopping the others, and its partial history is still checked. */
    private boolean runSeed(long seed) throws IOException {
        List<String> problems = new ArrayList<>();
        if (scenario != ChaosScenario.CHECK) {
            Files.createDirectories(getHistoryFile(seed).getParent());
            try {
                ChaosRun.recordHistory(this, seed);
            } catch (IOException | RuntimeException e) {
                LoggerFactory.getLogger(ChaosCommand.class).error("seed {} was aborted", seed, e);
                problems.add("the run was aborted: " + e);
            }
        }
        List<Operation> history = HistoryFile.readOperations(getHistoryFile(seed));
        Coverage coverage = Coverage.measureHistory(history);
        if (!scenario.listDefaultFaults().isEmpty()
                && Math.min(coverage.pushCount(), 10 * Math.min(coverage.raceCount(), coverage.cloneCount()))
                        < minPushCount) {
            problems.add("too few pushes, races or clones for --min-pushes " + minPushCount);
        }
        if (scenario == ChaosScenario.ACCESS && coverage.accessCheckCount() < minPushCount) {
            problems.add("too few access checks for --min-pushes " + minPushCount);
        }
        problems.addAll(describeViolations(HistoryChecker.findViolations(history)));
        String report = "seed " + seed + (problems.isEmpty() ? " passed: " : " FAILED: ") + coverage + "\n"
                + problems.stream().map(problem -> problem.indent(2)).collect(Collectors.joining());
        System.out.print(report);
        if (scenario != ChaosScenario.CHECK) {
            Files.writeString(getHistoryFile(seed).resolveSibling("report.txt"), report);
            if (problems.isEmpty() && scenario.ownsCluster()) {
                Directories.deleteRecursively(getClusterDirectory(seed));
            }
        }
        return problems.isEmpty();
    }

    private static List<String> describeViolations(List<Violation> violations) {
        List<String> lines = new ArrayList<>();
        violations.stream()
                .collect(Collectors.groupingBy(Violation::describeKind, TreeMap::new, Collectors.toList()))
                .forEach((kind, group) -> {
                    lines.add(group.size() + " violations of " + kind);
                    group.stream()
                            .limit(MAX_PRINTED_VIOLATIONS_PER_KIND)
                            .forEach(violation -> lines.add(violation.toString().indent(2)));
                });
        return lines;
    }
}
