package dev.packtable.store.pack;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.segment.ChunkSelection;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.store.support.Codecs;
import java.security.MessageDigest;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.zip.Deflater;
import org.roaringbitmap.RoaringBitmap;

/**
 * Everything that determines the bytes of a pack. Immutable.
 *
 * <p>Entries are sent in stored order, the oldest segment first. That keeps delta chains together in the client's pack,
 * and puts nearly every base before its deltas. {@link SectionWriter} defers the exceptions. A snapshot sends the partly selected
 * chunks of a segment after its other ones.
 */
final class PackPlan {
    private static final int PACK_BYTES_PER_RECENT_BYTE = 8;
    private static final int PACK_BYTES_PER_UNCOMPRESSED_BYTE = 10;
    private static final long MIN_PACK_BYTES_TO_SKIP_COMPRESSION = 2 << 20;

    /** Source code takes a fifth more bytes at level 1 than at git's level 6, and a twentieth more at this one. */
    private static final int COMPRESSION_LEVEL = 4;

    private static final int MIN_WORKING_BYTES = 256 << 10;
    private static final int MIN_BYTES_FOR_NEW_DELTA = 2 << 10;
    private static final int PACK_BYTES_PER_NEW_DELTA_BYTE = 1024;
    private static final int PACK_BYTES_PER_IMPROVABLE_WHOLE_BYTE = 16_384;

    /** A larger pack does not keep the offset of every entry, so its whole entries are not bases of new deltas. */
    private static final int MAX_SEARCHED_OBJECT_COUNT = 500_000;

    /** How much of a history a pack has, which decides how many of its stored deltas lack their base. */
    enum Shape {
        /** All that the wants reach and the haves do not. Nearly every stored delta can be copied. */
        HISTORY,
        /** The tree of one commit, so no entry is another version of the same path. */
        SNAPSHOT,
        /** Any other shallow or filtered selection. */
        EXCERPT
    }

    private final StoreServices services;

    private final ObjectLoader loader;
    private final PoolRefresher refresher;
    private final RoaringBitmap selected;
    private final ClientBases clientBases;
    private final Shape shape;
    private final boolean useOffsetDeltas;
    private final SequencedMap<SegmentEntry, List<ChunkSelection>> selections;

    /** The newest segments, which are a small share of the pack. */
    private final Set<SegmentEntry> recentSegments;

    private final long maxUncompressedBytes;
    private final long estimatedBytes;
    private final long minBytesForNewDelta;
    private final ReadStrategy readStrategy;
    private final long minBytesToReplaceDelta;

    PackPlan(
            StoreServices services,
            ObjectLoader loader,
            RoaringBitmap selected,
            ClientBases clientBases,
            Shape shape,
            boolean useOffsetDeltas) {
        this.services = services;
        this.loader = loader;
        refresher = new PoolRefresher(services.runtime(), loader);
        this.selected = selected;
        // The bases were found in the request's older state.
        this.clientBases = loader.isSuccessor() ? clientBases.retainLive(loader) : clientBases;
        this.shape = shape;
        this.useOffsetDeltas = useOffsetDeltas;
        selections = loader.selectEntriesBySegment(selected);
        if (shape == Shape.SNAPSHOT) {
            selections.replaceAll((_, chunks) -> sortCompleteChunksFirst(chunks));
        }
        estimatedBytes = selections.values().stream()
                .mapToLong(ChunkSelection::estimateTotalBytes)
                .sum();
        readStrategy = ReadStrategy.select(estimatedBytes, shape, services.caches(), services.runtime());
        minBytesToReplaceDelta = Math.max(MIN_BYTES_FOR_NEW_DELTA, estimatedBytes / PACK_BYTES_PER_NEW_DELTA_BYTE);
        minBytesForNewDelta = computeMinBytesForNewDelta();
        recentSegments = findRecentSegments();
        maxUncompressedBytes = computeMaxUncompressedBytes(recentSegments.stream()
                .flatMap(segment -> requireNonNull(selections.get(segment)).stream())
                .toList());
    }

    /** Returns the plan for {@code subset} of the selected objects in {@code current}, a later state of the pool. */
    PackPlan planSubset(ObjectLoader current, RoaringBitmap subset) {
        return new PackPlan(services, current, subset, clientBases, shape, useOffsetDeltas);
    }

    ObjectLoader getLoader() {
        return loader;
    }

    PoolRefresher getRefresher() {
        return refresher;
    }

    int getObjectCount() {
        return selected.getCardinality();
    }

    long getEstimatedBytes() {
        return estimatedBytes;
    }

    /** Bounds what re-encoding holds at once. Admission control goes by the estimated size, and admits many small packs. */
    long getWorkingBytes() {
        return Math.max(MIN_WORKING_BYTES, estimatedBytes);
    }

    ReadStrategy getReadStrategy() {
        return readStrategy;
    }

