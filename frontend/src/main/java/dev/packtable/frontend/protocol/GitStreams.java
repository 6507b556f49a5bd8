package dev.packtable.frontend.protocol;

import dev.packtable.frontend.request.IoTask;
import dev.packtable.frontend.request.ResponseStream;
import java.io.InputStream;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * A transport's byte streams.
 *
 * @param canSendProgress whether the client reads output now; an HTTP client first sends its whole request
 * @param inputWaiter waits for bytes of {@code input}, for at most {@link #MIN_INPUT_PAUSE}
 */
public record GitStreams(
        InputStream input, ResponseStream output, BooleanSupplier canSendProgress, IoTask inputWaiter) {
    /** A shorter gap between the bytes of an upload does not interrupt the store's read-ahead. */
    public static final Duration MIN_INPUT_PAUSE = Duration.ofMillis(50);
}
