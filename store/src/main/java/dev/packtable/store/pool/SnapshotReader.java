package dev.packtable.store.pool;

import static java.util.Objects.requireNonNullElse;

import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.support.SharedCache;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.VersionedCell;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;

/** Reads the snapshots of pools. It reads only the segment cells that the manifest in {@code cache} lacks. Thread-safe. */
record SnapshotReader(PoolMetadata metadata, SharedCache cache) {
    /** Covers pushed and compacted segments, whose prefixes are adjacent. */
    private static final KeyRange ALL_SEGMENTS = new KeyRange(
            PoolCell.PUSHED_SEGMENT.getKey(),
            PoolCell.COMPACTED_SEGMENT.getRange().end());

    private static final RangeQuery CONTROL_QUERY = PoolCell.CONTROL.createQuery();

    /** Applies {@code factory} to the snapshot and to the cells of {@code queries}, unless the pool does not exist. */
    <T> Optional<T> readSnapshot(PoolId id, RangeQuery[] queries, BiFunction<PoolSnapshot, PoolCells, T> factory) {
        ManifestKey key = new ManifestKey(id);
        Manifest cached = requireNonNullElse(cache.getIfPresent(key), Manifest.EMPTY);
        RangeQuery[] allQueries = Arrays.copyOf(queries, queries.length + 2);
        allQueries[queries.length] = CONTROL_QUERY;
        allQueries[queries.length + 1] = RangeQuery.ofChanges(ALL_SEGMENTS, cached.getVersion());
        PoolCells cells = metadata.read(id, allQueries);
        if (cached.getVersion() > 0
                && MetadataTable.getGeneration(cached.getVersion())
                        != MetadataTable.getGeneration(cells.getVersion())) {
            // The table may have lost segments that the cached manifest has.
            cache.put(key, Manifest.EMPTY);
            return readSnapshot(id, queries, factory);
        }
        return cells.find(PoolCell.CONTROL).map(controlCell -> {
            List<VersionedCell> newSegments = cells.list(PoolCell.PUSHED_SEGMENT);
            Manifest manifest = cached.advance(cells.getVersion(), controlCell, newSegments);
            if (!newSegments.isEmpty()) {
                cache.putIfNewer(key, manifest, Manifest::getVersion);
            }
            return factory.apply(new PoolSnapshot(id, manifest), cells);
        });
    }

    private record ManifestKey(PoolId pool) implements SharedCache.Key<Manifest> {
        @Override
        public int getSizeBytes(Manifest value) {
            return 500 * (1 + value.getSegments().size());
        }
    }
}
