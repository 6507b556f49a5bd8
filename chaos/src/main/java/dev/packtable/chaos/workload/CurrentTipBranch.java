package dev.packtable.chaos.workload;

import static dev.packtable.chaos.workload.WorkloadState.MAIN;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.packtable.chaos.record.Invariant;
import dev.packtable.chaos.record.Outcome;
import dev.packtable.chaos.record.RefChange;
import dev.packtable.chaos.record.Request;
import dev.packtable.chaos.record.Response;
import dev.packtable.testkit.cluster.RestClient;
import dev.packtable.testkit.process.Parallel;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;

/** Requests on the one branch that all calls with {@code on_current_tip} share. No other request changes its repository. */
final class CurrentTipBranch {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String REPOSITORY = "tip/shared";
    private static final String PATH = "/api/v1/repositories/" + REPOSITORY + "/-/";
    private static final int CONCURRENT_CALL_COUNT = 4;

    private CurrentTipBranch() {}

    /** The creation is recorded as an assertion, because the model of refs does not have this repository. */
    static void createBranch(Probes probes) throws IOException {
        probes.sendUntilAnswered(
                client -> client.recordRest(
                        new Request.Assertion(Invariant.CLUSTER_RECOVERS, REPOSITORY + " can be created"),
                        () -> new RestClient(client.getEndpoint()).createRepository(REPOSITORY)),
                Outcome.CONFLICT);
        probes.sendUntilAnswered(CurrentTipBranch::sendCommit);
    }

    /** Sends several calls at once, so that the front end publishes them in one chain. */
    static void sendCommits(RecordingClient client) throws IOException {
        Parallel.forEachIndex(CONCURRENT_CALL_COUNT, CONCURRENT_CALL_COUNT, _ -> sendCommit(client));
    }

    static Response sendCommit(RecordingClient client) {
        String message = UUID.randomUUID().toString();
        Map<String, String> change = Map.of(
                "path",
                "file-" + message.charAt(0),
                "content_base64",
                Base64.getEncoder().encodeToString(message.getBytes(UTF_8)));
        Map<String, Object> body = Map.ofEntries(
                Map.entry("ref", MAIN),
                Map.entry("on_current_tip", true),
                Map.entry("message", message),
                Map.entry("author", Map.of("name", "Chaos", "email", "chaos@example.com")),
                Map.entry("changes", List.of(change)));
        return client.recordCall("rest", new Request.CommitOnCurrentTip(message), () -> {
            JsonNode answer =
                    JSON.readTree(new RestClient(client.getEndpoint()).sendRequest("POST", PATH + "commits", body));
            return Response.ofLog(List.of(List.of(new RefChange(
                    message,
                    answer.required("old_id").asText(),
                    answer.required("commit_id").asText()))));
        });
    }

    static Response readCommits(RecordingClient client) {
        return client.recordCall("rest", new Request.ReadCurrentTipCommits(), () -> {
            RestClient rest = new RestClient(client.getEndpoint());
            List<RefChange> commits = new ArrayList<>();
            String firstPath = PATH + "log?page_size=1000&revision=" + MAIN;
            for (String path = firstPath; ; ) {
                JsonNode page = JSON.readTree(rest.sendRequest("GET", path, null));
                page.required("commits").forEach(commit -> commits.add(parseCommit(commit)));
                JsonNode pageToken = page.required("next_page_token");
                if (pageToken.isNull()) {
                    return Response.ofLog(List.of(commits));
                }
                path = firstPath + "&page_token=" + URLEncoder.encode(pageToken.asText(), UTF_8);
            }
        });
    }

    /** The joined IDs of several parents equal no {@code old_id}. */
    private static RefChange parseCommit(JsonNode commit) {
        String parentIds = commit.required("parent_ids")
                .valueStream()
                .map(JsonNode::asText)
                .collect(Collectors.joining(" "));
        return new RefChange(
                commit.required("message").asText().strip(),
                parentIds.isEmpty() ? RefChange.ZERO_ID : parentIds,
                commit.required("id").asText());
    }
}
