package dev.packtable.store.pack;

import static dev.packtable.store.format.DeltaSource.NO_BASE;

import dev.packtable.store.chunk.ChunkLease;
import dev.packtable.store.format.EntryHeader;
import dev.packtable.store.format.Payload;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.segment.ChunkSelection;
import dev.packtable.store.segment.DataChunk;
import dev.packtable.store.segment.ObjectInfo;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the selected entries of one data chunk to a pack. Not thread-safe.
 *
 * <p>It copies runs of entries, rewrites only the header of a delta whose distance to its base is not the stored one, and
 * re-encodes only a delta whose base the client will not have, or a large entry of a thin pack.
 *
 * <p>As from stock git, a base in the pack precedes its deltas, which refer to it by offset if the client allows that.
 * Other clients depend on both: see journal/pack-order.md.
 */
final class ChunkSlicer {
    /** Without a size limit, many responses would compute deltas that save less than they cost. */
    private static final int MIN_BYTES_FOR_SIBLING_DELTA = 16 << 10;

    private final StoreServices services;

    private final PackPlan plan;
    private final ChunkSelection selection;
    private final BitSet entries;
    private final DataChunk chunk;
    private final PackOutput output;
    private final NewDeltaCandidates candidates;
    private final BitSet deferredEntries = new BitSet();
    private final Int2ObjectMap<List<ByteBuffer>> preencodedEntries = new Int2ObjectOpenHashMap<>();

    /** By number of an omitted base, the first selected entry that is a delta against it. */
    private final Int2IntMap firstEntriesByOmittedBase = new Int2IntOpenHashMap(0);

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
     * Re-encodes entries that will be sent whole, until they have {@code targetBytes}, and returns their size. Does not access
     * the output, so it can run early.
     */
    long preencodeEntries(long targetBytes) {
        long encodedBytes = 0;
        for (int entry = entries.nextSetBit(0);
                entry >= 0 && encodedBytes < targetBytes;
                entry = entries.nextSetBit(entry + 1)) {
            if (isBaseOmitted(entry)
                    && findSiblingBase(entry) == NO_BASE
                    && !(plan.isThin()
                            && plan.qualifiesForNewDelta(readInfo(entry).size()))) {
                List<ByteBuffer> parts = encodeWholeObject(entry);
                preencodedEntries.put(entry, parts);
                encodedBytes += parts.stream().mapToLong(ByteBuffer::remaining).sum();
            }
        }
        return encodedBytes;
    }

    /**
     * Writes the entries, except the deltas whose base is still to be written, which it returns. If a read fails outside
     * the payload of an entry that spans chunks, the output ends at an entry boundary.
     */
    ChunkSelection writeEntries() throws IOException {
        for (int start = entries.nextSetBit(0); start >= 0; start = entries.nextSetBit(start)) {
            int end = entries.nextClearBit(start);
            while (start < end) {
                start = hasContinuations() ? start : copier.copyEntries(start, end);
                if (start < end) {
                    writeEntry(start++);
                }
            }
        }
        output.flush();
        return new ChunkSelection(selection.chunk(), deferredEntries);
    }

    private boolean isBaseOmitted(int entry) {
        int localBase = chunk.getLocalBase(entry);
        if (localBase >= 0 && entries.get(localBase)) {
            return false;
        }
        int base = chunk.getBaseNumber(entry);
        return base != NO_BASE
                && !plan.isSelected(base)
                && !plan.getClientBases().contains(base);
    }

    /**
     * Returns an earlier entry with the same omitted base as the large object {@code entry}, or {@code NO_BASE}. Such siblings
     * are similar, so only the first need be sent whole.
     */
    private int findSiblingBase(int entry) {
        int first = firstEntriesByOmittedBase.mergeInt(chunk.getBaseNumber(entry), entry, Math::min);
        return first < entry && readInfo(entry).size() >= MIN_BYTES_FOR_SIBLING_DELTA ? first : NO_BASE;
    }

    private void writeEntry(int entry) throws IOException {
        int base = chunk.getBaseNumber(entry);
        int localBase = chunk.getLocalBase(entry);
        boolean isLocalBaseWritten = localBase >= 0 && copier.getOutputOffset(localBase) != PackOffsets.UNKNOWN;
        if (isLocalBaseWritten || base == NO_BASE || isUsableBase(base)) {
            int storedBytes = chunk.getEntrySize(entry) + selection.chunk().getContinuationBytes();
            if (!plan.qualifiesForNewDelta(storedBytes)
                    || !isNewDeltaCandidate(entry)
                    || !tryWriteNewDelta(entry, storedBytes)) {
                writeStoredPayload(
                        entry, isLocalBaseWritten ? copier.getOutputOffset(localBase) : output.getOffset(base));
            }
        } else if (plan.isSelected(base) && !output.isWritten(base)) {
            deferredEntries.set(entry);
        } else {
            int sibling = isBaseOmitted(entry) ? findSiblingBase(entry) : NO_BASE;
            if (!(plan.isThin() && tryWriteNewDelta(entry, Integer.MAX_VALUE))
                    && !(sibling != NO_BASE && tryWriteSiblingDelta(entry, sibling))) {
                writeWholeObject(entry);
            }
        }
    }

    private boolean isNewDeltaCandidate(int entry) {
        return candidates.contains(entry, readInfo(entry));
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
        continuations.copyTo(output);
    }

    /** Copies what this chunk holds of {@code entry}, with a header that is valid at the output's position. */
    private void copyEntry(int entry, long baseOffset) throws IOException {
        int localBase = chunk.getLocalBase(entry);
        long distance = computeDistance(baseOffset);
        int start = chunk.getOffset(entry);
        if (distance == 0 && localBase >= 0) {
            Payload payload = chunk.getPayload(entry);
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

    /** Writes a new delta if there is one of under {@code limitBytes}. */
    private boolean tryWriteNewDelta(int entry, int limitBytes) throws IOException {
        ThinDeltaEncoder.Delta delta = new ThinDeltaEncoder(services, plan).encode(readInfo(entry), this::isUsableBase);
        if (delta == null || delta.entry().getSizeBytes() >= limitBytes) {
            return false;
        }
        writeNewDelta(entry, delta.entry(), output.getOffset(delta.baseNumber()));
        return true;
    }

    private boolean tryWriteSiblingDelta(int entry, int sibling) throws IOException {
        ThinDeltaEncoder.Delta delta =
                new ThinDeltaEncoder(services, plan).encodeAgainst(chunk.getNumber(entry), chunk.getNumber(sibling));
        if (delta == null) {
            return false;
        }
        writeNewDelta(entry, delta.entry(), copier.getOutputOffset(sibling));
        return true;
    }

    private void writeNewDelta(int entry, EncodedEntry refDelta, long baseOffset) throws IOException {
        long distance = computeDistance(baseOffset);
        startEntry(
                entry,
                distance > 0
                        ? List.of(
                                EntryHeader.ofOffsetDelta(refDelta.inflatedSize(), distance)
                                        .encode(),
                                refDelta.getPayload().deflated())
                        : refDelta.listParts());
    }

    private void writeWholeObject(int entry) throws IOException {
        List<ByteBuffer> parts = preencodedEntries.remove(entry);
        startEntry(entry, parts != null ? parts : encodeWholeObject(entry));
    }

    private List<ByteBuffer> encodeWholeObject(int entry) {
        return plan.createEncoder(selection.chunk()).encode(selection.chunk(), chunk, entry);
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
        return ObjectInfo.parse(localIndex, entry);
    }
}
