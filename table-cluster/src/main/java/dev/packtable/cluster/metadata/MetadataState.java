package dev.packtable.cluster.metadata;

import dev.packtable.cluster.proto.GroupSplit;
import dev.packtable.cluster.proto.HistoryPosition;
import dev.packtable.cluster.proto.MetadataCell;
import dev.packtable.cluster.proto.MetadataRead;
import dev.packtable.cluster.proto.MetadataReadResult;
import dev.packtable.cluster.proto.MetadataWrite;
import dev.packtable.cluster.proto.SummaryRecord;
import dev.packtable.cluster.proto.WriteOutcome;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.runtime.UnknownFields;
import dev.packtable.cluster.storage.Batch;
import dev.packtable.cluster.storage.StorageException;
import dev.packtable.cluster.storage.StoreReader;
import dev.packtable.table.Counters;
import dev.packtable.table.MetadataTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one Raft group: its partitions, and the outcomes of writes that a client may still retry. Not
 * thread-safe, and any call may block on the store. A write's version is the sum of its log index, the number of earlier
 * followers in batches, and an offset that only an operator recovery changes.
 *
 * <p>The store holds the state of the last <em>checkpoint</em>. Later changes are only on the heap, and in the Raft log from
 * which a restart applies them again.
 *
 * <p>A caller that has seen a position outside this state's history proves that acknowledged writes were lost. The
 * state is then <em>halted</em> until an operator recovers it.
 */
public final class MetadataState {
    /** What a changed cell costs a checkpoint besides its key and value. */
    private static final int CHANGE_OVERHEAD_BYTES = 64;

    private static final int NO_CONFLICT = -1;

    private final long groupId;
    private final StateKeys keys;
    private final SummaryRecord.Builder summary;
    private final TermHistory terms;
    private final RecentOutcomes outcomes;
    private final PartitionCache partitions;
    private final long maxReadBytes;
    private final long[] bucketBytes = new long[HashRange.BUCKET_COUNT];
    private final List<ChildState> newChildren = new ArrayList<>();
    private HashRange range;
    private boolean termsChanged;
    private long changedBytes;

    /** Opens the group's last checkpoint in {@code store}, or an empty state if the store has no key of the group. */
    public MetadataState(StoreReader store, long groupId, CacheBudget budget) {
        this.groupId = groupId;
        keys = new StateKeys(groupId);
        maxReadBytes = budget.getMaxReadBytes();
        summary = readSummary(store, keys).toBuilder();
        range = StateSummary.computeRange(groupId, summary);
        for (int bucket = 0; bucket < summary.getBucketBytesCount(); bucket++) {
            bucketBytes[bucket] = summary.getBucketBytes(bucket);
        }
        summary.clearBucketBytes();
        terms = TermHistory.readStored(store, keys);
        outcomes = new RecentOutcomes(store, keys, getVersion());
        partitions = new PartitionCache(store, keys, budget, getVersion());
    }

    static SummaryRecord readSummary(StoreReader store, StateKeys keys) {
        byte[] stored = store.get(keys.ofSummary());
        SummaryRecord record =
                StorageException.parseOrThrow(SummaryRecord.parser(), stored == null ? new byte[0] : stored);
        UnknownFields.checkAbsent(record);
        return record;
    }

    public StateSummary getSummary() {
        return new StateSummary(summary.build(), terms);
    }

    private long getVersion() {
        return StateSummary.computeVersion(summary);
    }

    /** Returns an upper bound on the size of the cells that the next checkpoint writes or deletes. */
    public long getChangedBytes() {
        return changedBytes;
    }

    public static long getVersionSkip(boolean isLossy) {
        return isLossy ? MetadataTable.VERSIONS_PER_LOSSY_RECOVERY : MetadataTable.VERSIONS_PER_GENERATION;
    }

