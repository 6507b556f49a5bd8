package dev.packtable.cluster.placement;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.metadata.MetadataState;
import dev.packtable.cluster.proto.MapRecord;
import dev.packtable.cluster.proto.NodeRecord;
import dev.packtable.cluster.proto.NodeState;
import dev.packtable.cluster.proto.TabletRecord;
import dev.packtable.table.ClusterVersion;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds the next epoch of a tablet map. Each method is one legal transition, and raises the epoch of the tablets that
 * it touches. A tablet may take part in one transition per epoch.
 */
public final class MapEditor {

    private final TabletMap base;
    private final long epoch;
    private final Map<String, NodeRecord> changedNodes = new LinkedHashMap<>();
    private final Map<Long, TabletRecord.Builder> changedTablets = new LinkedHashMap<>();
    private long nextTabletId;
    private long clusterId;
    private int clusterVersion;

    public MapEditor(TabletMap base) {
        this(base, base.getEpoch() + 1);
    }

    public MapEditor(TabletMap base, long epoch) {
        this.base = base;
        this.epoch = epoch;
        this.clusterId = base.getClusterId();
        this.clusterVersion = base.getClusterVersion();
        this.nextTabletId = base.getTablets().size();
    }

    public TabletMap getBase() {
        return base;
    }

    public boolean hasChanges() {
        return !changedNodes.isEmpty()
                || !changedTablets.isEmpty()
                || clusterId != base.getClusterId()
                || clusterVersion != base.getClusterVersion();
    }

    public void raiseClusterVersion(int version) {
        clusterVersion = Math.max(clusterVersion, version);
    }

    public void setClusterIdIfAbsent(LongSupplier idSupplier) {
        if (clusterId == 0) {
            clusterId = idSupplier.getAsLong();
        }
    }

    boolean isChanged(Tablet tablet) {
        return changedTablets.containsKey(tablet.getId());
    }

    /**
     * Adds a node, or records its new address, zone or content store. A new store gives its tablets a new epoch, so that
     * no write in flight can count an acknowledgement from the old store toward its quorum.
     */
    public void registerNode(NodeRecord node) {
        NodeRecord known = base.findNode(node.getId());
        boolean storeChanged = known == null || known.getContentStoreId() != node.getContentStoreId();
        NodeState state = known == null || (storeChanged && known.getState() == NodeState.REMOVED)
                ? NodeState.ACTIVE
                : known.getState();
        setNodeState(node, state);
        if (storeChanged) {
            base.getHostedTablets(node.getId()).forEach(this::editTablet);
        }
    }

    /** Marks a node so that its tablets move to others. */
    public void drainNode(String nodeId) {
        NodeRecord node = base.findNode(nodeId);
        if (node == null) {
            throw new IllegalArgumentException("there is no node '" + nodeId + "'");
        }
        long remainingCount = base.getNodes().stream()
                .filter(other -> other.getState() == NodeState.ACTIVE && !other.equals(node))
                .count();
        int requiredCount = base.getHostedTablets(nodeId).stream()
                .mapToInt(tablet -> tablet.getTargetReplicas().size())
                .max()
                .orElse(0);
        if (remainingCount < requiredCount) {
            throw new IllegalArgumentException(
                    "removing node '%s' would leave %d active nodes for %d replicas; add a node first"
                            .formatted(nodeId, remainingCount, requiredCount));
        }
        if (node.getState() != NodeState.REMOVED) {
            setNodeState(node, NodeState.DRAINING);
        }
    }

    /** Drains a node, and lets its moves finish without it. The node revokes that when it registers again. */
    public void abandonNode(String nodeId) {
        drainNode(nodeId);
        NodeRecord node = Objects.requireNonNull(base.findNode(nodeId));
        if (node.getState() != NodeState.REMOVED) {
            setNodeState(node.toBuilder().setAbandoned(true).build(), NodeState.DRAINING);
        }
    }

    void setNodeState(NodeRecord node, NodeState state) {
        NodeRecord updated = node.toBuilder().setState(state).build();
        if (!Objects.equals(updated, base.findNode(node.getId()))) {
            changedNodes.put(node.getId(), updated);
        }
    }

    /** Starts to replace {@code sourceId} by {@code destinationId}, or to add a replica if there is no source. */
    void startMove(Tablet tablet, @Nullable String sourceId, String destinationId) {
        TabletRecord.Builder record = editTablet(tablet).putAddedEpochs(destinationId, epoch);
        tablet.getReplicas()
                .forEach(replica -> record.addNextReplicas(replica.equals(sourceId) ? destinationId : replica));
        if (sourceId == null) {
            record.addNextReplicas(destinationId);
        }
    }

    /** Makes the current move replace {@code sourceId}, and keep the replica that it was to replace. */
    void changeMoveSource(Tablet tablet, String sourceId) {
        editTablet(tablet).clearNextReplicas().addAllNextReplicas(tablet.getHostsExcept(sourceId));
    }

