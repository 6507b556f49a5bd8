package dev.packtable.bench.distributed;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.packtable.bench.result.Phase;
import dev.packtable.bench.testbed.BaseHistories;
import dev.packtable.bench.workload.TaskWriter;
import dev.packtable.testkit.process.Subprocess;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** The options that are the same for every process of a run. The default sizes are the full ones. */
final class Job {
    private static final int RESERVED_FILE_COUNT = 500;

    enum WorkloadName {
        FLEET,
        BUSY,
        WRITERS
    }

    static final class PhaseConverter implements ITypeConverter<Phase> {
        @Override
        public Phase convert(String text) {
            return Phase.parsePhase(text);
        }
    }

    @Option(names = "--workload", paramLabel = "NAME", description = "fleet, busy or writers.")
    WorkloadName workload = WorkloadName.FLEET;

    @Option(
            names = "--phases",
            split = ",",
            paramLabel = "NAME:SECONDS:LOAD",
            converter = PhaseConverter.class,
            description =
                    "LOAD is for all processes together. fleet: times 0.83 units of the mix per second; busy: times its rates; writers: their number.")
    List<Phase> phases = List.of(new Phase("warm-up", 30, 1), new Phase("measured", 60, 1));

    @Option(names = "--pause-seconds", paramLabel = "N", description = "The time without arrivals between phases.")
    int pauseSeconds = 5;

    @Option(names = "--drivers", paramLabel = "N", description = "The processes that send requests.")
    int driverCount = 1;

    @Option(
            names = "--agents",
            paramLabel = "N",
            description = "The processes that send the clones instead of the drivers. Agent I uses front end I.")
    int agentCount;

    @Option(names = "--no-clones", description = "fleet: send only the polls, fetches and pushes of the mix.")
    boolean omitsClones;

    @Option(names = "--keep-alive", description = "Reuse connections. By default each git command opens a new one.")
    boolean reusesConnections;

    @Option(
            names = "--plain-tokens",
            description = "Do not limit each writer's token to its refs, which release 0.3.0 does not support.")
    boolean usesPlainTokens;

    @Option(
            names = "--timeout-seconds",
            paramLabel = "N",
            description = "The limit on each read of a measured request.")
    int timeoutSeconds = 60;

    @Option(
            names = "--max-in-flight",
            paramLabel = "N",
            description =
                    "With this many requests in flight, a process drops arrivals, and the report says so. The default follows the limit of open files.")
    int maxInFlightCount = computeMaxInFlightCount();

    @Option(names = "--dir", paramLabel = "DIR", description = "Keeps the generated histories for later runs.")
    Path directory = Path.of("local/bench");

    @Option(names = "--git", paramLabel = "PROGRAM", description = "Stock git, which counts the objects of a history.")
    String git = "git";

    @Option(names = "--seed", description = "The seed of the histories.")
    long seed = 1;

    @Option(
            names = "--objects",
            paramLabel = "N",
            description = "The size of the largest history. The fleet's four other pools have a quarter of it each.")
    int objectCount = 8_000_000;

    @Option(
            names = "--repositories",
            paramLabel = "N",
            description = "fleet: 95%% are in the five pools, and 5%% are small.")
    int repositoryCount = 40_000;

    @Option(names = "--refs", paramLabel = "N", description = "busy: the refs, a tenth of which are branches.")
    int refCount = 2_000_000;

    @Option(names = "--writers", paramLabel = "N", description = "busy: the writers, each with 8 branches at first.")
    int writerCount = 5000;

    @Option(names = "--pushes", paramLabel = "PER_S", description = "busy: the writers' pushes.")
    double pushRate = 300;

    @Option(names = "--fetches", paramLabel = "PER_S", description = "busy: the fetches.")
    double fetchRate = 3000;

    @Option(names = "--polls", paramLabel = "PER_S", description = "busy: the polls of the default branch.")
    double pollRate = 5000;

    @Option(
            names = "--default-branch-pushes",
            paramLabel = "PER_S",
            description = "busy: the pushes to the default branch. LOAD does not multiply them.")
    double defaultBranchPushRate = 5;

    @Option(
            names = "--file-bytes",
            paramLabel = "N",
            description = "writers: the size of each of a push's 1 to 10 files.")
    int fileBytes = 2048;

    /** A TLS connection takes 3 file descriptors, and as many connections can be idle as in use. */
    private static int computeMaxInFlightCount() {
        long limit =
                ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getMaxFileDescriptorCount();
        return Math.clamp((limit - RESERVED_FILE_COUNT) / 6, 1, 10_000);
    }

    /** Throws {@link IllegalArgumentException} if an option is out of range. */
    void checkOptions() {
        checkRange("--drivers", driverCount, 1, 10_000);
        checkRange("--agents", agentCount, 0, workload == WorkloadName.WRITERS ? 0 : 10_000);
        checkRange("--pause-seconds", pauseSeconds, 0, 3600);
        checkRange("--timeout-seconds", timeoutSeconds, 1, 3600);
        checkRange("--max-in-flight", maxInFlightCount, 1, 1_000_000);
        checkRange("--objects", objectCount, 1000, 20_000_000);
        checkRange("--repositories", repositoryCount, FleetPlan.LARGE_POOL_COUNT, 10_000_000);
        checkRange("--refs", refCount, 0, 100_000_000);
        checkRange("--writers", writerCount, 1, 1_000_000);
        checkRange("--file-bytes", fileBytes, 16, 64 << 20);
        checkRange("--pushes", pushRate, 0, 1_000_000);
        checkRange("--fetches", fetchRate, 0, 1_000_000);
        checkRange("--polls", pollRate, 0, 1_000_000);
        checkRange("--default-branch-pushes", defaultBranchPushRate, 0, 1000);
    }

    static void checkRange(String option, double value, long min, long max) {
        if (!(value >= min && value <= max)) {
            throw new IllegalArgumentException("%s must be from %d to %d: %.0f".formatted(option, min, max, value));
        }
    }

    BaseHistories openHistories() {
        return new BaseHistories(directory.toAbsolutePath().resolve("sources"), Subprocess.forGit(git));
    }

    /** Creates the share of one driver. {@code runId} is the same in all processes, and differs between runs. */
    Workload createWorkload(RemoteCluster cluster, int driverIndex, long runId) {
        checkRange("--index", driverIndex, 0, driverCount - 1);
        return switch (workload) {
            case FLEET -> new FleetWorkload(this, cluster, driverIndex, runId);
            case BUSY -> new BusyWorkload(this, cluster, driverIndex, runId);
            case WRITERS -> new WritersWorkload(this, cluster, driverIndex, runId);
        };
    }

    int getInitialWriterBranchCount() {
        return writerCount * TaskWriter.INITIAL_BRANCH_COUNT;
    }

    String describeWorkload() {
        String tokens = usesPlainTokens ? "plain tokens" : "tokens limited to each writer's refs";
        return switch (workload) {
            case FLEET ->
                "fleet: %,d repositories, %,d objects in the largest pool, seed %d%s"
                        .formatted(repositoryCount, objectCount, seed, omitsClones ? ", no clones" : "");
            case BUSY ->
                "busy: %,d objects, %,d refs, %,d writers, %s, seed %d; per second at load 1: %,.0f pushes, %,.0f fetches, %,.0f polls"
                        .formatted(objectCount, refCount, writerCount, tokens, seed, pushRate, fetchRate, pollRate);
            case WRITERS -> "writers: 1 to 10 files of %,d bytes per push, %s".formatted(fileBytes, tokens);
        };
    }
}
