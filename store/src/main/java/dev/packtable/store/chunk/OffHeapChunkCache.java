package dev.packtable.store.chunk;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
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

    boolean tryRead(ChunkAddress.Stored address, byte[] destination) {
        return tryRead(address, destination, CachePriority.NORMAL);
    }

    /** Copies a chunk to the start of {@code destination}, and returns whether it was cached. */
    boolean tryRead(ChunkAddress.Stored address, byte[] destination, CachePriority priority) {
        Entry entry = priority == CachePriority.LOW
                ? entries.policy().getIfPresentQuietly(address)
                : entries.getIfPresent(address);
        return entry != null && entry.tryRead(destination, address.size());
    }

    void add(ChunkAddress.Stored address, byte[] chunk) {
        add(address, ChunkLease.of(chunk), CachePriority.NORMAL);
    }

    /** Offers a verified chunk. The cache may refuse it. */
    void add(ChunkAddress.Stored address, ChunkLease chunk, CachePriority priority) {
        // A read trusts the address's size, so a longer one would return bytes of the page's previous chunk.
        if (chunk.getSizeBytes() != address.size() || (priority == CachePriority.LOW && isFull())) {
            return;
        }
        int[] pages = memory.tryWrite(chunk.getArray(), chunk.getSizeBytes());
        if (pages != null) {
            entries.put(address, new Entry(pages));
        }
    }

    /** Removes the chunks that were neither added nor read since the previous call. */
    void evictUnused() {
        entries.asMap().values().removeIf(entry -> !entry.isUsed.getAndSet(false));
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
        private final AtomicBoolean isUsed = new AtomicBoolean(true);
        private boolean isFreed;

        Entry(int[] pages) {
            this.pages = pages;
        }

        boolean tryRead(byte[] destination, int byteCount) {
            isUsed.set(true);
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
