package dev.packtable.store.pack;

import dev.packtable.store.chunk.PoolId;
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

/** Encodes objects that are stored as deltas as whole pack entries, and caches the entries. Thread-safe. */
record WholeObjectEncoder(Pool pool) {
    /** Returns the parts of the entry, which the caller must not modify. */
    List<ByteBuffer> encode(int number) {
        StoreContext context = pool.getContext();
        EntryKey key = new EntryKey(pool.getId(), number);
        byte[] entry = context.bulkCache().getIfPresent(key);
        if (entry == null) {
            context.metrics().counter("packtable.reencoded.objects").increment();
            Payload payload = Payload.deflate(
                    new PoolObjects(pool).createReader().read(number), Deflater.BEST_SPEED, context.scratch());
            ByteBuffer header = EntryHeader.ofWholeObject(pool.locate(number).type(), payload.inflatedSize())
                    .encode();
            if (payload.deflated().remaining() > ScratchSpace.MAX_HEAP_BUFFER_BYTES) {
                return List.of(header, payload.deflated());
            }
            entry = new byte[header.remaining() + payload.deflated().remaining()];
            ByteBuffer.wrap(entry).put(header).put(payload.deflated());
            context.bulkCache().put(key, entry);
        }
        return List.of(ByteBuffer.wrap(entry));
    }

    private record EntryKey(PoolId pool, int number) implements SharedCache.Key<byte[]> {
        @Override
        public int getSizeBytes(byte[] value) {
            return value.length;
        }
    }
}
