package dev.packtable.frontend;

import static dev.packtable.frontend.TestFrontend.ADMIN_TOKEN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.frontend.access.Permission;
import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class RepositoryApiTest extends FrontendTestBase {
    private String tipId;

    @BeforeEach
    void startFrontend() throws Exception {
        tipId = startWithOneCommit();
    }

    @Test
    void forksRenamesAndDeletes() throws Exception {
        JsonNode parent = frontend.callApi("GET", APP, "").assertStatus(200).getJson();
        assertThat(parent.toString())
                .contains(
                        "\"name\":\"acme/app\"",
                        "\"default_branch\":\"main\"",
                        "\"public\":false",
                        "\"allow_force_push\":false",
                        "\"object_count\":3",
                        "stored_bytes",
                        "chunk_count");
        JsonNode fork = frontend.callApi(
                        "POST", "/repositories", "{'name':'user/app','fork_of':'acme/app','public':true}")
                .assertStatus(201)
                .getJson();
        assertThat(fork.at("/pool/id").asText())
                .isNotEmpty()
                .isEqualTo(parent.at("/pool/id").asText());
        frontend.callApi("POST", "/repositories", "{'name':'user/app'}").assertStatus(409);
        frontend.callApi("PATCH", "/repositories/user/app", "{'name':'acme/app'}")
                .assertStatus(409);

        frontend.callApi("DELETE", APP, "").assertStatus(204);
        frontend.callApi("GET", APP, "").assertStatus(404);
        frontend.callApi("PATCH", "/repositories/user/app", "{'name':'acme/app'}")
                .assertStatus(200);

        assertThat(runGit("ls-remote " + frontend.getGitUrl(null, "acme/app"))).contains(tipId);
    }

    @Test
    void pagesOnlyThroughScopeOfToken() throws Exception {
        for (String name : List.of("acme/b", "acme/c", "acme-2/a", "user/a", "user/ab", "user/bc")) {
            frontend.callApi("POST", "/repositories", "{'name':'" + name + "'}").assertStatus(201);
        }
        String token = TestFrontend.createToken(Permission.READ, "user/a", "user/b", "acme/b", "acme/*");

        assertThat(listNames(ADMIN_TOKEN, "acme")).containsExactly("acme-2/a", "acme/app", "acme/b", "acme/c");
        assertThat(listNames(token, "")).containsExactly("acme/app", "acme/b", "acme/c", "user/a");
        assertThat(listNames(token, "acme/a")).containsExactly("acme/app");
    }

    @Test
    void servesNestedNames() throws Exception {
        String token = TestFrontend.createToken(Permission.ADMIN, "acme/*");
        for (String name : List.of("acme/app/wiki", "acme/team/info/refs", "acme" + "/a".repeat(125) + "b")) {
            frontend.callApi(token, "POST", "/repositories", "{'name':'" + name + "','fork_of':'acme/app'}")
                    .assertStatus(201);

            assertThat(frontend.callApi(token, "GET", "/repositories/" + name, "")
                            .getJson()
                            .get("name")
                            .asText())
                    .isEqualTo(name);
            assertThat(frontend.callApi(token, "GET", "/repositories/" + name + "/-/refs", "")
                            .getText())
                    .contains(tipId);
            assertThat(runGit("ls-remote " + frontend.getGitUrl(token, name))).contains(tipId);
        }
        assertThat(listNames(TestFrontend.createToken(Permission.READ, "acme/team/*", "acme/app"), ""))
                .containsExactly("acme/app", "acme/team/info/refs");
        for (String name :
                List.of("a/-/b", "a.git/b", "a/b.git/c", "a//b", "a/../b", "api/v1/a", "ab" + "/a".repeat(127))) {
            frontend.callApi("POST", "/repositories", "{'name':'" + name + "'}").assertStatus(400);
            frontend.callApi("PATCH", APP, "{'name':'" + name + "'}").assertStatus(400);
        }
    }

    @Test
    void restoreRenamesToNameThatOnlyAnEarlierReleaseAllowed() throws Exception {
        String stagingName = "_import/00000000-0000-3000-8000-000000000000.00000000-0000-4000-8000-000000000000";
        String staging = "/repositories/" + stagingName;
        frontend.callApi("POST", "/repositories", "{'name':'" + stagingName + "'}")
                .assertStatus(201);

        frontend.callApi("PATCH", staging, "{'name':'a.git/b'}").assertStatus(200);

        frontend.callApi("GET", "/repositories/a.git/b", "").assertStatus(200);
    }

    @Test
    void showsPoolFiguresOnlyToClusterAdmin() throws Exception {
        String token = TestFrontend.createToken(Permission.ADMIN, "acme/*");

        for (TestFrontend.Response response : List.of(
                frontend.callApi(TestFrontend.createToken(Permission.WRITE, "*"), "GET", APP, ""),
                frontend.callApi(token, "PATCH", APP, "{}"),
                frontend.callApi(token, "POST", "/repositories", "{'name':'acme/fork','fork_of':'acme/app'}"))) {
            assertThat(response.getJson().get("pool").fieldNames()).toIterable().containsExactly("id");
        }
        assertThat(frontend.callApi(token, "POST", APP + "/-/maintenance", "{'tasks':['gc','verify']}")
                        .assertStatus(200)
                        .getText())
                .doesNotContain("_count");
    }

    @Test
    void limitsSizeUntilLimitIsRemoved() throws Exception {
        long size = frontend.callApi("GET", APP, "").getJson().get("size_bytes").asLong();
        assertThat(size)
                .isEqualTo(runScript("git cat-file --batch-all-objects --batch-check='%(objectsize)'")
                        .lines()
                        .mapToLong(Long::parseLong)
                        .sum());
        frontend.callApi("PATCH", APP, "{'max_size_bytes':-1}").assertStatus(400);
        frontend.callApi("PATCH", APP, "{'max_size_bytes':" + size + "}").assertStatus(200);
        assertThat(frontend.callApi("PATCH", APP, "{'public':true}")
                        .getJson()
                        .get("max_size_bytes")
                        .asLong())
                .isEqualTo(size);
        commitFile("file", "content");

        assertThat(runFailingGit("-C work push " + frontend.getGitUrl() + " main"))
                .contains("max_size_bytes");
        frontend.callApi("PATCH", APP, "{'max_size_bytes':null}").assertStatus(200);
        pushAll();
    }

    @Test
    void refusesBadBodies() throws Exception {
        for (String body : List.of(
                "",
                "null",
                "[]",
                "{",
                "{}",
                "{'name':'a'}",
                "{'name':'a/b'} x",
                "{'name':'a/b','name':'a/c'}",
                "{'name':'a/b','pubic':true}",
                "{'name':'a/b','public':'yes'}",
                "{'name':'a/b','default_branch':'a..b'}",
                "{'name':'a/b','hidden_ref_prefixes':[null]}",
                "{'name':'a/b','fork_of':'acme/app','hidden_ref_prefixes':['pull/']}",
                "[".repeat(10_000))) {
            TestFrontend.Response response =
                    frontend.callApi("POST", "/repositories", body).assertStatus(400);
            assertThat(response.getHeader("content-type")).isEqualTo("application/problem+json");
            assertThat(response.getJson().get("detail").asText()).doesNotContain("dev.packtable");
        }
        frontend.callApi("POST", "/repositories", " ".repeat(1 << 20)).assertStatus(413);
        frontend.callApi("PUT", APP, "{}").assertStatus(405);
        frontend.callApi("GET", "/repositories?page_size=0", "").assertStatus(400);
        frontend.callApi("GET", "/repositories?page_token=*", "").assertStatus(400);
        frontend.callApi("POST", APP + "/-/maintenance", "{'tasks':['repack']}").assertStatus(400);
        assertThat(listNames(ADMIN_TOKEN, "")).containsExactly("acme/app");
    }

    @Test
    void distinguishesUnavailableFromUnknownOutcome() throws Exception {
        frontend.interceptor.injectFailure("open", new UnavailableException("no quorum"));
        frontend.interceptor.injectFailure("delete", new UnknownOutcomeException("timeout", null));

        assertThat(frontend.callApi("GET", APP, "").assertStatus(503).getHeader("retry-after"))
                .isEqualTo("2");
        assertThat(runFailingGit("-c protocol.version=0 ls-remote " + frontend.getGitUrl()))
                .contains("no quorum");
        assertThat(frontend.callApi("DELETE", APP, "").assertStatus(504).getText())
                .contains("outcome unknown");
    }

    @Test
    void runsMaintenance() throws Exception {
        JsonNode report = frontend.callApi("POST", APP + "/-/maintenance", "{'tasks':['compact','gc','verify']}")
                .assertStatus(200)
                .getJson();

        assertThat(report.get("verified_object_count").asInt()).isEqualTo(3);
    }

    @Test
    void streamsProgressAndLateFailureOfMaintenance() throws Exception {
        CompletableFuture<Void> failure = new CompletableFuture<>();
        frontend.interceptor.replacements.put("runMaintenance", () -> {
            failure.get();
            throw new UnavailableException("no quorum");
        });

        try (var socket = frontend.sendRaw("POST /api/v1" + APP + "/-/maintenance HTTP/1.0\r\nAuthorization: Bearer "
                + ADMIN_TOKEN + "\r\nAccept: application/x-ndjson\r\nContent-Length: 16\r\n\r\n{\"tasks\":[\"gc\"]}")) {
            waitUntil(() -> socket.getInputStream().available() > 0);
            failure.complete(null);

            assertThat(socket.getInputStream().readAllBytes())
                    .asString(UTF_8)
                    .containsSubsequence("{\"progress\":{\"phase\"", "\n{\"problem\":", "\"status\":503");
        }
    }

    @Test
    void gcOfInconsistentPoolAdvisesVerify() throws Exception {

        frontend.interceptor.injectFailure(
                "runMaintenance", new DanglingReferenceException("repository private/fork is inconsistent"));
        assertThat(frontend.callApi("POST", APP + "/-/maintenance", "{'tasks':['gc']}")
                        .assertStatus(409)
                        .getText())
                .contains("run verify")
                .doesNotContain("private/fork");
    }

    private List<String> listNames(String token, String prefix) throws Exception {
        List<String> names = new ArrayList<>();
        for (String pageToken = ""; pageToken != null; ) {
            JsonNode page = frontend.callApi(
                            token, "GET", "/repositories?page_size=2&prefix=" + prefix + "&page_token=" + pageToken, "")
                    .assertStatus(200)
                    .getJson();
            names.addAll(page.findValuesAsText("name"));
            pageToken = page.get("next_page_token").textValue();
        }
        return names;
    }
}
