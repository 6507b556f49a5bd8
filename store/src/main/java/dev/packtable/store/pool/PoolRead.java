package dev.packtable.store.pool;

import static dev.packtable.table.MetadataTable.getGeneration;

import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.support.SharedCache;
import dev.packtable.table.KeyRange;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.VersionedCell;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * A pool and some more of its metadata cells, from one linearizable read.
 *
 * @param cells the result of each of the caller's queries
 */
public record PoolRead(Pool pool, List<List<VersionedCell>> cells) {
    /** Covers pushed and compacted segments, whose prefixes are adjacent. */
    private static final KeyRange ALL_SEGMENTS = new KeyRange(
            PoolCell.PUSHED_SEGMENT.getKey(),
            PoolCell.COMPACTED_SEGMENT.getRange().end());

    private static final RangeQuery EPOCH_QUERY = PoolCell.EPOCH.createQuery();

    /** Reads only the segments that the cached manifest lacks. Returns nothing if the pool does not exist. */
    public static Optional<PoolRead> execute(StoreContext context, PoolId id, RangeQuery... queries) {
        ManifestKey key = new ManifestKey(id);
        Manifest cached = Objects.requireNonNullElse(context.derivedCache().getIfPresent(key), Manifest.EMPTY);
        RangeQuery[] allQueries = Arrays.copyOf(queries, queries.length + 2);
        allQueries[queries.length] = EPOCH_QUERY;
        allQueries[queries.length + 1] = RangeQuery.ofChanges(ALL_SEGMENTS, cached.getVersion());
        ReadResult result = context.readMetadata(id, allQueries);
        if (cached.getVersion() > 0 && getGeneration(cached.getVersion()) != getGeneration(result.version())) {
            // The table may have lost segments that the cached manifest has.
            context.derivedCache().put(key, Manifest.EMPTY);
            return execute(context, id, queries);
        }
        return result.findFirst(queries.length).map(epochCell -> {
            List<VersionedCell> newSegments = result.cells().getLast();
            Manifest manifest = cached.advance(result.version(), epochCell, newSegments);
            if (!newSegments.isEmpty()) {
                context.derivedCache().put(key, manifest);
            }
            return new PoolRead(new Pool(context, id, manifest), result.cells());
        });
    }

    public static PoolRead executeOrThrow(StoreContext context, PoolId id, RangeQuery... queries) {
        return execute(context, id, queries).orElseThrow(() -> new UnavailableException("pool " + id + " was deleted"));
    }

    private record ManifestKey(PoolId pool) implements SharedCache.Key<Manifest> {
        @Override
        public int getSizeBytes(Manifest value) {
            return 500 * (1 + value.getSegments().size());
        }
    }
}
