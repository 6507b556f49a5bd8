package dev.packtable.cluster.placement;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.metadata.HashRange;
import dev.packtable.cluster.proto.MapRecord;
import dev.packtable.cluster.proto.NodeRecord;
import dev.packtable.cluster.proto.NodeState;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.TabletRecord;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.KeyRange;
import dev.packtable.table.Outbox;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An immutable, indexed view of one epoch of the tablet map. */
public final class TabletMap {
    public static final long PLACEMENT_GROUP_ID = 0;

    public static final int REPLICATION_FACTOR = 3;

    private final MapRecord record;
    private final Map<String, NodeRecord> nodes = new LinkedHashMap<>();
    private final Map<Long, Tablet> tablets = new LinkedHashMap<>();
    private final Map<String, List<Tablet>> hostedTablets = new HashMap<>();
    private final NavigableMap<ByteString, Tablet> contentTablets = new TreeMap<>(KeyRange.KEY_ORDER);
    private final Map<String, Long> recoveryEpochsByTable = new HashMap<>();

    private final int rootCount;

    public TabletMap(MapRecord record) {
        this.record = record;
        record.getNodesList().forEach(node -> nodes.put(node.getId(), node));
        for (TabletRecord tabletRecord : record.getTabletsList()) {
            Tablet tablet = new Tablet(tabletRecord);
            tablets.put(tablet.getId(), tablet);
            recoveryEpochsByTable.merge(tablet.getTableName(), tabletRecord.getRecoveryEpoch(), Math::max);
            tablet.getHosts()
                    .forEach(host -> hostedTablets
                            .computeIfAbsent(host, _ -> new ArrayList<>())
                            .add(tablet));
            if (tablet.isContent()) {
                contentTablets.put(tablet.getStartKey(), tablet);
            }
        }
        rootCount = (int) tablets.values().stream()
                .filter(tablet -> !tablet.isContent()
                        && tablet.getId() != PLACEMENT_GROUP_ID
                        && HashRange.getSuffix(tablet.getId()) == 0)
                .count();
    }

    public MapRecord getRecord() {
        return record;
    }

    public long getEpoch() {
        return record.getEpoch();
    }

    /** Returns 0 until the placement group has chosen an ID. */
    public long getClusterId() {
        return record.getClusterId();
    }

    /** Returns 0 until the placement group has chosen a version. */
    public int getClusterVersion() {
        return record.getClusterVersion();
    }

    /** Returns whether the cluster version allows the formats and messages of {@code version}. */
    public boolean isEnabled(ClusterVersion version) {
        return version.isEnabledAt(getClusterVersion());
    }

    /** Returns whether {@code other} is a later epoch of the same cluster's map. */
    public boolean isSupersededBy(MapRecord other) {
        return other.getEpoch() > getEpoch() && (getClusterId() == 0 || other.getClusterId() == getClusterId());
    }

    /** Returns {@code request} with this cluster's ID, so that a node of another cluster refuses it. */
    public Request addClusterId(Request request) {
        return request.toBuilder().setClusterId(getClusterId()).build();
    }

    /** Returns the epoch of the last operator recovery of a tablet of {@code tableName}, or 0. */
    public long getRecoveryEpoch(String tableName) {
        return recoveryEpochsByTable.getOrDefault(tableName, 0L);
    }

    /** Returns the epoch of the last recovery of a metadata tablet, which cancels all earlier deletes of content, or 0. */
    public long getDeletionFence() {
        return getRecoveryEpoch("metadata");
    }

    /** Returns the nodes that have not been removed. */
    public List<NodeRecord> getNodes() {
        return nodes.values().stream()
                .filter(node -> node.getState() != NodeState.REMOVED)
                .toList();
    }

    public @Nullable NodeRecord findNode(String nodeId) {
        return nodes.get(nodeId);
    }

    /** Returns whether an operator has removed the node, or is removing it. */
    public boolean isRemovalRequested(String nodeId) {
        NodeRecord node = findNode(nodeId);
        return node != null && (node.getState() == NodeState.DRAINING || node.getState() == NodeState.REMOVED);
    }

