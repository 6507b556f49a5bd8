package dev.packtable.store.refs;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolCells;
import dev.packtable.store.pool.PoolRead;
import dev.packtable.store.pool.PushPause;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.support.SharedCache;
import dev.packtable.table.KeyRange;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.VersionedCell;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads the states of a pool's members, and caches the {@link RepositoryCells} of the busy ones. Thread-safe. */
record RepositoryReader(StoreServices services, PoolId pool) {
    /** Reads those of {@code members} that exist, at one instant. */
    List<RepositoryState> readAll(List<Long> members) {
        Map<Long, RepositoryCells> known = new HashMap<>();
        for (long member : members) {
            RepositoryCells cells = getCache().getIfPresent(createKey(member));
            if (cells != null) {
                known.put(member, cells);
            }
        }
        return readChanges(members, known);
    }

    /** Like {@link #readAll}, with the deleted members. */
    List<RepositoryState> readAllWithDeleted(List<Long> members) {
        List<RangeQuery> queries = new ArrayList<>();
        for (long member : members) {
            queries.addAll(RepositoryCells.createQueries(member, null));
            queries.add(PoolCell.DELETED_REPOSITORY.createQuery(member));
        }
        return services.readPool(pool, queries.toArray(RangeQuery[]::new)).stream()
                .flatMap(read -> members.stream()
                        .flatMap(member -> RepositoryCells.parse(read.cells(), member)
                                .or(() -> RepositoryCells.parse(read.cells(), member, PoolCell.DELETED_REPOSITORY))
                                .stream())
                        .map(cells -> new RepositoryState(services, read.loader(), cells, /* isPushPaused= */ false)))
                .toList();
    }

    /** Reads one range per kind of cell. On disk, each range costs a seek, even if it is empty. */
    List<RepositoryState> readAdjacent(List<Long> members) {
        List<RangeQuery> first = RepositoryCells.createQueries(members.getFirst(), null);
        List<RangeQuery> last = RepositoryCells.createQueries(members.getLast(), null);
        Stream<RangeQuery> spans = IntStream.range(0, first.size())
                .mapToObj(i -> RangeQuery.ofRange(new KeyRange(
                        first.get(i).range().start(), last.get(i).range().end())));
        PoolRead read = services.readPool(
                        pool,
                        Stream.concat(spans, Stream.of(PushPause.createPoolQuery()))
                                .toArray(RangeQuery[]::new))
                .orElse(null);
        if (read == null) {
            return List.of();
        }
        NavigableMap<ByteString, VersionedCell> cellsByKey = new TreeMap<>(KeyRange.KEY_ORDER);
        read.cells().listAll().forEach(cell -> cellsByKey.put(cell.key(), cell));
        List<RepositoryState> states = new ArrayList<>();
        for (long member : members) {
            List<RangeQuery> queries = new ArrayList<>(RepositoryCells.createQueries(member, null));
            queries.add(PushPause.createPoolQuery());
            PoolCells own = new PoolCells(
                    queries,
                    new ReadResult(
                            read.cells().getVersion(),
                            queries.stream()
                                    .map(query -> List.copyOf(
                                            query.range().selectFrom(cellsByKey).values()))
                                    .toList()));
            RepositoryCells.parse(own, member)
                    .ifPresent(cells -> states.add(new RepositoryState(
                            services, read.loader(), cells, PushPause.isActive(services.runtime(), own, member))));
        }
        return states;
    }

    private List<RepositoryState> readChanges(List<Long> members, Map<Long, RepositoryCells> known) {
        List<RangeQuery> queries = new ArrayList<>();
        members.forEach(member -> queries.addAll(RepositoryCells.createQueries(member, known.get(member))));
        queries.add(PushPause.createPoolQuery());
        PoolRead read =
                services.readPool(pool, queries.toArray(RangeQuery[]::new)).orElse(null);
        if (read == null) {
            return List.of();
        }
        List<RepositoryState> states = new ArrayList<>();
        for (long member : members) {
            RepositoryCells earlier = known.get(member);
            Optional<RepositoryCells> current = earlier == null
                    ? RepositoryCells.parse(read.cells(), member)
                    : earlier.advance(read.cells(), member);
            if (earlier != null && current.filter(RepositoryCells::isBusy).isEmpty()) {
                getCache().remove(createKey(member));
            }
            if (earlier != null && current.isEmpty()) {
                services.runtime().recordPath(RarePath.CACHED_REPOSITORY_CELLS_DISCARDED);
                return readChanges(members, Map.of());
            }
            current.ifPresent(cells -> {
                if (cells.isBusy()) {
                    getCache().putIfNewer(createKey(member), cells, RepositoryCells::readVersion);
                }
                states.add(new RepositoryState(
                        services, read.loader(), cells, PushPause.isActive(services.runtime(), read.cells(), member)));
            });
        }
        return states;
    }

    private SharedCache getCache() {
        return services.caches().derived();
    }

    private RepositoryCells.Key createKey(long member) {
        return new RepositoryCells.Key(new MemberId(pool, member));
    }
}
