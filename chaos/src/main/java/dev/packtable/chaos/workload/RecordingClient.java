package dev.packtable.chaos.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.packtable.chaos.record.HistoryFile;
import dev.packtable.chaos.record.Invariant;
import dev.packtable.chaos.record.Outcome;
import dev.packtable.chaos.record.RefChange;
import dev.packtable.chaos.record.Request;
import dev.packtable.chaos.record.Response;
import dev.packtable.testkit.client.Endpoint;
import dev.packtable.testkit.client.GitClient;
import dev.packtable.testkit.client.HttpConnection;
import dev.packtable.testkit.client.RefUpdate;
import dev.packtable.testkit.client.RefusedException;
import dev.packtable.testkit.client.WrongAnswerException;
import dev.packtable.testkit.cluster.RestClient;
import dev.packtable.testkit.pack.ObjectFormat;
import dev.packtable.testkit.pack.ObjectId;
import dev.packtable.testkit.process.Parallel;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URLEncoder;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Sends requests to one front end, and records each in the history. Thread-safe. No method retries. */
final class RecordingClient {
    private static final ObjectMapper JSON =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    private static final String DELETED_PATH = "/api/v1/deleted-repositories/";

    /** The interfaces that list refs. */
    enum Listing {
        LS_REFS,
        RECEIVE_PACK,
        REST
    }

    interface Call {
        Response sendRequest() throws IOException;
    }

    private final String frontendId;
    private final Endpoint endpoint;
    private final RestClient rest;
    private final HistoryFile history;
    private final @Nullable Expectation expectation;

    RecordingClient(String frontendId, Endpoint endpoint, HistoryFile history) {
        this(frontendId, endpoint, history, null);
    }

    private RecordingClient(
            String frontendId, Endpoint endpoint, HistoryFile history, @Nullable Expectation expectation) {
        this.frontendId = frontendId;
        this.endpoint = endpoint;
        this.rest = new RestClient(endpoint);
        this.history = history;
        this.expectation = expectation;
    }

    RecordingClient withToken(String token) {
        Endpoint scoped = new Endpoint(endpoint.url(), token, endpoint.socketFactory(), endpoint.timeout());
        return new RecordingClient(frontendId, scoped, history, expectation);
    }

    /** Returns a client that records each request on a repository as an assertion of {@code newExpectation}. */
    RecordingClient withExpectation(Expectation newExpectation) {
        return new RecordingClient(frontendId, endpoint, history, newExpectation);
    }

    String getFrontendId() {
        return frontendId;
    }

    Endpoint getEndpoint() {
        return endpoint;
    }

    Response createRepository(String name) {
        return recordRest(
                new Request.CreateRepository(name),
                () -> postRepository(JSON.valueToTree(ObjectFormat.CREATION_FIELDS), name));
    }

    Response forkRepository(String source, String name) {
        return recordRest(
                new Request.CopyRepository(name, source, false),
                () -> postRepository(JSON.createObjectNode().put("fork_of", source), name));
    }

    Response renameRepository(String source, String name) {
        return recordRest(
                new Request.CopyRepository(name, source, true),
                () -> rest.updateRepository(source, Map.of("name", name)));
    }

    Response updateSettings(String name, Map<String, Object> settings) {
        return recordRest(new Request.UpdateSettings(name, settings), () -> rest.updateRepository(name, settings));
    }

    Response deleteRepository(String name) {
        return recordRest(new Request.DeleteRepository(name), () -> rest.deleteRepository(name));
    }

    /** The detail of a successful response is the ID. */
    Response readRepositoryId(String name) {
        return recordCall(
                "rest",
                new Request.Assertion(Invariant.FAILURES_ARE_REFUSALS, name + " has an ID"),
                () -> Response.of(
                        Outcome.OK, rest.getRepository(name).required("id").asText()));
    }

