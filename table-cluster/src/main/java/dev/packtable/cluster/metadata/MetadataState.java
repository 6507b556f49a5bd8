package dev.packtable.cluster.metadata;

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
import dev.packtable.table.MetadataTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one Raft group: its partitions, and the outcomes of writes that a client may still retry. Not
 * thread-safe, and any call may block on the store. A write's version is its log index plus an offset that only an operator
 * recovery changes.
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

    private final StateKeys keys;
    private final SummaryRecord.Builder summary;
    private final TermHistory terms;
    private final RecentOutcomes outcomes;
    private final PartitionCache partitions;
    private final long maxReadBytes;
    private boolean termsChanged;
    private long changedBytes;

    /** Opens the group's last checkpoint in {@code store}, or an empty state if the store has no key of the group. */
    public MetadataState(StoreReader store, long groupId, CacheBudget budget) {
        keys = new StateKeys(groupId);
        maxReadBytes = budget.getMaxReadBytes();
        summary = readSummary(store, keys).toBuilder();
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
        return summary.getVersionOffset() + summary.getAppliedIndex();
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
        if (partition == null) {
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
        return MetadataReadResult.newBuilder().setVersion(getVersion()).setTermId(terms.getLastTermId());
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
        write.getFinishedIdsList().forEach(outcomes::remove);
        if (write.getIdempotencyId().isEmpty()) {
            return execute(write);
        }
        WriteOutcome recorded = outcomes.findOutcome(write.getIdempotencyId());
        if (recorded != null) {
            return recorded;
        }
        if (write.getKnownVersion() < summary.getExpiredVersion()) {
            return newOutcome(WriteOutcome.Kind.EXPIRED).build();
        }
        WriteOutcome outcome = execute(write);
        long droppedVersion = outcomes.add(write.getIdempotencyId(), outcome);
        if (droppedVersion != 0) {
            summary.setExpiredVersion(droppedVersion);
        }
        return outcome;
    }

    private WriteOutcome execute(MetadataWrite write) {
        WriteOutcome outcome = partitions.usePartition(write.getPartition(), partition -> execute(write, partition));
        if (outcome.getKind() == WriteOutcome.Kind.APPLIED
                && !write.getOutboxPartition().equals(write.getPartition())) {
            for (MetadataWrite.Change change : write.getChangesList()) {
                if (change.hasPutInOutbox()) {
                    partitions.usePartition(write.getOutboxPartition(), outbox -> {
                        putCell(outbox, change.getPutInOutbox());
                        return Done.DONE;
                    });
                }
            }
        }
        return outcome;
    }

    /** Omits the changes to an outbox that is another partition. */
    private WriteOutcome execute(MetadataWrite write, Partition partition) {
        for (int index = 0; index < write.getChecksCount(); index++) {
            if (!isSatisfied(write.getChecks(index), partition)) {
                return newOutcome(WriteOutcome.Kind.CONFLICT)
                        .setConditionIndex(index)
                        .build();
            }
        }
        for (MetadataWrite.Change change : write.getChangesList()) {
            summary.setLastWriteVersion(getVersion());
            if (change.hasPut()) {
                putCell(partition, change.getPut());
            } else if (change.hasDelete()) {
                partition.delete(change.getDelete(), getVersion(), this::recordDeletion);
            } else if (write.getOutboxPartition().equals(write.getPartition())) {
                putCell(partition, change.getPutInOutbox());
            }
        }
        return newOutcome(WriteOutcome.Kind.APPLIED).build();
    }

    private boolean isSatisfied(MetadataWrite.Check check, Partition partition) {
        if (check.hasSameGeneration()) {
            return MetadataTable.getGeneration(check.getSameGeneration()) == MetadataTable.getGeneration(getVersion());
        }
        if (check.hasVersionEquals()) {
            MetadataCell cell = partition.findCell(check.getVersionEquals().getKey());
            return (cell == null ? 0 : cell.getVersion())
                    == check.getVersionEquals().getVersion();
        }
        return partition.findNewer(check.getNoneNewer(), 1).isEmpty();
    }

    private void putCell(Partition partition, MetadataCell cell) {
        MetadataCell replaced =
                partition.put(cell.toBuilder().setVersion(getVersion()).build());
        summary.setSizeBytes(
                summary.getSizeBytes() + getSizeBytes(cell) - (replaced == null ? 0 : getSizeBytes(replaced)));
        changedBytes += CHANGE_OVERHEAD_BYTES + getSizeBytes(cell);
    }

    private void recordDeletion(MetadataCell cell) {
        summary.setSizeBytes(summary.getSizeBytes() - getSizeBytes(cell));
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
        Batch batch = new Batch().put(keys.ofSummary(), summary.build().toByteArray());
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
