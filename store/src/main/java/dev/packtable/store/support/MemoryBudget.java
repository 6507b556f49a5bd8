package dev.packtable.store.support;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.RequestScope;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.table.UnavailableException;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/** Limits the number of objects that all pushes and compactions of one process track at once. Thread-safe. */
public final class MemoryBudget {
    /** Admission control bounds the pushes of up to this size, so a large push cannot keep them out. */
    public static final int UNRESERVED_OBJECT_COUNT = 1024;

    private static final int HEAP_BYTES_PER_OBJECT = 200;
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final int maxObjectCount;
    private final Semaphore permits;
    private final Semaphore readAheadPermits = new Semaphore(2);

    public MemoryBudget(long heapBytes) {
        maxObjectCount = (int) Math.min(100_000_000, heapBytes / HEAP_BYTES_PER_OBJECT);
        permits = new Semaphore(maxObjectCount);
    }

    public int getMaxObjectCount() {
        return maxObjectCount;
    }

    /**
     * Returns how many objects of a typical history need as much memory as {@code objectCount} objects, of which
     * {@code nodeCount} are commits or tags. One in eight is typical, and each costs nine times as much as a blob.
     *
     * @param nodeBytes the serialized size of their graph nodes, which merges can make arbitrarily large
     */
    public static long computeWeightedCount(long objectCount, long nodeCount, long nodeBytes) {
        long nodeWeight = 3 * nodeCount + Math.max(nodeCount, nodeBytes / HEAP_BYTES_PER_OBJECT);
        return Math.max(objectCount, objectCount / 2 + nodeWeight);
    }

    public void checkLimit(long objectCount) {
        if (objectCount > maxObjectCount) {
            throw new InvalidRequestException(
                    objectCount + " objects, with commits and refs weighted, exceed the limit of " + maxObjectCount
                            + " that this server's heap allows at once");
        }
    }

    /** Bounds the packs whose blocks are searched ahead of their reader. One such pack already uses every core. */
    public Semaphore getReadAheadPermits() {
        return readAheadPermits;
    }

    public Reservation createReservation() {
        return new Reservation();
    }

    /** The memory of one push or compaction. Not thread-safe. Close it once. */
    public final class Reservation implements AutoCloseable {
        private int reservedCount;

        private Reservation() {}

        /** Like {@link #growTo}, but first waits for memory. This reservation must be empty, or waits could form a cycle. */
        public void awaitInitial(StoreRuntime runtime, int objectCount) {
            for (long i = TIMEOUT.dividedBy(POLL_INTERVAL); i > 0 && !tryGrowTo(objectCount); i--) {
                RequestScope.checkCancelled();
                Tasks.sleep(runtime, POLL_INTERVAL);
            }
            growTo(objectCount);
        }

        public void growTo(int objectCount) {
            if (!tryGrowTo(objectCount)) {
                throw new UnavailableException("other pushes hold the memory that " + objectCount + " objects need");
            }
        }

        private boolean tryGrowTo(int objectCount) {
            checkLimit(objectCount);
            if (objectCount > Math.max(reservedCount, UNRESERVED_OBJECT_COUNT)) {
                if (!permits.tryAcquire(objectCount - reservedCount)) {
                    return false;
                }
                reservedCount = objectCount;
            }
            return true;
        }

        @Override
        public void close() {
            permits.release(reservedCount);
        }
    }
}
