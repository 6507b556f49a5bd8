package dev.packtable.store.pack;

import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.EntryHeader;
import dev.packtable.store.format.Payload;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolObjects;
import dev.packtable.store.pool.StoreContext;
import dev.packtable.store.support.ScratchSpace;
import dev.packtable.store.support.SharedCache;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.Deflater;
import org.jspecify.annotations.Nullable;

/**
 * Encodes objects that are stored as deltas as whole pack entries, and caches the entries. Thread-safe. A delta chain
 * ends at the first cached entry, so the next version of a file costs only its new deltas.
 *
 * @param maxUncompressedBytes objects up to this size are encoded as zlib's stored blocks
 */
record WholeObjectEncoder(Pool pool, long maxUncompressedBytes) implements DeltaSource {
    /** Returns the parts of the entry, which the caller must not modify. They do not depend on what is cached. */
    List<ByteBuffer> encode(int number) {
        StoreContext context = pool.getContext();
        CachedEntry entry = findCachedEntry(number);
        if (entry == null || entry.level() != selectLevel(entry.inflatedSize())) {
            context.metrics().counter("packtable.reencoded.objects").increment();
            ByteBuffer content = new ContentReader(this, context.scratch()).read(number);
            int level = selectLevel(content.remaining());
            Payload payload = Payload.deflate(content, level, context.scratch());
            ByteBuffer header = EntryHeader.ofWholeObject(pool.locate(number).type(), payload.inflatedSize())
                    .encode();
            if (payload.deflated().remaining() > ScratchSpace.MAX_HEAP_BUFFER_BYTES) {
                return List.of(header, payload.deflated());
            }
            entry = CachedEntry.concatenate(header, payload, level);
            context.bulkCache().put(new EntryKey(pool.getId(), number), entry);
        }
        return List.of(ByteBuffer.wrap(entry.bytes()));
    }

    @Override
    public Entry getEntry(int number) {
        CachedEntry entry = findCachedEntry(number);
        return entry == null ? new PoolObjects(pool).getEntry(number) : new Entry(NO_BASE, entry.getPayload());
    }

    @Override
    public @Nullable ByteBuffer findContent(int number) {
        return new PoolObjects(pool).findContent(number);
    }

    private int selectLevel(int objectSize) {
        return objectSize <= maxUncompressedBytes ? Deflater.NO_COMPRESSION : Deflater.BEST_SPEED;
    }

    private @Nullable CachedEntry findCachedEntry(int number) {
        return pool.getContext().bulkCache().getIfPresent(new EntryKey(pool.getId(), number));
    }

    private record CachedEntry(byte[] bytes, int headerLength, int inflatedSize, int level) {
        static CachedEntry concatenate(ByteBuffer header, Payload payload, int level) {
            int headerLength = header.remaining();
            byte[] bytes = new byte[headerLength + payload.deflated().remaining()];
            ByteBuffer.wrap(bytes).put(header).put(payload.deflated());
            return new CachedEntry(bytes, headerLength, payload.inflatedSize(), level);
        }

        Payload getPayload() {
            return new Payload(ByteBuffer.wrap(bytes).position(headerLength), inflatedSize);
        }
    }

    private record EntryKey(PoolId pool, int number) implements SharedCache.Key<CachedEntry> {
        @Override
        public int getSizeBytes(CachedEntry value) {
            return value.bytes().length;
        }
    }
}
