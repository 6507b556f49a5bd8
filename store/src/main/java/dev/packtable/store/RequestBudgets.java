package dev.packtable.store;

import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/** The heap and threads that all requests of a process share for their work on object content. Thread-safe. */
public final class RequestBudgets {
    final int maxBufferBytes;

    /** What requests need to make progress. */
    final Semaphore bufferBytes;

    /** What they may use to keep delta bases, which only saves time. */
    final Semaphore cacheBytes;

    final Executor platformThreads;

    public RequestBudgets(long heapBytes, Executor platformThreads) {
        maxBufferBytes = Math.clamp(heapBytes / 6, 1, Integer.MAX_VALUE);
        bufferBytes = new Semaphore(maxBufferBytes, true);
        cacheBytes = new Semaphore(Math.clamp(heapBytes / 8, 1, Integer.MAX_VALUE));
        this.platformThreads = platformThreads;
    }

    /** Runs one request. Its calls to the store draw on these budgets, and fail once {@code isCancelled} holds. */
    public void runRequest(BooleanSupplier isCancelled, Runnable request) {
        new RequestScope(this, isCancelled).run(request);
    }
}
