package dev.packtable.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.packtable.cli.support.CommandException;
import dev.packtable.cli.support.HttpClients;
import dev.packtable.cli.support.Json;
import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.api.ApiRoutes;
import dev.packtable.frontend.api.EventEndpoint;
import dev.packtable.frontend.request.Problem;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.io.InputStream;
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
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** The repository calls of the REST API. Thread-safe. An error response is a {@link RequestException}. */
public final class ApiClient {
    public static final String OBJECT_FORMAT_FIELD = "object_format";

    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration READ_TIMEOUT = Duration.ofMinutes(10);
    private static final int PAGE_SIZE = 1_000;
    private static final String REPOSITORIES = "/repositories";
    private static final String DELETED_REPOSITORIES = "/deleted-repositories";

    private final Endpoint endpoint;
    private final HttpClient client;
    private final Map<String, String> extraHeaders;

    public ApiClient(Endpoint endpoint) throws IOException {
        this(endpoint, HttpClients.create(endpoint.caFile()), Map.of());
    }

    private ApiClient(Endpoint endpoint, HttpClient client, Map<String, String> extraHeaders) {
        this.endpoint = endpoint;
        this.client = client;
        this.extraHeaders = extraHeaders;
    }

    /** Returns a client that can change only the repository with {@code id}, even if another one takes its name. */
    public ApiClient restrictToRepository(String id) {
        return withHeader(Grant.REPOSITORY_ID_HEADER, id);
    }

    ApiClient withHeader(String name, String value) {
        Map<String, String> headers = new HashMap<>(extraHeaders);
        headers.put(name, value);
        return new ApiClient(endpoint, client, headers);
    }

    /** An operator must be able to inspect, back up and delete a repository that they have blocked. */
    private ApiClient ignoreLimits() {
        return withHeader(ApiRoutes.IGNORE_LIMITS_HEADER, "true");
    }

    /** Creates an empty repository, or a fork if {@code parent} is not null. */
    public JsonNode createRepository(RepositoryName name, @Nullable RepositoryName parent)
            throws IOException, InterruptedException {
        return createRepository(name, parent, Map.of());
    }

    /** Creates a repository with more {@code fields}, such as its settings. */
    public JsonNode createRepository(RepositoryName name, @Nullable RepositoryName parent, Map<String, ?> fields)
            throws IOException, InterruptedException {
        Map<String, Object> body = new HashMap<>(fields);
        body.put("name", name.value());
        if (parent != null) {
            body.put("fork_of", parent.value());
        }
        return call("POST", REPOSITORIES, body);
    }

    public JsonNode getRepository(RepositoryName name) throws IOException, InterruptedException {
        return ignoreLimits().call("GET", REPOSITORIES + "/" + name, null);
    }

    public Optional<JsonNode> findRepository(RepositoryName name) throws IOException, InterruptedException {
        return ignoreLimits().callUnlessAbsent("GET", REPOSITORIES + "/" + name);
    }

    public boolean hasRepository(RepositoryName name) throws IOException, InterruptedException {
        return findRepository(name).isPresent();
    }

    public JsonNode updateRepository(RepositoryName name, Map<String, ?> changes)
            throws IOException, InterruptedException {
        return ignoreLimits().call("PATCH", REPOSITORIES + "/" + name, changes);
    }

    public void deleteRepository(RepositoryName name) throws IOException, InterruptedException {
        ignoreLimits().call("DELETE", REPOSITORIES + "/" + name, null);
    }

    /** Returns whether it existed. */
    public boolean deleteRepositoryIfExists(RepositoryName name) throws IOException, InterruptedException {
        return callUnlessAbsent("DELETE", REPOSITORIES + "/" + name).isPresent();
    }

    /** Returns the ID, name and time of each retained deleted repository whose name starts with {@code prefix}. */
    public List<JsonNode> listDeletedRepositories(String prefix) throws IOException, InterruptedException {
        return listItems(DELETED_REPOSITORIES + "?prefix=" + URLEncoder.encode(prefix, UTF_8), "repositories");
    }

    public JsonNode restoreRepository(String id, RepositoryName name) throws IOException, InterruptedException {
        return call("POST", DELETED_REPOSITORIES + "/" + id + "/restore", Map.of("name", name.value()));
    }

