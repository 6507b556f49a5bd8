package dev.packtable.cluster.metadata;

import com.google.protobuf.ByteString;
import dev.packtable.table.Outbox;
import java.util.zip.CRC32C;

/**
 * The partitions of one Raft group. A partition's hash selects one of the initial groups, its <em>root</em>, and the rest of the
 * hash is its <em>suffix</em>. A group has those partitions of its root whose lowest {@code depth} suffix bits equal its own. A
 * split moves those with the next bit set to a child. A group's ID encodes its root and its suffix.
 */
public record HashRange(long groupId, int depth) {
    /** The number of roots of a real cluster. It is part of the stored format. */
    public static final int ROOT_COUNT = 24;

    public static final int MAX_DEPTH = 6;

    /** The number of ranges into which a root can be split. */
    public static final int BUCKET_COUNT = 1 << MAX_DEPTH;

    /** Far above the IDs of content tablets, which count up. */
    private static final long IDS_PER_SUFFIX = 1_000_000;

    /** Returns the range that the group has until its own first split. */
    public static HashRange ofNewGroup(long groupId) {
        return new HashRange(groupId, Integer.SIZE - Integer.numberOfLeadingZeros(getSuffix(groupId)));
    }

    /** Returns the ID of the group that linear hashing creates at {@code index}. */
    public static long getGroupId(int index, int rootCount) {
        return 1 + index % rootCount + IDS_PER_SUFFIX * (index / rootCount);
    }

    /** The inverse of {@link #getGroupId}. */
    public static int getIndex(long groupId, int rootCount) {
        return getRootId(groupId) - 1 + rootCount * getSuffix(groupId);
    }

    public static int getRootId(long groupId) {
        return (int) (groupId % IDS_PER_SUFFIX);
    }

    public static int getSuffix(long groupId) {
        return (int) (groupId / IDS_PER_SUFFIX);
    }

    /** {@code childId} must not be a root. */
    public static long getParentId(long childId) {
        return childId - IDS_PER_SUFFIX * Integer.highestOneBit(getSuffix(childId));
    }

    public static long computeHash(ByteString partition) {
        CRC32C hash = new CRC32C();
        hash.update(partition.toByteArray());
        return hash.getValue();
    }

    /** {@code partition} must belong to this group's root. An outbox stays in its group whatever its name's hash is. */
    int computeSuffix(ByteString partition) {
        return Outbox.isOutbox(partition) ? getSuffix(groupId) : (int) (computeHash(partition) / ROOT_COUNT);
    }

    /** {@code partition} must belong to this group's root, and not be the outbox of another group. */
    public boolean contains(ByteString partition) {
        return depth == 0 || containsSuffix(computeSuffix(partition));
    }

    boolean containsSuffix(int suffix) {
        return suffix % (1 << depth) == getSuffix(groupId);
    }

    public boolean overlaps(HashRange other) {
        return getRootId(groupId) == getRootId(other.groupId)
                && (containsSuffix(getSuffix(other.groupId)) || other.containsSuffix(getSuffix(groupId)));
    }

    /** Returns the ID of the child that the split to {@code childDepth} creates. */
    public long getChildId(int childDepth) {
        return groupId + (IDS_PER_SUFFIX << (childDepth - 1));
    }

    /** Returns the ID of the child that has taken {@code partition}, which this range must not contain. */
    public long getChildId(ByteString partition) {
        return getChildId(1 + Integer.numberOfTrailingZeros(computeSuffix(partition) ^ getSuffix(groupId)));
    }
}
