package dev.packtable.store.chunk;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Predicate;

/**
 * Verified chunks, kept where the garbage collector neither copies them nor needs headroom for them. Thread-safe.
 *
 * <p>Caffeine admits a chunk only if it is used more often than the one that it would replace, so the cache keeps a
 * stable part of a pack that does not fit. See journal/off-heap-cache.md.
 */
public final class OffHeapChunkCache implements AutoCloseable {
    /** A new chunk is written before Caffeine evicts another, so some pages are always kept free. */
    private static final int PAGES_PER_SPARE_PAGE = 128;

    private static final int MAX_PAGES_PER_CHUNK = ChunkStore.MAX_CHUNK_BYTES / OffHeapPages.PAGE_BYTES;

    private final OffHeapPages memory;
    private final Cache<ChunkAddress.Stored, Entry> entries;

    public OffHeapChunkCache(long maxBytes) {
        int pageCount = Math.toIntExact(maxBytes / OffHeapPages.PAGE_BYTES);
        int sparePageCount = Math.min(pageCount / 2, MAX_PAGES_PER_CHUNK + pageCount / PAGES_PER_SPARE_PAGE);
        memory = new OffHeapPages(pageCount);
        entries = Caffeine.newBuilder()
                .maximumWeight(pageCount - sparePageCount)
                .<ChunkAddress.Stored, Entry>weigher((_, entry) -> entry.pages.length)
                .removalListener((_, entry, _) -> requireNonNull(entry).free())
                .executor(Runnable::run)
                .build();
    }

    /** Does not count as a use of the chunk. */
    boolean contains(ChunkAddress.Stored address) {
        return entries.asMap().containsKey(address);
    }

    /** Copies a chunk to the start of {@code destination}, and returns whether it was cached. */
    boolean tryRead(ChunkAddress.Stored address, byte[] destination) {
        Entry entry = entries.getIfPresent(address);
        return entry != null && entry.tryRead(destination, address.size());
    }

    /** Offers a verified chunk. The cache may refuse it. */
    void add(ChunkAddress.Stored address, byte[] chunk) {
        // A read trusts the address's size, so a longer one would return bytes of the page's previous chunk.
        int[] pages = chunk.length == address.size() ? memory.tryWrite(chunk) : null;
        if (pages != null) {
            entries.put(address, new Entry(pages));
        }
    }

    /** Returns whether a new chunk probably has to replace another. */
    boolean isFull() {
        return getUsedBytes() > 0
                && getUsedBytes() + ChunkStore.MAX_CHUNK_BYTES > getEviction().getMaximum() * OffHeapPages.PAGE_BYTES;
    }

    /** Returns the cached chunks, the most used first. */
    public List<ChunkAddress.Stored> listAddresses() {
        return getEviction().hottest(hottest -> hottest.map(Map.Entry::getKey).toList());
    }

    public void removeIf(Predicate<ChunkAddress.Stored> condition) {
        entries.asMap().keySet().removeIf(condition);
    }

    public long getUsedBytes() {
        return memory.getUsedBytes();
    }

    @Override
    public void close() {
        memory.close();
    }

    private Policy.Eviction<ChunkAddress.Stored, Entry> getEviction() {
        return entries.policy().eviction().orElseThrow();
    }

    /** The pages of one chunk. They are freed only while no read is copying them. */
    private final class Entry {
        private final int[] pages;
        private final StampedLock lock = new StampedLock();
        private boolean isFreed;

        Entry(int[] pages) {
            this.pages = pages;
        }

        boolean tryRead(byte[] destination, int byteCount) {
            long stamp = lock.readLock();
            try {
                if (!isFreed) {
                    memory.read(pages, destination, byteCount);
                }
                return !isFreed;
            } finally {
                lock.unlockRead(stamp);
            }
        }

        void free() {
            long stamp = lock.writeLock();
            isFreed = true;
            lock.unlockWrite(stamp);
            memory.free(pages);
        }
    }
}
