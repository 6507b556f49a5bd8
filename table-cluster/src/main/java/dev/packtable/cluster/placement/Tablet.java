package dev.packtable.cluster.placement;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.proto.TabletRecord;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A content tablet or a Raft group, and its quorum rules.
 *
 * <p>While a content tablet moves, every read and write needs a majority of both the old and the new replicas. Any
 * quorum of one epoch therefore intersects any quorum of the next, and the tablet stays available throughout.
 */
public final class Tablet {
    private final TabletRecord record;
    private final List<String> hosts;

    Tablet(TabletRecord record) {
        this.record = record;
        this.hosts = Stream.concat(record.getReplicasList().stream(), record.getNextReplicasList().stream())
                .distinct()
                .toList();
    }

    public TabletRecord getRecord() {
        return record;
    }

    public long getId() {
        return record.getId();
    }

    public long getEpoch() {
        return record.getEpoch();
    }

    public ByteString getStartKey() {
        return record.getStartKey();
    }

    public ByteString getEndKey() {
        return record.getEndKey();
    }

    public boolean isContent() {
        return !getStartKey().isEmpty();
    }

    public String getTableName() {
        if (isContent()) {
            return ContentKeys.TABLE_NAMES.get(getStartKey().byteAt(0) - 1);
        }
        return getId() == TabletMap.PLACEMENT_GROUP_ID ? "placement" : "metadata";
    }

    public List<String> getReplicas() {
        return record.getReplicasList();
    }

    /** Returns whether the parent of this metadata group may still have its partitions. */
    public boolean isSplitPending() {
        return record.getSplitPending();
    }

    public boolean isMoving() {
        return record.getNextReplicasCount() > 0;
    }

    /** Returns the replicas once the current move, if any, has finished. */
    public List<String> getTargetReplicas() {
        return isMoving() ? record.getNextReplicasList() : getReplicas();
    }

    /** Returns the replicas and then, during a move, its destination. */
    public List<String> getHosts() {
        return hosts;
    }

    /** Returns the node that the current move adds, if any. */
    public Optional<String> findDestination() {
        return hosts.size() > getReplicas().size() ? Optional.of(hosts.getLast()) : Optional.empty();
    }

    public List<String> getHostsExcept(String nodeId) {
        return hosts.stream().filter(host -> !host.equals(nodeId)).toList();
    }

    public int getQuorumSize() {
        return getReplicas().size() / 2 + 1;
    }

    /** Returns how many complete replicas together hold every acknowledged write. */
    public int getCatchUpSourceCount() {
        return getReplicas().size() - getQuorumSize() + 1;
    }

    public boolean isWriteQuorum(Collection<String> nodeIds) {
        return isReadQuorum(nodeIds, nodeIds);
    }

    /** The new replicas of a move only prove that its epoch is still current, so they need not be complete. */
    public boolean isReadQuorum(Collection<String> answeredIds, Collection<String> completeIds) {
        return isMajority(completeIds, getReplicas()) && isMajority(answeredIds, getTargetReplicas());
    }

    static boolean isMajority(Collection<String> nodeIds, List<String> replicas) {
        int count = 0;
        for (String replica : replicas) {
            count += nodeIds.contains(replica) ? 1 : 0;
        }
        return count > replicas.size() / 2;
    }

    public Request.Builder newRequest() {
        return Request.newBuilder().setTabletId(getId()).setTabletEpoch(getEpoch());
    }

    @Override
    public String toString() {
        return getTableName() + " tablet " + getId();
    }
}
