package dev.packtable.bench.testbed;

import dev.packtable.bench.host.JGitServer;
import dev.packtable.bench.load.ServiceLimits;
import dev.packtable.bench.report.Report;
import dev.packtable.testkit.process.Subprocess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code packtable-bench run}. The defaults are the production configuration. */
public final class Settings {
    public enum SystemName {
        PACKTABLE(Report.SUBJECT),
        GIT(Report.PEER),
        GIT_CACHED(Report.CACHED_PEER),
        JGIT(JGitServer.NAME);

        public final String label;

        SystemName(String label) {
            this.label = label;
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Holds all data. A later run with the same sizes reuses it.")
    Path directory = Path.of("local/bench");

    @Option(
            names = "--output",
            paramLabel = "DIR",
            description = "Receives report.md and load.jsonl. Default: a new directory under --dir.")
    @Nullable
    Path outputDirectory;

    @Option(names = "--systems", split = ",", paramLabel = "NAME", description = "The systems to measure.")
    Set<SystemName> systems = EnumSet.allOf(SystemName.class);

    @Option(
            names = "--source",
            paramLabel = "GIT_DIR",
            description = "Use the branches and tags of this repository instead of a generated history.")
    @Nullable
    Path source;

    @Option(names = "--objects", paramLabel = "N", description = "The size of the generated history.")
    int objectCount = 8_000_000;

    @Option(names = "--seed", description = "The seed of the histories and of the pushed commits.")
    public long seed = 1;

    @Option(names = "--forks", paramLabel = "N", description = "The diverged forks of each large repository.")
    public int forkCount = 1000;

    @Option(
            names = "--cost-forks",
            split = ",",
            paramLabel = "N",
            description = "The fork counts that the request-cost scenario compares.")
    public List<Integer> costForkCounts = List.of(500, 50_000);

    @Option(
            names = "--fork-commits",
            paramLabel = "N",
            description = "The commits by which each repository diverges before ageing.")
    public int forkCommitCount = 50;

    @Option(
            names = "--small-repositories",
            paramLabel = "N",
            description = "Unrelated repositories of 500 to 5,000 objects.")
    int smallRepositoryCount = 100;

    @Option(
            names = "--ageing-pushes",
            paramLabel = "N",
            description = "The small pushes into the big pool before any measurement.")
    int ageingPushCount = 100_000;

    @Option(names = "--storage-nodes", paramLabel = "N", description = "packtable's storage nodes.")
    int storageNodeCount = 6;

    @Option(names = "--frontends", paramLabel = "N", description = "packtable's front ends.")
    int frontendCount = 8;

    @Option(
            names = "--cluster-option",
            paramLabel = "OPTION",
            description =
                    "An option of 'packtable cluster start', such as --frontend-cache=128MiB. The cluster keeps it for later runs.")
    List<String> clusterOptions = new ArrayList<>();

    @Option(
            names = "--frontend-mebibytes",
            paramLabel = "N",
            description = "The memory of each front end, which sizes itself as on a machine with that much.")
    int frontendMebibytes = 4096;

    @Option(
            names = "--frontend-heap-mebibytes",
            paramLabel = "N",
            description = "Default: that of a machine with --frontend-mebibytes.")
    @Nullable
    Integer frontendHeapMebibytes;

    @Option(
            names = "--tls",
            negatable = true,
            defaultValue = "true",
            fallbackValue = "true",
            description = "Serve HTTPS from packtable and from git, and use mutual TLS between packtable's nodes.")
    boolean useTls = true;

    @Option(
            names = "--round-trip-millis",
            paramLabel = "N",
            description = "Add this round-trip time to every connection between packtable's nodes.")
    int roundTripMillis = 0;

    @Option(names = "--replay-source", paramLabel = "GIT_DIR", description = "The repository of the replay scenario.")
    public @Nullable Path replaySource;

    @Option(names = "--replay-commits", paramLabel = "N", description = "The commits that the replay scenario pushes.")
    public int replayCommitCount = 1000;

    @Option(
            names = "--git",
            paramLabel = "PROGRAM",
            description = "Stock git, as the peer and as the verifying client.")
    String git = "git";

    @Option(names = "--git-config", paramLabel = "KEY=VALUE", description = "Override a setting of the peer.")
    Map<String, String> gitConfig = new HashMap<>();

    @Option(
            names = "--lighttpd",
            paramLabel = "PROGRAM",
            description = "The peer's HTTP server, version 1.4.65 or newer.")
    String lighttpd = "lighttpd";

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "git and JGit use 100 ports from P, and packtable the ports after those.")
    int basePort = 18_000;

