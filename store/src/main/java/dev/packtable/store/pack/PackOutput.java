package dev.packtable.store.pack;

import static java.util.Objects.requireNonNull;

import dev.packtable.store.ObjectFormat;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.format.EntryHeader;
import dev.packtable.store.format.PackHeader;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The destination of a pack's entries. It knows which objects it has received, and at which offsets. Not thread-safe. */
final class PackOutput {
    private static final int MAX_BUFFER_BYTES = 32 << 10;

    private final OutputStream output;

    /** Joins headers and short payloads, since each write to {@link #output} passes through a hash and a lock. */
    private final ByteBuffer buffer;

    private final ObjectFormat format;

    private final List<PackOffsets> offsetsOfEarlierPlans = new ArrayList<>();

    /** The offsets of bases that {@link #offsets} need not expect. */
    private final Int2LongMap retainedOffsets = new Int2LongOpenHashMap(0);

    private final @Nullable PackRecorder recorder;

    /** The chunk of the last {@link #startChunk}, and the array that holds it. Both are null without a recorder. */
    private @Nullable ChunkAddress sourceAddress;

    private byte @Nullable [] sourceBytes;
    private PackOffsets offsets;
    private long position = PackHeader.BYTES;
    private boolean isAtEntryBoundary = true;

    PackOutput(OutputStream output, PackPlan plan) {
        this.output = output;
        recorder = output instanceof PackRecorder stream ? stream : null;
        format = plan.getLoader().getObjectFormat();
        buffer = ByteBuffer.allocate(Math.clamp(plan.getEstimatedBytes(), EntryHeader.MAX_BYTES, MAX_BUFFER_BYTES));
        offsets = plan.createOffsets();
    }

    /** Continues with {@code plan}, whose objects must be those of {@link #listUnwritten}. */
    void replacePlan(PackPlan plan) {
        offsetsOfEarlierPlans.add(offsets);
        offsets = plan.createOffsets();
    }

    /** Returns the offset of the next byte in the pack. */
    long getPosition() {
        return position;
    }

    /** Returns false if a failed read or write has left an entry incomplete. */
    boolean isAtEntryBoundary() {
        return isAtEntryBoundary;
    }

    void setAtEntryBoundary(boolean isAtEntryBoundary) {
        this.isAtEntryBoundary = isAtEntryBoundary;
    }

    /** Until {@link #endChunk}, a {@link PackRecorder} learns that writes from {@code bytes} are copies of {@code address}. */
    void startChunk(ChunkAddress address, byte[] bytes) {
        if (recorder != null) {
            sourceAddress = address;
            sourceBytes = bytes;
        }
    }

    void endChunk() {
        sourceBytes = null;
    }

    /** Tells a {@link PackRecorder} that the next bytes are all of {@code chunks}. */
    void announceChunks(List<ChunkAddress> chunks) {
        if (recorder != null) {
            long chunkPosition = position;
            for (ChunkAddress chunk : chunks) {
                recorder.recordCopy(chunkPosition, chunk, 0, chunk.size());
                chunkPosition += chunk.size();
            }
        }
    }

    void addEntry(int number, long offset) {
        offsets.addEntry(number, offset);
    }

    /** Records that {@code number} starts at the current position, and may be the base of any later entry. */
    void addBaseEntry(int number) {
        addEntry(number, position);
        retainOffset(number, position);
    }

    /** Makes {@link #getOffset} return {@code offset} for the written entry {@code number}. */
    void retainOffset(int number, long offset) {
        if (getOffset(number) == PackOffsets.UNKNOWN) {
            retainedOffsets.put(number, offset);
        }
    }

    boolean isWritten(int number) {
        return findOffsets(number).isWritten(number);
    }

    /** Returns the offset of a written base, or {@link PackOffsets#UNKNOWN}. */
    long getOffset(int number) {
        long offset = findOffsets(number).getOffset(number);
        return offset != PackOffsets.UNKNOWN ? offset : retainedOffsets.getOrDefault(number, PackOffsets.UNKNOWN);
    }

    RoaringBitmap listUnwritten() {
        return offsets.listUnwritten();
    }

    /** Writes the remaining bytes of {@code bytes} without changing its position. */
    void write(ByteBuffer bytes) throws IOException {
        if (bytes.hasArray()) {
            write(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.arrayOffset() + bytes.limit());
            return;
        }
        for (int start = bytes.position(); start < bytes.limit(); ) {
            flush();
            int count = Math.min(bytes.limit() - start, buffer.capacity());
            buffer.put(bytes.slice(start, count));
            position += count;
            start += count;
        }
    }

    /** Writes {@code bytes} from index {@code start} to {@code end}. */
    @SuppressWarnings("ReferenceEquality") // Only the chunk's own array has its offsets.
    void write(byte[] bytes, int start, int end) throws IOException {
        int length = end - start;
        if (bytes == sourceBytes) {
            requireNonNull(recorder).recordCopy(position, requireNonNull(sourceAddress), start, length);
        }
        if (length > buffer.remaining()) {
            flush();
        }
        if (length > buffer.remaining()) {
            writeThrough(bytes, start, length);
        } else {
            buffer.put(bytes, start, length);
        }
        position += length;
    }

    /** See {@link EntryHeader#rewriteAsOffsetDelta}. */
    int writeOffsetDeltaHeader(byte[] stored, int offset, long baseDistance) throws IOException {
        if (buffer.remaining() < EntryHeader.MAX_BYTES) {
            flush();
        }
        int start = buffer.position();
        int payloadOffset = EntryHeader.rewriteAsOffsetDelta(stored, offset, baseDistance, format, buffer);
        position += buffer.position() - start;
        return payloadOffset;
    }

    /** Passes the buffered bytes to the stream, without flushing that. */
    void flush() throws IOException {
        if (buffer.position() > 0) {
            writeThrough(buffer.array(), 0, buffer.position());
            buffer.clear();
        }
    }

    private void writeThrough(byte[] bytes, int offset, int length) throws IOException {
        boolean wasAtEntryBoundary = isAtEntryBoundary;
        isAtEntryBoundary = false;
        output.write(bytes, offset, length);
        isAtEntryBoundary = wasAtEntryBoundary;
    }

    private PackOffsets findOffsets(int number) {
        for (int i = 0; i < offsetsOfEarlierPlans.size(); i++) {
            if (offsetsOfEarlierPlans.get(i).isWritten(number)) {
                return offsetsOfEarlierPlans.get(i);
            }
        }
        return offsets;
    }
}
