package dev.packtable.store.refs;

import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.proto.MergeMarkRecord;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.table.Mutation;
import dev.packtable.table.VersionedCell;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Describes the last merge of a repository's overlay, and lets a push outlast the next one. Since cluster version 4.
 *
 * <p>A push detects a change of its refs by their overlay cells, so it must fail once a cell that it has not seen is deleted. An
 * <i>overlapping</i> merge deletes only the cells that the previous merge has stored, and puts its mark into the other of two
 * slots. A push requires the mark that it read, so it fails at the second merge after that. Any other merge, and any other
 * change of the repository's settings or refs through its record, deletes both marks.
 */
public record MergeMark(VersionedCell cell, MergeMarkRecord record) {
    /** Returns the newer of a repository's marks. */
    static Optional<MergeMark> findLatest(List<VersionedCell> cells) {
        return cells.stream()
                .max(Comparator.comparingLong(VersionedCell::version))
                .map(cell -> new MergeMark(cell, PoolCell.MERGE_MARK.decode(cell)));
    }

    /** Adds the mark of a merge that stores and deletes the overlay cells of {@code member} up to {@code version}. */
    static void addFirst(PoolWrite write, long member, long version) {
        write.add(createPut(write, member, 0, version, version));
    }

    /** Adds the mark of an overlapping merge of the overlay cells up to {@code version}, and its deletion of older cells. */
    void addNext(PoolWrite write, long version) {
        long member = PoolCell.parseMember(cell.key());
        long slot = cell.key().equals(PoolCell.MERGE_MARK.getKey(member, 0)) ? 1 : 0;
        write.add(createPut(write, member, slot, version, record.getMergedVersion()))
                .add(new Mutation.Delete(PoolCell.REF.getRange(member), record.getMergedVersion()));
    }

    /** Returns whether the merge has left cells in the overlay that the snapshots hold too. */
    public boolean isOverlapping() {
        return record.getDeletedVersion() < record.getMergedVersion();
    }

    /** The result compares the clocks of two machines, so it may only schedule work. */
    public Duration getAge(StoreRuntime runtime) {
        return Duration.ofMillis(Math.abs(runtime.getEpochMillis() - record.getEpochMillis()));
    }

    private static Mutation createPut(
            PoolWrite write, long member, long slot, long mergedVersion, long deletedVersion) {
        return PoolCell.MERGE_MARK.createPut(
                MergeMarkRecord.newBuilder()
                        .setMergedVersion(mergedVersion)
                        .setDeletedVersion(deletedVersion)
                        .setEpochMillis(write.getEpochMillis())
                        .build(),
                member,
                slot);
    }
}
