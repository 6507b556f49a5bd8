package dev.packtable.bench.result;

import static dev.packtable.bench.result.MarkdownTable.formatCell;
import static dev.packtable.bench.result.MarkdownTable.formatPercent;
import static dev.packtable.bench.usage.SystemCounters.MACHINE_BUSY;
import static dev.packtable.bench.usage.SystemCounters.PROCESS_SYSTEM;
import static dev.packtable.bench.usage.SystemCounters.PROCESS_USER;

import dev.packtable.bench.usage.SystemCounters;
import dev.packtable.bench.usage.UsageObserver;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** What some processes, usually those of one role, and their machines used in one phase. Rates are per second. */
final class RoleUsage {
    static final List<String> HEADINGS = List.of(
            "Share of the machines' cores",
            "Machines x cores",
            "Computing",
            "JIT",
            "GC",
            "Kernel (sockets, files)",
            "Other processes",
            "Waiting for disk",
            "Idle",
            "Stolen",
            "Least idle machine",
            "MB/s per machine: in, out",
            "Disk MB/s: read, written; busy");

    private final int phaseIndex;
    private final Collection<ResultFile.Usage> processes;
    private final Collection<ResultFile.Usage> machines;

    /** Counts each process and each machine once, and leaves out a process that exited. */
    RoleUsage(List<ResultFile.Usage> usages, int phaseIndex) {
        this.phaseIndex = phaseIndex;
        List<ResultFile.Usage> measured =
                usages.stream().filter(usage -> !getRates(usage).isEmpty()).toList();
        processes = selectDistinct(measured, usage -> usage.machine() + "/" + usage.pid());
        machines = selectDistinct(measured, ResultFile.Usage::machine);
    }

    boolean isEmpty() {
        return processes.isEmpty();
    }

    int getCoreCount() {
        return machines.stream().mapToInt(ResultFile.Usage::coreCount).sum();
    }

    double getUsedCores() {
        return sumProcesses(PROCESS_USER) + sumProcesses(PROCESS_SYSTEM);
    }

    /** Returns the sum of a counter or metric, or NaN if no process has it. */
    double sumProcesses(String name) {
        return sumRates(processes, name);
    }

    /** Returns the largest share of a machine's cores that was in use, or that its hypervisor withheld. */
    double getMaxBusyShare() {
        return machines.stream().mapToDouble(this::getBusyShare).max().orElse(0);
    }

    List<Object> formatRow(String label) {
        double coreCount = getCoreCount();
        double compiler = sumProcesses(UsageObserver.COMPILER);
        double collector = sumProcesses(UsageObserver.COLLECTOR);
        ResultFile.Usage busiest = Collections.max(machines, Comparator.comparingDouble(this::getBusyShare));
        return List.of(
                label,
                machines.size() + " x " + formatCell(coreCount / machines.size()),
                formatPercent((sumProcesses(PROCESS_USER) - compiler - collector) / coreCount),
                formatPercent(compiler / coreCount),
                formatPercent(collector / coreCount),
                formatPercent(sumProcesses(PROCESS_SYSTEM) / coreCount),
                formatPercent((sumRates(machines, MACHINE_BUSY) - getUsedCores()) / coreCount),
                formatPercent(sumRates(machines, SystemCounters.MACHINE_IO_WAIT) / coreCount),
                formatPercent(sumRates(machines, SystemCounters.MACHINE_IDLE) / coreCount),
                formatPercent(sumRates(machines, SystemCounters.MACHINE_STEAL) / coreCount),
                busiest.machine() + ": " + formatPercent(sumRates(List.of(busiest), MACHINE_BUSY) / busiest.coreCount())
                        + " used, "
                        + formatPercent(sumRates(List.of(busiest), SystemCounters.MACHINE_STEAL) / busiest.coreCount())
                        + " stolen",
                formatMegabytes(SystemCounters.RECEIVED_BYTES) + ", " + formatMegabytes(SystemCounters.SENT_BYTES),
                formatMegabytes(SystemCounters.DISK_READ_BYTES) + ", "
                        + formatMegabytes(SystemCounters.DISK_WRITTEN_BYTES) + "; "
                        + formatPercent(averageBusiestDevice(SystemCounters.DISK_BUSY)));
    }

    private String formatMegabytes(String prefix) {
        return formatCell(Math.rint(averageBusiestDevice(prefix) / 1e5) / 10);
    }

    /** A sum over a machine's devices would count the traffic of a tunnel twice. */
    private double averageBusiestDevice(String prefix) {
        return machines.stream()
                .mapToDouble(usage -> getRates(usage).entrySet().stream()
                        .filter(rate -> rate.getKey().startsWith(prefix))
                        .mapToDouble(Map.Entry::getValue)
                        .max()
                        .orElse(0))
                .average()
                .orElse(0);
    }

    private double getBusyShare(ResultFile.Usage usage) {
        return (sumRates(List.of(usage), MACHINE_BUSY) + sumRates(List.of(usage), SystemCounters.MACHINE_STEAL))
                / usage.coreCount();
    }

    private double sumRates(Collection<ResultFile.Usage> usages, String name) {
        return usages.stream()
                .map(this::getRates)
                .filter(rates -> rates.containsKey(name))
                .mapToDouble(rates -> rates.getOrDefault(name, 0.0))
                .reduce(Double::sum)
                .orElse(Double.NaN);
    }

    private Map<String, Double> getRates(ResultFile.Usage usage) {
        return usage.ratesByPhase().get(phaseIndex);
    }

    private static Collection<ResultFile.Usage> selectDistinct(
            List<ResultFile.Usage> usages, Function<ResultFile.Usage, String> key) {
        return usages.stream()
                .collect(Collectors.toMap(key, usage -> usage, (first, _) -> first))
                .values();
    }
}
