package dev.packtable.bench.scenario;

import static java.util.Objects.requireNonNull;

import dev.packtable.bench.load.Measurement;
import dev.packtable.bench.report.Report;
import dev.packtable.bench.testbed.Testbed;
import dev.packtable.testkit.cluster.LocalCluster;
import dev.packtable.testkit.process.Parallel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Reports how evenly a task loads the storage nodes. */
record StorageLoad(Testbed testbed, String label) {
    /** Labels by the name of a storage node's counter. */
    private static final Map<String, String> COUNTER_LABELS = new TreeMap<>(Map.of(
            "packtable_node_read_rows_total", "object-index rows read",
            "packtable_node_read_bytes_total", "bytes read",
            "packtable_node_requests_total", "storage requests"));

    void measureDuring(Parallel.Task task) throws IOException {
        List<Map<String, Double>> before = readMetrics();
        Measurement measurement = Measurement.measureLoad(testbed.getPacktable(), _ -> task.run());
        List<Map<String, Double>> after = readMetrics();
        addValue("time, s", measurement.getSeconds());
        addValue("CPU of all nodes, s", measurement.getServerCpuSeconds());
        addDistribution("storage CPU seconds", summarizeCpuSeconds(testbed, measurement));
        COUNTER_LABELS.forEach((name, counterLabel) -> addDistribution(
                counterLabel,
                IntStream.range(0, after.size())
                        .mapToDouble(index -> requireNonNull(after.get(index).get(name))
                                - requireNonNull(before.get(index).get(name)))
                        .summaryStatistics()));
    }

    static DoubleSummaryStatistics summarizeCpuSeconds(Testbed testbed, Measurement measurement) throws IOException {
        return testbed.getPacktable().cluster().getStorageNodes().stream()
                .mapToDouble(node -> measurement.getCpuSecondsByPid().getOrDefault(node.pid(), 0.0))
                .summaryStatistics();
    }

    private List<Map<String, Double>> readMetrics() throws IOException {
        List<Map<String, Double>> metrics = new ArrayList<>();
        for (LocalCluster.Node node : testbed.getPacktable().cluster().getStorageNodes()) {
            metrics.add(node.getRestClient().readMetrics());
        }
        return metrics;
    }

    private void addDistribution(String metric, DoubleSummaryStatistics values) {
        addValue(metric + ", total", values.getSum());
        addValue(metric + ", busiest node", values.getMax());
        addValue(metric + ", busiest node over the mean", values.getMax() / values.getAverage());
    }

    private void addValue(String metric, double value) {
        testbed.getReport().addValue(label + ": " + metric, Report.SUBJECT, value);
    }
}
