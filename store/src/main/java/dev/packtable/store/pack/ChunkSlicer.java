package dev.packtable.store.pack;

import static dev.packtable.store.format.DeltaSource.NO_BASE;

import dev.packtable.store.chunk.ChunkLease;
import dev.packtable.store.format.EntryHeader;
import dev.packtable.store.format.Payload;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.segment.ChunkSelection;
import dev.packtable.store.segment.DataChunk;
import dev.packtable.store.segment.ObjectInfo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the selected entries of one data chunk to a pack. Not thread-safe.
 *
 * <p>It copies runs of entries, rewrites only the header of a delta whose distance to its base is not the stored one, and
 * passes to an {@link EntryReencoder} a delta whose base the client will not have, and a large entry of a thin pack.
 *
 * <p>As from stock git, a base in the pack precedes its deltas, which refer to it by offset if the client allows that.
 * Other clients depend on both: see journal/pack-order.md.
 */
final class ChunkSlicer {
    private final StoreServices services;

    private final PackPlan plan;
    private final ChunkSelection selection;
    private final BitSet entries;
    private final DataChunk chunk;
    private final PackOutput output;
    private final NewDeltaCandidates candidates;
    private final BitSet deferredEntries = new BitSet();
    private final EntryCopier copier;
    private final List<ChunkLease> firstContinuations;
    private byte @Nullable [] localIndex;

    /** {@code firstContinuations} are those that the caller has read ahead, if any. */
    ChunkSlicer(
            StoreServices services,
            PackPlan plan,
            ChunkSelection selection,
            DataChunk chunk,
            List<ChunkLease> firstContinuations,
            PackOutput output) {
        this.services = services;
        this.firstContinuations = firstContinuations;
        this.plan = plan;
        this.selection = selection;
        this.chunk = chunk;
        this.output = output;
        entries = selection.entries();
        candidates = new NewDeltaCandidates(services.runtime(), plan, chunk);
        copier = new EntryCopier(plan, chunk, entries.length(), output);
    }

    /**
     * Writes the entries, except the deltas whose base is still to be written, which it returns. If a read fails outside
     * the payload of an entry that spans chunks, the output ends at an entry boundary.
     */
    ChunkSelection writeEntries(EntryReencoder reencoder) throws IOException {
        output.startChunk(selection.chunk().data(), chunk.getBytes());
        for (int start = entries.nextSetBit(0); start >= 0; start = entries.nextSetBit(start)) {
            int end = entries.nextClearBit(start);
            while (start < end) {
                start = hasContinuations() ? start : copier.copyEntries(start, end);
                if (start < end) {
                    writeEntry(start++, reencoder);
                }
            }
        }
        output.endChunk();
        output.flush();
        return new ChunkSelection(selection.chunk(), deferredEntries);
    }

    private void writeEntry(int entry, EntryReencoder reencoder) throws IOException {
        int base = chunk.getBaseNumber(entry);
        int localBase = chunk.getLocalBase(entry);
        boolean isLocalBaseWritten = localBase >= 0 && copier.getOutputOffset(localBase) != PackOffsets.UNKNOWN;
        if (isLocalBaseWritten || base == NO_BASE || isUsableBase(base)) {
            long baseOffset = isLocalBaseWritten ? copier.getOutputOffset(localBase) : output.getOffset(base);
            if (!tryAddImprovable(entry, reencoder)) {
                writeStoredPayload(entry, baseOffset);
            } else if (isLocalBaseWritten) {
                output.retainOffset(base, baseOffset);
            }
        } else if (plan.isSelected(base) && !output.isWritten(base)) {
            deferredEntries.set(entry);
        } else {
            reencoder.addOrphan(chunk.getNumber(entry), base);
        }
    }

    /** Defers {@code entry} if {@code reencoder} is to try a new delta for it. */
    private boolean tryAddImprovable(int entry, EntryReencoder reencoder) {
        int storedBytes = chunk.getEntrySize(entry) + selection.chunk().getContinuationBytes();
        if (!reencoder.acceptsImprovable()
                || !plan.qualifiesForNewDelta(storedBytes)
                || !candidates.contains(entry, storedBytes, () -> readInfo(entry))) {
            return false;
        }
        boolean isSmallWhole = chunk.getBaseNumber(entry) == NO_BASE && !hasContinuations();
        reencoder.addImprovable(
                chunk.getNumber(entry),
                new EntryReencoder.ImprovableEntry(storedBytes, isSmallWhole, deferredEntries, entry));
        deferredEntries.set(entry);
        return true;
    }

    private boolean isUsableBase(int base) {
        return (plan.allowsOffsetDeltas() ? output.getOffset(base) != PackOffsets.UNKNOWN : output.isWritten(base))
                || plan.getClientBases().contains(base);
    }

    private boolean hasContinuations() {
        return !selection.chunk().continuations().isEmpty();
    }

    private void writeStoredPayload(int entry, long baseOffset) throws IOException {
        if (!hasContinuations()) {
            copyEntry(entry, baseOffset);
            return;
        }
        var continuations =
                ContinuationReader.open(services, plan, chunk.getNumber(entry), selection.chunk(), firstContinuations);
        copyEntry(entry, baseOffset);
        output.announceChunks(selection.chunk().continuations());
        continuations.copyTo(output);
    }

    /** Copies what this chunk holds of {@code entry}, with a header that is valid at the output's position. */
    private void copyEntry(int entry, long baseOffset) throws IOException {
        int localBase = chunk.getLocalBase(entry);
        long distance = computeDistance(baseOffset);
        int start = chunk.getOffset(entry);
        if (distance == 0 && localBase >= 0) {
            Payload payload = chunk.getPayload(entry, selection.chunk().format());
            startEntry(
                    entry,
                    List.of(
                            EntryHeader.ofRefDelta(
                                            payload.inflatedSize(),
                                            readInfo(localBase).id())
                                    .encode(),
                            payload.deflated()));
            return;
        }
        copier.addEntry(entry, output.getPosition());
        output.write(
                chunk.getBytes(),
                distance == 0 ? start : output.writeOffsetDeltaHeader(chunk.getBytes(), start, distance),
                chunk.getOffset(entry + 1));
    }

    /** Returns the distance from a base to the next entry, or 0 if that entry cannot be an offset delta. */
    private long computeDistance(long baseOffset) {
        return baseOffset != PackOffsets.UNKNOWN && plan.allowsOffsetDeltas() ? output.getPosition() - baseOffset : 0;
    }

    /** Writes the leading {@code parts} of an entry. */
    private void startEntry(int entry, List<ByteBuffer> parts) throws IOException {
        copier.addEntry(entry, output.getPosition());
        for (ByteBuffer part : parts) {
            output.write(part);
        }
    }

    private ObjectInfo readInfo(int entry) {
        if (localIndex == null) {
            localIndex = plan.getLoader().readChunk(selection.chunk().index());
        }
        return ObjectInfo.parse(localIndex, entry, selection.chunk().format());
    }
}
