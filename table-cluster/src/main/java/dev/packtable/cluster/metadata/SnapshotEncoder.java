package dev.packtable.cluster.metadata;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.proto.MetadataSnapshotChunk;
import dev.packtable.cluster.proto.SummaryRecord;
import dev.packtable.cluster.storage.StoreReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Turns a checkpoint into serialized {@link MetadataSnapshotChunk}s. A receiver needs their count first, and requests them
 * in any order, so one pass finds their boundaries. The heap holds one key per chunk. Once that pass has ended, it is thread-safe.
 */
public final class SnapshotEncoder {
    private final StoreReader checkpoint;
    private final long groupId;
    private final StateKeys keys;
    private final int chunkBytes;
    private final List<byte[]> chunkStarts = new ArrayList<>();

    /** {@code checkpoint} must not change. */
    public SnapshotEncoder(StoreReader checkpoint, long groupId, int chunkBytes) {
        this.checkpoint = checkpoint;
        this.groupId = groupId;
        this.keys = new StateKeys(groupId);
        this.chunkBytes = chunkBytes;
        chunkStarts.add(keys.ofFirstCell());
    }

    /** Reads the cells of the last known chunk, and returns whether another one follows. Must be called until it returns false. */
    public boolean findNextChunk() {
        int knownCount = chunkStarts.size();
        AtomicLong sizeBytes = new AtomicLong();
        checkpoint.scan(chunkStarts.getLast(), readCellsEnd(), (key, value) -> {
            boolean isFull = sizeBytes.getAndAdd(key.length + value.length) >= chunkBytes;
            if (isFull) {
                chunkStarts.add(key);
            }
            return !isFull;
        });
        return chunkStarts.size() > knownCount;
    }

    private byte[] readCellsEnd() {
        return keys.ofCellsEnd(StateSummary.computeRange(groupId, MetadataState.readSummary(checkpoint, keys))
                .depth());
    }

    /** Returns at least 1. */
    public int getChunkCount() {
        return chunkStarts.size();
    }

    public ByteString encodeChunk(int chunkIndex) {
        MetadataSnapshotChunk.Builder chunk = MetadataSnapshotChunk.newBuilder();
        if (chunkIndex == 0) {
            SummaryRecord summary = MetadataState.readSummary(checkpoint, keys);
            chunk.setExpiredVersion(summary.getExpiredVersion())
                    .setVersionOffset(summary.getVersionOffset())
                    .setFollowerCount(summary.getFollowerCount())
                    .setHalted(summary.getHalted())
                    .addAllSplits(summary.getSplitsList())
                    .addAllTermStarts(TermHistory.readStored(checkpoint, keys).getTermStarts())
                    .addAllOutcomes(RecentOutcomes.readStored(checkpoint, keys));
        }
        byte[] end = chunkIndex + 1 < chunkStarts.size() ? chunkStarts.get(chunkIndex + 1) : readCellsEnd();
        checkpoint.scan(chunkStarts.get(chunkIndex), end, (key, value) -> {
            ByteString name = StateKeys.decodePartitionName(key);
            int lastIndex = chunk.getPartitionsCount() - 1;
            MetadataSnapshotChunk.PartitionCells.Builder partition = lastIndex >= 0
                            && chunk.getPartitionsBuilder(lastIndex)
                                    .getPartition()
                                    .equals(name)
                    ? chunk.getPartitionsBuilder(lastIndex)
                    : chunk.addPartitionsBuilder().setPartition(name);
            partition.addCells(StateKeys.decodeCell(StateKeys.decodeCellKey(key), value));
            return true;
        });
        return chunk.build().toByteString();
    }
}
