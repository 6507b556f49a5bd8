package dev.packtable.cluster.placement;

import dev.packtable.cluster.proto.ReplicaReport;
import java.util.Map;
import java.util.stream.Collectors;

/** Splits content tablets that are large or hot, so that their halves can move to different nodes. */
public final class SplitPlanner {
    /** No smaller tablet is split, however hot it is. */
    public static final long MIN_SPLIT_BYTES = 4 << 20;

    private static final long LARGE_TABLET_BYTES = 16 << 20;
    private static final long HOT_KEYS_PER_SECOND = 20_000;
    /** Size limits grow with the table, which keeps the map at a few dozen tablets per node. */
    private static final int LARGE_TABLETS_PER_NODE = 4;

    private static final int HOT_TABLETS_PER_NODE = 8;

    private SplitPlanner() {}

    static void splitTablets(MapEditor editor, ClusterReports reports) {
        TabletMap map = editor.getBase();
        int nodeCount = map.getNodes().size();
        if (nodeCount <= TabletMap.REPLICATION_FACTOR) {
            return;
        }
        Map<String, Long> tableBytes = map.getTablets().stream()
                .collect(Collectors.groupingBy(Tablet::getTableName, Collectors.summingLong(reports::getStoredBytes)));
        for (Tablet tablet : map.getTablets()) {
            if (tablet.isContent() && !editor.isChanged(tablet) && reports.isSteady(tablet)) {
                long bytesPerNode = tableBytes.getOrDefault(tablet.getTableName(), 0L) / nodeCount;
                reports.streamReplicaReports(tablet)
                        .filter(report -> !report.getSplitKey().isEmpty()
                                && report.getStoredBytes() > getMaxBytes(report, bytesPerNode))
                        .findFirst()
                        .ifPresent(report -> editor.split(tablet, report.getSplitKey()));
            }
        }
    }

    private static long getMaxBytes(ReplicaReport report, long bytesPerNode) {
        return report.getKeysPerSecond() >= HOT_KEYS_PER_SECOND
                ? Math.max(MIN_SPLIT_BYTES, bytesPerNode / HOT_TABLETS_PER_NODE)
                : Math.max(LARGE_TABLET_BYTES, bytesPerNode / LARGE_TABLETS_PER_NODE);
    }
}
