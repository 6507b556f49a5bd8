package dev.packtable.bench.distributed;

import dev.packtable.bench.result.ResultFile;
import dev.packtable.bench.result.Role;
import dev.packtable.bench.result.RunReport;
import dev.packtable.bench.testbed.ClusterStarter;
import dev.packtable.bench.usage.CpuAffinity;
import dev.packtable.bench.usage.UsageObserver;
import dev.packtable.testkit.cluster.LocalCluster;
import dev.packtable.testkit.process.Directories;
import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Progress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "local",
        description = "Starts a new cluster on this machine, runs the whole job in one process, and prints the report.")
final class LocalCommand implements Callable<Integer> {
    private static final String MACHINE = "local";
    private static final Duration START_DELAY = Duration.ofSeconds(1);

    @Mixin
    private final Job job = new Job();

    @Option(names = "--storage-nodes", paramLabel = "N", description = "The storage nodes.")
    private int storageNodeCount = 3;

    @Option(names = "--frontends", paramLabel = "N", description = "The front ends.")
    private int frontendCount = 2;

    @Option(names = "--frontend-mebibytes", paramLabel = "N", description = "The memory_limit of each front end.")
    private int frontendMebibytes = 4096;

    @Option(
            names = "--cluster-option",
            paramLabel = "OPTION",
            description = "An option of 'packtable cluster start', such as --base-port=9000 or --jvm-option=-Xss2m.")
    private List<String> clusterOptions = new ArrayList<>();

    @Option(
            names = "--tls",
            negatable = true,
            defaultValue = "true",
            fallbackValue = "true",
            description = "Serve HTTPS, and use mutual TLS between the nodes.")
    private boolean usesTls = true;

    @Option(
            names = "--executable",
            paramLabel = "FILE",
            description = "The servers' bin/packtable. Default: this checkout's.")
    private @Nullable Path executable;

    @Option(names = "--server-cpus", paramLabel = "LIST", description = "In the syntax of taskset. Default: all.")
    private String serverCpus = "";

    @Option(names = "--client-cpus", paramLabel = "LIST", description = "In the syntax of taskset. Default: all.")
    private String clientCpus = "";

    @Option(names = "--output", paramLabel = "DIR", description = "Also write the result files into this directory.")
    private @Nullable Path outputDirectory;

    @Override
    public Integer call() throws IOException {
        job.checkOptions();
        Path directory = Files.createTempDirectory(Files.createDirectories(job.directory.toAbsolutePath()), "cluster");
        LocalCluster cluster = new LocalCluster(
                executable == null ? LocalCluster.getDefaultExecutable() : executable.toAbsolutePath(),
                directory,
                serverCpus);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> deleteCluster(cluster)));
        List<String> options = new ArrayList<>(List.of(
                "--storage-nodes=" + storageNodeCount,
                "--frontends=" + frontendCount,
                "--frontend-heap=" + ClusterStarter.getHeapMebibytes(frontendMebibytes) + "MiB",
                "--frontend-setting=memory_limit=" + frontendMebibytes + "MiB",
                usesTls ? "--tls" : "--no-tls",
                usesTls ? "--mutual-tls" : "--no-mutual-tls"));
        options.addAll(clusterOptions);
        cluster.startCluster(options.toArray());
        List<ResultFile> results = runJob(cluster);
        if (outputDirectory != null) {
            for (ResultFile result : results) {
                result.writeFile(outputDirectory);
            }
        }
        return new RunReport(results, Duration.ZERO).printReport(System.out);
    }

    private List<ResultFile> runJob(LocalCluster local) throws IOException {
        Path secrets = local.getDirectory().resolve("secrets");
        RemoteCluster cluster = ClusterOptions.openCluster(
                local.getFrontends().stream().map(node -> node.endpoint().url()).toList(),
                secrets.resolve("admin-token"),
                secrets.resolve("token-signing-key"),
                usesTls ? secrets.resolve("certificate.pem") : null);
        long runId = System.currentTimeMillis() / 1000;
        List<ClientProcess> clients = new ArrayList<>();
        // One after the other, since the drivers share the directory of the histories.
        for (int index = 0; index < job.driverCount; index++) {
            job.createWorkload(cluster, index, runId).createRepositories();
            clients.add(ClientProcess.createDriver(job, cluster, index, runId));
        }
        for (int index = 0; index < job.agentCount; index++) {
            clients.add(ClientProcess.createAgent(job, cluster, index, runId));
        }
        for (ClientProcess client : clients) {
            client.prepareRun();
        }
        if (!clientCpus.isEmpty()) {
            CpuAffinity.pinProcess(ProcessHandle.current().pid(), clientCpus);
        }
        Timetable timetable = Timetable.createTimetable(job, System.currentTimeMillis() + START_DELAY.toMillis());
        List<ResultFile> results = new CopyOnWriteArrayList<>();
        List<Parallel.Task> tasks = new ArrayList<>();
        clients.forEach(client -> tasks.add(() -> results.add(client.runPhases(timetable, MACHINE))));
        for (Role role : List.of(Role.FRONTEND, Role.STORAGE)) {
            List<LocalCluster.Node> nodes = role == Role.FRONTEND ? local.getFrontends() : local.getStorageNodes();
            for (LocalCluster.Node node : nodes) {
                UsageObserver observer = new UsageObserver(node.pid(), node.getRestClient());
                tasks.add(() -> results.add(new ResultFile(
                        role,
                        nodes.indexOf(node),
                        timetable.startMillis(),
                        timetable.observePhases(MACHINE, observer),
                        null)));
            }
        }
        Parallel.runAll(tasks.toArray(Parallel.Task[]::new));
        return results;
    }

    private static void deleteCluster(LocalCluster cluster) {
        try {
            cluster.close();
            Directories.deleteRecursively(cluster.getDirectory());
        } catch (IOException e) {
            Progress.log("cannot delete the cluster in %s: %s", cluster.getDirectory(), e);
        }
    }
}
