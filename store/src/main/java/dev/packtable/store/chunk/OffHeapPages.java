package dev.packtable.store.chunk;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.jspecify.annotations.Nullable;

/**
 * Memory outside the heap, in pages of one size, so it cannot fragment. Thread-safe. The memory is allocated as it is
 * first used. Bytes are only copied in and out, so no caller holds a reference to it.
 */
final class OffHeapPages implements AutoCloseable {
    static final int PAGE_BYTES = 16 << 10;
    private static final int PAGES_PER_SLAB = 512;

    private final Arena arena = Arena.ofShared();
    private final int maxPageCount;
    private final MemorySegment[] slabs;
    private final IntArrayList freePages = new IntArrayList();
    private int createdPageCount;

    OffHeapPages(int maxPageCount) {
        this.maxPageCount = maxPageCount;
        slabs = new MemorySegment[Math.ceilDiv(maxPageCount, PAGES_PER_SLAB)];
    }

    static long roundUpToPages(int byteCount) {
        return (long) countPages(byteCount) * PAGE_BYTES;
    }

    private static int countPages(int byteCount) {
        return Math.max(1, Math.ceilDiv(byteCount, PAGE_BYTES));
    }

    /** Copies the first {@code byteCount} of {@code bytes} into free pages and returns their indexes, or null if too few are free. */
    int @Nullable [] tryWrite(byte[] bytes, int byteCount) {
        int[] pages = tryAllocate(countPages(byteCount));
        for (int i = 0; pages != null && i < pages.length; i++) {
            int start = i * PAGE_BYTES;
            MemorySegment.copy(
                    bytes,
                    start,
                    getSlab(pages[i]),
                    ValueLayout.JAVA_BYTE,
                    getOffset(pages[i]),
                    Math.min(PAGE_BYTES, byteCount - start));
        }
        return pages;
    }

    /** Copies the first {@code byteCount} bytes of {@code pages}, which must not be freed meanwhile. */
    void read(int[] pages, byte[] destination, int byteCount) {
        for (int start = 0; start < byteCount; start += PAGE_BYTES) {
            int page = pages[start / PAGE_BYTES];
            MemorySegment.copy(
                    getSlab(page),
                    ValueLayout.JAVA_BYTE,
                    getOffset(page),
                    destination,
                    start,
                    Math.min(PAGE_BYTES, byteCount - start));
        }
    }

    synchronized void free(int[] pages) {
        // In reverse, so that the next allocation gets ascending addresses, which the CPU prefetches.
        for (int i = pages.length - 1; i >= 0; i--) {
            freePages.push(pages[i]);
        }
    }

    synchronized long getUsedBytes() {
        return (long) (createdPageCount - freePages.size()) * PAGE_BYTES;
    }

    /** Returns the memory to the operating system. A later read or write throws {@link IllegalStateException}. */
    @Override
    public synchronized void close() {
        if (arena.scope().isAlive()) {
            arena.close();
        }
    }

    private synchronized int @Nullable [] tryAllocate(int pageCount) {
        if (pageCount > freePages.size() + maxPageCount - createdPageCount) {
            return null;
        }
        int[] pages = new int[pageCount];
        for (int i = 0; i < pageCount; i++) {
            pages[i] = freePages.isEmpty() ? createPage() : freePages.popInt();
        }
        return pages;
    }

    private int createPage() {
        if (createdPageCount % PAGES_PER_SLAB == 0) {
            long slabPageCount = Math.min(PAGES_PER_SLAB, maxPageCount - createdPageCount);
            slabs[createdPageCount / PAGES_PER_SLAB] = arena.allocate(slabPageCount * PAGE_BYTES);
        }
        return createdPageCount++;
    }

    private MemorySegment getSlab(int page) {
        return slabs[page / PAGES_PER_SLAB];
    }

    private static long getOffset(int page) {
        return (long) (page % PAGES_PER_SLAB) * PAGE_BYTES;
    }
}
