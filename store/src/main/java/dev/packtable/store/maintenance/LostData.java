package dev.packtable.store.maintenance;

import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.table.DataLossException;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Distinguishes permanent data loss from retryable failures, such as a chunk that compaction has replaced. */
public final class LostData {
    private static final Logger LOG = LoggerFactory.getLogger(LostData.class);

    private LostData() {}

    /** Returns the result of {@code reader}, or nothing if it needs lost data. */
    public static <T> Optional<T> tryRead(Supplier<T> reader) {
        try {
            return Optional.of(reader.get());
        } catch (DataLossException | DanglingReferenceException e) {
            LOG.debug("a read needs lost data", e);
            return Optional.empty();
        }
    }

    public static boolean isLost(ObjectLoader loader, StoredValue value) {
        return tryRead(() -> loader.readValue(value)).isEmpty();
    }
}
