package dev.packtable.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.support.Json;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Usage, limits and the access log across the processes of a cluster, through the {@code usage} and {@code limit} commands. */
@Tag("long")
class UsageTest {
    private static final ConditionFactory AWAIT =
            await().pollInterval(Duration.ofSeconds(1)).atMost(Duration.ofMinutes(2));
    private static final List<String> FRONTEND_IDS = List.of("frontend-0", "frontend-1");

    @AutoClose
    private final HttpClient client = HttpClient.newHttpClient();

    private TestCluster cluster;
    private RepositoryName repository;

    @BeforeEach
    void createRepository() throws IOException, InterruptedException {
        cluster = TestCluster.getShared();
        repository = cluster.getFrontend(1).createRepository();
    }

    @Test
    void logsAndAddsUpTheRequestsOfAllFrontEnds() throws Exception {
        String token = createToken("counted");
        long byteCount = 0;
        for (String frontendId : FRONTEND_IDS) {
            byteCount += getRepository(frontendId, token).body().length();
        }

        String expected = "(?s).*\ncounted +[0-9.]+ +2 +0 +" + byteCount + "\\b.*";
        AWAIT.untilAsserted(() -> assertThat(cluster.run("usage")).matches(expected));

        assertThat(cluster.runForJson("usage", "--by=repository", "--json").findValuesAsText("key"))
                .isNotEmpty()
                .allMatch(name -> name.contains("/"));
        List<JsonNode> lines = readAccessLog("counted");
        assertThat(lines).hasSize(1);
        JsonNode line = lines.getFirst();
        assertThat(line.required("repository").asText()).isEqualTo(repository.value());
        assertThat(line.required("kind").asText()).isEqualTo("get_repository");
        assertThat(line.required("status").intValue()).isEqualTo(200);
        assertThat(line.required("sent_bytes").longValue()).isEqualTo(byteCount / 2);
        assertThat(List.of("duration_ms", "cpu_ms", "storage_round_trips"))
                .allMatch(field -> line.required(field).doubleValue() > 0);
    }

    @Test
    void blocksASubjectOnAllFrontEnds() throws Exception {
        String token = createToken("ci/blocked bot");

        cluster.run("limit", "set", "subject", "ci/blocked bot", "0");

        waitForStatus(token, 429);
        assertThat(cluster.run("limit", "list")).containsPattern("subject +ci/blocked bot +0");
        cluster.run("limit", "delete", "subject", "ci/blocked bot");
        waitForStatus(token, 200);
    }

    @Test
    void adminStillManagesABlockedRepository() throws Exception {
        String token = createToken("reader");

        cluster.run("limit", "set", "repository", repository, "0");

        waitForStatus(token, 429);
        cluster.run("repository", "update", repository, "--public=false");
        cluster.run("limit", "delete", "repository", repository);
        waitForStatus(token, 200);
    }

    private String createToken(String subject) {
        return cluster.run("token", "create", "--subject", subject, "--repository=test/*");
    }

    private void waitForStatus(String token, int expected) {
        for (String frontendId : FRONTEND_IDS) {
            AWAIT.until(() -> getRepository(frontendId, token).statusCode() == expected);
        }
    }

    private HttpResponse<String> getRepository(String frontendId, String token)
            throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(
                        cluster.getNode(frontendId).url().resolve("/api/v1/repositories/" + repository))
                .header("Authorization", "Bearer " + token)
                .header("Packtable-Ignore-Limits", "true")
                .build();
        return client.send(request, HttpResponse.BodyHandlers.ofString());
    }

    private List<JsonNode> readAccessLog(String subject) throws IOException {
        Path file = cluster.getDirectory().resolve(FRONTEND_IDS.getFirst(), "node.log");
        List<JsonNode> lines = new ArrayList<>();
        for (String line : Files.readAllLines(file)) {
            if (line.contains("\"subject\":\"" + subject + "\"")) {
                lines.add(Json.MAPPER.readTree(line));
            }
        }
        return lines;
    }
}
