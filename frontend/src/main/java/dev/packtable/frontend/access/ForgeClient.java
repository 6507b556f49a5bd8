package dev.packtable.frontend.access;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.packtable.frontend.request.Json;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.store.InvalidRequestException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Calls the forge, with a limit on the time and size of each answer. Thread-safe. It uses {@link HttpURLConnection},
 * because {@code java.net.http} reuses a connection that an HTTP/1.0 server is about to close.
 */
public final class ForgeClient {
    public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);
    private static final int MAX_RESPONSE_BYTES = 4 << 20;

    private static final int BLOCK_BYTES = 64 << 10;

    /** A complete HTTP response of the forge. */
    public record Answer(int status, @Nullable String retryAfter, ByteString body) {}

    /** An idempotent call is sent once more if its connection closes before any answer. */
    public enum Method {
        GET,
        IDEMPOTENT_POST,
        NON_IDEMPOTENT_POST
    }

    private final TokenSigner signer;
    private final Duration timeout;

    public ForgeClient(TokenSigner signer, Duration timeout) {
        this.signer = signer;
        this.timeout = timeout;
    }

    Duration getTimeout() {
        return timeout;
    }

    TokenSigner getSigner() {
        return signer;
    }

    /** The request's token has {@code subject}. It proves that a front end is calling, and grants nothing. */
    <T> T postJson(URI url, String subject, Object request, Class<T> responseType) throws IOException {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        Json.writeLine(body, request);
        String token = signer.createToken(new Grant(subject, Permission.READ, List.of()), Duration.ofMinutes(5));
        Answer answer = sendRequest(
                url,
                Method.IDEMPOTENT_POST,
                Map.of("Content-Type", "application/json", "Authorization", "Bearer " + token),
                body.toByteArray(),
                _ -> {});
        if (answer.status() != 200) {
            throw new IOException("expected status 200, got " + answer.status());
        }
        try {
            return Json.read(answer.body().newInput(), responseType);
        } catch (InvalidRequestException | ProblemException e) {
            throw new IOException("the answer is invalid: " + e.getMessage(), e);
        }
    }

    /** {@code memoryReserver} gets the size of the answer so far after each block, and throws to end the call. */
    Answer sendRequest(URI url, Method method, Map<String, String> headers, byte[] body, IntConsumer memoryReserver)
            throws IOException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        HttpURLConnection connection = (HttpURLConnection) url.toURL().openConnection();
        connection.setRequestMethod(method == Method.GET ? "GET" : "POST");
        if (method == Method.NON_IDEMPOTENT_POST) {
            // The JDK resends only a request that it has buffered.
            connection.setFixedLengthStreamingMode(body.length);
        }
        connection.setInstanceFollowRedirects(false);
        headers.forEach(connection::setRequestProperty);
        try {
            InputStream input = callWithDeadline(() -> openResponse(connection, body), deadlineNanos);
            ByteString content = readContent(input, memoryReserver, deadlineNanos);
            if (content.size() < connection.getContentLengthLong()) {
                throw new IOException("the answer is shorter than its Content-Length");
            }
            input.close();
            return new Answer(connection.getResponseCode(), connection.getHeaderField("Retry-After"), content);
        } catch (IOException | RuntimeException e) {
            // A disconnect waits for a read in progress.
            Thread.startVirtualThread(connection::disconnect);
            throw e;
        }
    }

    private static InputStream openResponse(HttpURLConnection connection, byte[] body) throws IOException {
        if (body.length > 0) {
            connection.setDoOutput(true);
            connection.getOutputStream().write(body);
        }
        int status = connection.getResponseCode();
        if (status < HttpURLConnection.HTTP_OK) {
            throw new IOException("the answer has no valid status line");
        }
        return status < HttpURLConnection.HTTP_BAD_REQUEST
                ? connection.getInputStream()
                : requireNonNullElse(connection.getErrorStream(), InputStream.nullInputStream());
    }

    private static ByteString readContent(InputStream input, IntConsumer memoryReserver, long deadlineNanos)
            throws IOException {
        ByteString content = ByteString.EMPTY;
        while (true) {
            byte[] block = callWithDeadline(() -> input.readNBytes(BLOCK_BYTES), deadlineNanos);
            content = content.concat(UnsafeByteOperations.unsafeWrap(block));
            if (content.size() > MAX_RESPONSE_BYTES) {
                throw new IOException("the answer exceeds " + MAX_RESPONSE_BYTES + " bytes");
            }
            memoryReserver.accept(content.size());
            if (block.length < BLOCK_BYTES) {
                return content;
            }
        }
    }

    /** A socket timeout limits only one read, whereas the interrupt of a virtual thread closes its socket. */
    private static <T> T callWithDeadline(Callable<T> io, long deadlineNanos) throws IOException {
        FutureTask<T> task = new FutureTask<>(io);
        Thread.startVirtualThread(task);
        try {
            return task.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException | TimeoutException e) {
            throw new IOException("no complete answer: " + requireNonNullElse(e.getCause(), e), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted while waiting for the answer", e);
        } finally {
            task.cancel(true);
        }
    }
}
