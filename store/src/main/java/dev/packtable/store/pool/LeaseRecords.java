package dev.packtable.store.pool;

import dev.packtable.store.proto.LeaseRecord;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.table.VersionedCell;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Decides whether a {@link LeaseRecord} has expired. */
public final class LeaseRecords {
    private LeaseRecords() {}

    /** An expiry that is over twice {@code duration} away came from a wrong clock, and counts as past. */
    public static Optional<LeaseRecord> findActive(StoreRuntime runtime, List<VersionedCell> cells, Duration duration) {
        long nowMillis = runtime.getEpochMillis();
        return cells.stream()
                .map(PoolCell.LEASE::decode)
                .filter(record -> record.getExpiryEpochMillis() > nowMillis
                        && record.getExpiryEpochMillis() <= nowMillis + 2 * duration.toMillis())
                .findFirst();
    }
}
