package dev.packtable.store.chunk;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/**
 * Divides chunks that are read in order into runs. Not thread-safe. The rows of a run are adjacent, so one storage request
 * reads it. The runs are spread over all tablets.
 */
public final class ChunkSequence {
    public static final int MAX_RUN_CHUNK_COUNT = 16;

    private ByteString runPrefix;
    private int chunkCount;

    public ChunkSequence() {
        runPrefix = ByteString.EMPTY;
    }

    /** The first runs of all sequences with an equal {@code localityKey} have one prefix. */
    public ChunkSequence(ByteString localityKey) {
        runPrefix = ChunkRows.getRunPrefix(ChunkRows.computeId(localityKey.asReadOnlyByteBuffer()));
    }

    /** Starts next to the current run of {@code other}. */
    public ChunkSequence(ChunkSequence other) {
        runPrefix = other.runPrefix;
    }

    /** Returns whether the chunks belong to different runs. A chunk from before cluster version 4 belongs to none. */
    public static boolean isRunBoundary(ChunkAddress last, ChunkAddress next) {
        return last instanceof ChunkAddress.Stored lastCell
                && next instanceof ChunkAddress.Stored nextCell
                && ChunkRows.hasChecksum(lastCell.key().row())
                && !nextCell.key()
                        .row()
                        .startsWith(ChunkRows.getRunPrefix(lastCell.key().row()));
    }

    ByteString createRow(ByteBuffer chunk) {
        ByteString id = ChunkRows.computeId(chunk);
        if (runPrefix.isEmpty() || (chunkCount > 0 && chunkCount % MAX_RUN_CHUNK_COUNT == 0)) {
            runPrefix = ChunkRows.getRunPrefix(id);
        }
        chunkCount++;
        return ChunkRows.encode(runPrefix, id, chunk);
    }
}
