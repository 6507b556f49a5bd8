package dev.packtable.store.pack;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.segment.ChunkSelection;
import dev.packtable.store.segment.DataChunk;
import dev.packtable.store.segment.DataChunkAddress;
import dev.packtable.store.segment.ObjectLocation;
import dev.packtable.store.support.Codecs;
import java.security.MessageDigest;
import java.util.IdentityHashMap;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Everything that determines the bytes of a pack. Immutable. */
final class PackPlan {
    private final Pool pool;
    private final RoaringBitmap selected;
    private final RoaringBitmap clientBases;
    private final boolean useOffsetDeltas;
    private final List<ChunkSelection> selections;
    private final IdentityHashMap<DataChunkAddress, Integer> chunkPositions = new IdentityHashMap<>();

    /** Plans a pack of {@code selected}. {@code clientBases} are not sent, but may be delta bases. */
    PackPlan(Pool pool, RoaringBitmap selected, RoaringBitmap clientBases, boolean useOffsetDeltas) {
        this.pool = pool;
        this.selected = selected;
        this.clientBases = clientBases;
        this.useOffsetDeltas = useOffsetDeltas;
        // A slow clone can outlast the grace period, so it starts with the newest segments, which are dropped soonest.
        selections = pool.selectEntries(
                selected, isThin() ? SegmentEntry.OLDEST_FIRST : SegmentEntry.OLDEST_FIRST.reversed());
        selections.forEach(selection -> chunkPositions.put(selection.chunk(), chunkPositions.size()));
    }

    Pool getPool() {
        return pool;
    }

    int getObjectCount() {
        return selected.getCardinality();
    }

    List<ChunkSelection> getSelections() {
        return selections;
    }

    boolean isThin() {
        return !clientBases.isEmpty();
    }

    boolean allowsOffsetDeltas() {
        return useOffsetDeltas;
    }

    /** Returns whether {@code entry} of {@code chunk}, which is stored at {@code address}, can be sent as it is stored. */
    boolean hasUsableBase(DataChunkAddress address, DataChunk chunk, int entry) {
        int base = chunk.getBaseNumber(entry);
        if (base == DeltaSource.NO_BASE || clientBases.contains(base)) {
            return true;
        }
        // To complete a thin pack, git appends its own copy of a base that it has not met yet, and fails when it then
        // meets it.
        return selected.contains(base)
                && (!isThin() || chunk.getLocalBase(entry) >= 0 || isSentBefore(pool.locate(base), address));
    }

    /** Returns a digest that is equal for two plans only if their packs are. */
    ByteString computeFingerprint() {
        MessageDigest digest = Codecs.createDigest("SHA-256");
        digest.update((byte) (useOffsetDeltas ? 1 : 0));
        digest.update(Codecs.encodeBitmap(selected).asReadOnlyByteBuffer());
        digest.update(Codecs.encodeBitmap(clientBases).asReadOnlyByteBuffer());
        pool.partition(selected)
                .keySet()
                .forEach(segment -> digest.update(segment.getOwner().asReadOnlyByteBuffer()));
        return ByteString.copyFrom(digest.digest());
    }

    private boolean isSentBefore(ObjectLocation base, DataChunkAddress address) {
        return requireNonNull(chunkPositions.get(base.chunk())) < requireNonNull(chunkPositions.get(address));
    }
}
