package dev.packtable.frontend.access;

import dev.packtable.frontend.request.Json;
import dev.packtable.frontend.request.Latin1Strings;
import dev.packtable.frontend.request.RefUpdateJson;
import dev.packtable.store.RefCommand;
import dev.packtable.store.RepositoryName;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the forge to approve ref updates. Anything but a timely, well-formed answer rejects them all. Thread-safe. */
final class PreReceiveCallback implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(10);

    private static final Logger LOG = LoggerFactory.getLogger(PreReceiveCallback.class);
    /** Proves to the forge that a front end is calling, and grants nothing. */
    private static final Grant CALLER = new Grant("packtable-pre-receive", Permission.READ, List.of());

    record Request(String repository, String subject, List<RefUpdateJson> updates, List<String> pushOptions) {}

    /** {@code rejections} has a reason by ref name, and is empty to approve every update. */
    record Response(@Nullable Map<String, String> rejections) {}

    private final URI url;
    private final TokenSigner signer;
    private final Duration timeout;
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    PreReceiveCallback(URI url, TokenSigner signer, Duration timeout) {
        this.url = url;
        this.signer = signer;
        this.timeout = timeout;
    }

    /** As {@link PushPolicy#findRejections}. */
    Map<String, String> findRejections(
            RepositoryName name, Grant grant, List<RefCommand> commands, List<String> options) {
        Request request = new Request(
                name.value(),
                grant.subject(),
                commands.stream().map(RefUpdateJson::from).toList(),
                options);
        Map<String, String> rejections = new HashMap<>();
        try {
            Map<String, String> reasons = requestReasons(request);
            for (RefCommand command : commands) {
                String reason = reasons.get(Latin1Strings.toText(command.name()));
                if (reason != null) {
                    rejections.put(command.name(), "pre-receive callback declined: " + Latin1Strings.fromText(reason));
                }
            }
        } catch (IOException | RuntimeException e) {
            LOG.warn("the pre-receive callback failed: {}", e.toString());
            commands.forEach(command -> rejections.put(command.name(), "pre-receive callback failed, retry later"));
        }
        return rejections;
    }

    @Override
    public void close() {
        client.shutdownNow();
    }

    private Map<String, String> requestReasons(Request request) throws IOException {
        HttpResponse<byte[]> response = postRequest(request);
        if (response.statusCode() != 200) {
            throw new IOException("expected status 200, got " + response.statusCode());
        }
        Map<String, String> reasons = Json.requireField(
                Json.read(new ByteArrayInputStream(response.body()), Response.class)
                        .rejections(),
                "rejections");
        // A misspelled name must not approve the update that it was meant to reject.
        if (!request.updates().stream()
                .map(RefUpdateJson::name)
                .collect(Collectors.toSet())
                .containsAll(reasons.keySet())) {
            throw new IOException("rejections names a ref that is not in updates");
        }
        return reasons;
    }

    private HttpResponse<byte[]> postRequest(Request request) throws IOException {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        Json.writeLine(body, request);
        HttpRequest httpRequest = HttpRequest.newBuilder(url)
                .header("Content-Type", "application/json")
                .header("Authorization", "Bearer " + signer.createToken(CALLER, Duration.ofMinutes(5)))
                .POST(HttpRequest.BodyPublishers.ofByteArray(body.toByteArray()))
                .build();
        var response = client.sendAsync(
                httpRequest, BodyHandlers.limiting(BodyHandlers.ofByteArray(), Json.MAX_DOCUMENT_BYTES));
        try {
            // HttpRequest's own timeout does not cover the response body.
            return response.copy()
                    .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        } finally {
            response.cancel(true);
        }
    }
}
