package dev.packtable.frontend;

import static dev.packtable.frontend.TestFrontend.ADMIN_TOKEN;
import static dev.packtable.frontend.TestFrontend.createToken;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.frontend.access.Permission;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("both-formats")
final class RefApiTest extends FrontendTestBase {
    private final String writeToken = createToken(Permission.WRITE, "acme/app");
    private String tipId;

    @BeforeEach
    void startFrontend() throws Exception {
        tipId = startWithOneCommit();
    }

    @Test
    void updatesByCompareAndSwapAndLogsEachUpdate() throws Exception {
        String cursor = readLog("").get("next_cursor").asText();

        updateRef(writeToken, "refs/heads/topic", ZERO_ID, tipId, "").assertStatus(200);
        updateRef(writeToken, "refs/heads/topic", UNKNOWN_ID, tipId, "").assertStatus(409);
        updateRef(writeToken, "refs/heads/topic", "main", tipId, "").assertStatus(400);
        updateRef(writeToken, "refs/heads/topic", tipId, ZERO_ID, "").assertStatus(200);

        JsonNode log = readLog(cursor);
        assertThat(log.findValuesAsText("new_id")).containsExactly(tipId, ZERO_ID);
        assertThat(log.findValuesAsText("subject")).containsOnly("user-1");
        JsonNode end = readLog(log.get("next_cursor").asText());
        assertThat(end.get("entries")).isEmpty();
        assertThat(end.get("next_cursor").asText())
                .isEqualTo(log.get("next_cursor").asText());
    }

    @Test
    void refusesCursorOfEarlierRepositoryWithSameName() throws Exception {
        String id = frontend.callApi("GET", APP, "").getJson().get("id").asText();
        for (String idField : List.of(",'id':'" + id + "'", "")) {
            String cursor = readLog("").get("next_cursor").asText();
            frontend.callApi("POST", APP + "/-/maintenance", "{'tasks':['detach']}")
                    .assertStatus(200);
            assertThat(readLog(cursor).get("entries")).isEmpty();

            frontend.callApi("DELETE", APP, "").assertStatus(204);
            frontend.callApi(
                            "POST",
                            "/repositories",
                            "{'name':'acme/app','object_format':'" + TestFrontend.FORMAT.getName() + "'" + idField
                                    + "}")
                    .assertStatus(201);
            pushAll();

            frontend.callApi("GET", APP + "/-/ref-log?cursor=" + cursor, "").assertStatus(400);
            String bareSequence = readLog("0").get("next_cursor").asText().replaceFirst(".*-", "");
            frontend.callApi("GET", APP + "/-/ref-log?cursor=" + bareSequence, "")
                    .assertStatus(400);
            assertThat(frontend.callApi("GET", "/repositories", "").getText().contains(id))
                    .isEqualTo(!idField.isEmpty());
        }
        frontend.callApi(
                        createToken(Permission.ADMIN, "acme/*"),
                        "POST",
                        "/repositories",
                        "{'name':'acme/b','id':'" + id + "'}")
                .assertStatus(403);
    }

    @Test
    void onlyAdminForcesUpdate() throws Exception {
        String newId = commitFile("file", "content");
        pushAll();
        String body = "{'updates':[{'name':'refs/heads/main','old_id':'%s','new_id':'%s','force':true}]}"
                .formatted(newId, tipId);

        updateRef(ADMIN_TOKEN, "refs/heads/main", newId, tipId, "").assertStatus(409);
        frontend.callApi(writeToken, "POST", APP + "/-/refs", body).assertStatus(403);
        frontend.callApi("POST", APP + "/-/refs", body).assertStatus(200);

        pushAll();
        String push = "-C work push -f -o packtable.import %s main~:main";
        assertThat(runFailingGit(push.formatted(frontend.getGitUrl(writeToken, "acme/app"))))
                .contains("needs admin permission");
        runGit(push.formatted(frontend.getGitUrl()));
        assertThat(readLog("").findValuesAsText("subject")).endsWith("admin", "import:admin");
    }

    @Test
    void onlyClusterAdminClearsTheLog() throws Exception {
        frontend.callApi(createToken(Permission.ADMIN, "acme/*"), "DELETE", APP + "/-/ref-log", "")
                .assertStatus(403);
        assertThat(readLog("").get("entries")).hasSize(1);

        frontend.callApi("DELETE", APP + "/-/ref-log", "").assertStatus(204);

        assertThat(readLog("").get("entries")).isEmpty();
    }