    public void purgeRepository(String id) throws IOException, InterruptedException {
        call("DELETE", DELETED_REPOSITORIES + "/" + id, null);
    }

    public void clearRefLog(RepositoryName name) throws IOException, InterruptedException {
        call("DELETE", REPOSITORIES + "/" + name + "/-/ref-log", null);
    }

    public JsonNode readRefLog(RepositoryName name, String query) throws IOException, InterruptedException {
        return call("GET", REPOSITORIES + "/" + name + "/-/ref-log" + query, null);
    }

    /** Returns the names that start with {@code prefix}, from all pages. */
    public List<RepositoryName> listRepositories(String prefix) throws IOException, InterruptedException {
        return describeRepositories(prefix).stream().map(ApiClient::getName).toList();
    }

    /** Returns the ID and settings of each repository whose name starts with {@code prefix}. */
    public List<JsonNode> describeRepositories(String prefix) throws IOException, InterruptedException {
        return listItems(REPOSITORIES + "?prefix=" + URLEncoder.encode(prefix, UTF_8), "repositories");
    }

    public static RepositoryName getName(JsonNode repository) {
        return new RepositoryName(repository.required("name").asText());
    }

    public static String getId(JsonNode repository) {
        return repository.required("id").asText();
    }

    /** Releases before 0.4.0 omit the field, in responses, exports and backups. */
    public static ObjectFormat getObjectFormat(JsonNode repository) {
        String name = repository.path(OBJECT_FORMAT_FIELD).asText(ObjectFormat.SHA_1.getName());
        return ObjectFormat.findByName(name)
                .orElseThrow(() -> new CommandException("the object format '" + name + "' is not supported"));
    }

    /** Returns the fields that create a repository of {@code format}. Releases before 0.4.0 refuse the field. */
    public static Map<String, String> formatCreationFields(ObjectFormat format) {
        return format == ObjectFormat.SHA_1 ? Map.of() : Map.of(OBJECT_FORMAT_FIELD, format.getName());
    }

    /** {@code repository} must not come from a listing, which omits the pool. */
    public static String getPoolId(JsonNode repository) {
        return repository.requiredAt("/pool/id").asText();
    }

