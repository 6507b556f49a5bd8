package dev.packtable.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import dev.packtable.cli.support.CommandException;
import dev.packtable.cli.support.HttpClients;
import dev.packtable.cli.support.Json;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** The repository calls of the REST API. Thread-safe. An error response is a {@link CommandException}. */
public final class ApiClient {
    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(2);

    private final Endpoint endpoint;
    private final HttpClient client;

    public ApiClient(Endpoint endpoint) throws IOException {
        this.endpoint = endpoint;
        this.client = HttpClients.create(endpoint.caFile());
    }

    /** Creates an empty repository, or a fork if {@code parent} is not null. */
    public JsonNode createRepository(RepositoryName name, @Nullable RepositoryName parent)
            throws IOException, InterruptedException {
        return call(
                "POST",
                "",
                parent == null
                        ? Map.of("name", name.value())
                        : Map.of("name", name.value(), "fork_of", parent.value()));
    }

    public JsonNode getRepository(RepositoryName name) throws IOException, InterruptedException {
        return call("GET", "/" + name, null);
    }

    public boolean hasRepository(RepositoryName name) throws IOException, InterruptedException {
        HttpResponse<InputStream> response =
                send(createApiRequest("GET", "/" + name, null).timeout(REQUEST_TIMEOUT));
        boolean isAbsent = response.statusCode() == 404;
        try (InputStream body = isAbsent ? response.body() : getBodyOrThrow(response)) {
            body.transferTo(OutputStream.nullOutputStream());
        }
        return !isAbsent;
    }

    public JsonNode updateRepository(RepositoryName name, Map<String, ?> changes)
            throws IOException, InterruptedException {
        return call("PATCH", "/" + name, changes);
    }

    public void deleteRepository(RepositoryName name) throws IOException, InterruptedException {
        call("DELETE", "/" + name, null);
    }

    public void clearRefLog(RepositoryName name) throws IOException, InterruptedException {
        call("DELETE", "/" + name + "/-/ref-log", null);
    }

    /** Returns the names that start with {@code prefix}, from all pages. */
    public List<RepositoryName> listRepositories(String prefix) throws IOException, InterruptedException {
        List<RepositoryName> names = new ArrayList<>();
        String pageToken = "";
        do {
            JsonNode page = call(
                    "GET",
                    "?prefix=" + URLEncoder.encode(prefix, UTF_8) + "&page_token="
                            + URLEncoder.encode(pageToken, UTF_8),
                    null);
            page.path("repositories")
                    .forEach(repository ->
                            names.add(new RepositoryName(repository.path("name").asText())));
            pageToken = page.path("next_page_token").asText("");
        } while (!pageToken.isEmpty());
        return names;
    }

    /** Runs {@code tasks} on the repository's pool, for as long as they take, and returns the report. */
    public JsonNode runMaintenance(RepositoryName name, Collection<MaintenanceTask> tasks, ProgressListener listener)
            throws IOException, InterruptedException {
        List<String> taskNames =
                tasks.stream().map(task -> task.name().toLowerCase(Locale.ROOT)).toList();
        HttpRequest.Builder request = createApiRequest(
                        "POST", "/" + name + "/-/maintenance", Map.of("tasks", taskNames))
                .header("Accept", "application/x-ndjson");
        try (InputStream body = getBodyOrThrow(send(request))) {
            MappingIterator<JsonNode> events =
                    Json.MAPPER.readerFor(JsonNode.class).readValues(body);
            while (events.hasNextValue()) {
                JsonNode event = events.nextValue();
                if (event.has("report")) {
                    return event.get("report");
                } else if (event.has("problem")) {
                    throw new CommandException(describeProblem(event.get("problem")));
                } else if (event.has("progress")) {
                    JsonNode progress = event.get("progress");
                    listener.onProgress(
                            progress.path("phase").asText(),
                            progress.path("completed_count").asLong(),
                            progress.path("total_count").asLong());
                }
            }
        }
        throw new CommandException(endpoint + " closed the connection before the maintenance of " + name + " finished");
    }

    /** Sends a push in Git's wire format, and returns the response. */
    public InputStream callReceivePack(RepositoryName name, InputStream request)
            throws IOException, InterruptedException {
        return getBodyOrThrow(
                send(createRequest("/" + name + ".git/git-receive-pack", "application/x-git-receive-pack-request")
                        .POST(BodyPublishers.ofInputStream(() -> request))));
    }

    private JsonNode call(String method, String path, @Nullable Object body) throws IOException, InterruptedException {
        return Json.MAPPER.readTree(
                getBodyOrThrow(send(createApiRequest(method, path, body).timeout(REQUEST_TIMEOUT)))
                        .readAllBytes());
    }

    private HttpRequest.Builder createApiRequest(String method, String path, @Nullable Object body) throws IOException {
        return createRequest("/api/v1/repositories" + path, "application/json")
                .method(method, body == null ? BodyPublishers.noBody() : BodyPublishers.ofString(Json.format(body)));
    }

    private HttpRequest.Builder createRequest(String path, String contentType) {
        return HttpRequest.newBuilder(endpoint.resolvePath(path))
                .header("Authorization", "Bearer " + endpoint.token())
                .header("Content-Type", contentType);
    }

    private HttpResponse<InputStream> send(HttpRequest.Builder request) throws InterruptedException {
        try {
            return client.send(request.build(), BodyHandlers.ofInputStream());
        } catch (ConnectException e) {
            throw new CommandException("cannot connect to " + endpoint, e);
        } catch (SSLHandshakeException e) {
            throw new CommandException(
                    "the TLS handshake with " + endpoint + " failed (a private CA needs --ca-file): " + e.getMessage(),
                    e);
        } catch (IOException e) {
            throw new CommandException("no response from " + endpoint + ": " + e, e);
        }
    }

    private InputStream getBodyOrThrow(HttpResponse<InputStream> response) throws IOException {
        if (response.statusCode() / 100 == 2) {
            return response.body();
        }
        try (InputStream body = response.body()) {
            boolean isProblem =
                    response.headers().firstValue("Content-Type").orElse("").startsWith("application/problem+json");
            throw new CommandException(
                    isProblem
                            ? describeProblem(Json.MAPPER.readTree(body))
                            : endpoint + " answered with HTTP " + response.statusCode());
        }
    }

    private static String describeProblem(JsonNode problem) {
        return problem.path("detail").asText() + " (HTTP "
                + problem.path("status").asInt() + ")";
    }
}
