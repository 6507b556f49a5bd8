package dev.packtable.store.pack;

import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RoaringBitmapWriter;

/**
 * Records which objects of a pack have been written, and the offsets of the possible delta bases among them. Not
 * thread-safe. Each operation takes constant time. It holds 3 bits per object number, and 8 bytes per base.
 */
final class PackOffsets {
    /** No entry has this offset, because the pack's header does. */
    static final long UNKNOWN = 0;

    private static final int PAGE_BITS = 12;
    private static final int RECORDS_PER_PAGE = (1 << PAGE_BITS) / Long.SIZE;

    /** The fields of a record, which describes 64 consecutive numbers. They are adjacent, so an entry costs one cache miss. */
    private static final int WRITTEN_BITS = 0;

    private static final int BASE_BITS = 1;
    private static final int FIRST_OFFSET_INDEX = 2;
    private static final int FIELD_COUNT = 3;

    private final RoaringBitmap objects;
    private final int firstPageIndex;

    /** Where each page's records start. The pages without objects share the first records, which stay empty. */
    private final int[] pageStarts;

    private final long[] records;
    private final long[] offsets;

    /** {@code bases} must be a subset of {@code objects}. */
    PackOffsets(RoaringBitmap objects, RoaringBitmap bases) {
        this.objects = objects;
        firstPageIndex = objects.isEmpty() ? 0 : objects.first() >>> PAGE_BITS;
        pageStarts = new int[objects.isEmpty() ? 0 : (objects.last() >>> PAGE_BITS) - firstPageIndex + 1];
        int pageCount = 1;
        for (long number = objects.nextValue(0); number >= 0; ) {
            int pageIndex = (int) (number >>> PAGE_BITS);
            pageStarts[pageIndex - firstPageIndex] = pageCount++ * RECORDS_PER_PAGE * FIELD_COUNT;
            number = objects.nextValue((pageIndex + 1) << PAGE_BITS);
        }
        records = new long[pageCount * RECORDS_PER_PAGE * FIELD_COUNT];
        offsets = new long[bases.getCardinality()];
        IntIterator ascendingBases = bases.getIntIterator();
        for (int offsetIndex = 0; ascendingBases.hasNext(); offsetIndex++) {
            int number = ascendingBases.next();
            int record = findRecord(number);
            if (records[record + BASE_BITS] == 0) {
                records[record + FIRST_OFFSET_INDEX] = offsetIndex;
            }
            records[record + BASE_BITS] |= 1L << number;
        }
    }

    /** {@code number} must be one of the objects. */
    void addEntry(int number, long offset) {
        int record = findRecord(number);
        records[record + WRITTEN_BITS] |= 1L << number;
        if (hasBit(record + BASE_BITS, number)) {
            offsets[getOffsetIndex(record, number)] = offset;
        }
    }

    boolean isWritten(int number) {
        return hasBit(findRecord(number) + WRITTEN_BITS, number);
    }

    /** Returns the offset of a written base, and {@link #UNKNOWN} for any other number. */
    long getOffset(int number) {
        int record = findRecord(number);
        return hasBit(record + BASE_BITS, number) ? offsets[getOffsetIndex(record, number)] : UNKNOWN;
    }

    RoaringBitmap listUnwritten() {
        var unwritten = RoaringBitmapWriter.writer().get();
        objects.stream().filter(number -> !isWritten(number)).forEach(unwritten::add);
        return unwritten.get();
    }

    private int findRecord(int number) {
        int index = (number >>> PAGE_BITS) - firstPageIndex;
        int pageStart = index >= 0 && index < pageStarts.length ? pageStarts[index] : 0;
        return pageStart + ((number >>> 6) & (RECORDS_PER_PAGE - 1)) * FIELD_COUNT;
    }

    private boolean hasBit(int fieldIndex, int number) {
        return (records[fieldIndex] & (1L << number)) != 0;
    }

    private int getOffsetIndex(int record, int number) {
        return (int) records[record + FIRST_OFFSET_INDEX]
                + Long.bitCount(records[record + BASE_BITS] & ((1L << number) - 1));
    }
}
