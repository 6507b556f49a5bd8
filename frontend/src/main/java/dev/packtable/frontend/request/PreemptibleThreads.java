package dev.packtable.frontend.request;

import dev.packtable.store.support.Tasks;
import java.io.IOException;
import org.slf4j.MDC;

/**
 * Runs a request's long work on a platform thread, which the kernel preempts. Busy virtual threads starve new requests
 * even if they yield: see journal/response-streaming.md. The callers' admission slots bound the number of threads.
 */
public final class PreemptibleThreads {
    private PreemptibleThreads() {}

    /** Returns when {@code task} has ended, and throws what it threw. */
    public static void runTask(IoTask task) throws IOException {
        String requestId = MDC.get(RequestTracker.REQUEST_ID_KEY);
        Tasks.callOnPlatformThread(() -> {
            try (var _ = MDC.putCloseable(RequestTracker.REQUEST_ID_KEY, requestId)) {
                task.run();
                return true;
            }
        });
    }
}
