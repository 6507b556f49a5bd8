package dev.packtable.store.pool;

import com.google.protobuf.ByteString;
import dev.packtable.store.proto.SegmentRecord;
import dev.packtable.table.VersionedCell;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * A live segment in a manifest. Ranks order segments by publication, and a delta's base is never in a segment of higher
 * rank unless that segment supersedes a lost copy.
 *
 * @param key the key of the segment's metadata cell
 * @param version the version of that cell
 */
public record SegmentEntry(ByteString key, long version, SegmentRecord record) {
    public static final Comparator<SegmentEntry> OLDEST_FIRST = Comparator.comparingLong(SegmentEntry::getMinRank);

    static SegmentEntry parse(VersionedCell cell) {
        return new SegmentEntry(cell.key(), cell.version(), PoolCell.PUSHED_SEGMENT.decode(cell));
    }

    public long getMinRank() {
        return record.getMinRank() == 0 ? version : record.getMinRank();
    }

    public long getMaxRank() {
        return record.getMaxRank() == 0 ? version : record.getMaxRank();
    }

    public boolean isCompacted() {
        return record.getMinRank() != 0;
    }

    public ByteString getWriteId() {
        return record.getHeader().getWriteId();
    }

    /** Returns whether the segment holds exactly its range of numbers, so that membership needs no header. */
    boolean isDense() {
        return !record.getIsSuperseding()
                && record.getObjectCount() == record.getMaxNumber() - record.getMinNumber() + 1;
    }

    /** Returns whether this segment was compacted from {@code older}. */
    boolean replaces(SegmentEntry older) {
        return getMinRank() <= older.getMinRank() && older.getMinRank() <= getMaxRank();
    }

    boolean isInRange(int number) {
        return record.getMinNumber() <= number && number <= record.getMaxNumber();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SegmentEntry entry && getWriteId().equals(entry.getWriteId());
    }

    @Override
    public int hashCode() {
        return getWriteId().hashCode();
    }
}