    @Option(
            names = "--server-cpus",
            paramLabel = "LIST",
            description = "The CPUs of all servers, in the syntax of taskset.")
    String serverCpus = "0-" + Math.max(0, Runtime.getRuntime().availableProcessors() / 2 - 1);

    @Option(names = "--client-cpus", paramLabel = "LIST", description = "The CPUs of the clients.")
    String clientCpus = Runtime.getRuntime().availableProcessors() / 2 + "-"
            + (Runtime.getRuntime().availableProcessors() - 1);

    @Option(names = "--repeats", paramLabel = "N", description = "The runs of each measurement on each system.")
    public int repeatCount = 3;

    @Option(names = "--fault-repeats", paramLabel = "N", description = "The runs of the faults and overload scenarios.")
    public int faultRepeatCount = 3;

    @Option(names = "--seconds", paramLabel = "N", description = "The length of each timed load.")
    int runSeconds = 60;

    @Option(
            names = "--warm-up-seconds",
            paramLabel = "N",
            description = "The length of the untimed load that precedes measurements.")
    int warmUpSeconds = 60;

    @Option(
            names = "--rates",
            split = ",",
            paramLabel = "UNITS_PER_S",
            description =
                    "The rates of the fixed-rates scenario. The last is the peak rate of faults and overload, which otherwise comes from mix, and the load during gc.")
    public List<Double> rates = new ArrayList<>();

    @Option(
            names = "--search-from",
            split = ",",
            paramLabel = "SYSTEM=UNITS_PER_S",
            description =
                    "Limits the mix scenario to these systems, and gives the first rate of each one's search. Default: all systems, from their closed-loop throughput.")
    public Map<SystemName, Double> searchStartRates = new EnumMap<>(SystemName.class);

    @Option(names = "--search-step", paramLabel = "PERCENT", description = "The step between the rates of a search.")
    int searchStepPercent = 8;

    @Option(names = "--search-runs", paramLabel = "N", description = "The most runs of one search.")
    public int maxSearchRunCount = 30;

    @Option(
            names = "--node-down",
            description = "Kill a storage node before the first scenario. Default: only during the mix.")
    public boolean isNodeDown;

    @Option(
            names = "--grace-seconds",
            paramLabel = "N",
            description = "packtable's grace_period. It is short, so that a run frees the space of what it replaced.")
    int graceSeconds = 60;

    @Option(
            names = "--reclamation-seconds",
            paramLabel = "N",
            description = "How long after the grace period the gc scenario measures the disk.")
    public int reclamationSeconds = 30;

    @Mixin
    public final ServiceLimits limits = new ServiceLimits();

    public Duration getRunDuration() {
        return Duration.ofSeconds(runSeconds);
    }

    public double getSearchStepFactor() {
        return 1 + searchStepPercent / 100.0;
    }

    public Duration getGracePeriod() {
        return Duration.ofSeconds(graceSeconds);
    }

    public Duration getWarmUpDuration() {
        return Duration.ofSeconds(warmUpSeconds);
    }

    public Path createOutputDirectory() throws IOException {
        return Files.createDirectories(
                outputDirectory != null
                        ? outputDirectory
                        : resolvePath("results/" + Instant.now().getEpochSecond()));
    }

    public Subprocess getStockGit() {
        return Subprocess.forGit(git);
    }

    Path resolvePath(String name) {
        return directory.toAbsolutePath().resolve(name);
    }

    /** Describes everything that the stored repositories depend on. */
    String describeDataset() {
        return "dataset version 1: %s, seed %d, %d forks of %d commits, %d small repositories, %d ageing pushes"
                .formatted(
                        source != null ? source.getFileName() : objectCount + " objects",
                        seed,
                        forkCount,
                        forkCommitCount,
                        smallRepositoryCount,
                        ageingPushCount);
    }
}
