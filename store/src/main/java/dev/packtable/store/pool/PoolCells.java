package dev.packtable.store.pool;

import com.google.protobuf.ByteString;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.VersionedCell;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/** The answer to one linearizable read of a pool's metadata. */
public record PoolCells(List<RangeQuery> queries, ReadResult result) {
    public long getVersion() {
        return result.version();
    }

    /** Returns the cells of the query that starts at this kind and suffix. */
    public List<VersionedCell> list(PoolCell<?> kind, long... suffix) {
        ByteString start = kind.getKey(suffix);
        for (int i = 0; i < queries.size(); i++) {
            if (queries.get(i).range().start().equals(start)) {
                return result.cells().get(i);
            }
        }
        throw new IllegalArgumentException(
                "no query starts at key " + HexFormat.of().formatHex(start.toByteArray()));
    }

    public Optional<VersionedCell> find(PoolCell<?> kind, long... suffix) {
        return list(kind, suffix).stream().findFirst();
    }

    /** Returns the cells of all queries. */
    public List<VersionedCell> listAll() {
        return result.cells().stream().flatMap(List::stream).toList();
    }
}
