package dev.packtable.store.pool;

import com.google.protobuf.ByteString;
import dev.packtable.store.StaleSnapshotException;
import dev.packtable.store.Tables;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.chunk.ChunkWriter;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.chunk.StoreCaches;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.index.ObjectIndex;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.support.ScratchSpace;
import dev.packtable.table.RangeQuery;
import java.util.Optional;

/**
 * The process-wide services of one store. Thread-safe. A class takes the few that it uses as constructor arguments, or
 * this record if it opens pools or uses most of them.
 */
public record StoreServices(
        StoreRuntime runtime,
        PoolMetadata metadata,
        ChunkStore chunks,
        ObjectIndex index,
        StoreCaches caches,
        ScratchSpace scratch,
        ObjectHasher hasher) {
    public static StoreServices create(
            Tables tables, StoreRuntime runtime, StoreCaches caches, ScratchSpace scratch, ObjectHasher hasher) {
        PoolMetadata metadata = new PoolMetadata(tables.metadata());
        ChunkReferences references = new ChunkReferences(
                metadata, new ChunkStore(tables.chunks(), caches.bulk(), caches.offHeap(), _ -> true, runtime));
        return new StoreServices(
                runtime,
                metadata,
                new ChunkStore(tables.chunks(), caches.bulk(), caches.offHeap(), references::isReferenced, runtime),
                new ObjectIndex(tables.objectIndex(), caches.derived(), runtime),
                caches,
                scratch,
                hasher);
    }

    /** Returns services on the same tables, with empty caches of their own. */
    public StoreServices withEmptyCaches(long cacheBytes) {
        StoreCaches empty = StoreCaches.create(runtime, cacheBytes);
        return new StoreServices(
                runtime, metadata, chunks.withCaches(empty), index.withCache(empty.derived()), empty, scratch, hasher);
    }

    /** Returns services whose writes cause no events, for the copy that a detach is building. */
    public StoreServices withoutEvents() {
        return new StoreServices(runtime, metadata.withoutEvents(), chunks, index, caches, scratch, hasher);
    }

    /** Reads the current snapshot of a pool together with {@code queries}. Returns nothing if the pool does not exist. */
    public Optional<PoolRead> readPool(PoolId id, RangeQuery... queries) {
        return new SnapshotReader(metadata, caches.derived())
                .readSnapshot(id, queries, (snapshot, cells) -> new PoolRead(new ObjectLoader(this, snapshot), cells));
    }

    public PoolRead readPoolOrThrow(PoolId id, RangeQuery... queries) {
        return readPool(id, queries).orElseThrow(() -> new StaleSnapshotException("pool " + id + " was deleted"));
    }

    /** Returns a loader for values of {@code id} that may have been deleted, which it reports as lost. It reads no objects. */
    public ObjectLoader createValueLoader(PoolId id) {
        return new ObjectLoader(
                new StoreServices(runtime, metadata, chunks.withoutReferenceCheck(), index, caches, scratch, hasher),
                new PoolSnapshot(id, Manifest.EMPTY));
    }

    /** Starts a write whose chunks can be published until the write floor passes the version of {@code snapshot}. */
    public ChunkWriter createChunkWriter(PoolSnapshot snapshot) {
        return chunks.createWriter(snapshot.createWriteId(runtime.getRandom()));
    }

    /** Stores {@code content} durably under a new write. */
    public StoredValue writeValue(PoolSnapshot snapshot, ByteString content) {
        ChunkWriter writer = createChunkWriter(snapshot);
        StoredValue value = writer.writeValue(content);
        writer.flush();
        return value;
    }

    /** Stores a chunk for a pool that does not exist yet, since the sweep finds a pool only through its chunks. */
    public void announceToSweep(PoolId id) {
        writeValue(new PoolSnapshot(id, Manifest.EMPTY), id.toBytes());
    }
}
