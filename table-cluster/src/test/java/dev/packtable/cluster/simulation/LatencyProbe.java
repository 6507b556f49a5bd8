package dev.packtable.cluster.simulation;

import dev.packtable.table.Cell;
import dev.packtable.table.CellVerifier;
import dev.packtable.table.TestCells;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Starts each kind of request at a fixed rate, whether or not earlier ones have ended. A failure fails the test. */
final class LatencyProbe {
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(23);

    private final Simulation simulation;
    private final SimulatedClient client;
    private final Map<String, Supplier<CompletableFuture<?>>> requests = new TreeMap<>();
    private int pendingCount;

    LatencyProbe(SimulatedClient client, Simulation simulation) {
        this.client = client;
        this.simulation = simulation;
        List<Cell> cells = client.writeNewCells(200);
        Supplier<List<Cell>> pickCell = () -> List.of(simulation.pickRandom(cells));
        requests.put("metadata read", client::startGet);
        requests.put("metadata write", () -> client.startPut("value"));
        requests.put(
                "cell read",
                () -> client.content.read(
                        client.process, TestCells.getKeys(pickCell.get()), CellVerifier.CHECKSUM_ONLY));
        requests.put("row read", () -> client.content.readRows(client.process, TestCells.getRows(pickCell.get())));
        requests.put("cell write", () -> client.content.write(client.process, pickCell.get()));
    }

    /** Returns the 99th percentile of each kind of request that starts within {@code duration}. */
    Map<String, Duration> measureP99(Duration duration) {
        Map<String, List<Long>> latencies = new TreeMap<>();
        for (long count = duration.dividedBy(REQUEST_INTERVAL); count > 0; count--) {
            requests.forEach(
                    (kind, request) -> startRequest(request, latencies.computeIfAbsent(kind, _ -> new ArrayList<>())));
            simulation.runFor(REQUEST_INTERVAL);
        }
        simulation.runUntil("EveryCallEnds", () -> pendingCount == 0);
        Map<String, Duration> percentiles = new TreeMap<>();
        latencies.forEach((kind, nanos) -> percentiles.put(
                kind, Duration.ofNanos(nanos.stream().sorted().toList().get(nanos.size() * 99 / 100))));
        return percentiles;
    }

    private void startRequest(Supplier<CompletableFuture<?>> request, List<Long> latencyNanos) {
        long startNanos = simulation.getNanoTime();
        pendingCount++;
        client.process.onCompletion(
                request.get(),
                _ -> {
                    pendingCount--;
                    latencyNanos.add(simulation.getNanoTime() - startNanos);
                },
                failure -> {
                    throw new AssertionError("a request failed", failure);
                });
    }
}
