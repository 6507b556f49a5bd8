package dev.packtable.store.refs;

import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolCells;
import dev.packtable.store.pool.PushPause;
import dev.packtable.store.proto.RepositoryRecord;
import dev.packtable.store.support.SharedCache;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.VersionedCell;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The parsed metadata cells of a repository at {@code readVersion}. Immutable.
 *
 * <p>A process caches those of a busy repository, and then reads only the cells that were put since. Such a read reports no
 * deletion. But a {@link MergeMark} exists only while its repository does, and tells which overlay cells have been deleted.
 */
record RepositoryCells(
        long readVersion,
        VersionedCell recordCell,
        RepositoryRecord record,
        OverlayRefs overlay,
        @Nullable MergeMark mark) {
    private static final int HEAP_BYTES_PER_RECORD_BYTE = 5;
    private static final int MAX_IDLE_OVERLAY_SIZE = 256;

    /** Selects the cells of {@code member} that {@code known} lacks. */
    static List<RangeQuery> createQueries(long member, @Nullable RepositoryCells known) {
        long afterVersion = known == null ? 0 : known.readVersion;
        return List.of(
                new RangeQuery(KeyRange.ofKey(PoolCell.REPOSITORY.getKey(member)), afterVersion, 1),
                RangeQuery.ofChanges(PoolCell.REF.getRange(member), afterVersion),
                PoolCell.MERGE_MARK.createQuery(member),
                PushPause.createQuery(member));
    }

    /** Parses the answer to {@link #createQueries} without known cells. Returns nothing if {@code member} does not exist. */
    static Optional<RepositoryCells> parse(PoolCells read, long member) {
        return parse(read, member, PoolCell.REPOSITORY);
    }

    /** Like {@link #parse(PoolCells, long)}, with the record in a cell of {@code recordKind}. */
    static Optional<RepositoryCells> parse(PoolCells read, long member, PoolCell<RepositoryRecord> recordKind) {
        return read.find(recordKind, member)
                .map(cell -> new RepositoryCells(
                        read.getVersion(),
                        cell,
                        recordKind.decode(cell),
                        OverlayRefs.EMPTY.putAll(read.list(PoolCell.REF, member)),
                        findMark(read, member).orElse(null)));
    }

    /** Applies the answer to {@link #createQueries}. Returns nothing if that does not tell which cells still exist. */
    Optional<RepositoryCells> advance(PoolCells read, long member) {
        if (MetadataTable.getGeneration(readVersion) != MetadataTable.getGeneration(read.getVersion())) {
            return Optional.empty();
        }
        return findMark(read, member).map(newMark -> {
            Optional<VersionedCell> newCell = read.find(PoolCell.REPOSITORY, member);
            OverlayRefs remaining = newCell.isEmpty()
                    ? overlay
                    : overlay.selectNewer(newMark.record().getDeletedVersion());
            return new RepositoryCells(
                    read.getVersion(),
                    newCell.orElse(recordCell),
                    newCell.map(PoolCell.REPOSITORY::decode).orElse(record),
                    remaining.putAll(read.list(PoolCell.REF, member)),
                    newMark);
        });
    }

    /** Returns whether pushes are so frequent that the merges of the overlay overlap, or fall behind. */
    boolean isBusy() {
        return mark != null && (mark.isOverlapping() || overlay.getSize() > MAX_IDLE_OVERLAY_SIZE);
    }

    int getHeapBytes() {
        return HEAP_BYTES_PER_RECORD_BYTE * recordCell.value().size() + overlay.getHeapBytes();
    }

    private static Optional<MergeMark> findMark(PoolCells read, long member) {
        return MergeMark.findLatest(read.list(PoolCell.MERGE_MARK, member));
    }

    record Key(MemberId id) implements SharedCache.Key<RepositoryCells> {
        @Override
        public int getSizeBytes(RepositoryCells cells) {
            return cells.getHeapBytes();
        }
    }
}
