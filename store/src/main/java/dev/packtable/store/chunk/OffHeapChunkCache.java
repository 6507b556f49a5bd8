package dev.packtable.store.chunk;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.locks.StampedLock;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Verified chunks, kept where the garbage collector neither copies them nor needs headroom for them. Thread-safe.
 *
 * <p>Caffeine admits a chunk only if it is used more often than the one that it would replace. {@link ScanAdmission} decides
 * for the chunks of clones. See journal/off-heap-cache.md.
 */
public final class OffHeapChunkCache implements AutoCloseable {
    /** A new chunk is written before Caffeine evicts another, so some pages are always kept free. */
    private static final int PAGES_PER_SPARE_PAGE = 128;

    private static final int MAX_PAGES_PER_CHUNK = ChunkStore.MAX_CHUNK_BYTES / OffHeapPages.PAGE_BYTES;

    private static final long NEVER_USED = Long.MIN_VALUE;

    /** Estimates the time until the next read of a chunk. Only a read with normal priority is a use. */
    interface IntervalEstimator {
        double estimateNanos(ChunkAddress.Stored address, OptionalLong lastUseNanos);
    }

    private final LongSupplier nanoClock;
    private final long maxBytes;
    private final OffHeapPages memory;
    private final Cache<ChunkAddress.Stored, Entry> entries;

    public OffHeapChunkCache(long maxBytes, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        int pageCount = Math.toIntExact(maxBytes / OffHeapPages.PAGE_BYTES);
        int sparePageCount = Math.min(pageCount / 2, MAX_PAGES_PER_CHUNK + pageCount / PAGES_PER_SPARE_PAGE);
        this.maxBytes = (long) (pageCount - sparePageCount) * OffHeapPages.PAGE_BYTES;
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
        if (entry != null) {
            entry.recordRead(priority);
        }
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
            Entry entry = new Entry(pages);
            entry.recordRead(priority);
            entries.put(address, entry);
        }
    }

    /** Removes chunks whose interval exceeds {@code minIntervalNanos}, the longest first, until {@code byteCount} bytes are free. */
    void evictUntilFree(long byteCount, double minIntervalNanos, IntervalEstimator estimator) {
        record Victim(ChunkAddress.Stored address, double intervalNanos) {}
        entries.asMap().entrySet().stream()
                .map(entry -> new Victim(
                        entry.getKey(),
                        estimator.estimateNanos(entry.getKey(), entry.getValue().getLastUseNanos())))
                .filter(victim -> victim.intervalNanos() > minIntervalNanos)
                .sorted(Comparator.comparingDouble(Victim::intervalNanos).reversed())
                .takeWhile(_ -> getFreeBytes() < byteCount)
                .forEach(victim -> entries.invalidate(victim.address()));
    }

    /** Returns whether a new chunk probably has to replace another. */
    boolean isFull() {
        return getUsedBytes() > 0 && getFreeBytes() < 0;
    }

    /** Returns what can be added before the cache is full. */
    long getFreeBytes() {
        return maxBytes - ChunkStore.MAX_CHUNK_BYTES - getUsedBytes();
    }

    /** Returns the cached chunks, the most used first. */
    public List<ChunkAddress.Stored> listAddresses() {
        return entries.policy()
                .eviction()
                .orElseThrow()
                .hottest(hottest -> hottest.map(Map.Entry::getKey).toList());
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

    /** The pages of one chunk. They are freed only while no read is copying them. */
    private final class Entry {
        private final int[] pages;
        private final StampedLock lock = new StampedLock();
        private volatile long lastUseNanos = NEVER_USED;
        private boolean isFreed;

        Entry(int[] pages) {
            this.pages = pages;
        }

        void recordRead(CachePriority priority) {
            if (priority == CachePriority.NORMAL) {
                lastUseNanos = nanoClock.getAsLong();
            }
        }

        OptionalLong getLastUseNanos() {
            return lastUseNanos == NEVER_USED ? OptionalLong.empty() : OptionalLong.of(lastUseNanos);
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
