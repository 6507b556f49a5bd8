package dev.packtable.cluster.metadata;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.packtable.cluster.proto.HistoryPosition;
import dev.packtable.cluster.proto.MetadataCell;
import dev.packtable.cluster.proto.MetadataRead;
import dev.packtable.cluster.proto.MetadataReadResult;
import dev.packtable.cluster.proto.MetadataSnapshotChunk;
import dev.packtable.cluster.proto.MetadataWrite;
import dev.packtable.cluster.proto.VersionedRange;
import dev.packtable.cluster.proto.WriteOutcome;
import dev.packtable.cluster.runtime.UnknownFields;
import dev.packtable.table.MetadataTable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * The replicated state of one Raft group: its partitions, and the outcomes of writes that a client may still retry. Not
 * thread-safe. A write's version is its log index plus an offset that only an operator recovery changes.
 *
 * <p>A caller that has seen a position outside this state's history proves that acknowledged writes were lost. The
 * state is then <em>halted</em> until an operator recovers it.
 */
public final class MetadataState {
    static final int MAX_OUTCOME_COUNT = 32_768;
    private static final int SNAPSHOT_CHUNK_BYTES = 1 << 20;
    private static final Partition EMPTY_PARTITION = new Partition();

    private final Map<ByteString, Partition> partitions = new LinkedHashMap<>();
    private final SequencedMap<ByteString, WriteOutcome> outcomes = new LinkedHashMap<>();
    private final TermHistory terms = new TermHistory();
    /** The version of the newest outcome that was dropped although its client might still retry. */
    private long expiredVersion;

    private long versionOffset;
    private long appliedIndex;
    private long lastWriteVersion;
    private long sizeBytes;
    private boolean halted;

    public long getAppliedIndex() {
        return appliedIndex;
    }

    public long getVersion() {
        return versionOffset + appliedIndex;
    }

