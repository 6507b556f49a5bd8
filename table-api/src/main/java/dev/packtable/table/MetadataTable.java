package dev.packtable.table;

import com.google.protobuf.ByteString;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;

/**
 * Small mutable cells, with linearizable reads and conditional multi-cell writes within one partition.
 *
 * <p>Each applied write has a positive version, higher than every version that an earlier read or write of the
 * partition returned. Versions are not consecutive. A cell carries the version of the write that last put it.
 */
public interface MetadataTable {
    /** The most bytes of keys and values in one write. A larger write is an {@link IllegalArgumentException}. */
    int MAX_WRITE_BYTES = 1 << 20;

    /** When an operator recovers a partition from a replica that may lack writes, its versions skip at least this far. */
    long VERSIONS_PER_GENERATION = 1L << 40;

    /** The skip after a recovery that is not known to be lossless. */
    long VERSIONS_PER_LOSSY_RECOVERY = 64 * VERSIONS_PER_GENERATION;

    /** Returns whether a lossy recovery before {@code readVersion} may have undone a change or deletion of {@code cell}. */
    static boolean mayBeReverted(VersionedCell cell, long readVersion) {
        return cell.version() / VERSIONS_PER_LOSSY_RECOVERY < readVersion / VERSIONS_PER_LOSSY_RECOVERY;
    }

    /** Returns a number that differs for two versions if acknowledged writes may have been lost between them. */
    static long getGeneration(long version) {
        return version / VERSIONS_PER_GENERATION;
    }

    /**
     * Answers all {@code queries} at one instant between the call and its return.
     *
     * @throws UnavailableException if the partition has no quorum by the deadline
     */
    ReadResult read(ByteString partition, List<RangeQuery> queries);

    /**
     * Applies {@code mutations} atomically, in order and at most once, if all {@code conditions} hold.
     *
     * @throws UnavailableException if the write was not applied and never will be
     * @throws UnknownOutcomeException if the write may have been applied, or may be applied later
     */
    WriteResult write(ByteString partition, List<Condition> conditions, List<Mutation> mutations);

    /**
     * Like {@link #write}, but if that write is applied, each of {@code followers} is evaluated after it, in order and at the same
     * instant. Each has its own version and sees the earlier ones. {@link #MAX_WRITE_BYTES} limits all together, and no follower may have a {@link Mutation.Increment}. Needs {@link
     * ClusterVersion#V4}.
     *
     * @return the result of the first write, and if that was applied, those of {@code followers}
     */
    List<WriteResult> writeBatch(
            ByteString partition, List<Condition> conditions, List<Mutation> mutations, List<BatchedWrite> followers);

    /**
     * Returns the cluster version, which never decreases and may be a few seconds old. A caller may write a format only
     * if this is at least the version that introduced it. It must read every format that it knows, whatever this is.
     *
     * @throws UnavailableException if no storage node has ever answered
     */
    default int getClusterVersion() {
        return VersionRange.SUPPORTED.max();
    }

    /** Returns whether {@link #getClusterVersion} allows the caller to write the formats of {@code version}. */
    default boolean isEnabled(ClusterVersion version) {
        return version.isEnabledAt(getClusterVersion());
    }

    /**
     * Returns the number of tablets. Each has one {@link Outbox}. From {@link ClusterVersion#V4}, a split adds a tablet with an
     * empty outbox, and moves partitions to it, whose versions continue. The result may be a few seconds old, but counts each
     * tablet that was split from another before this object read that other one's outbox.
     *
     * @throws UnavailableException if no storage node has ever answered
     */
    default int getTabletCount() {
        return 1;
    }

    /** Returns the index of the tablet that has {@code partition}. It may be a few seconds early or late for a split. */
    default int getTabletIndex(ByteString partition) {
        return 0;
    }

    /**
     * Returns whether every replica of {@code partition} is known to have the write that put a cell with {@code version},
     * unless an earlier recovery has lost it. No later recovery loses that write.
     */
    default boolean isOnAllReplicas(ByteString partition, long version) {
        return true;
    }

    /**
     * Asks the storage nodes for their time. The result is {@linkplain StorageTime#ofUnconfirmed unconfirmed} if only a minority answers, as
     * after a tablet recovery. Needs {@link ClusterVersion#V4}.
     *
     * @throws UnavailableException if none answers by the deadline
     */
    default StorageTime readTime() {
        return StorageTime.ofExact(InstantSource.system().millis());
    }

    /** Like {@link #readTime}, but extrapolates a recent result if there is one. It must not decide a deletion. */
    default StorageTime estimateTime() {
        return readTime();
    }

    /** Reads one cell. */
    default Optional<VersionedCell> readCell(ByteString partition, ByteString key) {
        return read(partition, List.of(RangeQuery.ofKey(key))).findFirst(0);
    }
}
