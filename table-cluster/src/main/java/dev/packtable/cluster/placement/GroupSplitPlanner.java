package dev.packtable.cluster.placement;

import dev.packtable.cluster.metadata.HashRange;
import dev.packtable.cluster.proto.NodeState;
import dev.packtable.table.ClusterVersion;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Splits the metadata groups one at a time, in the order of linear hashing. {@link MovePlanner} then spreads them. */
public final class GroupSplitPlanner {
    /** Each replica has a log and outcomes on the heap, so their number per node is bounded. */
    private static final int MAX_GROUPS_PER_NODE = 16;

    private GroupSplitPlanner() {}

    static void planSplit(MapEditor editor, ClusterReports reports, long tabletSplitBytes) {
        TabletMap map = editor.getBase();
        Optional<Tablet> child = map.findPendingChild();
        if (child.isPresent()) {
            if (reports.findLeaderId(child.get()).isPresent()) {
                editor.finishGroupSplit(child.get());
            }
        } else if (canSplit(map) && isSplitDue(map, reports, tabletSplitBytes)) {
            Tablet parent = getNextParent(map);
            if (!editor.isChanged(parent) && isFullyReplicated(parent, map) && reports.isConverged(parent)) {
                editor.startGroupSplit(parent, getNextChildId(map));
            }
        }
    }

    /** Starts the next split for an operator, unless there are {@code groupCount} groups or one is in progress. */
    public static void requestSplit(MapEditor editor, int groupCount) {
        TabletMap map = editor.getBase();
        if (!map.isEnabled(ClusterVersion.V4)) {
            throw new IllegalArgumentException(
                    "splitting metadata tablets needs cluster version 4; finalize the upgrade first");
        }
        if (groupCount > Math.max(getMaxGroupCount(map), map.getMetadataGroupCount())) {
            throw new IllegalArgumentException("this cluster can have at most %d metadata tablets, not %d"
                    .formatted(getMaxGroupCount(map), groupCount));
        }
        if (map.getMetadataGroupCount() < groupCount
                && map.findPendingChild().isEmpty()
                && isFullyReplicated(getNextParent(map), map)) {
            editor.startGroupSplit(getNextParent(map), getNextChildId(map));
        }
    }

    private static boolean canSplit(TabletMap map) {
        return map.isEnabled(ClusterVersion.V4)
                && map.getMetadataGroupCount() < map.getRootCount() * HashRange.BUCKET_COUNT;
    }

    private static int countActiveNodes(TabletMap map) {
        return (int) map.getNodes().stream()
                .filter(node -> node.getState() == NodeState.ACTIVE)
                .count();
    }

    private static int getMaxGroupCount(TabletMap map) {
        return Math.min(map.getRootCount() * HashRange.BUCKET_COUNT, MAX_GROUPS_PER_NODE * countActiveNodes(map));
    }

    /** A cluster needs a group for each node to lead, and groups that are small enough to move. */
    private static boolean isSplitDue(TabletMap map, ClusterReports reports, long tabletSplitBytes) {
        int groupCount = map.getMetadataGroupCount();
        List<Tablet> groups = IntStream.range(0, groupCount)
                .mapToObj(index -> map.getTablet(HashRange.getGroupId(index, map.getRootCount())))
                .toList();
        return groupCount < map.getRootCount() * countActiveNodes(map) / HashRange.ROOT_COUNT
                || (groupCount < getMaxGroupCount(map)
                        && groups.stream().mapToLong(reports::getStoredBytes).sum() / groupCount > tabletSplitBytes)
                // A recovery of the placement group can restore a map from before a split.
                || groups.stream()
                        .anyMatch(group -> reports.streamReplicaReports(group)
                                .anyMatch(report -> report.getDepth()
                                        > map.getRange(group.getId()).depth()));
    }

    private static boolean isFullyReplicated(Tablet group, TabletMap map) {
        return !group.isMoving()
                && group.getReplicas().size()
                        >= Math.min(TabletMap.REPLICATION_FACTOR, map.getNodes().size());
    }

    private static long getNextChildId(TabletMap map) {
        return HashRange.getGroupId(map.getMetadataGroupCount(), map.getRootCount());
    }

    private static Tablet getNextParent(TabletMap map) {
        return map.getTablet(HashRange.getParentId(getNextChildId(map)));
    }
}
