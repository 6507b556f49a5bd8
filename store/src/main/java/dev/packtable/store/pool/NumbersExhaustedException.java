package dev.packtable.store.pool;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.chunk.PoolId;

/** A pool has fewer object numbers left than a push needs. */
public final class NumbersExhaustedException extends InvalidRequestException {
    private final int requestedCount;

    NumbersExhaustedException(PoolId pool, int maxCount, int requestedCount) {
        super("pool " + pool + " has used its " + maxCount + " object numbers; detach the repository");
        this.requestedCount = requestedCount;
    }

    public int getRequestedCount() {
        return requestedCount;
    }
}
