package dev.packtable.bench.scenario;

import static java.util.Objects.requireNonNull;

import dev.packtable.bench.cluster.LocalCluster;
import dev.packtable.bench.load.Measurement;
import dev.packtable.bench.process.Parallel;
import dev.packtable.bench.report.Report;
import dev.packtable.bench.testbed.Testbed;
import java.io.IOException;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;

/** Reports how evenly a task loads the storage nodes. */
record StorageLoad(Testbed testbed, String label) {
    private static final String READ_ROWS_METRIC = "packtable_node_read_rows_total";

    void measureDuring(Parallel.Task task) throws IOException {
        List<LocalCluster.Node> nodes = testbed.getPacktable().cluster().getStorageNodes();
        double[] rowsBefore = readRowCounts(nodes);
        Measurement measurement = Measurement.measureLoad(testbed.getPacktable(), _ -> task.run());
        double[] rowsAfter = readRowCounts(nodes);
        DoubleSummaryStatistics rows = IntStream.range(0, nodes.size())
                .mapToDouble(index -> rowsAfter[index] - rowsBefore[index])
                .summaryStatistics();
        DoubleSummaryStatistics cpuSeconds = nodes.stream()
                .mapToDouble(node -> measurement.getCpuSecondsByPid().getOrDefault(node.pid(), 0.0))
                .summaryStatistics();
        addValue("time, s", measurement.getSeconds());
        addValue("CPU of all nodes, s", measurement.getServerCpuSeconds());
        addDistribution("object-index rows read", rows);
        addDistribution("storage CPU seconds", cpuSeconds);
    }

    private static double[] readRowCounts(List<LocalCluster.Node> nodes) throws IOException {
        double[] rowCounts = new double[nodes.size()];
        for (int index = 0; index < rowCounts.length; index++) {
            rowCounts[index] = requireNonNull(
                    nodes.get(index).getRestClient().readMetrics().get(READ_ROWS_METRIC));
        }
        return rowCounts;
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
