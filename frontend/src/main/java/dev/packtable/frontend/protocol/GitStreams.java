package dev.packtable.frontend.protocol;

import dev.packtable.frontend.request.ResponseStream;
import java.io.InputStream;
import java.util.function.BooleanSupplier;

/**
 * A transport's byte streams.
 *
 * @param canSendProgress whether the client reads output now; an HTTP client first sends its whole request
 */
public record GitStreams(InputStream input, ResponseStream output, BooleanSupplier canSendProgress) {}
