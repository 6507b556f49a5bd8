package dev.packtable.frontend.protocol;

import dev.packtable.frontend.access.VisibleRefs;
import dev.packtable.store.RepositoryVersion;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * Writes ref listings, and caches their bytes. Thread-safe.
 */
final class RefAdvertiser {
    private final ListingCache cache;

    /** Bounds the bytes of listings that are being collected, which the cache does not count yet. */
    private final Semaphore collectionBudget;

    RefAdvertiser(long cacheBytes) {
        cache = new ListingCache(cacheBytes);
        // A larger listing would evict the blocks that it consists of.
        collectionBudget = new Semaphore(Math.clamp(cacheBytes / 2, 0, 1 << 30));
    }

    void writeRefs(VisibleRefs refs, RefFormat format, OutputStream output) throws IOException {
        if (refs.isLimited()) {
            // Each writer has its own listing, which its push outdates.
            new RefEncoder(refs, cache, output::write).encode(format);
            return;
        }
        RepositoryVersion version = refs.getVersion();
        var key = new ListingCache.Key(version.poolId(), version.repositoryId(), refs.isFiltered(), format);
        ListingCache.Listing cached = cache.findListing(key, version);
        if (cached != null) {
            for (byte[] part : cached.parts()) {
                output.write(part);
            }
            return;
        }
        try (PartCollector collector = new PartCollector(output)) {
            new RefEncoder(refs, cache, collector).encode(format);
            if (collector.hasAllParts) {
                cache.putListing(
                        key, new ListingCache.Listing(version, List.copyOf(collector.parts), collector.byteCount));
            }
        }
    }

    /** Passes parts to the client, and keeps them for as long as the budget lasts. */
    private final class PartCollector implements RefEncoder.PartConsumer, AutoCloseable {
        private final OutputStream output;
        private final List<byte[]> parts = new ArrayList<>();
        private int byteCount;
        private boolean hasAllParts = true;

        PartCollector(OutputStream output) {
            this.output = output;
        }

        @Override
        public void accept(byte[] part) throws IOException {
            if (hasAllParts && collectionBudget.tryAcquire(part.length)) {
                parts.add(part);
                byteCount += part.length;
            } else {
                close();
            }
            output.write(part);
        }

        @Override
        public void close() {
            hasAllParts = false;
            parts.clear();
            collectionBudget.release(byteCount);
            byteCount = 0;
        }
    }
}
