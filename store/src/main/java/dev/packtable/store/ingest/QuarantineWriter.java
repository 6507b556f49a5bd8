package dev.packtable.store.ingest;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.packtable.store.PendingPush;
import dev.packtable.store.StaleSnapshotException;
import dev.packtable.store.chunk.ChunkWriter;
import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.Payload;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolTransaction;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.QuarantineRecord;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.support.Codecs;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Stores the {@link QuarantinedPack} of a push. While it is open, GC keeps the objects of the pool that it needs.
 *
 * @param duplicates the objects of the pool that {@code pack} has too
 */
record QuarantineWriter(StoreServices services, RepositoryState state, SpooledPack pack, RoaringBitmap duplicates) {
    private static final int MAX_ENTRY_COUNT = 100_000;
    private static final int MAX_PAYLOAD_BYTES = 256 << 20;

    /** The snapshot of the push became stale before its policy had a quarantine, so the next attempt applies the policy. */
    static final class ConflictException extends RuntimeException {
        ConflictException(StaleSnapshotException cause) {
            super(cause);
        }
    }

    /** {@code reachable} computes what the new refs reach in the pool. Returns nothing if the pack is too large. */
    Optional<PendingPush.Quarantine> write(Supplier<RoaringBitmap> reachable) {
        if (pack.getEntryCount() > MAX_ENTRY_COUNT) {
            return Optional.empty();
        }
        try {
            return writePack(reachable.get());
        } catch (StaleSnapshotException e) {
            throw new ConflictException(e);
        }
    }

    private Optional<PendingPush.Quarantine> writePack(RoaringBitmap reachable) {
        ObjectLoader loader = state.getLoader();
        ContentReader reader = pack.createReader();
        Map<Integer, DeltaSource.Entry> wholeEntries = new HashMap<>();
        long payloadBytes = 0;
        for (int i = 0; i < pack.getEntryCount(); i++) {
            // GC cannot keep a delta base that is dead already.
            if (isThinDelta(i) && !loader.isLive(getBaseNumber(i))) {
                wholeEntries.put(
                        i,
                        new DeltaSource.Entry(DeltaSource.NO_BASE, Payload.deflate(reader.read(i), pack.getScratch())));
            }
            payloadBytes += wholeEntries
                    .getOrDefault(i, pack.getEntry(i))
                    .payload()
                    .deflated()
                    .remaining();
            if (payloadBytes > MAX_PAYLOAD_BYTES) {
                return Optional.empty();
            }
        }
        QuarantineRecord.Builder record = QuarantineRecord.newBuilder()
                .setBorrowed(Codecs.encodeBitmap(RoaringBitmap.andNot(reachable, duplicates)));
        ByteBuffer payloads = pack.getScratch().allocate((int) payloadBytes);
        for (int i = 0; i < pack.getEntryCount(); i++) {
            DeltaSource.Entry entry = wholeEntries.getOrDefault(i, pack.getEntry(i));
            record.addEntriesBuilder()
                    .setId(Codecs.encodeId(pack.getId(i)))
                    .setType(pack.getType(i))
                    .setObjectSize(pack.getObjectSize(i))
                    .setBaseKey(entry.baseKey())
                    .setInflatedSize(entry.payload().inflatedSize())
                    .setOffset(payloads.position())
                    .setLength(entry.payload().deflated().remaining());
            payloads.put(entry.payload().deflated().duplicate());
        }
        ChunkWriter writer = services.createChunkWriter(loader.getSnapshot());
        StoredValue value = writer.writeValue(
                record.setPayloads(writer.writeValue(UnsafeByteOperations.unsafeWrap(payloads.flip())))
                        .build()
                        .toByteString());
        writer.flush();
        return Optional.of(writeCell(value, reachable));
    }

    /** Like a commit, this write either precedes the second mark of a GC or records an exclusion. */
    private QuarantineHandle writeCell(StoredValue value, RoaringBitmap reachable) {
        return PoolTransaction.call(pack.getRuntime(), "the push", transaction -> {
            RepositoryState current = transaction.isRetry() ? refreshState(reachable) : state;
            QuarantineId id = new QuarantineId(
                    pack.getRuntime().getEpochMillis(),
                    pack.getRuntime().getRandom().nextLong(),
                    state.getId(),
                    state.getCreatedAs());
            PoolWrite write = current.startWrite()
                    .put(id.getKey(), value.toByteString())
                    .excludeFromGc(() -> computeRequired(reachable));
            if (current.getLoader().getManifest().getControl().hasGcCandidates()) {
                // If the push is rejected, the excluded objects need another GC.
                write.add(PoolCell.GARBAGE.createPut(ByteString.EMPTY));
            }
            return write.tryCommit()
                    ? Optional.of(QuarantineHandle.open(pack.getRuntime(), services.metadata(), state, id))
                    : Optional.empty();
        });
    }

    /** Throws {@link StaleSnapshotException} if GC has removed an object that the quarantine needs. */
    private RepositoryState refreshState(RoaringBitmap reachable) {
        RepositoryState current = state.refresh();
        RoaringBitmap removed = RoaringBitmap.andNot(
                current.getLoader().getDead(), state.getLoader().getDead());
        if (!removed.isEmpty() && RoaringBitmap.intersects(removed, computeRequired(reachable))) {
            throw new StaleSnapshotException("GC removed objects of the pool during the push");
        }
        return current;
    }

    /** Returns {@code reachable}, the live delta bases and all that those reach. */
    private RoaringBitmap computeRequired(RoaringBitmap reachable) {
        List<NumberedObject> bases = IntStream.range(0, pack.getEntryCount())
                .filter(entry -> isThinDelta(entry) && state.getLoader().isLive(getBaseNumber(entry)))
                .mapToObj(entry -> new NumberedObject(getBaseNumber(entry), pack.getType(entry)))
                .toList();
        RoaringBitmap required = reachable.clone();
        new Graph(state.getLoader()).addReachable(required, bases);
        return required;
    }

    private boolean isThinDelta(int entry) {
        return pack.getBaseKey(entry) < DeltaSource.NO_BASE;
    }

    private int getBaseNumber(int entry) {
        return SpooledPack.toNumber(pack.getBaseKey(entry));
    }
}
