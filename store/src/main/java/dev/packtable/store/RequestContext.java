package dev.packtable.store;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * The state of one request, which the store's tasks inherit. Thread-safe. Code reaches it through {@link RequestMemory},
 * {@link RequestCancellation} and {@link RequestCpu}. Background maintenance has none, since its few threads bound it.
 */
public final class RequestContext {
    final MemoryPool memory;
    final RequestThreads threads;
    final BooleanSupplier isCancelled;
    final MemoryAccount input;
    final MemoryAccount query;
    private final AtomicInteger roundTripCount = new AtomicInteger();
    private final AtomicInteger pendingCallCount = new AtomicInteger();
    private volatile Runnable commitWaitListener = () -> {};
    volatile boolean hasCommitted;

    /** {@code maxRequestBytes} limits the request's parsed input, and separately the data of its query. */
    public RequestContext(
            MemoryPool memory, long maxRequestBytes, RequestThreads threads, BooleanSupplier isCancelled) {
        this.memory = memory;
        this.threads = threads;
        this.isCancelled = isCancelled;
        input = new MemoryAccount(memory, MemoryUse.REQUESTS, maxRequestBytes);
        query = new MemoryAccount(memory, MemoryUse.QUERIES, maxRequestBytes);
    }

    /** Runs the request, and releases all that it has reserved. */
    public void runRequest(Runnable request) {
        try {
            new RequestTask(this).run(request);
        } finally {
            input.releaseAll();
            query.releaseAll();
        }
    }

    /**
     * Returns the sequential storage round trips so far: the length of the longest chain of the request's table calls in
     * which each started after the previous one ended. Only calls through {@link Tables#withRoundTripCounting} count.
     */
    public int getStorageRoundTripCount() {
        return roundTripCount.get();
    }

    /** Returns whether one of the table calls that {@link #getStorageRoundTripCount} counts is in progress. */
    public boolean isWaitingForStorage() {
        return pendingCallCount.get() > 0;
    }

    /** Returns {@link #isWaitingForStorage} of the caller's request, for any thread. It is always false without a request. */
    public static BooleanSupplier getStorageWaitReader() {
        return RequestTask.isBound() ? RequestTask.getCurrent().context::isWaitingForStorage : () -> false;
    }

    /** Runs {@code call}, which waits for storage, and counts it as a round trip of the caller's request. */
    public static <T, E extends Throwable> T callAsRoundTrip(ScopedValue.CallableOp<T, E> call) throws E {
        if (!RequestTask.isBound()) {
            return call.call();
        }
        RequestContext context = RequestTask.getCurrent().context;
        int countAtStart = context.roundTripCount.get();
        context.pendingCallCount.incrementAndGet();
        try {
            return call.call();
        } finally {
            context.pendingCallCount.decrementAndGet();
            context.roundTripCount.accumulateAndGet(countAtStart + 1, Math::max);
        }
    }

    /** {@code listener} must not block. */
    public void setCommitWaitListener(Runnable listener) {
        commitWaitListener = listener;
    }

    /**
     * Declares that the caller's request is a push that holds at most about 100 kB of unreserved heap, and from now on mostly
     * waits for its commit. Admission control allows far more of those than of pushes that compute.
     */
    public static void startCommitWait() {
        if (RequestTask.isBound()) {
            RequestTask.getCurrent().context.commitWaitListener.run();
        }
    }

    /** Returns a task that runs {@code task} for the caller's request, on any thread. */
    public static Runnable propagate(Runnable task) {
        if (!RequestTask.isBound()) {
            return task;
        }
        RequestTask parent = RequestTask.getCurrent();
        // The caller is between objects, and its own tasks must not wait for its memory.
        parent.buffers.close();
        RequestTask child = new RequestTask(parent.context);
        return () -> child.context.threads.runTask(() -> child.run(task));
    }

    /** Returns what starts the virtual threads of the caller's request, or {@code defaultThreads} if it has none. */
    public static Executor getVirtualThreads(Executor defaultThreads) {
        return RequestTask.isBound()
                ? RequestTask.getCurrent().context.threads.getVirtualThreads(defaultThreads)
                : defaultThreads;
    }
}
