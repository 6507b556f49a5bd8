package dev.packtable.frontend.request;

import dev.packtable.store.RequestScope;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.slf4j.MDC;

/**
 * Runs a request's long work on a platform thread, which the kernel preempts. Busy virtual threads starve new requests
 * even if they yield: see journal/response-streaming.md. The callers' admission slots bound the number of threads.
 */
public final class PreemptibleThreads {
    static final Executor THREADS = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("request-worker-", 0).factory());

    private PreemptibleThreads() {}

    /** Returns when {@code task} has ended, and throws what it threw. */
    public static void runTask(IoTask task) throws IOException {
        String requestId = MDC.get(RequestTracker.REQUEST_ID_KEY);
        Runnable loggedTask = () -> {
            try (var _ = MDC.putCloseable(RequestTracker.REQUEST_ID_KEY, requestId)) {
                task.run();
            } catch (IOException e) {
                throw new CompletionException(e);
            }
        };
        try {
            CompletableFuture.runAsync(RequestScope.propagate(loggedTask), THREADS)
                    .join();
        } catch (CompletionException e) {
            switch (e.getCause()) {
                case IOException io -> throw io;
                case RuntimeException unchecked -> throw unchecked;
                case null, default -> throw e;
            }
        }
    }
}
