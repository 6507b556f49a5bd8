package dev.packtable.store.pack;

import com.google.protobuf.ByteString;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.segment.ChunkSelection;
import dev.packtable.store.segment.DataChunkAddress;
import dev.packtable.store.support.Codecs;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.roaringbitmap.RoaringBitmap;

/**
 * Everything that determines the bytes of a pack. Immutable.
 *
 * <p>Entries are sent in stored order, the oldest segment first. That keeps delta chains together in the client's pack,
 * and puts nearly every base before its deltas. {@link SectionWriter} defers the exceptions.
 */
final class PackPlan {
    private static final int PACK_BYTES_PER_RECENT_BYTE = 8;
    private static final int PACK_BYTES_PER_UNCOMPRESSED_BYTE = 10;
    private static final long MIN_PACK_BYTES_TO_SKIP_COMPRESSION = 2 << 20;
    private static final int MIN_BYTES_FOR_NEW_DELTA = 2 << 10;
    private static final int PACK_BYTES_PER_NEW_DELTA_BYTE = 1024;

    private final StoreServices services;

    private final ObjectLoader loader;
    private final PoolRefresher refresher;
    private final RoaringBitmap selected;
    private final ClientBases clientBases;
    private final boolean useOffsetDeltas;
    private final SequencedMap<SegmentEntry, List<ChunkSelection>> selections;

    /** The chunks of the newest segments, which are a small share of the pack. */
    private final Set<DataChunkAddress> recentChunks = Collections.newSetFromMap(new IdentityHashMap<>());

    private final long maxUncompressedBytes;
    private final long estimatedBytes;
    private final long minBytesForNewDelta;
    private final ReadStrategy readStrategy;

    PackPlan(
            StoreServices services,
            ObjectLoader loader,
            RoaringBitmap selected,
            ClientBases clientBases,
            boolean useOffsetDeltas) {
        this.services = services;
        this.loader = loader;
        refresher = new PoolRefresher(services.runtime(), loader);
        this.selected = selected;
        this.clientBases = clientBases;
        this.useOffsetDeltas = useOffsetDeltas;
        selections = loader.selectEntriesBySegment(selected);
        estimatedBytes = selections.values().stream()
                .mapToLong(ChunkSelection::estimateTotalBytes)
                .sum();
        readStrategy = ReadStrategy.select(estimatedBytes, services.caches(), services.runtime());
        minBytesForNewDelta = isThin()
                ? Math.max(MIN_BYTES_FOR_NEW_DELTA, estimatedBytes / PACK_BYTES_PER_NEW_DELTA_BYTE)
                : Long.MAX_VALUE;
        List<ChunkSelection> recentSelections = listRecentSelections();
        recentSelections.forEach(selection -> recentChunks.add(selection.chunk()));
        maxUncompressedBytes = computeMaxUncompressedBytes(recentSelections);
    }

    /** Returns the plan for {@code subset} of the selected objects in {@code current}, a later state of the pool. */
    PackPlan planSubset(ObjectLoader current, RoaringBitmap subset) {
        return new PackPlan(services, current, subset, clientBases.forSubset(current, subset), useOffsetDeltas);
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

    ReadStrategy getReadStrategy() {
        return readStrategy;
    }

    List<ChunkSelection> listSelections() {
        return selections.values().stream().flatMap(List::stream).toList();
    }

    PackOffsets createOffsets() {
        return new PackOffsets(
                selected,
                new CrossChunkBases(services.runtime(), services.chunks(), loader)
                        .findAmong(selected, selections.keySet()));
    }

    WholeObjectEncoder createEncoder(DataChunkAddress chunk) {
        return new WholeObjectEncoder(services, loader, recentChunks.contains(chunk) ? maxUncompressedBytes : 0);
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
        digest.update(Codecs.encodeBitmap(selected).asReadOnlyByteBuffer());
        clientBases.addToFingerprint(digest);
        selections
                .keySet()
                .forEach(segment -> digest.update(segment.getWriteId().asReadOnlyByteBuffer()));
        return ByteString.copyFrom(digest.digest());
    }

    private List<ChunkSelection> listRecentSelections() {
        List<ChunkSelection> recentSelections = new ArrayList<>();
        long recentBytes = 0;
        for (List<ChunkSelection> segment : selections.sequencedValues().reversed()) {
            recentBytes += ChunkSelection.estimateTotalBytes(segment);
            if (recentBytes * PACK_BYTES_PER_RECENT_BYTE > estimatedBytes) {
                break;
            }
            recentSelections.addAll(segment);
        }
        return recentSelections;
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
