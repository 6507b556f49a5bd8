package dev.packtable.cluster.metadata;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.packtable.cluster.proto.MetadataCell;
import dev.packtable.cluster.proto.MetadataSnapshotChunk;
import dev.packtable.cluster.proto.SummaryRecord;
import dev.packtable.cluster.runtime.UnknownFields;
import dev.packtable.cluster.storage.Batch;
import java.util.Collections;

/** Turns the chunks of one snapshot, one at a time, into the stored state of a group that has none. Not thread-safe. */
public final class SnapshotDecoder {
    private final StateKeys keys;
    private final SummaryRecord.Builder summary;

    public SnapshotDecoder(long groupId, long snapshotIndex) {
        keys = new StateKeys(groupId);
        summary = SummaryRecord.newBuilder()
                .setAppliedIndex(snapshotIndex)
                .addAllBucketBytes(Collections.nCopies(HashRange.BUCKET_COUNT, 0L));
    }

    /** Returns the position and the history of a snapshot. Throws like {@link #decodeChunk}. */
    public static StateSummary decodeHistory(long snapshotIndex, ByteString firstChunk) {
        MetadataSnapshotChunk chunk = parseChunk(firstChunk);
        return new StateSummary(
                SummaryRecord.newBuilder()
                        .setAppliedIndex(snapshotIndex)
                        .setVersionOffset(chunk.getVersionOffset())
                        .setFollowerCount(chunk.getFollowerCount())
                        .addAllSplits(chunk.getSplitsList())
                        .build(),
                new TermHistory(chunk.getTermStartsList()));
    }

    /**
     * The state is complete once the batches of all chunks are written in the order of the calls.
     *
     * @throws IllegalArgumentException if {@code serialized} is malformed, or has an unknown field
     */
    public Batch decodeChunk(ByteString serialized) {
        MetadataSnapshotChunk chunk = parseChunk(serialized);
        Batch batch = new Batch();
        summary.setHalted(summary.getHalted() || chunk.getHalted())
                .addAllSplits(chunk.getSplitsList())
                .setExpiredVersion(Math.max(summary.getExpiredVersion(), chunk.getExpiredVersion()))
                .setFollowerCount(Math.max(summary.getFollowerCount(), chunk.getFollowerCount()))
                .setVersionOffset(Math.max(summary.getVersionOffset(), chunk.getVersionOffset()));
        if (chunk.getTermStartsCount() > 0) {
            new TermHistory(chunk.getTermStartsList()).putStored(batch, keys);
        }
        chunk.getOutcomesList().forEach(entry -> RecentOutcomes.putStored(batch, keys, entry));
        for (MetadataSnapshotChunk.PartitionCells partition : chunk.getPartitionsList()) {
            UnknownFields.checkAbsent(partition);
            StateKeys.PartitionKeys partitionKeys = keys.ofPartition(partition.getPartition());
            int bucket = partitionKeys.getBucket();
            for (MetadataCell cell : partition.getCellsList()) {
                UnknownFields.checkAbsent(cell);
                partitionKeys.putCell(batch, cell);
                summary.setLastWriteVersion(Math.max(summary.getLastWriteVersion(), cell.getVersion()))
                        .setSizeBytes(summary.getSizeBytes() + MetadataState.getSizeBytes(cell))
                        .setBucketBytes(bucket, summary.getBucketBytes(bucket) + MetadataState.getSizeBytes(cell));
            }
        }
        return batch.put(keys.ofSummary(), summary.build().toByteArray());
    }

    private static MetadataSnapshotChunk parseChunk(ByteString serialized) {
        try {
            MetadataSnapshotChunk chunk = MetadataSnapshotChunk.parseFrom(serialized);
            UnknownFields.checkAbsent(chunk);
            return chunk;
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("the snapshot chunk is malformed", e);
        }
    }
}
