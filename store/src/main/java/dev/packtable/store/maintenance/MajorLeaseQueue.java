package dev.packtable.store.maintenance;

import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.pool.PoolMetadata;
import dev.packtable.store.runtime.StoreRuntime;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Orders the threads of one process that wait for major leases. Thread-safe. Only the first waiter for a pool polls the table, so no
 * later request of this process overtakes it, and the load of polling does not grow with the number of waiters.
 */
final class MajorLeaseQueue {
    private record Waiter(PoolId pool, long id) {}

    private final PoolMetadata metadata;
    private final StoreRuntime runtime;
    private final Queue<Waiter> waiters = new ConcurrentLinkedQueue<>();
    private final AtomicLong nextWaiterId = new AtomicLong();

    MajorLeaseQueue(PoolMetadata metadata, StoreRuntime runtime) {
        this.metadata = metadata;
        this.runtime = runtime;
    }

    /** See {@link Lease#acquire}. */
    Lease acquire(PoolId pool) {
        Waiter waiter = new Waiter(pool, nextWaiterId.getAndIncrement());
        waiters.add(waiter);
        try {
            return Lease.acquire(metadata, runtime, pool, Lease.Kind.MAJOR, () -> isFirstOfPool(waiter));
        } finally {
            waiters.remove(waiter);
        }
    }

    private boolean isFirstOfPool(Waiter waiter) {
        return waiters.stream()
                .takeWhile(other -> !other.equals(waiter))
                .noneMatch(earlier -> earlier.pool().equals(waiter.pool()));
    }
}
