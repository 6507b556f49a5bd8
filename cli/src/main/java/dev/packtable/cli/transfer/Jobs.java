package dev.packtable.cli.transfer;

import dev.packtable.cli.client.RequestException;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;

/**
 * Bounds the load that a command puts on the cluster. Thread-safe. A job that meets overload keeps its permit while it
 * backs off, so the whole command slows down in favor of user traffic.
 */
public final class Jobs {
    private static final int MAX_ATTEMPT_COUNT = 8;

    private final int jobCount;
    private final Duration initialBackoff;
    private final Semaphore permits;

    /** Set from when a job runs out of attempts until one succeeds, so that an outage does not cost a minute per job. */
    private volatile boolean isRetrySuspended;

    public interface Job<T> {
        T run() throws IOException, InterruptedException;
    }

    public interface Action<T> {
        void accept(T item) throws IOException, InterruptedException;
    }

    Jobs(int jobCount, Duration initialBackoff) {
        this.jobCount = jobCount;
        this.initialBackoff = initialBackoff;
        this.permits = new Semaphore(jobCount, /* fair= */ true);
    }

    /** Runs {@code job}, and repeats it with exponential backoff after retryable failures. It must not start another job. */
    public <T> T runJob(Job<T> job) throws IOException, InterruptedException {
        permits.acquire();
        try {
            for (int attempt = 1; ; attempt++) {
                try {
                    T result = job.run();
                    isRetrySuspended = false;
                    return result;
                } catch (RequestException e) {
                    if (attempt == MAX_ATTEMPT_COUNT) {
                        isRetrySuspended = true;
                        throw e;
                    } else if (!e.isRetryable() || isRetrySuspended) {
                        throw e;
                    }
                    Duration backoff = initialBackoff.multipliedBy(1L << (attempt - 1));
                    System.err.println("retrying in " + backoff.toMillis() + " ms: " + e.getMessage());
                    Thread.sleep(backoff);
                }
            }
        } finally {
            permits.release();
        }
    }

    /** Runs {@code action} on {@code item} as a job. */
    public <T> void runJob(T item, Action<T> action) throws IOException, InterruptedException {
        runJob(() -> {
            action.accept(item);
            return item;
        });
    }

    /** Applies {@code action} to the items concurrently, until one fails. Calls can be nested, since they take no permit. */
    public <T> void forEach(Collection<T> items, Action<T> action) throws IOException, InterruptedException {
        Queue<T> queue = new ConcurrentLinkedQueue<>(items);
        Callable<Boolean> worker = () -> {
            try {
                for (T item = queue.poll(); item != null; item = queue.poll()) {
                    action.accept(item);
                }
                return true;
            } finally {
                queue.clear();
            }
        };
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (Future<?> result : executor.invokeAll(Collections.nCopies(Math.min(jobCount, items.size()), worker))) {
                result.get();
            }
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException cause) {
                throw cause;
            }
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
        }
    }
}
