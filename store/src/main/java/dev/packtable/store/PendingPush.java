package dev.packtable.store;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * A push that has passed the store's checks, and is not published yet.
 *
 * @param objectSizes the uncompressed sizes of the objects in the pack, whether or not the pool has them
 * @param quarantine stores a copy of the pack for other instances to read, or returns nothing if the pack is too large
 */
public record PendingPush(
        String repositoryId,
        List<RefCommand> commands,
        Set<String> nonFastForwardRefNames,
        LongSummaryStatistics objectSizes,
        Supplier<Optional<Quarantine>> quarantine) {
    /** Lets {@link Repository#openQuarantine} read the pushed objects, until it is closed. */
    public interface Quarantine extends AutoCloseable {
        String getId();

        @Override
        void close();
    }
}
