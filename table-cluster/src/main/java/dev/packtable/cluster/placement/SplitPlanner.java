package dev.packtable.cluster.placement;

import dev.packtable.cluster.proto.ReplicaReport;
import java.util.List;

/**
 * Splits content tablets that are large or hot, so that their halves can move to different nodes. It splits as little as
 * it can, because a batch of neighboring rows costs a set of requests for each tablet that it touches.
 */
public final class SplitPlanner {

    /** The size limit grows with the table, which keeps the map at a few dozen tablets per node. */
    private static final int LARGE_TABLETS_PER_NODE = 4;
    /** Below this rate for a whole table, three nodes can serve all of it. */
    private static final long BUSY_TABLE_KEYS_PER_SECOND = 300_000;
    /** A tablet is hot if it alone gives its nodes this multiple of the mean load. */
    private static final double MAX_LOAD_RATIO = 2.5;

    private SplitPlanner() {}

    /** Returns the size below which no tablet is split, however hot it is. */
    public static long getMinSplitBytes(long tabletSplitBytes) {
        return tabletSplitBytes / 64;
    }

    static void splitTablets(MapEditor editor, ClusterReports reports, long tabletSplitBytes) {
        for (String table : ContentKeys.TABLE_NAMES) {
            splitTable(
                    editor,
                    reports,
                    tabletSplitBytes,
                    editor.getBase().getTablets().stream()
                            .filter(tablet -> tablet.getTableName().equals(table))
                            .toList());
        }
    }

    private static void splitTable(
            MapEditor editor, ClusterReports reports, long tabletSplitBytes, List<Tablet> tablets) {
        int nodeCount = editor.getBase().getNodes().size();
        long maxBytes = Math.max(
                tabletSplitBytes,
                tablets.stream().mapToLong(reports::getStoredBytes).sum() / nodeCount / LARGE_TABLETS_PER_NODE);
        long tableRate = tablets.stream().mapToLong(reports::getKeysPerSecond).sum();
        double maxRate = MAX_LOAD_RATIO * TabletMap.REPLICATION_FACTOR * (double) tableRate / nodeCount;
        for (Tablet tablet : tablets) {
            boolean hot = tableRate >= BUSY_TABLE_KEYS_PER_SECOND && reports.getKeysPerSecond(tablet) > maxRate;
            if ((hot || reports.getStoredBytes(tablet) > maxBytes)
                    && !editor.isChanged(tablet)
                    && reports.isConverged(tablet)) {
                reports.streamReplicaReports(tablet)
                        .map(ReplicaReport::getSplitKey)
                        .filter(key -> !key.isEmpty())
                        .findFirst()
                        .ifPresent(key -> editor.split(tablet, key));
            }
        }
    }
}
