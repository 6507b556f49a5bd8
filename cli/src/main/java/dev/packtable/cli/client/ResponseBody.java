package dev.packtable.cli.client;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.IOUtils;

/**
 * The body of a response, with the read timeout that the JDK's client lacks. A failed read is a {@link
 * RequestException}, so that callers can tell it from a failure of the local disk.
 */
final class ResponseBody extends InputStream {
    private final InputStream input;
    private final Endpoint endpoint;
    private final Duration readTimeout;

    ResponseBody(InputStream input, Endpoint endpoint, Duration readTimeout) {
        this.input = input;
        this.endpoint = endpoint;
        this.readTimeout = readTimeout;
    }

    @Override
    public int read() {
        byte[] buffer = new byte[1];
        return read(buffer, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(buffer[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) {
        Future<?> timer = ForkJoinPool.commonPool()
                .schedule(() -> IOUtils.closeQuietly(input), readTimeout.toMillis(), TimeUnit.MILLISECONDS);
        try {
            return input.read(buffer, offset, length);
        } catch (IOException e) {
            throw new RequestException("the response of " + endpoint + " is truncated or timed out: " + e, e);
        } finally {
            timer.cancel(false);
        }
    }

    @Override
    public void close() throws IOException {
        input.close();
    }
}
