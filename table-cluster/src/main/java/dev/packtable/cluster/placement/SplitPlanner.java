package dev.packtable.cluster.placement;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.proto.ReplicaReport;
import dev.packtable.table.KeyRange;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Splits content tablets that are large or hot, so that their halves can move to different nodes. It splits as little as
 * it can, because a batch of neighboring rows costs a set of requests for each tablet that it touches.
 */
public final class SplitPlanner {

    /** The size limit grows with the table, which keeps the map at a few dozen tablets per node. */
    private static final int LARGE_TABLETS_PER_NODE = 4;

    private SplitPlanner() {}

    /** Returns the size below which no tablet gets a split key from its size estimates. */
    public static long getMinSplitBytes(long tabletSplitBytes) {
        return tabletSplitBytes / 64;
    }

    static void splitTablets(MapEditor editor, ClusterReports reports, HotTablets hotTablets, long tabletSplitBytes) {
        for (String table : ContentKeys.TABLE_NAMES) {
            splitTable(
                    editor,
                    reports,
                    hotTablets,
                    tabletSplitBytes,
                    editor.getBase().getTablets().stream()
                            .filter(tablet -> tablet.getTableName().equals(table))
                            .toList());
        }
    }

    private static void splitTable(
            MapEditor editor,
            ClusterReports reports,
            HotTablets hotTablets,
            long tabletSplitBytes,
            List<Tablet> tablets) {
        int nodeCount = editor.getBase().getNodes().size();
        long maxBytes = Math.max(
                tabletSplitBytes,
                tablets.stream().mapToLong(reports::getStoredBytes).sum() / nodeCount / LARGE_TABLETS_PER_NODE);
        for (Tablet tablet : tablets) {
            if (editor.isChanged(tablet) || !reports.isConverged(tablet)) {
                continue;
            }
            if (hotTablets.needsSplit(tablet) && trySplit(editor, reports, tablet, ReplicaReport::getLoadSplitKey)) {
                hotTablets.recordSplit();
            } else if (reports.getStoredBytes(tablet) > maxBytes) {
                var _ = trySplit(editor, reports, tablet, ReplicaReport::getSplitKey);
            }
        }
    }

    private static boolean trySplit(
            MapEditor editor, ClusterReports reports, Tablet tablet, Function<ReplicaReport, ByteString> keyReader) {
        Optional<ByteString> splitKey = reports.streamReplicaReports(tablet)
                .map(keyReader)
                .filter(key -> KeyRange.KEY_ORDER.compare(tablet.getStartKey(), key) < 0
                        && KeyRange.KEY_ORDER.compare(key, tablet.getEndKey()) < 0)
                .findFirst();
        splitKey.ifPresent(key -> editor.split(tablet, key));
        return splitKey.isPresent();
    }
}