    /** {@code refs} are those from before the deletion. */
    Response restoreRepository(String name, String id, Map<String, String> refs) {
        return recordRest(
                new Request.RestoreRepository(name, refs),
                () -> rest.sendRequest("POST", DELETED_PATH + id + "/restore", Map.of()));
    }

    Response purgeRepository(String id) {
        return recordRest(
                new Request.Assertion(Invariant.DELETIONS_RESTORABLE, id + " can be purged"),
                () -> rest.sendRequest("DELETE", DELETED_PATH + id, null));
    }

    /** The new ID of {@code change} must be retained. The request records no base, so the checker accepts no refusal for its lack. */
    Response restoreRef(String name, RefChange change) {
        ObjectNode body = JSON.createObjectNode();
        body.putArray("updates").add(JSON.<ObjectNode>valueToTree(change).put("restore", true));
        return recordRest(
                new Request.UpdateRefs(name, List.of(change), Map.of(), Set.of(), /* mayForce= */ true),
                () -> rest.sendRequest("POST", getPath(name, "refs"), body));
    }

    /** Passes the report to {@code reportConsumer} if there is one. */
    Response runMaintenance(String name, List<String> tasks, Consumer<JsonNode> reportConsumer) {
        return recordCall("rest", new Request.RunMaintenance(name, tasks), () -> {
            JsonNode report = rest.runMaintenance(name, tasks.toArray(String[]::new));
            reportConsumer.accept(report);
            boolean hasLoss = report.required("lost_object_count").asLong() > 0
                    || !report.required("affected_repositories").isEmpty();
            return Response.of(hasLoss ? Outcome.MISSING_OBJECTS : Outcome.OK, report.toString());
        });
    }

    Response listRefs(String name, Listing listing) {
        return recordCall(listing.name().toLowerCase(Locale.ROOT), new Request.ListRefs(name), () -> {
            Map<String, String> refs = new TreeMap<>();
            if (listing == Listing.REST) {
                for (JsonNode ref : getJson(name, "refs?page_size=1000").required("refs")) {
                    String refName = ref.required("name").asText();
                    String id = ref.required("id").asText();
                    String peeledId = ref.path("peeled_id").asText(id);
                    WrongAnswerException.checkEqual(
                            "id of " + refName + " with peeled_id " + peeledId,
                            AnnotatedTags.computeRefId(refName, peeledId),
                            id);
                    refs.put(refName, id);
                }
            } else {
                try (GitClient git = new GitClient(endpoint, name)) {
                    (listing == Listing.LS_REFS ? git.listRefs("refs/") : git.listRefsForPush())
                            .forEach((refName, id) -> refs.put(refName, id.name()));
                }
            }
            return Response.ofRefs(refs);
        });
    }

    Response listRepositories(String prefix, int pageSize) {
        return recordCall(
                "rest",
                new Request.ListRepositories(prefix),
                () -> Response.ofRepositoryNames(readRepositoryNames(prefix, pageSize)));
    }

    /** Reads all pages of a listing without recording it. */
    List<String> readRepositoryNames(String prefix, int pageSize) throws IOException {
        List<String> names = new ArrayList<>();
        String firstPath = "/api/v1/repositories?prefix=" + prefix + "&page_size=" + pageSize;
        for (String path = firstPath; ; ) {
            JsonNode page = JSON.readTree(rest.sendRequest("GET", path, null));
            page.required("repositories")
                    .forEach(repository -> names.add(repository.required("name").asText()));
            if (page.required("next_page_token").isNull()) {
                return names;
            }
            path = firstPath + "&page_token="
                    + URLEncoder.encode(page.required("next_page_token").asText(), UTF_8);
        }
    }

