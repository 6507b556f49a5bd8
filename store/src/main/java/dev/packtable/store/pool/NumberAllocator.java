package dev.packtable.store.pool;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import dev.packtable.store.StaleSnapshotException;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.runtime.Mutex;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.Condition;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.VersionedCell;
import dev.packtable.table.WriteResult;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;

/**
 * Hands out object numbers, each at most once per pool. Thread-safe. It reserves them in growing blocks, so few pushes
 * pay for a metadata write.
 */
public final class NumberAllocator {
    /** No allocated number is this high. */
    public static final int MAX_NUMBER = Threshold.POOL_NUMBER_COUNT.getDefaultValue();

    private static final int MAX_BLOCK_SIZE = 16_384;

    private static final int MIN_BLOCK_COUNT = 64;

    private static final int MAX_POOL_COUNT = 20_000;

    /** Covers the numbers that are reserved but have no index cell: unused blocks, and those of running pushes. */
    private static final int RECOVERY_GAP = 1 << 25;

    private final StoreServices services;

    private final Cache<PoolId, Block> blocks = Caffeine.newBuilder()
            .maximumSize(MAX_POOL_COUNT)
            .executor(Runnable::run)
            .build();

    public NumberAllocator(StoreServices services) {
        this.services = services;
    }

    /** Returns the first of {@code count} consecutive numbers. */
    public int allocate(PoolId pool, int count) {
        Block block = getBlock(pool);
        int failureCount = block.failureCount.get();
        // Without a quorum, each holder of the mutex would wait for its own timeout in turn.
        return block.mutex
                .callLocked(() -> block.failureCount.get() == failureCount
                        ? OptionalInt.of(takeNumbers(pool, block, count))
                        : OptionalInt.empty())
                .orElseGet(() -> reserveBlock(pool, count));
    }

    /**
     * Runs {@code task}, and meanwhile reserves a block if this process lacks {@code count} numbers of {@code pool}. The next push
     * gets the numbers that the caller does not allocate. A large count is left to {@link #allocate}, since that push may be refused.
     */
    public <T> T callWhileReserving(PoolId pool, int count, Supplier<T> task) {
        Block block = getBlock(pool);
        if (count <= block.getRemainingCount()
                || services.runtime().exceeds(Threshold.FIRST_NUMBER_BLOCK_SIZE, count)) {
            return task.get();
        }
        int failureCount = block.failureCount.get();
        // A failure is left to allocate, which reports it unless the push is refused before.
        var reservation = Tasks.startIo(
                services.runtime(),
                () -> block.mutex.callLocked(() -> {
                    if (block.failureCount.get() == failureCount) {
                        refillBlock(pool, block, count);
                    }
                    return true;
                }));
        try {
            return task.get();
        } finally {
            Tasks.join(services.runtime(), reservation);
        }
    }

    private Block getBlock(PoolId pool) {
        return blocks.get(pool, _ -> new Block(services.runtime()));
    }

    private void refillBlock(PoolId pool, Block block, int count) {
        if (block.getRemainingCount() < count) {
            int size = count + block.nextSize;
            try {
                int start = reserveBlock(pool, size);
                // Without another allocator in between, the rest of the previous block stays in use.
                block.next = start == block.end ? block.next : start;
                block.end = start + size;
            } catch (UnavailableException e) {
                block.failureCount.incrementAndGet();
                throw e;
            }

            block.nextSize = Math.min(Math.min(MAX_BLOCK_SIZE, getMaxCount() / MIN_BLOCK_COUNT), 2 * block.nextSize);
        }
    }

    private int takeNumbers(PoolId pool, Block block, int count) {
        refillBlock(pool, block, count);
        block.next += count;
        return block.next - count;
    }

    private int reserveBlock(PoolId pool, int size) {
        ByteString key = PoolCell.NEXT_NUMBER.getKey();
        if (services.metadata().isEnabled(ClusterVersion.V4)
                && writeCounter(
                                pool,
                                new Condition.CounterAtMost(key, getMaxCount() - size),
                                new Mutation.Increment(key, size))
                        instanceof WriteResult.Incremented incremented) {
            return (int) (incremented.counterValue() - size);
        }
        return compareAndSwapCounter(pool, size);
    }

    private WriteResult writeCounter(PoolId pool, Condition condition, Mutation update) {
        try {
            return services.metadata().write(pool, List.of(condition), List.of(update));
        } catch (UnknownOutcomeException e) {
            // At worst the block is wasted. The push itself has certainly not been applied.
            throw new UnavailableException("cannot allocate object numbers", e);
        }
    }

    /** Covers what an increment does not: a deleted, recovered or exhausted pool, and cluster versions below 4. */
    private int compareAndSwapCounter(PoolId pool, int size) {
        return PoolTransaction.call(services.runtime(), "allocating object numbers", _ -> {
            PoolCells read = services.metadata().read(pool, PoolCell.NEXT_NUMBER.createQuery());
            VersionedCell cell = read.find(PoolCell.NEXT_NUMBER)
                    .orElseThrow(() -> new StaleSnapshotException("pool " + pool + " was deleted"));
            long start = PoolCell.NEXT_NUMBER.decode(cell);
            if (MetadataTable.getGeneration(cell.version()) != MetadataTable.getGeneration(read.getVersion())) {
                // The table may have lost reservations whose numbers are still in index cells and caches.
                start = Math.max(start, findMaxIndexedNumber(pool)) + RECOVERY_GAP;
            }
            if (start + size > getMaxCount()) {
                throw new NumbersExhaustedException(pool, getMaxCount(), size);
            }
            return writeCounter(pool, Condition.requireUnchanged(cell), PoolCell.NEXT_NUMBER.createPut(start + size))
                            .isApplied()
                    ? Optional.of((int) start)
                    : Optional.empty();
        });
    }

    private int getMaxCount() {
        return services.runtime().getThreshold(Threshold.POOL_NUMBER_COUNT);
    }

    private int findMaxIndexedNumber(PoolId pool) {
        RoaringBitmap numbers = services.index().scanNumbers(pool);
        return numbers.isEmpty() ? 0 : numbers.last();
    }

    private static final class Block {
        final Mutex mutex;
        final AtomicInteger failureCount = new AtomicInteger();
        int next;
        int end;
        int nextSize;

        Block(StoreRuntime runtime) {
            mutex = new Mutex(runtime);
            nextSize = runtime.getThreshold(Threshold.FIRST_NUMBER_BLOCK_SIZE);
        }

        /** Without the mutex, the result is only an estimate. */
        int getRemainingCount() {
            return end - next;
        }
    }
}
