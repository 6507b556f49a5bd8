package dev.packtable.store.pool;

import dev.packtable.store.StaleSnapshotException;
import dev.packtable.store.Tables;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.chunk.StoreCaches;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.index.ObjectIndex;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.support.ScratchSpace;
import dev.packtable.store.support.SharedCache;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.VersionedCell;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Reads the current state of pools. Thread-safe. A {@link Pool} reads its objects through the same tables and caches. */
public final class Pools {
    /** Covers pushed and compacted segments, whose prefixes are adjacent. */
    private static final KeyRange ALL_SEGMENTS = new KeyRange(
            PoolCell.PUSHED_SEGMENT.getKey(),
            PoolCell.COMPACTED_SEGMENT.getRange().end());

    private static final RangeQuery EPOCH_QUERY = PoolCell.EPOCH.createQuery();

    private final Tables tables;
    final StoreRuntime runtime;
    final StoreCaches caches;
    final ScratchSpace scratch;
    final ObjectHasher hasher;
    final PoolMetadata metadata;
    final ChunkStore chunks;
    final ObjectIndex index;

    public Pools(Tables tables, StoreRuntime runtime, StoreCaches caches, ScratchSpace scratch, ObjectHasher hasher) {
        this(tables, runtime, caches, scratch, hasher, true);
    }

    private Pools(
            Tables tables,
            StoreRuntime runtime,
            StoreCaches caches,
            ScratchSpace scratch,
            ObjectHasher hasher,
            boolean hasEvents) {
        this.tables = tables;
        this.runtime = runtime;
        this.caches = caches;
        this.scratch = scratch;
        this.hasher = hasher;
        metadata = new PoolMetadata(tables.metadata(), hasEvents);
        chunks = new ChunkStore(tables.chunks(), caches.bulk(), caches.offHeap(), metadata::isReferenced, runtime);

        index = new ObjectIndex(tables.objectIndex(), caches.derived(), runtime);
    }

    /** Returns a reader of the same tables, with caches of its own. */
    public Pools withEmptyCaches(long cacheBytes) {
        return new Pools(tables, runtime, StoreCaches.create(runtime, cacheBytes), scratch, hasher);
    }

    /** Returns a view whose writes cause no events, for the copy that a detach is building. */
    public Pools withoutEvents() {
        return new Pools(tables, runtime, caches, scratch, hasher, false);
    }

    public StoreRuntime getRuntime() {
        return runtime;
    }

    public ChunkStore getChunks() {
        return chunks;
    }

    public PoolMetadata getMetadata() {
        return metadata;
    }

    /** Reads only the segments that the cached manifest lacks. Returns nothing if the pool does not exist. */
    public Optional<PoolRead> read(PoolId id, RangeQuery... queries) {
        ManifestKey key = new ManifestKey(id);
        Manifest cached = Objects.requireNonNullElse(caches.derived().getIfPresent(key), Manifest.EMPTY);
        RangeQuery[] allQueries = Arrays.copyOf(queries, queries.length + 2);
        allQueries[queries.length] = EPOCH_QUERY;
        allQueries[queries.length + 1] = RangeQuery.ofChanges(ALL_SEGMENTS, cached.getVersion());
        PoolCells cells = metadata.read(id, allQueries);
        if (cached.getVersion() > 0
                && MetadataTable.getGeneration(cached.getVersion())
                        != MetadataTable.getGeneration(cells.getVersion())) {
            // The table may have lost segments that the cached manifest has.
            caches.derived().put(key, Manifest.EMPTY);
            return read(id, queries);
        }
        return cells.find(PoolCell.EPOCH).map(epochCell -> {
            List<VersionedCell> newSegments = cells.list(PoolCell.PUSHED_SEGMENT);
            Manifest manifest = cached.advance(cells.getVersion(), epochCell, newSegments);
            if (!newSegments.isEmpty()) {
                caches.derived().put(key, manifest);
            }
            return new PoolRead(new Pool(this, id, manifest), cells);
        });
    }

    public PoolRead readOrThrow(PoolId id, RangeQuery... queries) {
        return read(id, queries).orElseThrow(() -> new StaleSnapshotException("pool " + id + " was deleted"));
    }

    /** Stores a chunk for a pool that does not exist yet, since the sweep finds a pool only through its chunks. */
    public void announceToSweep(PoolId id) {
        new Pool(this, id, Manifest.EMPTY).writeValue(id.toBytes());
    }

    private record ManifestKey(PoolId pool) implements SharedCache.Key<Manifest> {
        @Override
        public int getSizeBytes(Manifest value) {
            return 500 * (1 + value.getSegments().size());
        }
    }
}