    /** Sends the request without a token with which git starts. Every repository of the workload is private. */
    void requestChallenge(String name) {
        Request request = new Request.Assertion(Invariant.TOKEN_REQUIRED, name + " answers 401 or 503 without a token");
        recordCall("challenge", request, () -> {
            HttpURLConnection connection = (HttpURLConnection) endpoint.url()
                    .resolve("/" + name + ".git/info/refs?service=git-upload-pack")
                    .toURL()
                    .openConnection();
            if (connection instanceof HttpsURLConnection tlsConnection
                    && endpoint.socketFactory() instanceof SSLSocketFactory socketFactory) {
                tlsConnection.setSSLSocketFactory(socketFactory);
            }
            connection.setReadTimeout((int) endpoint.timeout().toMillis());
            try {
                return switch (connection.getResponseCode()) {
                    case HttpURLConnection.HTTP_UNAUTHORIZED -> Response.OK;
                    case HttpURLConnection.HTTP_UNAVAILABLE -> Response.of(Outcome.REFUSED, "HTTP 503");
                    default -> Response.of(Outcome.UNEXPECTED_ERROR, "HTTP " + connection.getResponseCode());
                };
            } finally {
                connection.disconnect();
            }
        });
    }

    Response sendPush(String name, Push push) {
        List<RefUpdate> updates = push.changes().stream()
                .map(change -> new RefUpdate(
                        change.name(), ObjectId.fromString(change.oldId()), ObjectId.fromString(change.newId())))
                .toList();
        byte[] pack = push.pack().toByteArray();
        return recordCall("push", push.toRequest(name), () -> {
            try (GitClient git = new GitClient(endpoint, name)) {
                Map<String, String> reasons =
                        updates.size() == 1 ? git.pushPack(updates, pack) : git.pushPackAtomically(updates, pack);
                if (reasons.isEmpty()) {
                    return Response.OK;
                }
                return reasons.size() == updates.size()
                        ? ErrorClassifier.classifyMessage(String.join("; ", new TreeSet<>(reasons.values())))
                        : Response.of(Outcome.UNEXPECTED_ERROR, "an atomic push was rejected in part: " + reasons);
            }
        });
    }

    /** Sets refs through REST. All {@code changes} have the same new ID, which {@code source} must reach. */
    Response updateRefs(String name, List<RefChange> changes, String source) {
        boolean isLocal = source.equals(name);
        Set<String> baseIds = isLocal ? Set.of(changes.getFirst().newId()) : Set.of();
        ObjectNode body = JSON.createObjectNode().put("source", isLocal ? null : source);
        body.set("updates", JSON.valueToTree(changes));
        return recordCall(
                "rest",
                new Request.UpdateRefs(name, changes, Map.of(), baseIds, WorkloadState.allowsForcePush(name)),
                () -> {
                    try {
                        rest.sendRequest("POST", getPath(name, "refs"), body);
                        return Response.OK;
                    } catch (RefusedException e) {
                        Response response = ErrorClassifier.classifyException(e);
                        boolean mayDescribeSource =
                                response.outcome() == Outcome.NOT_FOUND || response.outcome() == Outcome.UNREACHABLE;
                        return mayDescribeSource && !isLocal
                                ? Response.of(Outcome.PREEMPTED, response.detail())
                                : response;
                    }
                });
    }

    /** Posts {@code fields} to {@code resource}, which is "commits" or "merge", and checks the tree of the result. */
    Response createCommit(
            Request.CreateCommit request, String resource, Map<String, Object> fields, GeneratedTree expectedTree) {
        ObjectNode body = JSON.valueToTree(fields);
        body.put("ref", request.refName()).put("old_id", request.parentIds().getFirst());
        body.putObject("author").put("name", "Chaos").put("email", "chaos@example.com");
        return recordCall("rest", request, () -> {
            JsonNode answer = JSON.readTree(rest.sendRequest("POST", getPath(request.repository(), resource), body));
            WrongAnswerException.checkEqual(
                    "tree_id",
                    expectedTree.object.id.name(),
                    answer.required("tree_id").asText());
            return Response.ofRefs(
                    Map.of(request.refName(), answer.required("commit_id").asText()));
        });
    }

    Response cloneRepository(String name, Map<String, String> refs) {
        Request.ReadObjects request = new Request.ReadObjects(name, Set.copyOf(refs.values()), true);
        return fetchPack(
                request, request.commitIds().stream().map(ObjectId::fromString).toList(), GeneratedCommit.NONE, false);
    }

