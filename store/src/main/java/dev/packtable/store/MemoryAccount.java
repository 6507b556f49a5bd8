package dev.packtable.store;

import java.util.concurrent.atomic.AtomicLong;

/** Memory that grows in small amounts. It reserves whole steps, so a small request needs no reservation. */
final class MemoryAccount {
    private static final int STEP_BYTES = 16 << 10;

    private final MemoryPool memory;
    private final long maxRequestBytes;
    private volatile MemoryPool.Reservation reservation;
    private final AtomicLong usedBytes = new AtomicLong();

    MemoryAccount(MemoryPool memory, MemoryUse use, long maxRequestBytes) {
        this.memory = memory;
        this.maxRequestBytes = maxRequestBytes;
        reservation = memory.createReservation(use);
    }

    void addBytes(long byteCount) {
        long limitBytes = Math.min(maxRequestBytes, reservation.getLimitBytes());
        if (byteCount > limitBytes - usedBytes.get()) {
            throw new RequestTooLargeException(
                    "the request exceeds this front end's limit of " + limitBytes + " bytes of request memory");
        }
        reservation.growTo(usedBytes.addAndGet(Math.max(0, byteCount)) / STEP_BYTES * STEP_BYTES);
    }

    void removeBytes(long byteCount) {
        reservation.shrinkTo(usedBytes.addAndGet(-byteCount) / STEP_BYTES * STEP_BYTES);
    }

    long getUsedBytes() {
        return usedBytes.get();
    }

    long getReservedBytes() {
        return reservation.getSizeBytes();
    }

    void transferTo(MemoryUse use) {
        reservation.close();
        reservation = memory.createReservation(use);
        addBytes(0);
    }

    void releaseAll() {
        usedBytes.set(0);
        reservation.close();
    }
}
