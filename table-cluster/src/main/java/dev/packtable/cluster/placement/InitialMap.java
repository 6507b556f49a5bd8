package dev.packtable.cluster.placement;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.metadata.HashRange;
import dev.packtable.cluster.proto.MapRecord;
import dev.packtable.cluster.proto.NodeRecord;
import dev.packtable.cluster.proto.TabletRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Computes epoch 1 of the tablet map. Every initial member computes the same one, so no message is needed to agree on it. */
public final class InitialMap {
    private static final int MIN_TABLETS_PER_TABLE = 12;
    private static final int KEY_PREFIX_COUNT = 1 << 16;

    private final MapRecord.Builder map = MapRecord.newBuilder().setEpoch(1);
    private final NodeLoads replicaCounts = new NodeLoads();
    private final NodeLoads leaderCounts = new NodeLoads();

    private InitialMap() {}

    public static TabletMap create(List<NodeRecord> initialMembers) {
        return create(initialMembers, HashRange.ROOT_COUNT, Math.max(MIN_TABLETS_PER_TABLE, 2 * initialMembers.size()));
    }

    public static TabletMap create(List<NodeRecord> initialMembers, int metadataGroupCount, int tabletsPerTable) {
        InitialMap builder = new InitialMap();
        initialMembers.stream().sorted(Comparator.comparing(NodeRecord::getId)).forEach(builder.map::addNodes);
        for (int groupId = 0; groupId <= metadataGroupCount; groupId++) {
            builder.addTablet(ByteString.EMPTY, ByteString.EMPTY);
        }
        for (int tableId = 1; tableId <= ContentKeys.TABLE_NAMES.size(); tableId++) {
            for (int index = 0; index < tabletsPerTable; index++) {
                builder.addTablet(
                        getBoundary(tableId, index, tabletsPerTable), getBoundary(tableId, index + 1, tabletsPerTable));
            }
        }
        return new TabletMap(builder.map.build());
    }

    private static ByteString getBoundary(int tableId, int index, int tabletCount) {
        if (index % tabletCount == 0) {
            return ContentKeys.getTableStart(tableId + index / tabletCount);
        }
        int prefix = KEY_PREFIX_COUNT * index / tabletCount;
        return ContentKeys.encodeRow(tableId, ByteString.copyFrom(new byte[] {(byte) (prefix >> 8), (byte) prefix}));
    }

    private void addTablet(ByteString startKey, ByteString endKey) {
        TabletRecord.Builder record = TabletRecord.newBuilder()
                .setId(map.getTabletsCount())
                .setEpoch(1)
                .setStartKey(startKey)
                .setEndKey(endKey);
        Tablet tablet = new Tablet(record.build());
        String table = tablet.getTableName();
        List<NodeRecord> replicas = new ArrayList<>();
        while (replicas.size() < Math.min(TabletMap.REPLICATION_FACTOR, map.getNodesCount())) {
            NodeRecord node = replicaCounts
                    .selectNode(tablet, replicas, map.getNodesList())
                    .orElseThrow();
            replicas.add(node);
            replicaCounts.add(table, node.getId(), 1);
        }
        // A Raft group prefers its first replica as leader.
        replicas.sort(Comparator.comparingLong(node -> leaderCounts.get(table, node.getId())));
        leaderCounts.add(table, replicas.getFirst().getId(), 1);
        replicas.forEach(node -> record.addReplicas(node.getId()));
        map.addTablets(record);
    }
}
