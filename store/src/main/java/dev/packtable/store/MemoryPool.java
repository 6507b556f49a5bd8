package dev.packtable.store;

import dev.packtable.table.UnavailableException;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * The heap that all requests and maintenance tasks of a process reserve before they allocate it. Thread-safe. A
 * reservation must fit both the limit of its {@link MemoryUse} and the pool.
 */
public final class MemoryPool {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final MemoryLayout layout;
    private final Consumer<Duration> sleeper;
    private final Map<MemoryUse, Long> reservedBytes = new EnumMap<>(MemoryUse.class);
    private final LongAdder refusalCount = new LongAdder();
    private long totalReservedBytes;

    public MemoryPool(MemoryLayout layout, Consumer<Duration> sleeper) {
        this.layout = layout;
        this.sleeper = sleeper;
    }

    public void registerMetrics(MeterRegistry registry) {
        Gauge.builder("packtable.memory.pool.bytes", layout::getPoolBytes).register(registry);
        for (MemoryUse use : MemoryUse.values()) {
            Gauge.builder("packtable.memory.reserved.bytes", () -> getReservedBytes(use))
                    .tag("use", use.getLabel())
                    .register(registry);
            Gauge.builder("packtable.memory.limit.bytes", () -> layout.getLimitBytes(use))
                    .tag("use", use.getLabel())
                    .register(registry);
        }
    }

    /** Returns how many reservations have failed with an exception. */
    public long getRefusalCount() {
        return refusalCount.sum();
    }

    public MemoryLayout getLayout() {
        return layout;
    }

    public synchronized long getReservedBytes(MemoryUse use) {
        return reservedBytes.getOrDefault(use, 0L);
    }

    /** Returns a reservation of zero bytes. */
    public Reservation createReservation(MemoryUse use) {
        return new Reservation(use);
    }

    /** Memory of one use and one owner. Thread-safe. It can grow again after it was closed. */
    public final class Reservation implements AutoCloseable {
        private final MemoryUse use;
        private volatile long sizeBytes;

        private Reservation(MemoryUse use) {
            this.use = use;
        }

        public long getSizeBytes() {
            return sizeBytes;
        }

        /** Returns the size that this reservation can reach in an idle process. */
        public long getLimitBytes() {
            return layout.getLimitBytes(use);
        }

        /** Returns whether this reservation now has at least {@code totalBytes}. Does not wait. */
        public boolean tryGrowTo(long totalBytes) {
            return tryGrowTo(totalBytes, 0);
        }

        /** Like {@link #tryGrowTo(long)}, but grows only if that leaves {@code headroomBytes} to others of its use. */
        public boolean tryGrowTo(long totalBytes, long headroomBytes) {
            if (totalBytes <= sizeBytes) {
                return true;
            }
            synchronized (MemoryPool.this) {
                // Delta bases only save time, so they leave the end of the pool to the uses that need it.
                long poolBytes = use == MemoryUse.DELTA_BASES ? layout.getPoolBytes() / 16 * 15 : layout.getPoolBytes();
                long freeBytes = Math.min(getLimitBytes() - getReservedBytes(use), poolBytes - totalReservedBytes);
                if (totalBytes > sizeBytes && totalBytes - sizeBytes <= freeBytes - headroomBytes) {
                    resize(totalBytes);
                }
                return sizeBytes >= totalBytes;
            }
        }

        /** Like {@link #tryGrowTo(long)}, but throws {@link UnavailableException} on failure. */
        public void growTo(long totalBytes) {
            growTo(totalBytes, 0);
        }

        private void growTo(long totalBytes, long headroomBytes) {
            if (!tryGrowTo(totalBytes, headroomBytes)) {
                refusalCount.increment();
                // The size would tell a pusher how many of its objects a private sibling has.
                throw new UnavailableException(
                        "the server is overloaded (the memory for " + use.getLabel() + " is not free)");
            }
        }

        /**
         * Like {@link #growTo}, but waits until {@code timeout} expires or the request is cancelled. It first releases
         * what it has, since owners that hold memory while they wait could wait for each other.
         */
        public void awaitSize(long totalBytes, Duration timeout) {
            awaitSize(totalBytes, 0, timeout);
        }

        /** Like {@link #awaitSize(long, Duration)}, but leaves {@code headroomBytes} to others of its use. */
        public void awaitSize(long totalBytes, long headroomBytes, Duration timeout) {
            for (long i = timeout.dividedBy(POLL_INTERVAL); i > 0 && !tryGrowTo(totalBytes, headroomBytes); i--) {
                close();
                RequestCancellation.checkCancelled();
                sleeper.accept(POLL_INTERVAL);
            }
            growTo(totalBytes, headroomBytes);
        }

        /** Releases all but {@code totalBytes}. */
        public void shrinkTo(long totalBytes) {
            if (totalBytes < sizeBytes) {
                synchronized (MemoryPool.this) {
                    resize(Math.min(totalBytes, sizeBytes));
                }
            }
        }

        @Override
        public void close() {
            shrinkTo(0);
        }

        private void resize(long totalBytes) {
            reservedBytes.merge(use, totalBytes - sizeBytes, Long::sum);
            totalReservedBytes += totalBytes - sizeBytes;
            sizeBytes = totalBytes;
        }
    }
}
