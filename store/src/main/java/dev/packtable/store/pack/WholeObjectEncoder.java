package dev.packtable.store.pack;

import static dev.packtable.store.format.DeltaSource.NO_BASE;

import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.EntryHeader;
import dev.packtable.store.format.Payload;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.segment.DataChunk;
import dev.packtable.store.segment.DataChunkAddress;
import dev.packtable.store.segment.ObjectLocation;
import dev.packtable.store.support.SharedCache;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.Deflater;
import org.jspecify.annotations.Nullable;

/**
 * Encodes objects that are stored as deltas as whole pack entries, and caches the entries. Thread-safe. A delta chain
 * ends at the first cached entry, so the next version of a file costs only its new deltas. Concurrent requests share one
 * encoding.
 */
final class WholeObjectEncoder {

    private final StoreServices services;
    private final ObjectLoader loader;
    private final long maxUncompressedBytes;

    /** Objects of up to {@code maxUncompressedBytes} are encoded as zlib's stored blocks. */
    WholeObjectEncoder(StoreServices services, ObjectLoader loader, long maxUncompressedBytes) {
        this.services = services;
        this.loader = loader;
        this.maxUncompressedBytes = maxUncompressedBytes;
    }

    /** Returns the parts of the entry, which the caller must not modify. They do not depend on what is cached. */
    List<ByteBuffer> encode(DataChunkAddress address, DataChunk chunk, int chunkEntry) {
        EntryKey key = new EntryKey(loader.getPoolId(), chunk.getNumber(chunkEntry));
        SharedCache cache = services.caches().bulk();
        CachedEntry entry = cache.get(key, () -> createEntry(address, chunk, chunkEntry));
        if (entry.level() != selectLevel(entry.encoded().inflatedSize())) {
            entry = createEntry(address, chunk, chunkEntry);
            cache.put(key, entry);
        }
        return entry.encoded().listParts();
    }

    private CachedEntry createEntry(DataChunkAddress address, DataChunk chunk, int chunkEntry) {
        services.runtime().getMetrics().counter("packtable.reencoded.objects").increment();
        DeltaChain chain = new DeltaChain(address, chunk, chunkEntry);
        ByteBuffer content = new ContentReader(chain, services.scratch()).read(chunk.getNumber(chunkEntry));
        int level = selectLevel(content.remaining());
        Payload payload = Payload.deflate(content, level, services.scratch());
        return new CachedEntry(
                EncodedEntry.of(EntryHeader.ofWholeObject(chain.objectType, payload.inflatedSize()), payload), level);
    }

    private int selectLevel(int objectSize) {
        return objectSize <= maxUncompressedBytes ? Deflater.NO_COMPRESSION : Deflater.BEST_SPEED;
    }

    private @Nullable CachedEntry findCachedEntry(int number) {
        return services.caches().bulk().getIfPresent(new EntryKey(loader.getPoolId(), number));
    }

    /**
     * The entries of one delta chain. Not thread-safe. It keeps its current chunk, so a base in the same chunk needs no
     * locator page, and no second read if the cache did not admit that chunk.
     */
    private final class DeltaChain implements DeltaSource {
        private DataChunkAddress address;
        private DataChunk chunk;

        /** The index of the next entry in {@link #chunk}, or a negative value if another chunk has it. */
        private int nextEntry;

        /** Known once the end of the chain has been read. */
        private int objectType;

        DeltaChain(DataChunkAddress address, DataChunk chunk, int firstEntry) {
            this.address = address;
            this.chunk = chunk;
            nextEntry = firstEntry;
        }

        @Override
        public Entry getEntry(int number) {
            CachedEntry cached = findCachedEntry(number);
            if (cached != null) {
                objectType = cached.encoded().parseHeader().typeCode();
                return new Entry(NO_BASE, cached.encoded().getPayload());
            }
            int entry = nextEntry >= 0 && chunk.getNumber(nextEntry) == number ? nextEntry : seekObject(number);
            nextEntry = chunk.getLocalBase(entry);
            if (chunk.getBaseNumber(entry) == NO_BASE) {
                objectType = chunk.getTypeCode(entry);
            }

            return new Entry(
                    chunk.getBaseNumber(entry),
                    address.readPayload(chunk, entry, services.chunks(), services.scratch()));
        }

        @Override
        public @Nullable ByteBuffer findContent(int number) {
            ByteBuffer content = loader.findContent(number);
            if (content != null) {
                objectType = loader.locate(number).type();
            }
            return content;
        }

        /** Moves to the chunk of {@code number}, and returns the index of its entry. */
        private int seekObject(int number) {
            ObjectLocation location = loader.locate(number);
            address = location.chunk();
            chunk = new DataChunk(loader.readChunk(address.data()));
            return location.entry();
        }
    }

    private record CachedEntry(EncodedEntry encoded, int level) {}

    private record EntryKey(PoolId pool, int number) implements SharedCache.Key<CachedEntry> {
        @Override
        public int getSizeBytes(CachedEntry value) {
            return value.encoded().getCacheWeight();
        }
    }
}
