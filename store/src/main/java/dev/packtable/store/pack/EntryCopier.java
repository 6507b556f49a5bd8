package dev.packtable.store.pack;

import static dev.packtable.store.format.DeltaSource.NO_BASE;

import dev.packtable.store.segment.DataChunk;
import java.io.IOException;

/**
 * Copies the entries of one data chunk whose stored payload suits the pack. Not thread-safe. A clone spends its time per
 * object here, so it allocates nothing, and copies the bytes between two changed headers in one piece.
 */
final class EntryCopier {
    private final PackPlan plan;
    private final DataChunk chunk;
    private final PackOutput output;
    private final long[] outputOffsets;

    /** Only the first {@code entryCount} entries of {@code chunk} may be written. */
    EntryCopier(PackPlan plan, DataChunk chunk, int entryCount, PackOutput output) {
        this.plan = plan;
        this.chunk = chunk;
        this.output = output;
        outputOffsets = new long[entryCount];
    }

    /**
     * Copies entries from {@code start} that are whole objects, or deltas that can name their base by offset. Returns the index
     * of the first other entry, or {@code end}.
     */
    int copyEntries(int start, int end) throws IOException {
        byte[] bytes = chunk.getBytes();
        int offset = chunk.getOffset(start);
        int uncopiedOffset = offset;
        long shift = output.getPosition() - offset;
        int entry = start;
        for (; entry < end; entry++) {
            int endOffset = chunk.getOffset(entry + 1);
            if (plan.qualifiesForNewDelta(endOffset - offset)) {
                break;
            }
            long position = offset + shift;
            int localBase = chunk.getLocalBase(entry);
            if (localBase >= 0 || chunk.getBaseNumber(entry) != NO_BASE) {
                long baseOffset =
                        localBase >= 0 ? outputOffsets[localBase] : output.getOffset(chunk.getBaseNumber(entry));
                if (baseOffset == PackOffsets.UNKNOWN || !plan.allowsOffsetDeltas()) {
                    break;
                }
                if (localBase < 0 || baseOffset != chunk.getOffset(localBase) + shift) {
                    output.write(bytes, uncopiedOffset, offset);
                    uncopiedOffset = output.writeOffsetDeltaHeader(bytes, offset, position - baseOffset);
                    shift = output.getPosition() - uncopiedOffset;
                }
            }
            outputOffsets[entry] = position;
            offset = endOffset;
        }
        recordOffsets(start, entry);
        output.write(bytes, uncopiedOffset, offset);
        return entry;
    }

    /** Each entry is a cache miss. In a loop of their own, with no unpredictable branch, the misses overlap. */
    private void recordOffsets(int start, int end) {
        for (int entry = start; entry < end; entry++) {
            output.addEntry(chunk.getNumber(entry), outputOffsets[entry]);
        }
    }

    /** Records that {@code entry} starts at {@code position} of the pack. */
    void addEntry(int entry, long position) {
        outputOffsets[entry] = position;
        output.addEntry(chunk.getNumber(entry), position);
    }

    /** Returns where {@code entry} starts in the pack, or {@link PackOffsets#UNKNOWN} if this copier has not seen it. */
    long getOutputOffset(int entry) {
        return outputOffsets[entry];
    }
}
