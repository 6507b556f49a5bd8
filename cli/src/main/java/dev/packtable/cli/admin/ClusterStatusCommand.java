package dev.packtable.cli.admin;

import dev.packtable.cli.launcher.LocalCluster;
import dev.packtable.cli.launcher.LocalCluster.ProcessStatus;
import dev.packtable.cli.launcher.Role;
import dev.packtable.cli.node.StatusTables;
import dev.packtable.cli.support.Json;
import dev.packtable.cli.support.TextTable;
import dev.packtable.cluster.ClusterStatus;
import dev.packtable.cluster.TableClient;
import dev.packtable.frontend.StatusTable;
import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code packtable cluster status}. A local cluster's processes are reported even if no storage node answers. */
@Command(name = "status", description = "Show processes, storage nodes and the tablets that need repair.")
final class ClusterStatusCommand implements Callable<Integer> {
    @ArgGroup(multiplicity = "1")
    private ClusterOptions cluster;

    @Option(names = "--json", description = "Print JSON, with every tablet.")
    private boolean isJson;

    /**
     * The JSON output.
     *
     * @param nodes the processes of a local cluster
     * @param table null if no storage node answered
     */
    record Report(List<ProcessStatus> nodes, @Nullable ClusterStatus table) {}

    @Override
    public Integer call() throws IOException {
        Optional<LocalCluster> localCluster = cluster.findLocalCluster();
        List<ProcessStatus> processes =
                localCluster.isPresent() ? localCluster.get().probeProcesses() : List.of();
        if (localCluster.isPresent()
                && processes.stream().noneMatch(process -> process.role() == Role.STORAGE && process.running())) {
            printReport(new Report(processes, null));
            return 0;
        }
        try (TableClient client = cluster.connectClient()) {
            printReport(new Report(processes, client.getStatus()));
            return 0;
        } catch (UnavailableException e) {
            printReport(new Report(processes, null));
            throw e;
        }
    }

    private void printReport(Report report) throws IOException {
        if (isJson) {
            System.out.println(Json.format(report));
            return;
        }
        if (!report.nodes().isEmpty()) {
            TextTable.print(
                    List.of("Process", "State", "Pid", "URL"),
                    report.nodes().stream()
                            .map(ClusterStatusCommand::describeProcess)
                            .toList());
            System.out.println();
        }
        ClusterStatus status = report.table();
        if (status != null) {
            printTableStatus(status);
        }
    }

    private static void printTableStatus(ClusterStatus status) {
        StatusTable nodes = StatusTables.describeNodes(status);
        StatusTable backlog = StatusTables.describeRepairBacklog(status);
        TextTable.print(nodes.columns(), nodes.rows());
        StatusTable frontends = StatusTables.describeFrontends(status);
        if (!frontends.rows().isEmpty()) {
            System.out.println();
            TextTable.print(frontends.columns(), frontends.rows());
        }
        System.out.printf("%nCluster %s is at cluster version %d.%n", status.clusterId(), status.clusterVersion());
        System.out.printf(
                "Epoch %d: %d tablets, %d of them degraded or moving.%n",
                status.epoch(), status.tablets().size(), backlog.rows().size());
        StatusTables.listZoneProblems(status).forEach(problem -> System.out.println("Warning: " + problem + "."));
        if (!backlog.rows().isEmpty()) {
            TextTable.print(backlog.columns(), backlog.rows());
        }
    }

    private static List<String> describeProcess(ProcessStatus process) {
        return process.running()
                ? List.of(
                        process.id(),
                        process.ready() ? "ready" : "not ready",
                        String.valueOf(process.pid()),
                        process.url().toString())
                : List.of(process.id(), "stopped", "", process.url().toString());
    }
}
