package dev.packtable.frontend;

import static dev.packtable.frontend.TestFrontend.ADMIN_TOKEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.packtable.frontend.access.Permission;
import dev.packtable.table.UnavailableException;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class OperatorRoutesTest extends FrontendTestBase {
    @BeforeEach
    void startFrontend() throws Exception {
        startWithOneCommit();
        waitUntil(() -> frontend.readGauge("packtable.requests.active") == 0);
    }

    @Test
    void reportsHealthReadinessAndMetrics() throws Exception {
        frontend.sendGet(null, "/readyz").assertStatus(200);
        frontend.isReady = false;

        frontend.sendGet(null, "/readyz").assertStatus(503);
        frontend.sendGet(null, "/healthz").assertStatus(200);
        assertThat(frontend.sendGet(null, "/metrics").getText())
                .contains("packtable_requests_seconds_count{kind=\"push\",status=\"200\"} 1")
                .doesNotContain("acme");
    }

    @Test
    void isUnreadyOnlyWhileEveryStorageReadFails() throws Exception {
        frontend.interceptor.injectFailure("readCell", new UnavailableException("no route to storage"));
        frontend.sendGet(null, "/readyz").assertStatus(503);

        AtomicInteger readCount = new AtomicInteger();
        frontend.interceptor.replacements.put("readCell", () -> {
            if (readCount.incrementAndGet() % 4 != 0) {
                throw new UnavailableException("this group has no quorum");
            }
            return Optional.empty();
        });
        frontend.sendGet(null, "/readyz").assertStatus(200);
    }

    @Test
    void clearsCacheOnlyForClusterAdmin() throws Exception {
        Counter readBytes = frontend.registry.counter("packtable.chunk.read.bytes");
        frontend.callApi("GET", APP + "/-/tree", "").assertStatus(200);
        double warmBytes = readBytes.count();

        frontend.send(TestFrontend.createToken(Permission.ADMIN, "acme/*"), "DELETE", "/cache", new byte[0])
                .assertStatus(403);
        frontend.callApi("GET", APP + "/-/tree", "").assertStatus(200);
        assertThat(readBytes.count()).isEqualTo(warmBytes);

        frontend.send(ADMIN_TOKEN, "DELETE", "/cache", new byte[0]).assertStatus(204);
        frontend.callApi("GET", APP + "/-/tree", "").assertStatus(200);
        assertThat(readBytes.count()).isGreaterThan(warmBytes);
    }

    @Test
    void statusPageNeedsClusterAdminAndSurvivesOutage() throws Exception {
        frontend.clusterStatus = () -> {
            throw new UnavailableException("<no quorum>");
        };

        frontend.sendGet(null, "/status").assertStatus(401);
        frontend.sendGet(TestFrontend.createToken(Permission.ADMIN, "acme/*"), "/status")
                .assertStatus(403);
        assertThat(frontend.sendGet(ADMIN_TOKEN, "/status").assertStatus(200).getText())
                .contains("<h1>packtable: not healthy</h1>", "&lt;no quorum&gt;", "<td>push</td>");
    }

    @Test
    void statusPageShowsValuesAsTextInBrowser() throws Exception {
        assumeTrue(runProcess("sh", "-c", "command -v chromium").exitCode() == 0, "chromium is not on PATH");
        frontend.clusterStatus = () ->
                List.of(new StatusTable("Nodes", List.of("ID", "State"), List.of(List.of("<b>storage-0</b>", "up"))));
        String sandboxOption = System.getProperty("user.name").equals("root") ? " --no-sandbox" : "";

        String document = runSuccessfully(
                "chromium --headless --disable-gpu --disable-quic --no-first-run --disable-background-networking"
                        + " --disable-component-update --disable-sync --user-data-dir=profile" + sandboxOption
                        + " --dump-dom http://admin:" + ADMIN_TOKEN + "@127.0.0.1:" + frontend.server.getHttpPort()
                        + "/status");

        assertThat(document)
                .contains("<h1>packtable: healthy</h1>", "<td>&lt;b&gt;storage-0&lt;/b&gt;</td><td>up</td>")
                .containsPattern("<td>push</td><td>[0-9.]+</td><td>≤ [0-9]+ ms</td>");
    }

    @Test
    void openApiDocumentHasExactlyTheRoutes() throws IOException {
        JsonNode document =
                new YAMLMapper().readTree(Path.of("../docs/openapi.yaml").toFile());
        List<String> operations = new ArrayList<>();
        document.get("paths")
                .forEachEntry((path, item) -> item.forEachEntry((method, operation) -> {
                    if (operation.has("operationId")) {
                        operations.add(method.toUpperCase(Locale.ROOT) + " " + path + " "
                                + operation.get("operationId").asText());
                    }
                }));

        assertThat(frontend.server.listRoutes().stream()
                        .filter(route -> !route.pathTemplate().startsWith("/{repository}"))
                        .map(route -> route.method() + " " + route.pathTemplate() + " " + route.kind()))
                .containsExactlyInAnyOrderElementsOf(operations);
        assertThat(document.findValuesAsText("$ref"))
                .allMatch(reference -> document.at(reference.substring(1)).isObject());
    }
}
