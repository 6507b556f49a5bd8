package dev.packtable.cluster.client;

import java.util.concurrent.atomic.AtomicInteger;

/** Allows a second copy of one request in 8, and a short burst, so that hedging adds little to an overload. Thread-safe. */
final class HedgeBudget {
    private static final int REQUESTS_PER_HEDGE = 8;
    private static final int MAX_CREDIT = 32 * REQUESTS_PER_HEDGE;

    private final AtomicInteger credit = new AtomicInteger(MAX_CREDIT);

    void recordRequest() {
        if (credit.get() < MAX_CREDIT) {
            credit.incrementAndGet();
        }
    }

    boolean tryAcquire() {
        return credit.getAndUpdate(value -> value >= REQUESTS_PER_HEDGE ? value - REQUESTS_PER_HEDGE : value)
                >= REQUESTS_PER_HEDGE;
    }
}
