package dev.packtable.store.pool;

import com.google.protobuf.ByteString;
import dev.packtable.store.proto.SegmentRecord;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.VersionedCell;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * A live segment in a manifest. Ranks order segments by publication, and a delta's base is never in a segment of higher
 * rank unless that segment supersedes a lost copy.
 *
 * @param key the key of the segment's metadata cell
 * @param version the version of that cell
 * @param listedNumbers the segment's numbers if {@code record} lists them; must not be modified
 */
public record SegmentEntry(
        ByteString key,
        long version,
        SegmentRecord record,
        @Nullable RoaringBitmap listedNumbers) {
    public static final Comparator<SegmentEntry> OLDEST_FIRST = Comparator.comparingLong(SegmentEntry::getMinRank);
    private static final long MAX_RECENT_AGE_MILLIS = 1000;

    public SegmentEntry(ByteString key, long version, SegmentRecord record) {
        this(key, version, record, record.getNumbers().isEmpty() ? null : Codecs.decodeBitmap(record.getNumbers()));
    }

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

    /** Returns whether a push stored it within about a second. That compares two clocks, so it may only schedule work. */
    public boolean isRecentPush(StoreRuntime runtime) {
        return Math.abs(runtime.getEpochMillis() - record.getEpochMillis()) < MAX_RECENT_AGE_MILLIS;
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

    /** The result is exact if the segment is dense or has {@link #listedNumbers}. */
    boolean mayHold(int number) {
        return record.getMinNumber() <= number
                && number <= record.getMaxNumber()
                && (listedNumbers == null || listedNumbers.contains(number));
    }

    boolean mayHoldAny(RoaringBitmap numbers) {
        return listedNumbers == null
                ? numbers.intersects(record.getMinNumber(), record.getMaxNumber() + 1L)
                : RoaringBitmap.intersects(numbers, listedNumbers);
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