    void finishMove(Tablet tablet) {
        setReplicas(tablet, tablet.getTargetReplicas());
    }

    /** A Raft group moves back instead, because its destination may already vote and must keep its state until removed. */
    void cancelMove(Tablet tablet) {
        if (tablet.isContent()) {
            setReplicas(tablet, tablet.getReplicas());
        } else {
            editTablet(tablet)
                    .clearReplicas()
                    .addAllReplicas(tablet.getTargetReplicas())
                    .clearNextReplicas()
                    .addAllNextReplicas(tablet.getReplicas());
        }
    }

    void preferLeader(Tablet tablet, String nodeId) {
        setReplicas(
                tablet,
                Stream.concat(Stream.of(nodeId), tablet.getHostsExcept(nodeId).stream())
                        .toList());
    }

    /** Both halves keep their replicas, so no data moves. */
    void split(Tablet tablet, ByteString splitKey) {
        editTablet(tablet).setEndKey(splitKey);
        long tabletId = nextTabletId++;
        changedTablets.put(
                tabletId,
                tablet.getRecord().toBuilder().setId(tabletId).setEpoch(epoch).setStartKey(splitKey));
    }

    /** Adds the next metadata group on the replicas of {@code parent}, whose leader then appends the split to its log. */
    void startGroupSplit(Tablet parent, long childId) {
        // The new epoch voids the reports that describe the parent's former range.
        editTablet(parent);
        changedTablets.put(
                childId,
                TabletRecord.newBuilder()
                        .setId(childId)
                        .setEpoch(epoch)
                        .addAllReplicas(parent.getReplicas())
                        .setSkippedVersionCount(parent.getRecord().getSkippedVersionCount())
                        .setSplitPending(true));
    }

    void finishGroupSplit(Tablet child) {
        editTablet(child).clearSplitPending();
    }

    /** Declares what {@code survivorId} holds to be the whole tablet. This can lose acknowledged writes. */
    public void recoverTablet(long tabletId, String survivorId, boolean isLossless) {
        Tablet tablet = base.getTablet(tabletId);
        if (!tablet.getHosts().contains(survivorId)) {
            throw new IllegalArgumentException("node '" + survivorId + "' has no replica of " + tablet);
        }
        TabletRecord.Builder record =
                setReplicas(tablet, List.of(survivorId)).setRecoveryEpoch(epoch).setLossyRecovery(!isLossless);
        if (!tablet.isContent()) {
            record.setSkippedVersionCount(record.getSkippedVersionCount() + MetadataState.getVersionSkip(!isLossless));
        }
        if (!tablet.isContent() && base.isSplitting(tabletId)) {
            // The survivor applies the split even if its log lacks it.
            finishGroupSplit(base.findPendingChild().orElseThrow());
        }
        if (!tablet.isContent() && tabletId != TabletMap.PLACEMENT_GROUP_ID) {
            // The recovered metadata can refer to former garbage. New epochs make replicas refuse the deletes in
            // flight.
            base.getTablets().stream().filter(Tablet::isContent).forEach(this::editTablet);
        }
    }

    private TabletRecord.Builder setReplicas(Tablet tablet, List<String> replicas) {
        TabletRecord.Builder record =
                editTablet(tablet).clearNextReplicas().clearReplicas().addAllReplicas(replicas);
        tablet.getHosts().stream().filter(host -> !replicas.contains(host)).forEach(record::removeAddedEpochs);
        return record;
    }

    private TabletRecord.Builder editTablet(Tablet tablet) {
        TabletRecord.Builder record = tablet.getRecord().toBuilder().setEpoch(epoch);
        if (changedTablets.putIfAbsent(tablet.getId(), record) != null) {
            throw new IllegalStateException(tablet + " has already changed in epoch " + epoch);
        }
        return record;
    }

    public MapRecord build() {
        Map<String, NodeRecord> nodes = new LinkedHashMap<>();
        base.getRecord().getNodesList().forEach(node -> nodes.put(node.getId(), node));
        nodes.putAll(changedNodes);
        Map<Long, TabletRecord> tablets = new LinkedHashMap<>();
        base.getTablets().forEach(tablet -> tablets.put(tablet.getId(), tablet.getRecord()));
        changedTablets.forEach((tabletId, record) -> tablets.put(tabletId, record.build()));
        return base.getRecord().toBuilder()
                .clearNodes()
                .clearTablets()
                .setEpoch(epoch)
                .setClusterId(clusterId)
                .setClusterVersion(clusterVersion)
                .setHasHadEnoughZones(
                        ClusterVersion.V4.isEnabledAt(clusterVersion) && new ZoneTolerance(base).hasHadEnoughZones())
                .addAllNodes(nodes.values())
                .addAllTablets(tablets.values())
                .build();
    }
}