    @Test
    void copiesCommitOnlyFromReadableFork() throws Exception {
        frontend.callApi("POST", "/repositories", "{'name':'user/app','fork_of':'acme/app'}")
                .assertStatus(201);
        String forkTipId = commitFile("private", "only in the fork");
        runGit("-C work push " + frontend.getGitUrl(ADMIN_TOKEN, "user/app") + " main");
        for (String path : List.of(
                "commit?revision=",
                "log?revision=",
                "tree?revision=",
                "raw?path=private&revision=",
                "diff?revision=",
                "diff?base=",
                "archive?revision=",
                "compare?revision=",
                "compare?source=user/app&base=",
                "log?exclude=",
                "blame?path=private&revision=",
                "objects/")) {
            for (int length : List.of(7, 40, ID_LENGTH)) {
                String actual = frontend.callApi("GET", APP + "/-/" + path + forkTipId.substring(0, length), "")
                        .assertStatus(404)
                        .getText();
                String unknownId = UNKNOWN_ID.substring(0, length);
                assertThat(actual.replace(forkTipId.substring(0, length), unknownId))
                        .isEqualTo(frontend.callApi("GET", APP + "/-/" + path + unknownId, "")
                                .getText());
            }
        }
        for (String path : List.of("compare", "log", "diff")) {
            frontend.callApi(writeToken, "GET", APP + "/-/" + path + "?source=user/app", "")
                    .assertStatus(404);
        }

        updateRef(ADMIN_TOKEN, "refs/pull/1/head", ZERO_ID, forkTipId, "").assertStatus(409);
        updateRef(writeToken, "refs/pull/1/head", ZERO_ID, forkTipId, ",'source':'user/app'")
                .assertStatus(404);
        updateRef(ADMIN_TOKEN, "refs/pull/1/head", ZERO_ID, forkTipId, ",'source':'user/app'")
                .assertStatus(200);

        assertThat(frontend.callApi(writeToken, "GET", APP + "/-/raw?path=private&revision=pull/1/head", "")
                        .getText())
                .isEqualTo("only in the fork");
    }

    @Test
    void onlyAdminSeesHiddenRefs() throws Exception {
        updateRef(ADMIN_TOKEN, "refs/internal/a", ZERO_ID, tipId, "").assertStatus(200);
        String writerUrl = frontend.getGitUrl(writeToken, "acme/app");
        assertThat(runGit("ls-remote " + writerUrl)).contains("refs/internal/a");

        frontend.callApi("PATCH", APP, "{'hidden_ref_prefixes':['refs/internal/']}")
                .assertStatus(200);

        for (String command : List.of("-c protocol.version=0 ls-remote ", "-c protocol.version=2 ls-remote ")) {
            assertThat(runGit(command + frontend.getGitUrl())).contains("refs/internal/a");
            assertThat(runGit(command + writerUrl)).contains("main").doesNotContain("internal");
        }
        assertThat(frontend.sendGet(writeToken, "/acme/app.git/info/refs?service=git-receive-pack")
                        .getText())
                .contains("main")
                .doesNotContain("internal");
        assertThat(frontend.callApi(writeToken, "GET", APP + "/-/refs", "")
                        .getJson()
                        .findValuesAsText("name"))
                .containsExactly("refs/heads/main");
        assertThat(readLog("").findValuesAsText("name")).containsExactly("refs/heads/main");
        frontend.callApi(writeToken, "GET", APP + "/-/commit?revision=refs/internal/a", "")
                .assertStatus(404);
        assertThat(updateRef(writeToken, "refs/internal/a", UNKNOWN_ID, ZERO_ID, "")
                        .assertStatus(409)
                        .getText())
                .isEqualTo(updateRef(writeToken, "refs/internal/a", tipId, ZERO_ID, "")
                        .getText());
        assertThat(runGit("ls-remote " + frontend.getGitUrl())).contains("refs/internal/a");
    }

    @Test
    void onlyAdminUpdatesProtectedRefs() throws Exception {
        frontend.callApi("PATCH", APP, "{'protected_ref_prefixes':['refs/heads/*']}")
                .assertStatus(400);
        frontend.callApi("PATCH", APP, "{'protected_ref_prefixes':['refs/heads/main']}")
                .assertStatus(200);
        String writerUrl = frontend.getGitUrl(writeToken, "acme/app");
        String newId = commitFile("file", "content");

        runFailingGit("-C work push --atomic " + writerUrl + " main main:atomic");
        assertThat(runFailingGit("-C work push " + writerUrl + " main main:topic"))
                .contains("needs admin permission");

        // git 2.56 also prints "warning: redirecting to", although the server sends no redirect.
        assertThat(runGit("ls-remote --heads " + writerUrl).lines())
                .filteredOn(line -> !line.startsWith("warning: redirecting to "))
                .containsExactly(tipId + "\trefs/heads/main", newId + "\trefs/heads/topic");
        runGit("-C work push " + frontend.getGitUrl() + " main");
    }

    private JsonNode readLog(String cursor) throws Exception {
        return frontend.callApi(createToken(Permission.WRITE, "acme/*"), "GET", APP + "/-/ref-log?cursor=" + cursor, "")
                .assertStatus(200)
                .getJson();
    }

    private TestFrontend.Response updateRef(String token, String name, String oldId, String newId, String moreFields)
            throws Exception {
        return frontend.callApi(
                token,
                "POST",
                APP + "/-/refs",
                "{'updates':[{'name':'%s','old_id':'%s','new_id':'%s'}]%s}".formatted(name, oldId, newId, moreFields));
    }
}
