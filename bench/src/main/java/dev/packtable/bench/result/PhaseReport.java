package dev.packtable.bench.result;

import static dev.packtable.bench.result.MarkdownTable.formatCell;
import static dev.packtable.bench.result.MarkdownTable.formatPercent;
import static java.util.Objects.requireNonNull;

import dev.packtable.bench.usage.UsageObserver;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Where the time of one phase went. */
final class PhaseReport {
    /** A tenth of the limit of a poll. */
    private static final double MAX_SCHEDULING_DELAY_MILLIS = 10;

    private static final double MAX_DRIVER_MACHINE_SHARE = 0.85;

    private final List<ResultFile> files;
    private final HardwareCosts hardware;
    private final int phaseIndex;
    private final Phase phase;
    private final RequestSummary requests;
    private final RoleUsage servers;

    PhaseReport(RunDescription run, List<ResultFile> files, HardwareCosts hardware, int phaseIndex) {
        this.files = files;
        this.hardware = hardware;
        this.phaseIndex = phaseIndex;
        phase = run.phases().get(phaseIndex);
        requests = new RequestSummary(
                run, listClientFiles().stream().map(this::getResult).toList());
        servers = summarizeUsage(Role::isServer);
    }

    String formatSection() {
        return String.join(
                "\n",
                "### %s: %d s at load %s\n"
                        .formatted(
                                phase.name(),
                                phase.seconds(),
                                BigDecimal.valueOf(phase.load())
                                        .stripTrailingZeros()
                                        .toPlainString()),
                formatTimes(),
                requests.formatLatencies(hardware),
                formatMachines(),
                requests.formatSlowest());
    }

    /** Returns one line, from which a script can take a figure. */
    String formatSummary() {
        List<String> violations = requests.listViolations();
        return "%s: %s requests/s, %s ms of server CPU each, %d failed; %s%s"
                .formatted(
                        phase.name(),
                        formatCell(getRequestsPerSecond()),
                        servers.isEmpty()
                                ? "unknown"
                                : formatCell(servers.getUsedCores() * 1e3 / getRequestsPerSecond()),
                        requests.getFailureCount(),
                        violations.isEmpty() ? "within the limits" : "exceeded " + String.join(", ", violations),
                        listClientLimits().isEmpty() ? "" : "; THE CLIENTS WERE A LIMIT");
    }

    /** Returns the signs that a client, and not the cluster, limited the rate or added latency. */
    List<String> listClientLimits() {
        List<String> signs = new ArrayList<>();
        for (ResultFile file : listClientFiles()) {
            PhaseResult result = getResult(file);
            String name = file.role() + " " + file.index();
            double busyShare = new RoleUsage(List.of(file.usage()), phaseIndex).getMaxBusyShare();
            if (result.droppedCount() > 0) {
                signs.add(name + " dropped " + result.droppedCount() + " arrivals at --max-in-flight");
            } else if (file.role() == Role.DRIVER && busyShare > MAX_DRIVER_MACHINE_SHARE) {
                signs.add("the machine of " + name + " was " + formatPercent(busyShare) + " busy");
            } else if (result.schedulingDelayMillis() > MAX_SCHEDULING_DELAY_MILLIS) {
                signs.add(name + " started its threads " + formatCell(result.schedulingDelayMillis())
                        + " ms late at p99");
            }
        }
        return signs;
    }

    private String formatTimes() {
        MarkdownTable table = new MarkdownTable(List.of("Time", "Measured", "Limit", "Ratio"));
        if (!servers.isEmpty()) {
            double cpuSeconds = servers.getUsedCores() * phase.seconds();
            double leastSeconds = requests.getLeastCpuSeconds(hardware);
            double leastWallSeconds = leastSeconds / servers.getCoreCount();
            table.addRow(List.of(
                    "Seconds for %,d requests on %d cores"
                            .formatted(requests.getAnsweredInPhaseCount(), servers.getCoreCount()),
                    phase.seconds(),
                    leastWallSeconds,
                    phase.seconds() / leastWallSeconds));
            table.addRow(List.of("CPU seconds of the servers", cpuSeconds, leastSeconds, cpuSeconds / leastSeconds));
        }
        List<Map.Entry<String, Double>> ends = requests.getLastAnswerSeconds().entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .toList();
        if (!ends.isEmpty()) {
            table.addRow(List.of(
                    "Second of the last answer: half of the front ends, 90%, the last",
                    "%.2f, %.2f, %.2f (%s)"
                            .formatted(
                                    ends.get(Math.ceilDiv(ends.size(), 2) - 1).getValue(),
                                    ends.get(Math.ceilDiv(ends.size() * 9, 10) - 1)
                                            .getValue(),
                                    ends.getLast().getValue(),
                                    ends.getLast().getKey()),
                    phase.seconds(),
                    ""));
        }
        return table.toString();
    }

