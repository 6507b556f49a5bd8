package dev.packtable.frontend.access;

import dev.packtable.frontend.request.Json;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.store.InvalidRequestException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/** Calls the forge, with a limit on the time and size of each answer. Thread-safe. */
public final class ForgeClient implements AutoCloseable {
    public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);
    private static final int MAX_RESPONSE_BYTES = 4 << 20;

    private final TokenSigner signer;
    private final Duration timeout;
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    public ForgeClient(TokenSigner signer, Duration timeout) {
        this.signer = signer;
        this.timeout = timeout;
    }

    @Override
    public void close() {
        client.shutdownNow();
    }

    TokenSigner getSigner() {
        return signer;
    }

    /** The request's token has {@code subject}. It proves that a front end is calling, and grants nothing. */
    <T> T postJson(URI url, String subject, Object request, Class<T> responseType) throws IOException {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        Json.writeLine(body, request);
        String token = signer.createToken(new Grant(subject, Permission.READ, List.of()), Duration.ofMinutes(5));
        HttpResponse<byte[]> response = sendRequest(HttpRequest.newBuilder(url)
                .header("Content-Type", "application/json")
                .header("Authorization", "Bearer " + token)
                .POST(HttpRequest.BodyPublishers.ofByteArray(body.toByteArray()))
                .build());
        if (response.statusCode() != 200) {
            throw new IOException("expected status 200, got " + response.statusCode());
        }
        try {
            return Json.read(new ByteArrayInputStream(response.body()), responseType);
        } catch (InvalidRequestException | ProblemException e) {
            throw new IOException("the answer is invalid: " + e.getMessage(), e);
        }
    }

    HttpResponse<byte[]> sendRequest(HttpRequest request) throws IOException {
        var response = client.sendAsync(
                request,
                HttpResponse.BodyHandlers.limiting(HttpResponse.BodyHandlers.ofByteArray(), MAX_RESPONSE_BYTES));
        try {
            // HttpRequest's own timeout does not cover the response body.
            return response.copy()
                    .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        } catch (CompletionException e) {
            throw new IOException("no complete answer: " + e.getCause(), e);
        } finally {
            response.cancel(true);
        }
    }
}