    /** Returns the version of the last write that changed a cell. A snapshot does not record that of a delete. */
    public long getLastWriteVersion() {
        return lastWriteVersion;
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    public HistoryPosition getPosition() {
        return HistoryPosition.newBuilder()
                .setVersion(getVersion())
                .setTermId(terms.getLastTermId())
                .build();
    }

    public boolean isHalted() {
        return halted;
    }

    /** Returns whether {@code observed} is outside this state's history, and no recovery has accepted that loss. */
    public boolean hasLost(HistoryPosition observed) {
        return hasLostInRecentTerm(observed) || hasLostInOldTerm(observed);
    }

    /** The part of {@link #hasLost} that {@link #apply} omits, since replicas can differ in it. A leader must check it. */
    public boolean hasLostInOldTerm(HistoryPosition observed) {
        return observed.getVersion() > versionOffset && terms.conflictsWithOldTerm(observed);
    }

    private boolean hasLostInRecentTerm(HistoryPosition observed) {
        return observed.getVersion() > versionOffset
                && (observed.getVersion() > getVersion() || !terms.contains(observed));
    }

    public static long getVersionSkip(boolean isLossy) {
        return isLossy ? MetadataTable.VERSIONS_PER_LOSSY_RECOVERY : MetadataTable.VERSIONS_PER_GENERATION;
    }

    /**
     * Raises the version above that of any write that this replica may have missed, so that none is used twice.
     * {@code minVersionOffset} covers the earlier recoveries, of which an empty replica knows nothing.
     */
    public void skipLostVersions(boolean isLossy, long minVersionOffset) {
        versionOffset = Math.max(versionOffset + getVersionSkip(isLossy), minVersionOffset);
        expiredVersion = getVersion();
        halted = false;
    }

    public MetadataReadResult read(MetadataRead read) {
        Partition partition = partitions.getOrDefault(read.getPartition(), EMPTY_PARTITION);
        MetadataReadResult.Builder result =
                MetadataReadResult.newBuilder().setVersion(getVersion()).setTermId(terms.getLastTermId());
        for (MetadataRead.Query query : read.getQueriesList()) {
            result.addMatches(MetadataReadResult.Matches.newBuilder()
                    .addAllCells(partition.findNewer(query.getRange(), query.getLimit())));
        }
        return result.build();
    }

    /** Applies the log entry at {@code index}. A write without an idempotency ID is not deduplicated. */
    public WriteOutcome apply(long index, MetadataWrite write) {
        appliedIndex = index;
        if (write.getTermId() != 0) {
            terms.addTermStart(
                    getPosition().toBuilder().setTermId(write.getTermId()).build());
        }
        halted |= hasLostInRecentTerm(write.getObserved());
        if (halted) {
            return newOutcome(WriteOutcome.Kind.HALTED).build();
        }
        write.getFinishedIdsList().forEach(outcomes::remove);
        if (write.getIdempotencyId().isEmpty()) {
            return execute(write);
        }
        WriteOutcome recorded = outcomes.get(write.getIdempotencyId());
        if (recorded != null) {
            return recorded;
        }
        if (write.getKnownVersion() < expiredVersion) {
            return newOutcome(WriteOutcome.Kind.EXPIRED).build();
        }
        WriteOutcome outcome = execute(write);
        outcomes.put(write.getIdempotencyId(), outcome);
        if (outcomes.size() > MAX_OUTCOME_COUNT) {
            expiredVersion =
                    requireNonNull(outcomes.pollFirstEntry()).getValue().getVersion();
        }
        return outcome;
    }

    private WriteOutcome execute(MetadataWrite write) {
        Partition current = partitions.getOrDefault(write.getPartition(), EMPTY_PARTITION);
        for (int index = 0; index < write.getChecksCount(); index++) {
            if (!isSatisfied(write.getChecks(index), current)) {
                return newOutcome(WriteOutcome.Kind.CONFLICT)
                        .setConditionIndex(index)
                        .build();
            }
        }
        for (MetadataWrite.Change change : write.getChangesList()) {
            lastWriteVersion = getVersion();
            if (change.hasPut()) {
                putCell(write.getPartition(), change.getPut());
            } else if (change.hasPutInOutbox()) {
                putCell(write.getOutboxPartition(), change.getPutInOutbox());
            } else {
                updatePartition(write.getPartition(), partition -> partition.delete(change.getDelete()));
            }
        }
        return newOutcome(WriteOutcome.Kind.APPLIED).build();
    }

    private void putCell(ByteString partitionName, MetadataCell cell) {
        updatePartition(partitionName, partition -> partition.put(cell.getKey(), cell.getValue(), getVersion()));
    }

    private boolean isSatisfied(MetadataWrite.Check check, Partition partition) {
        if (check.hasSameGeneration()) {
            return MetadataTable.getGeneration(check.getSameGeneration()) == MetadataTable.getGeneration(getVersion());
        }
        return check.hasVersionEquals()
                ? partition.getVersion(check.getVersionEquals().getKey())
                        == check.getVersionEquals().getVersion()
                : partition.findNewer(check.getNoneNewer(), 1).isEmpty();
    }

    private void updatePartition(ByteString name, Consumer<Partition> update) {
        Partition partition = partitions.computeIfAbsent(name, _ -> new Partition());
        sizeBytes -= partition.getSizeBytes();
        update.accept(partition);
        sizeBytes += partition.getSizeBytes();
        if (partition.isEmpty()) {
            partitions.remove(name);
        }
    }

    private WriteOutcome.Builder newOutcome(WriteOutcome.Kind kind) {
        return WriteOutcome.newBuilder().setKind(kind).setVersion(getVersion()).setTermId(terms.getLastTermId());
    }

    /** Returns at least one serialized {@link MetadataSnapshotChunk}. */
    public List<ByteString> takeSnapshot() {
        List<ByteString> chunks = new ArrayList<>();
        MetadataSnapshotChunk.Builder chunk = MetadataSnapshotChunk.newBuilder()
                .setExpiredVersion(expiredVersion)
                .setVersionOffset(versionOffset)
                .addAllTermStarts(terms.getTermStarts())
                .setHalted(halted);
        outcomes.forEach(
                (id, outcome) -> chunk.addOutcomesBuilder().setIdempotencyId(id).setOutcome(outcome));
        int chunkBytes = 0;
        for (Map.Entry<ByteString, Partition> partition : partitions.entrySet()) {
            var cells = chunk.addPartitionsBuilder().setPartition(partition.getKey());
            for (MetadataCell cell :
                    partition.getValue().findNewer(VersionedRange.getDefaultInstance(), Integer.MAX_VALUE)) {
                if (chunkBytes >= SNAPSHOT_CHUNK_BYTES) {
                    chunks.add(chunk.build().toByteString());
                    cells = chunk.clear().addPartitionsBuilder().setPartition(partition.getKey());
                    chunkBytes = 0;
                }
                cells.addCells(cell);
                chunkBytes += cell.getSerializedSize();
            }
        }
        chunks.add(chunk.build().toByteString());
        return chunks;
    }

    public static MetadataState restore(long index, List<ByteString> chunks) throws InvalidProtocolBufferException {
        MetadataState state = new MetadataState();
        state.appliedIndex = index;
        for (ByteString serialized : chunks) {
            MetadataSnapshotChunk chunk = MetadataSnapshotChunk.parseFrom(serialized);
            UnknownFields.checkAbsent(chunk);
            chunk.getTermStartsList().forEach(state.terms::addTermStart);
            state.halted |= chunk.getHalted();
            state.expiredVersion = Math.max(state.expiredVersion, chunk.getExpiredVersion());
            state.versionOffset = Math.max(state.versionOffset, chunk.getVersionOffset());
            chunk.getOutcomesList().forEach(entry -> state.outcomes.put(entry.getIdempotencyId(), entry.getOutcome()));
            for (MetadataSnapshotChunk.PartitionCells cells : chunk.getPartitionsList()) {
                UnknownFields.checkAbsent(cells);
                for (MetadataCell cell : cells.getCellsList()) {
                    UnknownFields.checkAbsent(cell);
                    state.lastWriteVersion = Math.max(state.lastWriteVersion, cell.getVersion());
                }
                state.updatePartition(
                        cells.getPartition(),
                        partition -> cells.getCellsList()
                                .forEach(cell -> partition.put(cell.getKey(), cell.getValue(), cell.getVersion())));
            }
        }
        return state;
    }
}
