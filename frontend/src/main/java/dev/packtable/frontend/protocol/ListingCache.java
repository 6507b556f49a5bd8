package dev.packtable.frontend.protocol;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.packtable.store.RepositoryVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encoded refs under one size limit. Thread-safe. A whole listing serves one version of a repository, and a block serves
 * every version and fork that has the same ref layer.
 */
final class ListingCache {
    private static final int ENTRY_OVERHEAD_BYTES = 320;
    private static final int PREFIX_OVERHEAD_BYTES = 48;

    /** The next version's listing replaces the last. */
    record Key(long poolId, long repositoryId, boolean isFiltered, RefFormat format) {}

    record Listing(RepositoryVersion version, List<byte[]> parts, int byteCount) {}

    private final Cache<Object, Object> entries;

    ListingCache(long maxBytes) {
        entries = Caffeine.newBuilder()
                .maximumWeight(maxBytes)
                .weigher(ListingCache::computeWeight)
                .executor(Runnable::run)
                .build();
    }

    @Nullable
    Listing findListing(Key key, RepositoryVersion version) {
        return entries.getIfPresent(key) instanceof Listing listing
                        && listing.version().equals(version)
                ? listing
                : null;
    }

    void putListing(Key key, Listing listing) {
        entries.put(key, listing);
    }

    byte @Nullable [] findBlock(Object key) {
        return (byte[]) entries.getIfPresent(key);
    }

    void putBlock(Object key, byte[] bytes) {
        entries.put(key, bytes);
    }

    private static int computeWeight(Object key, Object value) {
        int prefixBytes = key instanceof Key listingKey && listingKey.format() instanceof RefFormat.Version2 format
                ? format.prefixes().stream()
                        .mapToInt(prefix -> PREFIX_OVERHEAD_BYTES + prefix.length())
                        .sum()
                : 0;
        return ENTRY_OVERHEAD_BYTES
                + prefixBytes
                + (value instanceof Listing listing ? listing.byteCount() : ((byte[]) value).length);
    }
}
