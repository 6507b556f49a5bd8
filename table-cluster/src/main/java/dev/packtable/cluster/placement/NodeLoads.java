package dev.packtable.cluster.placement;

import dev.packtable.cluster.proto.NodeRecord;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;

/** Sums the load that a plan gives each node, table by table, and picks nodes so that the sums stay even. */
final class NodeLoads {
    private record Key(String table, String nodeId) {}

    private final Map<Key, Long> tableLoads = new HashMap<>();
    private final Map<String, Long> totalLoads = new HashMap<>();

    void add(String table, String nodeId, long load) {
        tableLoads.merge(new Key(table, nodeId), load, Long::sum);
        totalLoads.merge(nodeId, load, Long::sum);
    }

    long get(String table, String nodeId) {
        return tableLoads.getOrDefault(new Key(table, nodeId), 0L);
    }

    static int countInZone(List<NodeRecord> nodes, String zone) {
        int count = 0;
        for (NodeRecord node : nodes) {
            count += node.getZone().equals(zone) ? 1 : 0;
        }
        return count;
    }

    /**
     * Returns the best of {@code candidates} to hold {@code tablet} beside {@code peers}: in the least used zone, and
     * then the least loaded. Ties are broken differently for each tablet, so that a node has many peers to rebuild from.
     */
    Optional<NodeRecord> selectNode(Tablet tablet, List<NodeRecord> peers, List<NodeRecord> candidates) {
        String table = tablet.getTableName();
        return candidates.stream()
                .filter(node -> !peers.contains(node) && !tablet.getHosts().contains(node.getId()))
                .min(Comparator.<NodeRecord>comparingInt(node -> countInZone(peers, node.getZone()))
                        .thenComparingLong(node -> get(table, node.getId()))
                        .thenComparingLong(node -> totalLoads.getOrDefault(node.getId(), 0L))
                        .thenComparingLong(node -> new SplittableRandom(
                                        (tablet.getId() << 32) + node.getId().hashCode())
                                .nextLong()));
    }
}