    public Collection<Tablet> getTablets() {
        return tablets.values();
    }

    public List<Tablet> getHostedTablets(String nodeId) {
        return hostedTablets.getOrDefault(nodeId, List.of());
    }

    /** Returns a new set of the nodes that share a tablet with {@code nodeId}. */
    public Set<String> getPeerIds(String nodeId) {
        Set<String> peerIds = new TreeSet<>();
        getHostedTablets(nodeId).forEach(tablet -> peerIds.addAll(tablet.getHosts()));
        peerIds.remove(nodeId);
        return peerIds;
    }

    public @Nullable Tablet findTablet(long tabletId) {
        return tablets.get(tabletId);
    }

    public Tablet getTablet(long tabletId) {
        Tablet tablet = findTablet(tabletId);
        if (tablet == null) {
            throw new IllegalArgumentException("there is no tablet " + tabletId);
        }
        return tablet;
    }

    public Tablet getContentTablet(ByteString key) {
        return requireNonNull(contentTablets.floorEntry(key)).getValue();
    }

    /** Returns the number of metadata groups with which the cluster was created. */
    public int getRootCount() {
        return rootCount;
    }

    /** Returns the child of the split in progress. There is at most one, the newest group. */
    public Optional<Tablet> findPendingChild() {
        return Optional.ofNullable(findTablet(HashRange.getGroupId(getMetadataGroupCount() - 1, rootCount)))
                .filter(Tablet::isSplitPending);
    }

    /** Returns the range that a Raft group has once the split in progress, if any, has finished. */
    public HashRange getRange(long groupId) {
        int depth = HashRange.ofNewGroup(groupId).depth();
        while (tablets.containsKey(new HashRange(groupId, depth).getChildId(depth + 1))) {
            depth++;
        }
        return new HashRange(groupId, depth);
    }

    /** Like {@link #getRange}, but ignores a split that the group may not have committed yet. */
    public HashRange getSettledRange(long groupId) {
        return isSplitting(groupId) ? new HashRange(groupId, getRange(groupId).depth() - 1) : getRange(groupId);
    }

    /** Returns whether the group is the parent in the split in progress. */
    public boolean isSplitting(long groupId) {
        return findPendingChild()
                .filter(child -> HashRange.getParentId(child.getId()) == groupId)
                .isPresent();
    }

    /** Includes the child of a split in progress. */
    public int getMetadataGroupCount() {
        return tablets.size() - contentTablets.size() - 1;
    }

    public ByteString getOutboxPartition(long metadataGroupId) {
        return Outbox.getPartition(HashRange.getIndex(metadataGroupId, rootCount));
    }

    /** Returns the group that has {@code partition} once the split in progress, if any, has finished. */
    public long getMetadataGroupId(ByteString partition) {
        HashRange range = getRange(getFirstGroupId(partition));
        while (!range.contains(partition)) {
            range = getRange(range.getChildId(partition));
        }
        return range.groupId();
    }

    /** Returns the group that had {@code partition} before any split. That of an outbox may be newer than this map. */
    public long getFirstGroupId(ByteString partition) {
        OptionalInt outboxIndex = Outbox.findTabletIndex(partition);
        if (outboxIndex.isPresent()) {
            return HashRange.getGroupId(
                    Objects.checkIndex(outboxIndex.getAsInt(), rootCount * HashRange.BUCKET_COUNT), rootCount);
        }
        return 1 + HashRange.computeHash(partition) % rootCount;
    }

    public <T> Map<Tablet, List<T>> groupByTablet(List<T> items, Function<T, ByteString> keyFunction) {
        Map<Tablet, List<T>> groups = new LinkedHashMap<>();
        for (T item : items) {
            groups.computeIfAbsent(getContentTablet(keyFunction.apply(item)), _ -> new ArrayList<>())
                    .add(item);
        }
        return groups;
    }
}