    private String formatMachines() {
        MarkdownTable table = new MarkdownTable(RoleUsage.HEADINGS);
        for (Role role : Role.values()) {
            RoleUsage usage = summarizeUsage(role::equals);
            if (!usage.isEmpty()) {
                table.addRow(usage.formatRow(role.toString()));
            }
        }
        List<String> signs = listClientLimits();
        return table + "\n" + formatWaits()
                + "- The clients used %s ms of CPU per request. %s\n"
                        .formatted(
                                formatCell(
                                        summarizeUsage(role -> !role.isServer()).getUsedCores()
                                                * 1e3
                                                / getRequestsPerSecond()),
                                signs.isEmpty()
                                        ? "They were no limit."
                                        : "**%d of them were a limit**: %s."
                                                .formatted(
                                                        signs.size(),
                                                        String.join(
                                                                "; ",
                                                                signs.stream()
                                                                        .limit(3)
                                                                        .toList())));
    }

    /** By Little's law, a sum of times per second is a mean number of requests or threads. */
    private String formatWaits() {
        RoleUsage frontends = summarizeUsage(Role.FRONTEND::equals);
        if (frontends.isEmpty()) {
            return "";
        }
        double activeCount = frontends.sumProcesses("packtable_requests_active");
        double runningCount = frontends.getUsedCores()
                - frontends.sumProcesses(UsageObserver.COMPILER)
                - frontends.sumProcesses(UsageObserver.COLLECTOR);
        double runnableCount = frontends.sumProcesses(UsageObserver.RUN_QUEUE);
        double queuedCount = frontends.sumProcesses("packtable_admission_queued");
        double permitCount = frontends.sumProcesses("packtable_admission_cpu_waiting");
        return """
                - The front ends held %s requests on average: %s threads ran, %s waited for a core, %s for a \
                CPU permit and %s for admission. That leaves %s waiting for storage, a lock or the client.
                - Per request, they made %s storage calls, read %s kB of chunks and wrote %s kB. %s maintenance tasks ran \
                on average.
                """.formatted(
                formatCell(activeCount),
                formatCell(runningCount),
                formatCell(runnableCount),
                formatCell(permitCount),
                formatCell(queuedCount),
                formatCell(Math.max(0, activeCount - runningCount - runnableCount - permitCount - queuedCount)),
                formatCell(frontends.sumProcesses("packtable_storage_requests_total") / getRequestsPerSecond()),
                formatCell(frontends.sumProcesses("packtable_chunk_read_bytes_total") / 1e3 / getRequestsPerSecond()),
                formatCell(
                        frontends.sumProcesses("packtable_chunk_written_bytes_total") / 1e3 / getRequestsPerSecond()),
                formatCell(frontends.sumProcesses("packtable_maintenance_running_tasks")));
    }

    private double getRequestsPerSecond() {
        return (double) requests.getAnsweredInPhaseCount() / phase.seconds();
    }

    private RoleUsage summarizeUsage(Predicate<Role> roles) {
        return new RoleUsage(
                files.stream()
                        .filter(file -> roles.test(file.role()))
                        .map(ResultFile::usage)
                        .toList(),
                phaseIndex);
    }

    private List<ResultFile> listClientFiles() {
        return files.stream().filter(file -> file.client() != null).toList();
    }

    private PhaseResult getResult(ResultFile file) {
        return requireNonNull(file.client()).phases().get(phaseIndex);
    }
}
