package dev.packtable.store.support;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.table.UnavailableException;
import java.util.concurrent.Semaphore;

/** Limits the number of objects that all pushes and compactions of one process track at once. Thread-safe. */
public final class MemoryBudget {
    private static final int HEAP_BYTES_PER_OBJECT = 200;

    private final int maxObjectCount;
    private final Semaphore permits;

    public MemoryBudget(long heapBytes) {
        maxObjectCount = (int) Math.min(100_000_000, heapBytes / HEAP_BYTES_PER_OBJECT);
        permits = new Semaphore(maxObjectCount);
    }

    public int getMaxObjectCount() {
        return maxObjectCount;
    }

    public void checkLimit(long objectCount) {
        if (objectCount > maxObjectCount) {
            throw new InvalidRequestException(objectCount + " objects exceed the limit of " + maxObjectCount
                    + " that this server's heap allows at once");
        }
    }

    public Reservation reserve(long objectCount) {
        checkLimit(objectCount);
        if (!permits.tryAcquire((int) objectCount)) {
            throw new UnavailableException("other pushes hold the memory that " + objectCount + " objects need");
        }
        return () -> permits.release((int) objectCount);
    }

    /** Reserved memory. Close it once. */
    public interface Reservation extends AutoCloseable {
        @Override
        void close();
    }
}