    /**
     * Raises the version above that of any write that this replica may have missed, so that none is used twice.
     * {@code minVersionOffset} covers the earlier recoveries, of which an empty replica knows nothing.
     */
    public void skipLostVersions(boolean isLossy, long minVersionOffset) {
        summary.setVersionOffset(Math.max(summary.getVersionOffset() + getVersionSkip(isLossy), minVersionOffset));
        summary.setExpiredVersion(getVersion()).setHalted(false);
    }

    /** Throws {@link ReadTooLargeException} if a query would load twice the capacity of the cache. */
    public MetadataReadResult read(MetadataRead read) {
        if (!range.contains(read.getPartition())) {
            return newReadResult().build();
        }
        return partitions.usePartition(read.getPartition(), partition -> {
            MetadataReadResult.Builder result = newReadResult();
            for (MetadataRead.Query query : read.getQueriesList()) {
                result.addMatches(MetadataReadResult.Matches.newBuilder()
                        .addAllCells(partition.findNewer(query.getRange(), query.getLimit(), maxReadBytes)));
            }
            return result.build();
        });
    }

    /** Like {@link #read}, but never blocks. Returns null if it would need the store, or has over {@code maxCellCount} matches. */
    public @Nullable MetadataReadResult tryReadCached(MetadataRead read, int maxCellCount) {
        Partition partition = partitions.findCached(read.getPartition());
        if (partition == null || !range.contains(read.getPartition())) {
            return null;
        }
        MetadataReadResult.Builder result = newReadResult();
        int remainingCount = maxCellCount;
        for (MetadataRead.Query query : read.getQueriesList()) {
            List<MetadataCell> cells =
                    partition.findNewerIfLoaded(query.getRange(), Math.min(query.getLimit(), remainingCount + 1));
            if (cells == null || cells.size() > remainingCount) {
                return null;
            }
            remainingCount -= cells.size();
            result.addMatches(MetadataReadResult.Matches.newBuilder().addAllCells(cells));
        }
        return result.build();
    }

    private MetadataReadResult.Builder newReadResult() {
        return MetadataReadResult.newBuilder()
                .setVersion(getVersion())
                .setDepth(range.depth())
                .setTermId(terms.getLastTermId());
    }

    /** Applies the log entry at {@code index}. A write without an idempotency ID is not deduplicated. */
    public WriteOutcome apply(long index, MetadataWrite write) {
        summary.setAppliedIndex(index);
        if (write.getTermId() != 0) {
            terms.addTermStart(HistoryPosition.newBuilder()
                    .setVersion(getVersion())
                    .setTermId(write.getTermId())
                    .build());
            termsChanged = true;
        }
        if (summary.getHalted() || getSummary().hasLostInRecentTerm(write.getObserved())) {
            summary.setHalted(true);
            return newOutcome(WriteOutcome.Kind.HALTED).build();
        }
        if (write.getSplit().getDepth() == range.depth() + 1) {
            applySplit(write.getSplit().toBuilder().setLogIndex(index).build());
        }
        write.getFinishedIdsList().forEach(outcomes::remove);
        if (write.getIdempotencyId().isEmpty()) {
            return range.contains(write.getPartition()) ? execute(write) : createMovedOutcome();
        }
        WriteOutcome recorded = outcomes.findOutcome(write.getIdempotencyId());
        if (recorded != null) {
            return recorded;
        }
        if (write.getKnownVersion() < summary.getExpiredVersion()) {
            return newOutcome(WriteOutcome.Kind.EXPIRED).build();
        }
        if (!range.contains(write.getPartition())) {
            return createMovedOutcome();
        }
        WriteOutcome outcome = execute(write);
        long droppedVersion = outcomes.add(write.getIdempotencyId(), outcome);
        if (droppedVersion != 0) {
            summary.setExpiredVersion(droppedVersion);
        }
        return outcome;
    }

    private WriteOutcome createMovedOutcome() {
        return newOutcome(WriteOutcome.Kind.MOVED).setDepth(range.depth()).build();
    }

