package dev.packtable.store.ingest;

import dev.packtable.store.GitObject;
import dev.packtable.store.ObjectId;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.Payload;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolMetadata;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.QuarantineRecord;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.ScratchSpace;
import dev.packtable.store.support.SharedCache;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.UnavailableException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.eclipse.jgit.util.io.ByteBufferInputStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * A copy of a pending push's pack in chunks, which any instance can read. Its objects get no numbers and no index cells,
 * so nothing else can find them. Thread-safe.
 */
public final class QuarantinedPack implements DeltaSource {
    /** A callback that waits this long for one read has timed out. */
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(10);

    private final ScratchSpace scratch;

    private final ObjectLoader loader;
    private final Index index;

    private record Index(QuarantineRecord record, Map<ObjectId, Integer> entriesById, RoaringBitmap borrowed) {}

    private QuarantinedPack(ScratchSpace scratch, ObjectLoader loader, Index index) {
        this.scratch = scratch;
        this.loader = loader;
        this.index = index;
    }

    /** Returns nothing unless {@code text} names an open quarantine of this repository, in any pool that it has been in. */
    public static Optional<QuarantinedPack> read(StoreServices services, RepositoryState state, String text) {
        QuarantineId id = QuarantineId.parse(text).orElse(null);
        if (id == null || !id.createdAs().equals(state.getCreatedAs())) {
            return Optional.empty();
        }
        return services.readPool(id.member().pool(), RangeQuery.ofKey(id.getKey()))
                .flatMap(read -> read.cells()
                        .find(PoolCell.QUARANTINE, id.member().member(), id.epochMillis(), id.nonce())
                        .filter(_ -> isConfirmed(services.runtime(), services.metadata(), read.loader(), id))
                        .map(cell -> open(services.scratch(), read.loader(), PoolCell.QUARANTINE.decode(cell))));
    }

    private static boolean isConfirmed(
            StoreRuntime runtime, PoolMetadata metadata, ObjectLoader loader, QuarantineId id) {
        return switch (SharedProbe.awaitResult(runtime, metadata, loader, id, CONFIRMATION_TIMEOUT)) {
            case CONFIRMED -> true;
            case CLOSED -> false;
            case TIMED_OUT -> throw new UnavailableException("the front end of the push does not answer");
        };
    }

    private static QuarantinedPack open(ScratchSpace scratch, ObjectLoader loader, StoredValue value) {
        return new QuarantinedPack(
                        scratch, loader, loader.computeIfAbsent(new IndexKey(value), () -> readIndex(loader, value)))
                .requireComplete();
    }

    /** Returns the pool of the borrowed objects. The repository may have left it. */
    public ObjectLoader getLoader() {
        return loader;
    }

    /** GC keeps the borrowed objects only for a limited time, by its own clock. */
    private QuarantinedPack requireComplete() {
        if (RoaringBitmap.intersects(loader.getDead(), index.borrowed())) {
            throw createRemovalError();
        }
        return this;
    }

    private static UnavailableException createRemovalError() {
        return new UnavailableException("GC removed objects of the pool during the push");
    }

    /** Returns those of {@code ids} that the pushed refs reach in the pool, and that the pack does not have. */
    public Map<ObjectId, NumberedObject> findBorrowed(Collection<ObjectId> ids) {
        return loader.findNumbers(ids, number -> index.borrowed().contains(number) && loader.isLive(number));
    }

    public Optional<GitObject> findObject(ObjectId id) {
        return Optional.ofNullable(index.entriesById().get(id)).map(entry -> new PushedObject(scratch, this, entry));
    }

    @Override
    public DeltaSource.Entry getEntry(int key) {
        QuarantineRecord.Entry entry = index.record().getEntries(key);
        List<ChunkAddress> parts = ChunkAddress.listParts(index.record().getPayloads());
        int partBytes = parts.getFirst().size();
        ByteBuffer deflated = scratch.allocate(entry.getLength());
        for (int offset = entry.getOffset();
                deflated.hasRemaining();
                offset = entry.getOffset() + deflated.position()) {
            byte[] chunk = loader.readChunk(parts.get(offset / partBytes));
            int start = offset % partBytes;
            deflated.put(chunk, start, Math.min(deflated.remaining(), chunk.length - start));
        }
        return new DeltaSource.Entry(entry.getBaseKey(), new Payload(deflated.flip(), entry.getInflatedSize()));
    }

    @Override
    public @Nullable ByteBuffer findContent(int key) {
        if (key >= 0) {
            return null;
        }
        // The push chose this delta base in an older snapshot of the pool.
        if (!loader.isStored(SpooledPack.toNumber(key))) {
            throw createRemovalError();
        }
        return loader.readContent(SpooledPack.toNumber(key));
    }

    private static Index readIndex(ObjectLoader loader, StoredValue value) {
        QuarantineRecord record = Codecs.parseRecord(QuarantineRecord.parser(), loader.readValue(value));
        Map<ObjectId, Integer> entriesById = new HashMap<>();
        for (int i = 0; i < record.getEntriesCount(); i++) {
            entriesById.putIfAbsent(Codecs.decodeId(record.getEntries(i).getId()), i);
        }
        return new Index(record, entriesById, Codecs.decodeBitmap(record.getBorrowed()));
    }

    private record PushedObject(ScratchSpace scratch, QuarantinedPack pack, int entry) implements GitObject {
        @Override
        public int getType() {
            return pack.index.record().getEntries(entry).getType();
        }

        @Override
        public long getSize() {
            return pack.index.record().getEntries(entry).getObjectSize();
        }

        @Override
        public InputStream openStream() {
            return new ByteBufferInputStream(
                    new ContentReader(pack, scratch).read(entry).duplicate());
        }
    }

    private record IndexKey(StoredValue value) implements SharedCache.Key<Index> {
        @Override
        public int getSizeBytes(Index index) {
            return 250 * index.entriesById().size() + 2 * index.borrowed().getSizeInBytes();
        }
    }
}
