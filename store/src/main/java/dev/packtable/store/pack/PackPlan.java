package dev.packtable.store.pack;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.segment.ChunkSelection;
import dev.packtable.store.segment.DataChunkAddress;
import dev.packtable.store.segment.ObjectLocation;
import dev.packtable.store.support.Codecs;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.roaringbitmap.RoaringBitmap;

/**
 * Everything that determines the bytes of a pack. Immutable.
 *
 * <p>A pack has two sections. The young one is a small share of its bytes, from the newest segments, which compaction
 * replaces within seconds. The stable one is the rest.
 */
final class PackPlan {
    private static final int PACK_BYTES_PER_YOUNG_BYTE = 8;
    private static final int STABLE_BYTES_PER_UNCOMPRESSED_BYTE = 10;
    private static final long MIN_STABLE_BYTES_TO_SKIP_COMPRESSION = 2 << 20;
    private static final int MIN_BYTES_FOR_NEW_DELTA = 2 << 10;
    private static final int PACK_BYTES_PER_NEW_DELTA_BYTE = 1024;

    private final Pool pool;
    private final RoaringBitmap selected;
    private final ClientBases clientBases;
    private final boolean useOffsetDeltas;
    private final List<ChunkSelection> youngSelections = new ArrayList<>();
    private final List<ChunkSelection> stableSelections = new ArrayList<>();
    private final List<SegmentEntry> stableSegments = new ArrayList<>();
    private final IdentityHashMap<DataChunkAddress, Integer> thinChunkPositions = new IdentityHashMap<>();
    private final long estimatedBytes;
    private final long minBytesForNewDelta;

    PackPlan(Pool pool, RoaringBitmap selected, ClientBases clientBases, boolean useOffsetDeltas) {
        this.pool = pool;
        this.selected = selected;
        this.clientBases = clientBases;
        this.useOffsetDeltas = useOffsetDeltas;
        SequencedMap<SegmentEntry, List<ChunkSelection>> selections = pool.selectEntriesBySegment(selected);
        estimatedBytes = selections.values().stream()
                .mapToLong(ChunkSelection::estimateTotalBytes)
                .sum();
        minBytesForNewDelta = isThin()
                ? Math.max(MIN_BYTES_FOR_NEW_DELTA, estimatedBytes / PACK_BYTES_PER_NEW_DELTA_BYTE)
                : Long.MAX_VALUE;
        if (isThin()) {
            selections.forEach(this::addStableSegment);
            stableSelections.forEach(selection -> thinChunkPositions.put(selection.chunk(), thinChunkPositions.size()));
        } else {
            // A slow clone can outlast the grace period, so it starts with the segments that are dropped soonest.
            splitIntoSections(selections.reversed());
        }
    }

    Pool getPool() {
        return pool;
    }

    int getObjectCount() {
        return selected.getCardinality();
    }

    long getEstimatedBytes() {
        return estimatedBytes;
    }

    List<ChunkSelection> getYoungSelections() {
        return youngSelections;
    }

    List<ChunkSelection> getStableSelections() {
        return stableSelections;
    }

    /**
     * Returns the size up to which a young object is not compressed if it is re-encoded. Few other requests reuse such an
     * entry, and compressing a byte costs far more than sending it. Even if every young object had this size, they would
     * add only a tenth to the pack.
     */
    long computeMaxUncompressedBytes() {
        long stableBytes = ChunkSelection.estimateTotalBytes(stableSelections);
        int youngObjectCount = youngSelections.stream()
                .mapToInt(selection -> selection.entries().cardinality())
                .sum();
        return stableBytes < MIN_STABLE_BYTES_TO_SKIP_COMPRESSION
                ? 0
                : stableBytes / STABLE_BYTES_PER_UNCOMPRESSED_BYTE / Math.max(1, youngObjectCount);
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
    boolean isWorthNewDelta(int sizeBytes) {
        return sizeBytes >= minBytesForNewDelta;
    }

    /** Returns whether {@code entry} of the chunk at {@code address} can be sent as a delta against {@code base}. */
    boolean isUsableBase(int base, DataChunkAddress address, int entry) {
        if (!selected.contains(base)) {
            return clientBases.contains(base);
        }
        // To complete a thin pack, git appends its own copy of a base that it has not met yet, and fails when it then
        // meets it.
        return !isThin() || isSentBefore(pool.locate(base), address, entry);
    }

    ClientBases getClientBases() {
        return clientBases;
    }

    /** Returns a digest that is equal for two plans only if their packs are, given a digest of the young section. */
    ByteString computeFingerprint(byte[] youngDigest) {
        MessageDigest digest = Codecs.createDigest("SHA-256");
        digest.update(youngDigest);
        digest.update((byte) (useOffsetDeltas ? 1 : 0));
        digest.update(Codecs.encodeBitmap(selected).asReadOnlyByteBuffer());
        clientBases.addToFingerprint(digest);
        stableSegments.forEach(segment -> digest.update(segment.getOwner().asReadOnlyByteBuffer()));
        return ByteString.copyFrom(digest.digest());
    }

    private void splitIntoSections(SequencedMap<SegmentEntry, List<ChunkSelection>> newestFirst) {
        long newerBytes = 0;
        for (var segment : newestFirst.entrySet()) {
            newerBytes += ChunkSelection.estimateTotalBytes(segment.getValue());
            if (newerBytes * PACK_BYTES_PER_YOUNG_BYTE <= estimatedBytes) {
                youngSelections.addAll(segment.getValue());
            } else {
                addStableSegment(segment.getKey(), ReadOrder.groupByKey(segment.getValue()));
            }
        }
    }

    private void addStableSegment(SegmentEntry segment, List<ChunkSelection> selections) {
        stableSegments.add(segment);
        stableSelections.addAll(selections);
    }

    private boolean isSentBefore(ObjectLocation base, DataChunkAddress address, int entry) {
        int chunkDistance = getThinPosition(address) - getThinPosition(base.chunk());
        return chunkDistance > 0 || (chunkDistance == 0 && base.entry() < entry);
    }

    private int getThinPosition(DataChunkAddress address) {
        return requireNonNull(thinChunkPositions.get(address));
    }
}
