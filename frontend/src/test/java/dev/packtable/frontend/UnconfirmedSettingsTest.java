package dev.packtable.frontend;

import static dev.packtable.frontend.TestFrontend.createToken;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.frontend.access.Permission;
import dev.packtable.table.memory.InMemoryMetadataTable;
import org.junit.jupiter.api.Test;

/** A lossy tablet recovery can undo a change of the hidden and protected ref prefixes. */
final class UnconfirmedSettingsTest extends FrontendTestBase {
    private static final String HIDE_SECRET = "'hidden_ref_prefixes':['refs/heads/secret']";
    private static final String FORK_REQUEST = "{'name':'acme/fork','fork_of':'acme/app'}";

    @Test
    void onlyAdminsUseRefsUntilTheSettingsAreConfirmed() throws Exception {
        String commitId = startWithOneCommit();
        runGit("-C work push -q " + frontend.getGitUrl() + " main:secret");
        String token = createToken(Permission.WRITE, "acme/*");
        String url = frontend.getGitUrl(token, "acme/app");
        String deletion =
                "{'updates':[{'name':'refs/heads/secret','old_id':'%s','new_id':'%s'}]}".formatted(commitId, ZERO_ID);
        assertThat(runGit("ls-remote " + url)).contains("secret");
        Runnable rollback = ((InMemoryMetadataTable) frontend.metadata).createRollback();
        frontend.callApi("PATCH", APP, "{" + HIDE_SECRET + "}").assertStatus(200);
        rollback.run();

        assertThat(frontend.callApi("PATCH", APP, "{'public':true}")
                        .getJson()
                        .get("has_unconfirmed_settings")
                        .asBoolean())
                .isTrue();
        assertThat(runFailingGit("-c protocol.version=0 ls-remote " + url)).contains("must confirm");
        assertThat(runFailingGit("-c protocol.version=2 ls-remote " + url)).contains("HTTP 503");
        frontend.callApi(token, "GET", APP + "/-/refs", "").assertStatus(503);
        frontend.callApi(token, "POST", APP + "/-/refs", deletion).assertStatus(409);
        frontend.callApi("POST", "/repositories", FORK_REQUEST).assertStatus(503);
        frontend.callApi(token, "PATCH", APP, "{'confirm_settings':true}").assertStatus(403);
        assertThat(read("refs").getJson().toString()).contains("secret");

        assertThat(frontend.callApi("PATCH", APP, "{'confirm_settings':true," + HIDE_SECRET + "}")
                        .assertStatus(200)
                        .getJson()
                        .has("has_unconfirmed_settings"))
                .isFalse();
        assertThat(runGit("ls-remote " + url)).contains("main").doesNotContain("secret");
        frontend.callApi("POST", "/repositories", FORK_REQUEST).assertStatus(201);
    }
}
