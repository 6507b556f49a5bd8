package dev.packtable.store.maintenance;

import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.RepositoryRecord;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.Backoff;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.table.KeyRange;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.VersionedCell;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Reads the repositories of a pool in pages. Each repository is read at one instant, but not all at the same one. */
public record PoolMembers(StoreServices services, PoolId pool) {

    /** Returns the oldest member, which is upstream unless that was deleted. */
    public Optional<RepositoryState> findOldest() {
        return readAll(1).findFirst();
    }

    public void forEach(Consumer<RepositoryState> visitor) {
        readAll().forEach(visitor);
    }

    public Stream<RepositoryState> readAll() {
        return readAll(services.runtime().getThreshold(Threshold.MEMBER_PAGE_SIZE));
    }

    /** Like {@link #readAll}, with the {@linkplain RetainedSources retained sources} of detaches. */
    Stream<RepositoryState> readAllWithRetainedSources() {
        return readRecords(PoolCell.REPOSITORY.getRange(), services.runtime().getThreshold(Threshold.MEMBER_PAGE_SIZE))
                .filter(state -> !state.hasMoved() || state.getRecord().hasRetainedSource());
    }

    /** Returns the deleted members that are retained, and perhaps some that are restored meanwhile. */
    Stream<RepositoryState> readDeleted() {
        return readPages(
                        PoolCell.DELETED_REPOSITORY.getRange(),
                        services.runtime().getThreshold(Threshold.MEMBER_PAGE_SIZE))
                .flatMap(cells -> readStates(cells, /* includesDeleted= */ true).stream());
    }

    /** Returns all cells of {@code kind}. */
    public Stream<VersionedCell> readCells(PoolCell<?> kind) {
        return readPages(kind.getRange(), services.runtime().getThreshold(Threshold.MEMBER_PAGE_SIZE))
                .flatMap(List::stream);
    }

    /** Like {@link #forEach}, but repeats a visit whose state was stale, unless that member has left the pool. */
    public void forEachRetrying(Consumer<RepositoryState> visitor) {
        forEach(member -> new Backoff(
                        services.runtime(), "reading " + member.getRecord().getName())
                .retryWhileStale(
                        Optional.of(member),
                        _ -> RepositoryState.read(services, member.getId()).filter(state -> !state.hasMoved()),
                        current -> {
                            current.ifPresent(visitor);
                            return current;
                        }));
    }

    /** Returns the members whose record {@code isSelected}, with the pointers of detaches. It reads no refs. */
    public Stream<MemberId> readIds(Predicate<RepositoryRecord> isSelected) {
        return readCells(PoolCell.REPOSITORY)
                .filter(cell -> isSelected.test(PoolCell.REPOSITORY.decode(cell)))
                .map(cell -> new MemberId(pool, PoolCell.parseMember(cell.key())));
    }

    /** Like {@link #readIds(Predicate)}, for all records. */
    public Stream<MemberId> readIds() {
        return readIds(_ -> true);
    }

    /** Returns the first {@code limit} members that are newer than {@code member}. */
    public List<RepositoryState> listAfter(long member, int limit) {
        KeyRange range = PoolCell.REPOSITORY.getRange().startAfter(PoolCell.REPOSITORY.getKey(member));
        return readRange(range, services.runtime().getThreshold(Threshold.MEMBER_PAGE_SIZE))
                .limit(limit)
                .toList();
    }

    private Stream<RepositoryState> readAll(int pageSize) {
        return readRange(PoolCell.REPOSITORY.getRange(), pageSize);
    }

    /** Omits the pointers that detaches have left. */
    private Stream<RepositoryState> readRange(KeyRange range, int pageSize) {
        return readRecords(range, pageSize).filter(state -> !state.hasMoved());
    }

    private Stream<RepositoryState> readRecords(KeyRange range, int pageSize) {
        return readPages(range, pageSize).flatMap(cells -> readStates(cells, /* includesDeleted= */ false).stream());
    }

    /** Even a short page is not the last, since a member can be forked before its visit has changed it. */
    private Stream<List<VersionedCell>> readPages(KeyRange range, int pageSize) {
        return Stream.iterate(
                readCells(range, pageSize),
                cells -> !cells.isEmpty(),
                cells -> readCells(range.startAfter(cells.getLast().key()), pageSize));
    }

    private List<VersionedCell> readCells(KeyRange range, int limit) {
        return services.metadata().read(pool, new RangeQuery(range, 0, limit)).listAll();
    }

    private List<RepositoryState> readStates(List<VersionedCell> cells, boolean includesDeleted) {
        return RepositoryState.readAdjacent(services, pool, listMembers(cells), includesDeleted);
    }

    private static List<Long> listMembers(List<VersionedCell> cells) {
        return cells.stream().map(cell -> PoolCell.parseMember(cell.key())).toList();
    }
}
