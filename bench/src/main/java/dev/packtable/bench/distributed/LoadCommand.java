package dev.packtable.bench.distributed;

import dev.packtable.bench.result.ResultFile;
import dev.packtable.bench.result.Role;
import dev.packtable.bench.result.RunReport;
import dev.packtable.bench.usage.UsageObserver;
import dev.packtable.testkit.client.Endpoint;
import dev.packtable.testkit.cluster.RestClient;
import dev.packtable.testkit.process.Timing;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import javax.net.SocketFactory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The steps of a run on several machines, and {@code local}, which does them all on one. */
@Command(
        name = "load",
        description = "Runs the fleet, the busy repository or a closed loop of writers, on one machine or on many.",
        subcommands = {LocalCommand.class, ConfigureCommand.class})
public final class LoadCommand {
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration METRICS_TIMEOUT = Duration.ofSeconds(5);

    /** The options of a process that runs during the phases. */
    @SuppressWarnings("NullAway.Init")
    static final class ProcessOptions {
        @Option(names = "--index", paramLabel = "I", description = "This process's index among those of its role.")
        int index;

        @Option(
                names = "--start",
                required = true,
                paramLabel = "SECONDS",
                description = "The start of the first phase, in seconds since the epoch.")
        long startSeconds;

        @Option(names = "--output", required = true, paramLabel = "DIR", description = "Receives the result file.")
        Path outputDirectory;

        @Option(names = "--machine", paramLabel = "NAME", description = "This machine's name. Default: its host name.")
        @Nullable
        String machine;

        String getMachineName() throws IOException {
            return machine != null
                    ? machine
                    : Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();
        }
    }

    @Command(
            name = "set-up",
            description = "Creates one driver's share of the repositories. Run it once on each driver.")
    void createRepositories(
            @Mixin Job job,
            @Mixin ClusterOptions clusterOptions,
            @Option(names = "--index", paramLabel = "I", description = "This driver's index.") int index)
            throws IOException {
        job.checkOptions();
        RemoteCluster cluster = clusterOptions.openCluster();
        for (Endpoint endpoint : cluster.endpoints()) {
            Timing.waitUntil(endpoint.url() + " is ready", READY_TIMEOUT, new RestClient(endpoint)::isReady);
        }
        job.createWorkload(cluster, index, 0).createRepositories();
    }

    @Command(
            name = "driver",
            description = "Sends one driver's share of the requests. Exits with 1 after a wrong answer.")
    int runDriver(@Mixin Job job, @Mixin ClusterOptions clusterOptions, @Mixin ProcessOptions process)
            throws IOException {
        job.checkOptions();
        return runClient(
                job,
                process,
                ClientProcess.createDriver(job, clusterOptions.openCluster(), process.index, process.startSeconds));
    }

    @Command(name = "agent", description = "Sends the clones of the front end on this machine.")
    int runAgent(@Mixin Job job, @Mixin ClusterOptions clusterOptions, @Mixin ProcessOptions process)
            throws IOException {
        job.checkOptions();
        return runClient(
                job,
                process,
                ClientProcess.createAgent(job, clusterOptions.openCluster(), process.index, process.startSeconds));
    }

    @Command(name = "observe", description = "Records what one server on this machine uses during each phase.")
    void observeServer(
            @Mixin Job job,
            @Mixin ProcessOptions process,
            @Option(names = "--role", required = true, paramLabel = "ROLE", description = "frontend or storage.")
                    Role role,
            @Option(names = "--pid", required = true, description = "The server's process.") long pid,
            @Option(names = "--url", required = true, description = "The base URL of its /metrics.") URI url,
            @Option(names = "--ca-file", paramLabel = "FILE", description = "The certificate to trust for HTTPS.")
                    @Nullable
                    Path caFile)
            throws IOException {
        job.checkOptions();
        if (!role.isServer() || ProcessHandle.of(pid).isEmpty()) {
            throw new IllegalArgumentException(
                    "expected --role frontend or storage and the --pid of a running process: " + role + ", " + pid);
        }
        SocketFactory sockets = caFile == null ? null : Endpoint.createTlsSocketFactory(caFile);
        RestClient metrics =
                new RestClient(ClusterOptions.createEndpoint(url, "", sockets).withTimeout(METRICS_TIMEOUT));
        metrics.readMetrics();
        Timetable timetable = Timetable.createTimetable(job, process.startSeconds * 1000);
        ResultFile.Usage usage = timetable.observePhases(process.getMachineName(), new UsageObserver(pid, metrics));
        new ResultFile(role, process.index, timetable.startMillis(), usage, null).writeFile(process.outputDirectory);
    }

    @Command(
            name = "report",
            description =
                    "Merges the result files of one run, and prints where its time went. Exits with 1 after a wrong answer.")
    int printReport(
            @Parameters(paramLabel = "DIR", arity = "1..*", description = "Searched for result files, at any depth.")
                    List<Path> directories,
            @Option(
                            names = "--clock-tolerance",
                            paramLabel = "MS",
                            defaultValue = "100",
                            description = "The largest difference between the clocks of two clients.")
                    int clockToleranceMillis)
            throws IOException {
        return RunReport.readReport(directories, Duration.ofMillis(clockToleranceMillis))
                .printReport(System.out);
    }

    private static int runClient(Job job, ProcessOptions process, ClientProcess client) throws IOException {
        client.prepareRun();
        Timetable timetable = Timetable.createTimetable(job, process.startSeconds * 1000);
        client.runPhases(timetable, process.getMachineName()).writeFile(process.outputDirectory);
        return client.hasErrors() ? 1 : 0;
    }
}
