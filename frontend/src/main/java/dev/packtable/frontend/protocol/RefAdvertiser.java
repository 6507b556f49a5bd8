package dev.packtable.frontend.protocol;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.packtable.frontend.access.VisibleRefs;
import dev.packtable.store.RepositoryVersion;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * Writes ref listings, and caches their bytes. Thread-safe. An entry is used only for the repository version that it was
 * encoded from, so it is never stale, and the next version's entry replaces it.
 */
final class RefAdvertiser {
    private static final int ENTRY_OVERHEAD_BYTES = 320;
    private static final int PREFIX_OVERHEAD_BYTES = 48;

    private record Key(long poolId, long repositoryId, boolean isFiltered, RefFormat format) {}

    private record Listing(RepositoryVersion version, List<byte[]> blocks, int byteCount) {}

    private final Cache<Key, Listing> cache;
    /** Bounds the bytes of listings that are being collected, which the cache does not count yet. */
    private final Semaphore collectionBudget;

    RefAdvertiser(long cacheBytes) {
        cache = Caffeine.newBuilder()
                .maximumWeight(cacheBytes)
                .weigher(RefAdvertiser::computeWeight)
                .executor(Runnable::run)
                .build();
        collectionBudget = new Semaphore(Math.clamp(cacheBytes, 0, 1 << 30));
    }

    void writeRefs(VisibleRefs refs, RefFormat format, OutputStream output) throws IOException {
        if (refs.isLimited()) {
            // Each writer has its own listing, which its push outdates.
            new RefEncoder(refs, output::write).encode(format);
            return;
        }
        RepositoryVersion version = refs.getVersion();
        Key key = new Key(version.poolId(), version.repositoryId(), refs.isFiltered(), format);
        Listing cached = cache.getIfPresent(key);
        if (cached != null && cached.version().equals(version)) {
            for (byte[] block : cached.blocks()) {
                output.write(block);
            }
            return;
        }
        try (BlockCollector collector = new BlockCollector(output)) {
            new RefEncoder(refs, collector).encode(format);
            if (collector.hasAllBlocks) {
                cache.put(key, new Listing(version, List.copyOf(collector.blocks), collector.byteCount));
            }
        }
    }

    private static int computeWeight(Key key, Listing listing) {
        int prefixBytes = key.format() instanceof RefFormat.Version2 format
                ? format.prefixes().stream()
                        .mapToInt(prefix -> PREFIX_OVERHEAD_BYTES + prefix.length())
                        .sum()
                : 0;
        return ENTRY_OVERHEAD_BYTES + prefixBytes + listing.byteCount();
    }

    /** Passes blocks to the client, and keeps them for as long as the budget lasts. */
    private final class BlockCollector implements RefEncoder.BlockConsumer, AutoCloseable {
        private final OutputStream output;
        private final List<byte[]> blocks = new ArrayList<>();
        private int byteCount;
        private boolean hasAllBlocks = true;

        BlockCollector(OutputStream output) {
            this.output = output;
        }

        @Override
        public void accept(byte[] block) throws IOException {
            if (hasAllBlocks && collectionBudget.tryAcquire(block.length)) {
                blocks.add(block);
                byteCount += block.length;
            } else {
                close();
            }
            output.write(block);
        }

        @Override
        public void close() {
            hasAllBlocks = false;
            blocks.clear();
            collectionBudget.release(byteCount);
            byteCount = 0;
        }
    }
}