    /**
     * The child continues from this version and history. The outcomes stay here, since a client retries a write in this group
     * until it is told that the partition has moved.
     */
    private void applySplit(GroupSplit split) {
        range = new HashRange(groupId, split.getDepth());
        SummaryRecord.Builder child =
                summary.clone().clearSplits().clearExpiredVersion().clearSizeBytes();
        for (int bucket = 0; bucket < bucketBytes.length; bucket++) {
            long movedBytes = range.containsSuffix(bucket) ? 0 : bucketBytes[bucket];
            bucketBytes[bucket] -= movedBytes;
            child.addBucketBytes(movedBytes).setSizeBytes(child.getSizeBytes() + movedBytes);
        }
        summary.addSplits(split).setSizeBytes(summary.getSizeBytes() - child.getSizeBytes());
        StateKeys childKeys = new StateKeys(range.getChildId(split.getDepth()));
        Batch checkpoint = new Batch().put(childKeys.ofSummary(), child.build().toByteArray());
        terms.putStored(checkpoint, childKeys);
        newChildren.add(new ChildState(split, checkpoint));
    }

    /** Applies the splits up to {@code depth} that the log lacks, at {@code index}. Their children have no voters. */
    public void forceSplits(long index, int depth) {
        summary.setAppliedIndex(index);
        while (range.depth() < depth) {
            applySplit(GroupSplit.newBuilder()
                    .setDepth(range.depth() + 1)
                    .setLogIndex(index)
                    .build());
        }
    }

    /** Returns the results of the splits since the last call. */
    public List<ChildState> takeChildren() {
        List<ChildState> children = List.copyOf(newChildren);
        newChildren.clear();
        return children;
    }

    private WriteOutcome execute(MetadataWrite write) {
        // The cache lends one partition at a time, so the cells of another outbox are put afterward.
        List<MetadataCell> outboxCells = new ArrayList<>();
        WriteOutcome outcome = partitions.usePartition(
                write.getPartition(),
                partition -> execute(
                        write,
                        partition,
                        write.getOutboxPartition().equals(write.getPartition())
                                ? cell -> putCell(partition, cell)
                                : outboxCells::add));
        if (!outboxCells.isEmpty()) {
            partitions.usePartition(write.getOutboxPartition(), outbox -> {
                outboxCells.forEach(cell -> putCell(outbox, cell));
                return Done.DONE;
            });
        }
        return outcome;
    }

    private WriteOutcome execute(MetadataWrite write, Partition partition, Consumer<MetadataCell> outbox) {
        int conflictIndex = findConflict(write.getChecksList(), partition);
        if (conflictIndex != NO_CONFLICT) {
            return newOutcome(WriteOutcome.Kind.CONFLICT)
                    .setConditionIndex(conflictIndex)
                    .build();
        }
        WriteOutcome.Builder outcome = newOutcome(WriteOutcome.Kind.APPLIED);
        applyChanges(write.getChangesList(), partition, outbox).ifPresent(outcome::setCounterValue);

        for (MetadataWrite.Follower follower : write.getFollowersList()) {
            summary.setFollowerCount(summary.getFollowerCount() + 1);
            conflictIndex = findConflict(follower.getChecksList(), partition);
            outcome.addFollowerConflicts(conflictIndex);
            var _ = applyChanges(
                    conflictIndex == NO_CONFLICT ? follower.getChangesList() : follower.getConflictChangesList(),
                    partition,
                    outbox);
        }
        return outcome.setVersion(getVersion()).build();
    }

    /** Returns the result of the last increment among {@code changes}. */
    private OptionalLong applyChanges(
            List<MetadataWrite.Change> changes, Partition partition, Consumer<MetadataCell> outbox) {
        OptionalLong counterValue = OptionalLong.empty();
        for (MetadataWrite.Change change : changes) {
            summary.setLastWriteVersion(getVersion());
            if (change.hasPut()) {
                putCell(partition, addVersion(change.getPut().toBuilder()));
            } else if (change.hasDelete()) {
                partition.delete(change.getDelete(), getVersion(), cell -> recordDeletion(partition, cell));
            } else if (change.hasIncrement()) {
                counterValue = OptionalLong.of(incrementCounter(partition, change.getIncrement()));
            } else {
                outbox.accept(addVersion(change.getPutInOutbox().toBuilder()));
            }
        }
        return counterValue;
    }

