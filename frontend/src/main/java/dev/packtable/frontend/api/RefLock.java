package dev.packtable.frontend.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import dev.packtable.store.RequestCancellation;
import dev.packtable.store.RequestCpu;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.VersionedCell;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An advisory, fair lock on one ref across front ends. Not thread-safe. Without it, the front end that has just moved a ref would
 * win the next race too. Each waiter has a cell, and their versions are the order. Compare-and-swap keeps the ref correct
 * whatever happens to those cells.
 */
final class RefLock implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RefLock.class);
    private static final int PARTITION_COUNT = 16;
    private static final Duration POLL_INTERVAL_PER_WAITER = Duration.ofMillis(2);

    /** The next waiter deletes the cell of a holder that takes longer. */
    private static final Duration MAX_HOLD_TIME = Duration.ofSeconds(2);

    /** Any release deletes the cells that are older by this many versions, which failed front ends have left. */
    private static final long MAX_CELL_AGE_VERSIONS = 1_000_000;

    private final MetadataTable table;
    private final ByteString partition;
    private final ByteString prefix;
    private final ByteString key;
    private long readVersion;
    private boolean hasCell;

    RefLock(MetadataTable table, String repositoryId, String refName) {
        this.table = table;
        String name = repositoryId + '/' + UUID.nameUUIDFromBytes(refName.getBytes(ISO_8859_1)) + '/';
        partition = ByteString.copyFromUtf8("ref_lock/" + Math.floorMod(name.hashCode(), PARTITION_COUNT));
        prefix = ByteString.copyFromUtf8(name);
        key = ByteString.copyFromUtf8(name + UUID.randomUUID());
    }

    /** Waits for the earlier waiters. If there are none, it writes nothing, unless the caller {@code hasLostRace}. */
    void acquire(boolean hasLostRace) {
        try {
            if (!hasCell && (hasLostRace || !readWaiters().isEmpty())) {
                hasCell = true;
                table.write(partition, List.of(), List.of(new Mutation.Put(key, ByteString.EMPTY)));
                RequestCpu.callWithoutCpuPermit(this::awaitEarlierWaiters);
            }
        } catch (UnavailableException | UnknownOutcomeException e) {
            LOG.debug("cannot take the lock {}", prefix.toStringUtf8(), e);
        }
    }

    @Override
    public void close() {
        if (hasCell) {
            try {
                table.write(
                        partition,
                        List.of(),
                        List.of(
                                Mutation.deleteKey(key),
                                new Mutation.Delete(KeyRange.ALL, readVersion - MAX_CELL_AGE_VERSIONS)));
            } catch (UnavailableException | UnknownOutcomeException e) {
                LOG.debug("cannot release the lock {}, which will expire", prefix.toStringUtf8(), e);
            }
        }
    }

    private boolean awaitEarlierWaiters() {
        ByteString holder = ByteString.EMPTY;
        long holdStartNanos = 0;
        for (List<ByteString> waiters = readWaiters(); waiters.indexOf(key) > 0; waiters = readWaiters()) {
            if (!waiters.getFirst().equals(holder)) {
                holder = waiters.getFirst();
                holdStartNanos = System.nanoTime();
            } else if (System.nanoTime() - holdStartNanos > MAX_HOLD_TIME.toNanos()) {
                table.write(partition, List.of(), List.of(Mutation.deleteKey(holder)));
            }
            RequestCancellation.checkCancelled();
            LockSupport.parkNanos(POLL_INTERVAL_PER_WAITER.toNanos() * waiters.indexOf(key));
        }
        return true;
    }

    private List<ByteString> readWaiters() {
        ReadResult result = table.read(partition, List.of(RangeQuery.ofRange(KeyRange.ofPrefix(prefix))));
        readVersion = result.version();
        return result.cells().getFirst().stream()
                .sorted(Comparator.comparingLong(VersionedCell::version))
                .map(VersionedCell::key)
                .toList();
    }
}
