package dev.packtable.store.ingest;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.packtable.store.GitObject;
import dev.packtable.store.PendingPush;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkWriter;
import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.Payload;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolObjects;
import dev.packtable.store.proto.QuarantineRecord;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.SharedCache;
import dev.packtable.table.KeyRange;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.UnavailableException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.util.io.ByteBufferInputStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * A copy of a pending push's pack in chunks, which any instance can read. Its objects get no numbers and no index cells,
 * so nothing else can find them. Thread-safe.
 */
public final class QuarantinedPack implements DeltaSource {
    private static final int MAX_ENTRY_COUNT = 100_000;
    private static final int MAX_PAYLOAD_BYTES = 256 << 20;

    /** The age at which the cell of a front end that has died is deleted by the next push. */
    private static final Duration MAX_AGE = Duration.ofMinutes(10);

    private final Pool pool;
    private final Index index;

    private record Index(QuarantineRecord record, Map<ObjectId, Integer> entriesById, RoaringBitmap borrowed) {}

    private QuarantinedPack(Pool pool, Index index) {
        this.pool = pool;
        this.index = index;
    }

    static Optional<PendingPush.Quarantine> write(RepositoryState state, SpooledPack pack, RoaringBitmap borrowed) {
        long payloadBytes = IntStream.range(0, pack.getEntryCount())
                .mapToLong(entry -> pack.getEntry(entry).payload().deflated().remaining())
                .sum();
        if (pack.getEntryCount() > MAX_ENTRY_COUNT || payloadBytes > MAX_PAYLOAD_BYTES) {
            return Optional.empty();
        }
        Pool pool = state.getPool();
        QuarantineRecord.Builder record = QuarantineRecord.newBuilder().setBorrowed(Codecs.encodeBitmap(borrowed));
        ByteBuffer payloads = pool.getScratch().allocate((int) payloadBytes);
        for (int i = 0; i < pack.getEntryCount(); i++) {
            DeltaSource.Entry entry = pack.getEntry(i);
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
        ChunkWriter writer = pool.createChunkWriter();
        StoredValue value = writer.writeValue(
                record.setPayloads(writer.writeValue(UnsafeByteOperations.unsafeWrap(payloads.flip())))
                        .build()
                        .toByteString());
        writer.flush();
        Handle handle = new Handle(
                state,
                pool.getRuntime().getEpochMillis(),
                pool.getRuntime().getRandom().nextLong());
        pool.getMetadata()
                .write(pool.getId(), List.of(), List.of(new Mutation.Put(handle.getKey(), value.toByteString())));
        return Optional.of(handle);
    }

    /** Returns nothing unless {@code id} names an open quarantine of this repository. */
    public static Optional<QuarantinedPack> read(RepositoryState state, String id) {
        Pool pool = state.getPool();
        Handle handle =
                new Handle(state, HexFormat.fromHexDigitsToLong(id, 0, 16), HexFormat.fromHexDigitsToLong(id, 16, 32));
        return pool.getMetadata().read(pool.getId(), RangeQuery.ofKey(handle.getKey())).listAll().stream()
                .findFirst()
                .map(PoolCell.QUARANTINE::decode)
                .map(value -> new QuarantinedPack(
                        pool, pool.getCaches().derived().get(new IndexKey(value), () -> readIndex(pool, value))))
                .map(QuarantinedPack::requireComplete);
    }

    private QuarantinedPack requireComplete() {
        if (RoaringBitmap.intersects(pool.getDead(), index.borrowed())) {
            throw createRemovalError();
        }
        return this;
    }

    private static UnavailableException createRemovalError() {
        return new UnavailableException("GC removed objects of the pool during the push");
    }

    /** Returns whether the pushed refs reach an object of the pool that the pack does not have. */
    public boolean isBorrowed(int number) {
        return index.borrowed().contains(number);
    }

    public Optional<GitObject> findObject(ObjectId id) {
        return Optional.ofNullable(index.entriesById().get(id)).map(entry -> new PushedObject(this, entry));
    }

    @Override
    public DeltaSource.Entry getEntry(int key) {
        QuarantineRecord.Entry entry = index.record().getEntries(key);
        List<ChunkAddress> parts = ChunkAddress.listParts(index.record().getPayloads());
        int partBytes = parts.getFirst().size();
        ByteBuffer deflated = pool.getScratch().allocate(entry.getLength());
        for (int offset = entry.getOffset();
                deflated.hasRemaining();
                offset = entry.getOffset() + deflated.position()) {
            byte[] chunk = pool.getChunks().read(parts.get(offset / partBytes));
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
        if (!pool.isStored(SpooledPack.toNumber(key))) {
            throw createRemovalError();
        }
        return new PoolObjects(pool).readContent(SpooledPack.toNumber(key));
    }

    private static Index readIndex(Pool pool, StoredValue value) {
        QuarantineRecord record =
                Codecs.parseRecord(QuarantineRecord.parser(), pool.getChunks().readValue(value));
        Map<ObjectId, Integer> entriesById = new HashMap<>();
        for (int i = 0; i < record.getEntriesCount(); i++) {
            entriesById.putIfAbsent(Codecs.decodeId(record.getEntries(i).getId()), i);
        }
        return new Index(record, entriesById, Codecs.decodeBitmap(record.getBorrowed()));
    }

    private record PushedObject(QuarantinedPack pack, int entry) implements GitObject {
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
                    new ContentReader(pack, pack.pool.getScratch()).read(entry).duplicate());
        }
    }

    private record Handle(RepositoryState state, long epochMillis, long nonce) implements PendingPush.Quarantine {
        @Override
        public String getId() {
            return HexFormat.of().toHexDigits(epochMillis) + HexFormat.of().toHexDigits(nonce);
        }

        @Override
        public void close() {
            long member = state.getId().member();
            KeyRange abandoned = new KeyRange(
                    PoolCell.QUARANTINE.getKey(member),
                    PoolCell.QUARANTINE.getKey(member, Math.max(0, epochMillis - MAX_AGE.toMillis())));
            state.getPool()
                    .getMetadata()
                    .write(
                            state.getId().pool(),
                            List.of(),
                            List.of(Mutation.deleteKey(getKey()), Mutation.deleteRange(abandoned)));
        }

        ByteString getKey() {
            return PoolCell.QUARANTINE.getKey(state.getId().member(), epochMillis, nonce);
        }
    }

    private record IndexKey(StoredValue value) implements SharedCache.Key<Index> {
        @Override
        public int getSizeBytes(Index index) {
            return 250 * index.entriesById().size() + 2 * index.borrowed().getSizeInBytes();
        }
    }
}
