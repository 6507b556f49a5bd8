package dev.packtable.store.pack;

import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.EntryHeader;
import dev.packtable.store.format.Payload;
import dev.packtable.store.segment.ChunkSelection;
import dev.packtable.store.segment.DataChunk;
import dev.packtable.store.segment.ObjectInfo;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Turns the selected entries of one data chunk into pack bytes. Not thread-safe.
 *
 * <p>It copies runs of entries, rewrites only the header of a delta whose distance to its base changed, and re-encodes
 * only a delta whose base the client will not have, or a large entry of a thin pack.
 */
final class ChunkSlicer {
    private static final int MAX_EAGER_REENCODED_BYTES = 1 << 20;

    private final PackPlan plan;
    private final ChunkSelection selection;
    private final DataChunk chunk;
    private final WholeObjectEncoder encoder;
    private final List<PackPart> parts;
    private final int[] outputOffsets;
    private int outputOffset;
    private int runStart;
    private int runEnd;
    private int reencodedBytes;

    /** Distances to earlier entries are unknown, because a deferred part of unknown size follows them. */
    private int firstMeasuredEntry;

    private byte @Nullable [] localIndex;

    ChunkSlicer(
            PackPlan plan,
            ChunkSelection selection,
            DataChunk chunk,
            WholeObjectEncoder encoder,
            List<PackPart> parts) {
        this.plan = plan;
        this.selection = selection;
        this.chunk = chunk;
        this.encoder = encoder;
        this.parts = parts;
        outputOffsets = new int[selection.entries().length()];
    }

    void appendParts() {
        BitSet entries = selection.entries();
        for (int start = entries.nextSetBit(0); start >= 0; ) {
            int end = entries.nextClearBit(start);
            while (start < end) {
                start = copyUnchangedEntries(start, end);
                if (start < end) {
                    outputOffsets[start] = outputOffset;
                    appendEntry(start++);
                }
            }
            start = entries.nextSetBit(end);
        }
        flushRun();
        if (reencodedBytes == 0) {
            for (ChunkAddress continuation : selection.chunk().continuations()) {
                parts.add(new PackPart.Deferred(() -> List.of(ByteBuffer.wrap(readChunk(continuation)))));
            }
        }
    }

    /** Copies selected entries from {@code start} until one may need a change, and returns its index or {@code end}. */
    private int copyUnchangedEntries(int start, int end) {
        int firstUsableBase = plan.allowsOffsetDeltas() ? start : end;
        int shift = outputOffset - chunk.getOffset(start);
        int entry = start;
        for (; entry < end && !plan.isWorthNewDelta(chunk.getEntrySize(entry)); entry++) {
            int localBase = chunk.getLocalBase(entry);
            if (localBase >= 0 ? localBase < firstUsableBase : !hasUsableBase(entry)) {
                break;
            }
            outputOffsets[entry] = chunk.getOffset(entry) + shift;
        }
        copyThrough(entry - 1, chunk.getOffset(start));
        return entry;
    }

    private void appendEntry(int entry) {
        if (!isLocalBaseSelected(entry) && !hasUsableBase(entry)) {
            appendReencodedEntry(entry);
            return;
        }
        ByteBuffer delta = plan.isWorthNewDelta(chunk.getEntrySize(entry)) ? findNewDelta(entry) : null;
        if (delta != null && delta.remaining() < chunk.getEntrySize(entry)) {
            appendBytes(delta);
        } else {
            appendStoredPayload(entry);
        }
    }

    private void appendStoredPayload(int entry) {
        int localBase = chunk.getLocalBase(entry);
        if (localBase >= firstMeasuredEntry && plan.allowsOffsetDeltas() && isLocalBaseSelected(entry)) {
            int distance = outputOffset - outputOffsets[localBase];
            if (distance == chunk.getOffset(entry) - chunk.getOffset(localBase)) {
                copyThrough(entry, chunk.getOffset(entry));
            } else {
                replaceHeader(entry, size -> EntryHeader.ofOffsetDelta(size, distance));
            }
        } else if (localBase >= 0) {
            replaceHeader(
                    entry,
                    size -> EntryHeader.ofRefDelta(size, readInfo(localBase).id()));
        } else {
            copyThrough(entry, chunk.getOffset(entry));
        }
    }

    private boolean isLocalBaseSelected(int entry) {
        return chunk.getLocalBase(entry) >= 0 && selection.entries().get(chunk.getLocalBase(entry));
    }

    private boolean hasUsableBase(int entry) {
        int base = chunk.getBaseNumber(entry);
        return base == DeltaSource.NO_BASE || plan.isUsableBase(base, selection.chunk(), entry);
    }

    private void replaceHeader(int entry, IntFunction<EntryHeader> headerForSize) {
        Payload payload = chunk.getPayload(entry);
        appendBytes(headerForSize.apply(payload.inflatedSize()).encode());
        copyThrough(entry, payload.deflated().position());
    }

    private void appendReencodedEntry(int entry) {
        if (reencodedBytes < MAX_EAGER_REENCODED_BYTES) {
            for (ByteBuffer bytes : reencodeEntry(entry)) {
                reencodedBytes += Math.min(bytes.remaining(), MAX_EAGER_REENCODED_BYTES);
                appendBytes(bytes);
            }
        } else {
            flushRun();
            parts.add(new PackPart.Deferred(() -> reencodeEntry(entry)));
            firstMeasuredEntry = entry + 1;
        }
    }

    private List<ByteBuffer> reencodeEntry(int entry) {
        ByteBuffer delta = findNewDelta(entry);
        return delta != null ? List.of(delta) : encoder.encode(selection.chunk(), chunk, entry);
    }

    private @Nullable ByteBuffer findNewDelta(int entry) {
        return plan.isThin() ? new ThinDeltaEncoder(plan).encode(selection.chunk(), entry, readInfo(entry)) : null;
    }

    /** Copies the bytes from offset {@code start} to the end of {@code entry}. */
    private void copyThrough(int entry, int start) {
        if (start != runEnd) {
            flushRun();
            runStart = start;
        }
        runEnd = chunk.getOffset(entry + 1);
        outputOffset += runEnd - start;
    }

    private void appendBytes(ByteBuffer bytes) {
        flushRun();
        parts.add(new PackPart.Loaded(bytes));
        outputOffset += bytes.remaining();
    }

    private void flushRun() {
        if (runEnd > runStart) {
            parts.add(new PackPart.Loaded(ByteBuffer.wrap(chunk.getBytes(), runStart, runEnd - runStart)));
            runStart = runEnd;
        }
    }

    private ObjectInfo readInfo(int entry) {
        if (localIndex == null) {
            localIndex = readChunk(selection.chunk().index());
        }
        return ObjectInfo.parse(localIndex, entry);
    }

    private byte[] readChunk(ChunkAddress address) {
        return plan.getPool().getContext().chunks().read(address);
    }
}
