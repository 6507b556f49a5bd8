package dev.packtable.frontend;

import static dev.packtable.frontend.TestFrontend.ADMIN_TOKEN;
import static dev.packtable.frontend.TestFrontend.createToken;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.frontend.access.Permission;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("both-formats")
final class PullRequestExampleTest extends FrontendTestBase {
    @Test
    void documentedCommandsMergePullRequest() throws Exception {
        startWithOneCommit();
        environment.putAll(
                Map.of("TOKEN", ADMIN_TOKEN, "FRONTEND_URL", "http://127.0.0.1:" + frontend.server.getHttpPort()));
        String script = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(Path.of("../docs/pull-requests.md")))
                .results()
                .map(block -> block.group(1))
                .collect(Collectors.joining());

        assertThat(runScript("set -o pipefail; cd ..\n" + script))
                .contains("[\"Add a greeting\\n\"]", "[\"greeting.txt\"]");

        runGit("-c transfer.fsckObjects clone -q " + frontend.getGitUrl() + " result");
        assertThat(runGit("-C result log --topo-order --format=%s").lines())
                .containsExactly("Merge pull request 1", "Add a greeting", "Add a notice", "update");
        assertThat(runGit("-C result ls-files").lines()).containsExactly("NOTICE", "README", "greeting.txt");
        assertThat(runGit("-C app ls-remote")).doesNotContain("greeting");
    }

    @Test
    void longPollReturnsNextEventOnlyToClusterAdmin() throws Exception {
        startWithOneCommit();
        frontend.callApi(createToken(Permission.ADMIN, "acme/*"), "GET", "/events", "")
                .assertStatus(403);
        frontend.callApi("GET", "/events?cursor=1", "").assertStatus(400);
        String cursor = frontend.callApi("GET", "/events", "")
                .getJson()
                .get("next_cursor")
                .asText();
        waitUntil(() -> frontend.readGauge("packtable.requests.active") == 0);

        try (Socket poll = frontend.sendRaw("GET /api/v1/events?wait_seconds=60&cursor=" + cursor
                + " HTTP/1.0\r\nAuthorization: Bearer " + ADMIN_TOKEN + "\r\n\r\n")) {
            waitUntil(() -> frontend.readGauge("packtable.requests.active") == 1);
            String newId = commitFile("file", "content");
            pushAll();

            assertThat(poll.getInputStream()).asString(UTF_8).contains("\"type\":\"ref_update\"", newId);
        }
    }
}