    Response fetchPack(Request.ReadObjects request, List<ObjectId> wants, GeneratedCommit have, boolean isShallow) {
        List<ObjectId> haves = have == GeneratedCommit.NONE ? List.of() : List.of(ObjectId.fromString(have.id));
        return recordCall(isShallow ? "shallow fetch" : "fetch", request, () -> {
            ByteArrayOutputStream pack = new ByteArrayOutputStream();
            try (GitClient git = new GitClient(endpoint, request.repository())) {
                git.fetchPack(wants, haves, isShallow ? List.of("deepen 1") : List.of(), Channels.newChannel(pack));
            }
            return PackInspector.inspectPack(pack.toByteArray(), wants, have, isShallow);
        });
    }

    Response readFile(String name, GeneratedCommit commit, Map.Entry<String, RawObject> file) {
        return recordCall("rest", new Request.ReadObjects(name, Set.of(commit.id), false), () -> {
            byte[] content = readResource(name, "raw?revision=" + commit.id + "&path=" + file.getKey());
            return Arrays.equals(content, file.getValue().content)
                    ? Response.OK
                    : Response.of(
                            Outcome.CORRUPT_OBJECTS,
                            "wrong content for blob " + file.getValue().id.name());
        });
    }

    Response browseCommit(String name, String commitId, BrowseQuery query) {
        return recordCall(
                "browse",
                new Request.ReadObjects(name, Set.of(commitId), false),
                () -> query.checkAnswer(readResource(name, query.resource())));
    }

    Response readRefLog(String name) {
        return recordCall("rest", new Request.ReadRefLog(name), () -> {
            List<List<RefChange>> entries = new ArrayList<>();
            String cursor = "";
            for (String nextCursor = "0"; !nextCursor.equals(cursor); ) {
                cursor = nextCursor;
                JsonNode page = getJson(name, "ref-log?page_size=1000&cursor=" + cursor);
                for (JsonNode entry : page.required("entries")) {
                    entries.add(List.of(JSON.treeToValue(entry.required("updates"), RefChange[].class)));
                }
                nextCursor = page.required("next_cursor").asText();
            }
            return Response.ofLog(entries);
        });
    }

    Response recordCall(String protocol, Request request, Call call) {
        String channel = frontendId + " " + protocol;
        if (expectation != null && request instanceof Request.OnRepository) {
            return history.recordOperation(
                    channel, expectation.toAssertion(request), () -> expectation.checkResponse(runCall(call)));
        }
        return history.recordOperation(channel, request, () -> runCall(call));
    }

    Response recordRest(Request request, Parallel.Task call) {
        return recordCall("rest", request, () -> {
            call.run();
            return Response.OK;
        });
    }

    static Response runCall(Call call) {
        try {
            return call.sendRequest();
        } catch (IOException e) {
            return ErrorClassifier.classifyException(e);
        } catch (WrongAnswerException e) {
            return Response.of(Outcome.CORRUPT_OBJECTS, String.valueOf(e.getMessage()));
        }
    }

    private void postRepository(ObjectNode body, String name) throws IOException {
        rest.sendRequest(
                "POST",
                "/api/v1/repositories",
                body.put("name", name)
                        .put("default_branch", "main")
                        .put("allow_force_push", WorkloadState.allowsForcePush(name)));
    }

    private JsonNode getJson(String name, String resource) throws IOException {
        return JSON.readTree(readResource(name, resource));
    }

    private byte[] readResource(String name, String resource) throws IOException {
        try (HttpConnection connection = new HttpConnection(endpoint)) {
            return connection
                    .sendRequest("GET", getPath(name, resource), Map.of(), null)
                    .readAllBytes();
        }
    }

    private static String getPath(String name, String resource) {
        return "/api/v1/repositories/" + name + "/-/" + resource;
    }
}
