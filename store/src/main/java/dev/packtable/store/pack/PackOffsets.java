package dev.packtable.store.pack;

import org.jspecify.annotations.Nullable;
import org.roaringbitmap.IntConsumer;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RoaringBitmapWriter;

/**
 * Records which objects of a pack have been written, and the offsets of the possible delta bases among them. Not
 * thread-safe. Each operation takes constant time. It holds under 3 bits per object number, and 8 bytes per base.
 */
final class PackOffsets {
    /** No entry has this offset, because the pack's header does. */
    static final long UNKNOWN = 0;

    private static final int PAGE_BITS = 12;
    private static final int WORDS_PER_PAGE = (1 << PAGE_BITS) / Long.SIZE;

    private final RoaringBitmap objects;
    private final int firstPageIndex;
    private final @Nullable Page[] pages;

    /** {@code bases} must be a subset of {@code objects}. */
    PackOffsets(RoaringBitmap objects, RoaringBitmap bases) {
        this.objects = objects;
        firstPageIndex = objects.isEmpty() ? 0 : objects.first() >>> PAGE_BITS;
        pages = new Page[objects.isEmpty() ? 0 : (objects.last() >>> PAGE_BITS) - firstPageIndex + 1];
        bases.forEach((IntConsumer) number -> getOrCreatePage(number).appendBase(number));
    }

    void addEntry(int number, long offset) {
        Page page = getOrCreatePage(number);
        page.writtenWords[getWordIndex(number)] |= 1L << number;
        if (contains(page.baseWords, number)) {
            page.getOffsets()[page.getBaseRank(number)] = offset;
        }
    }

    boolean isWritten(int number) {
        Page page = findPage(number);
        return page != null && contains(page.writtenWords, number);
    }

    /** Returns the offset of a written base, and {@link #UNKNOWN} for any other number. */
    long getOffset(int number) {
        Page page = findPage(number);
        return page != null && contains(page.baseWords, number) ? page.getOffsets()[page.getBaseRank(number)] : UNKNOWN;
    }

    RoaringBitmap listUnwritten() {
        var unwritten = RoaringBitmapWriter.writer().get();
        objects.stream().filter(number -> !isWritten(number)).forEach(unwritten::add);
        return unwritten.get();
    }

    private @Nullable Page findPage(int number) {
        int index = (number >>> PAGE_BITS) - firstPageIndex;
        return index >= 0 && index < pages.length ? pages[index] : null;
    }

    private Page getOrCreatePage(int number) {
        int index = (number >>> PAGE_BITS) - firstPageIndex;
        Page page = pages[index];
        if (page == null) {
            page = new Page();
            pages[index] = page;
        }
        return page;
    }

    private static int getWordIndex(int number) {
        return (number >>> 6) & (WORDS_PER_PAGE - 1);
    }

    private static boolean contains(long[] words, int number) {
        return (words[getWordIndex(number)] & (1L << number)) != 0;
    }

    private static final class Page {
        private final long[] writtenWords = new long[WORDS_PER_PAGE];
        private final long[] baseWords = new long[WORDS_PER_PAGE];

        /** For each word that has a base, the number of bases in earlier words. */
        private final short[] wordRanks = new short[WORDS_PER_PAGE];

        private short baseCount;
        private long @Nullable [] offsets;

        /** Adds a base whose number is higher than that of every earlier one. */
        void appendBase(int number) {
            int wordIndex = getWordIndex(number);
            if (baseWords[wordIndex] == 0) {
                wordRanks[wordIndex] = baseCount;
            }
            baseWords[wordIndex] |= 1L << number;
            baseCount++;
        }

        int getBaseRank(int number) {
            int wordIndex = getWordIndex(number);
            return wordRanks[wordIndex] + Long.bitCount(baseWords[wordIndex] & ((1L << number) - 1));
        }

        long[] getOffsets() {
            if (offsets == null) {
                offsets = new long[baseCount];
            }
            return offsets;
        }
    }
}
