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
import dev.packtable.store.runtime.Threshold;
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

    /** Reads {@code member}, which may be deleted. */
    Optional<RepositoryState> readWithDeleted(long member) {
        return readPool(createQueries(member, /* includesDeleted= */ true))
                .flatMap(read -> parseMembers(read, List.of(member), /* includesDeleted= */ true).stream()
                        .findFirst());
    }

    /**
     * Reads one range per kind of cell. On disk, each range costs a seek, even if it is empty. If those ranges have many cells, as of
     * other members between {@code members}, it reads the ranges of each member instead.
     */
    List<RepositoryState> readAdjacent(List<Long> members, boolean includesDeleted) {
        int maxCellCount = services.runtime().getThreshold(Threshold.MEMBER_SPAN_CELL_COUNT);
        List<RangeQuery> first = createQueries(members.getFirst(), includesDeleted);
        List<RangeQuery> last = createQueries(members.getLast(), includesDeleted);
        List<RangeQuery> spans = IntStream.range(0, first.size())
                .mapToObj(i -> new RangeQuery(
                        new KeyRange(
                                first.get(i).range().start(),
                                last.get(i).range().end()),
                        0,
                        maxCellCount + 1))
                .toList();
        return readPool(spans)
                .flatMap(read -> read.cells().result().cells().stream().allMatch(cells -> cells.size() <= maxCellCount)
                        ? Optional.of(read)
                        : readPool(members.stream()
                                .flatMap(member -> createQueries(member, includesDeleted).stream())
                                .toList()))
                .map(read -> parseMembers(read, members, includesDeleted))
                .orElse(List.of());
    }

    private static List<RangeQuery> createQueries(long member, boolean includesDeleted) {
        List<RangeQuery> queries = new ArrayList<>(RepositoryCells.createQueries(member, null));
        if (includesDeleted) {
            queries.add(RangeQuery.ofKey(PoolCell.DELETED_REPOSITORY.getKey(member)));
        }
        return queries;
    }

    private Optional<PoolRead> readPool(List<RangeQuery> queries) {
        return services.readPool(
                pool,
                Stream.concat(queries.stream(), Stream.of(PushPause.createPoolQuery()))
                        .toArray(RangeQuery[]::new));
    }

    /** {@code read} must have all cells of {@code members}, in the results of any queries. */
    private List<RepositoryState> parseMembers(PoolRead read, List<Long> members, boolean includesDeleted) {
        NavigableMap<ByteString, VersionedCell> cellsByKey = new TreeMap<>(KeyRange.KEY_ORDER);
        read.cells().listAll().forEach(cell -> cellsByKey.put(cell.key(), cell));
        List<RepositoryState> states = new ArrayList<>();
        for (long member : members) {
            List<RangeQuery> queries = createQueries(member, includesDeleted);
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
                    .or(() -> includesDeleted
                            ? RepositoryCells.parse(own, member, PoolCell.DELETED_REPOSITORY)
                            : Optional.empty())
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
