package dev.packtable.store;

import java.util.concurrent.Executor;

/** The threads of one request. A front end implements all methods, to schedule the request and measure its CPU time. */
@FunctionalInterface
public interface RequestThreads {
    /** Runs {@code task} on a thread that the kernel preempts, while the caller waits. */
    void startPlatformThread(Runnable task);

    /** Returns what starts the request's virtual threads. */
    default Executor getVirtualThreads(Executor defaultThreads) {
        return defaultThreads;
    }

    /** Runs {@code task} of the request on the calling thread, which the store has started for it. */
    default void runTask(Runnable task) {
        task.run();
    }
}
