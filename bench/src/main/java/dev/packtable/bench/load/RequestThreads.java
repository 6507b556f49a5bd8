package dev.packtable.bench.load;

import dev.packtable.bench.workload.RequestKind;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs each request on a thread of its own, and waits for all of them on close. */
public final class RequestThreads implements AutoCloseable {
    /** Virtual threads are not preempted, so one that hashes a large pack would delay the small requests. */
    private final ExecutorService cloneThreads = Executors.newCachedThreadPool();

    private final ExecutorService virtualThreads = Executors.newVirtualThreadPerTaskExecutor();

    public void startRequest(RequestKind kind, Runnable request) {
        (kind.isClone() ? cloneThreads : virtualThreads).execute(request);
    }

    @Override
    public void close() {
        virtualThreads.close();
        cloneThreads.close();
    }
}