    private long incrementCounter(Partition partition, MetadataWrite.Counter increment) {
        MetadataCell cell = partition.findCell(increment.getKey());
        long value = (cell == null ? 0 : Counters.decodeValue(cell.getValue())) + increment.getNumber();
        putCell(
                partition,
                addVersion(MetadataCell.newBuilder().setKey(increment.getKey()).setValue(Counters.encodeValue(value))));
        return value;
    }

    private MetadataCell addVersion(MetadataCell.Builder cell) {
        return cell.setVersion(getVersion()).build();
    }

    /** Returns the index of the first check that fails, or {@link #NO_CONFLICT}. */
    private int findConflict(List<MetadataWrite.Check> checks, Partition partition) {
        for (int index = 0; index < checks.size(); index++) {
            if (!isSatisfied(checks.get(index), partition)) {
                return index;
            }
        }
        return NO_CONFLICT;
    }

    private boolean isSatisfied(MetadataWrite.Check check, Partition partition) {
        if (check.hasSameGeneration()) {
            return MetadataTable.getGeneration(check.getSameGeneration()) == MetadataTable.getGeneration(getVersion());
        }
        if (check.hasCounterAtMost()) {
            MetadataCell cell = partition.findCell(check.getCounterAtMost().getKey());
            return cell != null
                    && Counters.isAtMost(
                            cell.getValue(),
                            cell.getVersion(),
                            getVersion(),
                            check.getCounterAtMost().getNumber());
        }
        if (check.hasVersionEquals()) {
            MetadataCell cell = partition.findCell(check.getVersionEquals().getKey());
            return (cell == null ? 0 : cell.getVersion())
                    == check.getVersionEquals().getVersion();
        }
        return partition.findNewer(check.getNoneNewer(), 1).isEmpty();
    }

    private void putCell(Partition partition, MetadataCell cell) {
        MetadataCell replaced = partition.put(cell);
        addSizeBytes(partition, getSizeBytes(cell) - (replaced == null ? 0 : getSizeBytes(replaced)));
        changedBytes += CHANGE_OVERHEAD_BYTES + getSizeBytes(cell);
    }

    private void addSizeBytes(Partition partition, int deltaBytes) {
        summary.setSizeBytes(summary.getSizeBytes() + deltaBytes);
        bucketBytes[partition.getBucket()] += deltaBytes;
    }

    private void recordDeletion(Partition partition, MetadataCell cell) {
        addSizeBytes(partition, -getSizeBytes(cell));
        changedBytes += CHANGE_OVERHEAD_BYTES + cell.getKey().size();
    }

    static int getSizeBytes(MetadataCell cell) {
        return cell.getKey().size() + cell.getValue().size();
    }

    private WriteOutcome.Builder newOutcome(WriteOutcome.Kind kind) {
        return WriteOutcome.newBuilder().setKind(kind).setVersion(getVersion()).setTermId(terms.getLastTermId());
    }

    /**
     * Returns the changes since the previous checkpoint, with the applied index. The caller must write these batches in
     * order, and call {@link #releaseChanges} with the current version once this one is durable.
     */
    public Batch createCheckpoint() {
        SummaryRecord.Builder stored = summary.clone();
        Arrays.stream(bucketBytes).forEach(stored::addBucketBytes);
        Batch batch = new Batch().put(keys.ofSummary(), stored.build().toByteArray());
        if (termsChanged) {
            terms.putStored(batch, keys);
        }
        outcomes.writeChanges(batch, getVersion());
        partitions.writeChanges(batch, getVersion());
        termsChanged = false;
        changedBytes = 0;
        return batch;
    }

    /** Allows the changes up to {@code durableVersion} to leave the heap. */
    public void releaseChanges(long durableVersion) {
        partitions.releaseChanges(durableVersion);
    }

    /** Returns this state's share of the cache. */
    public void close() {
        partitions.close();
    }
}
