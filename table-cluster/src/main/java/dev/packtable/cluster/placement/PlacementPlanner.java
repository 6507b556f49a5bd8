package dev.packtable.cluster.placement;

import dev.packtable.cluster.proto.NodeRecord;
import dev.packtable.cluster.proto.NodeState;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Decides the next change of the tablet map from the nodes' reports. It keeps no state, so any leader can continue. */
public final class PlacementPlanner {
    private PlacementPlanner() {}

    /** {@code deadNodeIds} are the nodes that have been unreachable for long enough to be replaced. */
    public static void plan(MapEditor editor, ClusterReports reports, Set<String> deadNodeIds, long tabletSplitBytes) {
        updateNodeStates(editor, reports, deadNodeIds);
        if (editor.hasChanges()) {
            return;
        }
        HotTablets hotTablets = new HotTablets(editor.getBase(), reports, tabletSplitBytes);
        MovePlanner moves = new MovePlanner(editor, reports, hotTablets);
        moves.endMoves();
        moves.restoreReplicas();
        SplitPlanner.splitTablets(editor, reports, hotTablets, tabletSplitBytes);
        GroupSplitPlanner.planSplit(editor, reports, tabletSplitBytes);
        moves.spreadHotTablets();
        moves.balanceLoad();
        if (!editor.hasChanges() && editor.getBase().findPendingChild().isEmpty()) {
            balanceLeaders(editor, reports);
        }
    }

    private static void updateNodeStates(MapEditor editor, ClusterReports reports, Set<String> deadNodeIds) {
        TabletMap map = editor.getBase();
        for (NodeRecord node : map.getNodes()) {
            if (node.getState() == NodeState.ACTIVE && deadNodeIds.contains(node.getId())) {
                editor.setNodeState(node, NodeState.DEAD);
            } else if (node.getState() == NodeState.DEAD && reports.isReachable(node.getId())) {
                editor.setNodeState(node, NodeState.ACTIVE);
            } else if (node.getState() == NodeState.DRAINING
                    && map.getHostedTablets(node.getId()).isEmpty()) {
                editor.setNodeState(node, NodeState.REMOVED);
            }
        }
    }

    private static void balanceLeaders(MapEditor editor, ClusterReports reports) {
        List<Tablet> groups = editor.getBase().getTablets().stream()
                .filter(tablet -> !tablet.isContent())
                .toList();
        Map<String, Integer> leaderCounts = new HashMap<>();
        groups.forEach(group -> leaderCounts.merge(group.getTargetReplicas().getFirst(), 1, Integer::sum));
        for (Tablet group : groups) {
            String current = group.getReplicas().getFirst();
            String best = Collections.min(
                    group.getReplicas(), Comparator.comparingInt(nodeId -> leaderCounts.getOrDefault(nodeId, 0)));
            if (reports.isConverged(group)
                    && leaderCounts.getOrDefault(current, 0) > leaderCounts.getOrDefault(best, 0) + 1) {
                editor.preferLeader(group, best);
                leaderCounts.merge(current, -1, Integer::sum);
                leaderCounts.merge(best, 1, Integer::sum);
            }
        }
    }
}
