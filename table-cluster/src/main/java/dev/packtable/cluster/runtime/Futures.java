package dev.packtable.cluster.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Ends a chain of futures without discarding an exception. Callbacks run on the thread that completes the future. */
public final class Futures {
    private static final Logger LOG = LoggerFactory.getLogger(Futures.class);

    private Futures() {}

    public static <T> void onCompletion(
            CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        var _ = future.handle((value, failure) -> {
            try {
                if (failure == null) {
                    onSuccess.accept(value);
                } else {
                    onFailure.accept(unwrap(failure));
                }
            } catch (RuntimeException | Error e) {
                logFailure(e);
            }
            return Done.DONE;
        });
    }

    public static <T> void onSuccess(CompletableFuture<T> future, Consumer<T> onSuccess) {
        onCompletion(future, onSuccess, Futures::logFailure);
    }

    public static Throwable unwrap(Throwable failure) {
        Throwable cause = failure.getCause();
        return failure instanceof CompletionException && cause != null ? cause : failure;
    }

    private static void logFailure(Throwable failure) {
        boolean isReported = unwrap(failure) instanceof ReportableFailure reportable && reportable.isReported();
        LOG.atLevel(isReported ? Level.DEBUG : Level.ERROR).setCause(failure).log("asynchronous task failed");
    }
}