    List<ChunkSelection> listSelections() {
        return selections.values().stream().flatMap(List::stream).toList();
    }

    SequencedMap<SegmentEntry, List<ChunkSelection>> getSelectionsBySegment() {
        return selections;
    }

    PackOffsets createOffsets() {
        return new PackOffsets(
                selected,
                (shape != Shape.HISTORY && hasSeveralVersions())
                                || (isThin()
                                        && !services.runtime()
                                                .exceeds(Threshold.UNFILTERED_THIN_OFFSET_COUNT, getObjectCount()))
                        ? selected
                        : new CrossChunkBases(services.runtime(), services.chunks(), loader)
                                .findAmong(selected, selections.keySet()));
    }

    /** Returns the zlib level for {@code object}, which is stored as a delta and sent whole. */
    int selectCompressionLevel(ObjectInfo object) {
        return object.size() <= maxUncompressedBytes
                        && recentSegments.contains(loader.getSegmentOrThrow(object.number()))
                ? Deflater.NO_COMPRESSION
                : COMPRESSION_LEVEL;
    }

    Shape getShape() {
        return shape;
    }

    boolean isThin() {
        return !clientBases.isEmpty();
    }

    boolean allowsOffsetDeltas() {
        return useOffsetDeltas;
    }

    /**
     * Returns whether to try a new delta for an object that otherwise takes {@code sizeBytes}. Computing one is far slower
     * than copying an entry, so it is done only for the objects that are a noticeable share of a thin pack.
     */
    boolean qualifiesForNewDelta(int sizeBytes) {
        return sizeBytes >= minBytesForNewDelta;
    }

    /** A stored delta is usually as good as a new one, unless it is large because its base is old. */
    boolean qualifiesForReplacement(int deltaBytes) {
        return deltaBytes >= minBytesToReplaceDelta;
    }

    /** Returns whether the entries that are copied whole may be the bases of new deltas, if their offsets are known. */
    boolean hasSeveralVersions() {
        return shape != Shape.SNAPSHOT
                && !(shape == Shape.HISTORY && isThin())
                && getObjectCount() <= MAX_SEARCHED_OBJECT_COUNT;
    }

    boolean isSelected(int number) {
        return selected.contains(number);
    }

    ClientBases getClientBases() {
        return clientBases;
    }

    /** Returns a digest that is equal for two plans only if their packs are. */
    ByteString computeFingerprint() {
        MessageDigest digest = Codecs.createDigest("SHA-256");

        digest.update((byte) (useOffsetDeltas ? 1 : 0));
        digest.update(shape.name().getBytes(US_ASCII));
        digest.update(Codecs.encodeBitmap(selected).asReadOnlyByteBuffer());
        clientBases.addToFingerprint(digest);
        selections
                .keySet()
                .forEach(segment -> digest.update(segment.getWriteId().asReadOnlyByteBuffer()));
        return ByteString.copyFrom(digest.digest());
    }

    /** Most pushes change files near those that earlier ones have changed, and so keep the pack's first {@link PackPrefix}. */
    private static List<ChunkSelection> sortCompleteChunksFirst(List<ChunkSelection> chunks) {
        return chunks.stream()
                .sorted(Comparator.comparing(chunk -> !chunk.isComplete()))
                .toList();
    }

    private long computeMinBytesForNewDelta() {
        if (!isThin()) {
            return Long.MAX_VALUE;
        }
        return Math.max(
                shape == Shape.HISTORY ? MIN_BYTES_FOR_NEW_DELTA : DeltaBaseSelector.MIN_OBJECT_BYTES,
                estimatedBytes / PACK_BYTES_PER_IMPROVABLE_WHOLE_BYTE);
    }

    private Set<SegmentEntry> findRecentSegments() {
        Set<SegmentEntry> segments = new HashSet<>();
        long recentBytes = 0;
        for (var segment : selections.reversed().entrySet()) {
            recentBytes += ChunkSelection.estimateTotalBytes(segment.getValue());
            if (recentBytes * PACK_BYTES_PER_RECENT_BYTE > estimatedBytes) {
                break;
            }
            segments.add(segment.getKey());
        }
        return segments;
    }

    /**
     * Returns the size up to which a recent object is not compressed if it is re-encoded. Few other requests reuse such an
     * entry, and compressing a byte costs far more than sending it. Even if every recent object had this size, they would
     * add only a tenth to the pack.
     */
    private long computeMaxUncompressedBytes(List<ChunkSelection> recentSelections) {
        long olderBytes = estimatedBytes - ChunkSelection.estimateTotalBytes(recentSelections);
        int recentObjectCount = recentSelections.stream()
                .mapToInt(selection -> selection.entries().cardinality())
                .sum();
        return olderBytes < MIN_PACK_BYTES_TO_SKIP_COMPRESSION || isThin()
                ? 0
                : olderBytes / PACK_BYTES_PER_UNCOMPRESSED_BYTE / Math.max(1, recentObjectCount);
    }
}