    /** Runs {@code tasks} on the repository's pool, for as long as they take, and returns the report. */
    public JsonNode runMaintenance(RepositoryName name, Collection<MaintenanceTask> tasks, ProgressListener listener)
            throws IOException, InterruptedException {
        List<String> taskNames =
                tasks.stream().map(task -> task.name().toLowerCase(Locale.ROOT)).toList();
        HttpRequest.Builder request = createApiRequest(
                        "POST", REPOSITORIES + "/" + name + "/-/maintenance", Map.of("tasks", taskNames))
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

    /**
     * Passes the events from {@code cursor} up to this call to {@code consumer}, and returns the next cursor. It reads as a
     * passive reader, for which ref updates can be delayed.
     */
    public String readEvents(String cursor, Consumer<JsonNode> consumer) throws IOException, InterruptedException {
        ApiClient reader = withHeader(EventEndpoint.PASSIVE_READER_HEADER, "true");
        String nextCursor = cursor;
        JsonNode page;
        do {
            page = reader.call(
                    "GET", "/events?page_size=" + PAGE_SIZE + "&cursor=" + URLEncoder.encode(nextCursor, UTF_8), null);
            page.required("events").forEach(consumer);
            nextCursor = page.required("next_cursor").asText();
            // A busy cluster has no empty page.
        } while (!page.required("events").isEmpty() && page.required("has_more").asBoolean());
        return nextCursor;
    }

    public List<JsonNode> listSshKeys() throws IOException, InterruptedException {
        return listItems("/ssh-keys", "ssh_keys");
    }

    /** Adds a key that {@link #listSshKeys} returned. Returns false if it is registered already. */
    public boolean addSshKey(JsonNode key) throws IOException, InterruptedException {
        return callUnless(
                        Problem.CONFLICT,
                        "POST",
                        "/ssh-keys",
                        key.<ObjectNode>deepCopy().without("id"))
                .isPresent();
    }

    /** Returns the response, which may be queued behind large fetches before it starts. */
    InputStream postText(String path, String text) throws IOException, InterruptedException {
        return getBodyOrThrow(send(createRequest("/api/v1" + path, "text/plain")
                .POST(BodyPublishers.ofString(text))
                .timeout(READ_TIMEOUT)));
    }

    /** Sends a request in Git's wire format, and returns the response. */
    InputStream callGitService(RepositoryName name, String service, HttpRequest.BodyPublisher body)
            throws IOException, InterruptedException {
        HttpRequest.Builder request = createRequest(
                        "/" + name + ".git/" + service, "application/x-" + service + "-request")
                .header("Git-Protocol", "version=2")
                .POST(body);
        // A timeout includes the upload, and a streamed one can take any time.
        return getBodyOrThrow(send(body.contentLength() < 0 ? request : request.timeout(REQUEST_TIMEOUT)));
    }

    /** Returns the elements of {@code field} in all pages of a listing. */
    List<JsonNode> listItems(String path, String field) throws IOException, InterruptedException {
        String pagePath = path + (path.contains("?") ? "&" : "?") + "page_size=" + PAGE_SIZE + "&page_token=";
        List<JsonNode> items = new ArrayList<>();
        String pageToken = "";
        do {
            JsonNode page = call("GET", pagePath + URLEncoder.encode(pageToken, UTF_8), null);
            page.required(field).forEach(items::add);
            pageToken = page.path("next_page_token").asText("");
        } while (!pageToken.isEmpty());
        return items;
    }

    /** Returns nothing for a front end's 404. */
    public Optional<JsonNode> callUnlessAbsent(String method, String path) throws IOException, InterruptedException {
        return callUnless(Problem.NOT_FOUND, method, path, null);
    }

    private Optional<JsonNode> callUnless(int status, String method, String path, @Nullable Object body)
            throws IOException, InterruptedException {
        try {
            return Optional.of(call(method, path, body));
        } catch (RequestException e) {
            if (e.isProblem(status)) {
                return Optional.empty();
            }
            throw e;
        }
    }

    JsonNode call(String method, String path, @Nullable Object body) throws IOException, InterruptedException {
        return Json.MAPPER.readTree(
                getBodyOrThrow(send(createApiRequest(method, path, body).timeout(REQUEST_TIMEOUT)))
                        .readAllBytes());
    }

    private HttpRequest.Builder createApiRequest(String method, String path, @Nullable Object body) throws IOException {
        return createRequest("/api/v1" + path, "application/json")
                .method(method, body == null ? BodyPublishers.noBody() : BodyPublishers.ofString(Json.format(body)));
    }

    private HttpRequest.Builder createRequest(String path, String contentType) {
        HttpRequest.Builder request = HttpRequest.newBuilder(endpoint.resolvePath(path))
                .header("Authorization", "Bearer " + endpoint.token())
                .header("Content-Type", contentType);
        extraHeaders.forEach(request::header);
        return request;
    }

    private HttpResponse<InputStream> send(HttpRequest.Builder request) throws InterruptedException {
        try {
            return client.send(request.build(), BodyHandlers.ofInputStream());
        } catch (ConnectException e) {
            throw new RequestException("cannot connect to " + endpoint, e);
        } catch (SSLHandshakeException e) {
            throw new RequestException(
                    "the TLS handshake with " + endpoint + " failed (a private CA needs --ca-file): " + e.getMessage(),
                    e);
        } catch (IOException e) {
            throw new RequestException("no response from " + endpoint + ": " + e, e);
        }
    }

    private InputStream getBodyOrThrow(HttpResponse<InputStream> response) throws IOException {
        if (response.statusCode() / 100 == 2) {
            return new ResponseBody(response.body(), endpoint, READ_TIMEOUT);
        }
        try (InputStream body = response.body()) {
            boolean isProblem =
                    response.headers().firstValue("Content-Type").orElse("").startsWith("application/problem+json");
            throw new RequestException(
                    isProblem
                            ? describeProblem(Json.MAPPER.readTree(body))
                            : endpoint + " answered with HTTP " + response.statusCode(),
                    response.statusCode(),
                    isProblem);
        }
    }

    private static String describeProblem(JsonNode problem) {
        return problem.path("detail").asText() + " (HTTP "
                + problem.path("status").asInt() + ")";
    }
}
