package dev.packtable.store.support;

import dev.packtable.store.MemoryPool;
import dev.packtable.store.MemoryUse;
import dev.packtable.store.PushTooLargeException;
import dev.packtable.store.runtime.Threshold;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.Semaphore;

/** Limits the heap of all pushes and compactions of one process. Thread-safe. See journal/large-pushes.md. */
public final class MemoryBudget {
    /** Admission control bounds the pushes of up to this size, so a large push cannot keep them out. */
    private static final int UNRESERVED_BYTES = 320 << 10;

    /** Keeps each array of a push within the 2 GiB of one buffer. */
    private static final int MAX_OBJECT_COUNT = 100_000_000;

    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final MemoryPool pool;
    private final Semaphore readAheadPermits = new Semaphore(2);

    /** What a push or compaction keeps on the heap, with an upper bound of the bytes of each. */
    public enum Item {
        /**
         * A pack entry. The higher cost of the first ones covers a small pack's arrays and delta search, or a large pack's
         * running table writes.
         */
        OBJECT(12, 200, Threshold.HEAP_ARRAY_BYTES.getDefaultValue() / Integer.BYTES),
        /** A pushed commit or tag. The first graph nodes stay parsed. */
        NODE(128, 700, 8 << 10),
        /** A parent or changed path of a pushed commit. */
        LINK(4),
        /** A byte of each worker's largest tree diff. */
        TREE_DIFF_BYTE(1),
        /** A pushed object that the pool has. */
        DUPLICATE(16),

        /** A delta that names its base by ID. */
        REF_DELTA(96),
        /** An object outside the pack that is looked up by ID. */
        EXTERNAL_REFERENCE(320),
        /** A delta base in another segment. */
        EXTERNAL_BASE(160),
        /** A ref that a detach copies. */
        REF(800),
        /** A byte of the graph nodes that a delta search holds. */
        SEARCHED_NODE_BYTE(1);

        private final int bytes;
        private final int initialBytes;
        private final int initialCount;

        Item(int bytes) {
            this(bytes, 0, 0);
        }

        /** Each of the first {@code initialCount} items takes {@code initialBytes} instead of {@code bytes}. */
        Item(int bytes, int initialBytes, int initialCount) {
            this.bytes = bytes;
            this.initialBytes = initialBytes;
            this.initialCount = initialCount;
        }

        long computeBytes(long count) {
            return Math.min(count, initialCount) * initialBytes + Math.max(0, count - initialCount) * bytes;
        }
    }

    public MemoryBudget(MemoryPool pool) {
        this.pool = pool;
    }

    /** Returns the largest {@link Item#OBJECT} count that fits, which is the limit of a compaction. */
    public int getMaxObjectCount() {
        return Search.findFirst(MAX_OBJECT_COUNT, count -> Item.OBJECT.computeBytes(count + 1L) > getLimitBytes());
    }

    /** Returns whether an idle process has the heap to rewrite these objects, whose deltas have these bases elsewhere. */
    public boolean canRewrite(long objectCount, long externalBaseCount) {
        return Item.OBJECT.computeBytes(objectCount) + Item.EXTERNAL_BASE.computeBytes(externalBaseCount)
                <= getLimitBytes();
    }

    /** Returns how many refs one push of a detach may have. They take half of the limit. */
    public int getMaxRefCount() {
        return Math.toIntExact(getLimitBytes() / 2 / Item.REF.computeBytes(1));
    }

    /** Throws {@link PushTooLargeException} unless an idle process has the heap for {@code count} of {@code item}. */
    public void checkLimit(Item item, long count) {
        if (count > MAX_OBJECT_COUNT || item.computeBytes(count) > getLimitBytes()) {
            throw createLimitError(count + " objects");
        }
    }

    private PushTooLargeException createLimitError(String subject) {
        return new PushTooLargeException(subject + " exceed the limit that this server's " + getLimitBytes()
                + " bytes of ingest memory allow at once");
    }

    private long getLimitBytes() {
        return pool.getLayout().getLimitBytes(MemoryUse.INGEST);
    }

    /** Bounds the packs whose blocks are searched ahead of their reader. One such pack already uses every core. */
    public Semaphore getReadAheadPermits() {
        return readAheadPermits;
    }

    public Reservation createReservation() {
        return new Reservation();
    }

    /** The memory of one push or compaction: the sum, over all items, of the largest count so far. Thread-safe. */
    public final class Reservation implements AutoCloseable {
        private final MemoryPool.Reservation bytes = pool.createReservation(MemoryUse.INGEST);
        private final Map<Item, Long> counts = new EnumMap<>(Item.class);
        private long totalBytes;

        private Reservation() {}

        /** Like {@link #growTo}, but waits for memory. This reservation must be empty, or waits could form a cycle. */
        public void awaitInitial(int objectCount, int refDeltaCount) {
            raiseCount(Item.OBJECT, objectCount);
            bytes.awaitSize(raiseCount(Item.REF_DELTA, refDeltaCount), TIMEOUT);
        }

        /**
         * Covers {@code count} of {@code item}.
         *
         * @throws PushTooLargeException unless {@link #isWithinLimit} holds
         */
        public void growTo(Item item, long count) {
            bytes.growTo(raiseCount(item, count));
        }

        /** Returns whether {@link #growTo} would succeed in an otherwise idle process. */
        public synchronized boolean isWithinLimit(Item item, long count) {
            return computeTotalBytes(item, count) <= getLimitBytes();
        }

        private long computeTotalBytes(Item item, long count) {
            return totalBytes
                    + Math.max(0, item.computeBytes(count) - item.computeBytes(counts.getOrDefault(item, 0L)));
        }

        /** Returns the bytes to reserve. */
        private synchronized long raiseCount(Item item, long count) {
            if (!isWithinLimit(item, count)) {
                // The other counts would tell the client how many of its objects a private sibling has.
                throw createLimitError(
                        counts.getOrDefault(Item.OBJECT, 0L) + " objects, with their commits and references,");
            }
            totalBytes = computeTotalBytes(item, count);
            counts.merge(item, count, Math::max);
            return totalBytes > UNRESERVED_BYTES ? totalBytes : 0;
        }

        @Override
        public void close() {
            bytes.close();
        }
    }
}
