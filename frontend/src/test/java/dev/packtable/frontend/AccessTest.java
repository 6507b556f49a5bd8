package dev.packtable.frontend;

import static dev.packtable.frontend.TestFrontend.createToken;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.frontend.access.ForgeUrls;
import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.access.Permission;
import dev.packtable.frontend.access.TokenSigner;
import dev.packtable.store.MaintenanceReport;
import dev.packtable.store.RepositoryName;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class AccessTest extends FrontendTestBase {
    private static final List<String> READ_PATHS = Stream.concat(
                    Stream.of("/acme/app.git/info/refs?service=git-upload-pack"),
                    Stream.of(
                                    "",
                                    "/-/refs",
                                    "/-/log",
                                    "/-/commit",
                                    "/-/tree",
                                    "/-/raw?path=README",
                                    "/-/diff",
                                    "/-/compare",
                                    "/-/blame?path=README",
                                    "/-/archive")
                            .map(suffix -> "/api/v1" + APP + suffix))
            .toList();

    @Test
    void privateRepositoryLooksLikeMissingOne() throws Exception {
        startWithOneCommit();
        String otherToken = createToken(Permission.ADMIN, "acme/ap", "acm/*");
        List<String> anonymousAnswers = collectAnswers(null);
        List<String> otherAnswers = collectAnswers(otherToken);

        frontend.callApi("DELETE", APP, "").assertStatus(204);

        assertThat(anonymousAnswers)
                .allMatch(answer -> answer.startsWith("401"))
                .isEqualTo(collectAnswers(null));
        assertThat(otherAnswers).isEqualTo(collectAnswers(otherToken));
    }

    @Test
    void publicRepositoryAllowsOnlyAnonymousReads() throws Exception {
        startWithOneCommit();
        frontend.callApi("PATCH", APP, "{'public':true}").assertStatus(200);

        for (String path : READ_PATHS) {
            frontend.sendGet(null, path).assertStatus(200);
        }
        frontend.sendGet(null, "/acme/app.git/info/refs?service=git-receive-pack")
                .assertStatus(401);
        frontend.callApi(null, "GET", APP + "/-/ref-log", "").assertStatus(401);
        frontend.callApi(null, "GET", "/repositories", "").assertStatus(401);
        frontend.callApi(null, "DELETE", APP, "").assertStatus(401);
    }

    @Test
    void enforcesPermissionAndScope() throws Exception {
        startWithOneCommit();

        assertThat(runFailingGit("-C work push " + frontend.getGitUrl(createToken(Permission.READ, "*"), "acme/app")
                        + " main:topic"))
                .contains("needs write permission on acme/app");
        runGit("-C work push " + frontend.getGitUrl(createToken(Permission.WRITE, "acme/app"), "acme/app")
                + " main:topic");
        frontend.callApi(createToken(Permission.READ, "*"), "POST", APP + "/-/refs", "{}")
                .assertStatus(403);
        frontend.callApi(createToken(Permission.WRITE, "*"), "PATCH", APP, "{'public':true}")
                .assertStatus(403);
        frontend.callApi(createToken(Permission.WRITE, "*"), "POST", APP + "/-/maintenance", "{}")
                .assertStatus(403);
        frontend.callApi(createToken(Permission.ADMIN, "acme/*"), "PATCH", APP, "{'name':'other/app'}")
                .assertStatus(403);
        frontend.callApi(createToken(Permission.ADMIN, "acme/*"), "DELETE", APP, "")
                .assertStatus(204);
    }

    @Test
    void grantByIdFollowsTheRepositoryAndNotItsName() throws Exception {
        startWithOneCommit();
        String pattern =
                "id:" + frontend.callApi("GET", APP, "").getJson().get("id").asText();
        String token = createToken(Permission.ADMIN, pattern);
        for (String path : READ_PATHS) {
            frontend.sendGet(token, path).assertStatus(200);
        }
        frontend.callApi("PATCH", APP, "{'name':'acme/renamed'}").assertStatus(200);
        List<String> missingAnswers = collectAnswers(token);
        assertWritesRefused(token, 404);

        frontend.callApi("POST", "/repositories", "{'name':'acme/app','fork_of':'acme/renamed'}")
                .assertStatus(201);
        assertThat(collectAnswers(token)).isEqualTo(missingAnswers);
        assertWritesRefused(token, 404);
        frontend.callApi("PATCH", APP, "{'public':true}").assertStatus(200);
        assertWritesRefused(token, 403);

        String renamed = "/repositories/acme/renamed";
        runGit("-C work push " + frontend.getGitUrl(token, "acme/renamed") + " main:topic");
        frontend.callApi(createToken(Permission.WRITE, pattern), "DELETE", renamed, "")
                .assertStatus(403);
        frontend.callApi(token, "PATCH", renamed, "{'name':'acme/other'}").assertStatus(403);
        frontend.callApi(token, "POST", renamed + "/-/maintenance", "{'tasks':['detach']}")
                .assertStatus(200);
        frontend.callApi(token, "DELETE", renamed, "").assertStatus(204);
    }

    @Test
    void repositoryIdHeaderOnlyNarrowsAGrant() throws Exception {
        startWithOneCommit();
        String id = frontend.callApi("GET", APP, "").getJson().get("id").asText();
        String adminToken = createToken(Permission.ADMIN, "*");
        String header = "Packtable-Repository-Id";

        for (String path : READ_PATHS) {
            frontend.sendGet(adminToken, path, header, id).assertStatus(200);
            frontend.sendGet(adminToken, path, header, "0".repeat(32)).assertStatus(404);
            frontend.sendGet(adminToken, path, header, "*").assertStatus(400);
            frontend.sendGet(createToken(Permission.ADMIN, "other/*"), path, header, id)
                    .assertStatus(403);
        }
    }

    private void assertWritesRefused(String token, int status) throws Exception {

        String target = "'ref':'refs/heads/new','old_id':'" + ZERO_ID + "'";
        frontend.sendGet(token, "/acme/app.git/info/refs?service=git-receive-pack")
                .assertStatus(status);
        frontend.callApi(token, "GET", APP + "/-/ref-log", "").assertStatus(status);
        frontend.callApi(
                        token,
                        "POST",
                        APP + "/-/refs",
                        "{'updates':[{" + target.replace("'ref'", "'name'") + ",'new_id':'" + ZERO_ID + "'}]}")
                .assertStatus(status);
        frontend.callApi(
                        token,
                        "POST",
                        APP + "/-/commits",
                        "{" + target + ",'changes':[{'path':'a','content_base64':''}]}")
                .assertStatus(status);
        frontend.callApi(token, "POST", APP + "/-/merge", "{" + target + ",'revision':'main','dry_run':true}")
                .assertStatus(status);
        frontend.callApi(token, "POST", APP + "/-/maintenance", "{'tasks':['gc']}")
                .assertStatus(status);
        frontend.callApi(token, "PATCH", APP, "{'allow_force_push':true}").assertStatus(status);
        frontend.callApi(token, "DELETE", APP, "").assertStatus(status);
    }

    @Test
    void refusesExpiredForeignAndUnsignedTokens() throws Exception {
        frontend.start(directory);
        Grant grant = new Grant("user-1", Permission.READ, List.of("*"));
        String validToken = createToken(Permission.READ, "*");
        String unsignedToken =
                Base64.getUrlEncoder().withoutPadding().encodeToString("{\"alg\":\"none\"}".getBytes(UTF_8))
                        + validToken.substring(validToken.indexOf('.'), validToken.lastIndexOf('.') + 1);

        frontend.callApi(validToken, "GET", APP, "").assertStatus(200);
        for (String token : List.of(
                unsignedToken,
                "a.b.c",
                TestFrontend.ADMIN_TOKEN + "x",
                new TokenSigner(TestFrontend.SIGNING_KEY).createToken(grant, Duration.ofSeconds(-1)),
                new TokenSigner("x".repeat(32)).createToken(grant, Duration.ofHours(1)))) {
            frontend.callApi(token, "GET", APP, "").assertStatus(401);
        }
    }

    @Test
    void refusesTokenThatExpiresBeforeTheBodyArrives() throws Exception {
        startWithOneCommit();
        String token = new TokenSigner(TestFrontend.SIGNING_KEY)
                .createToken(new Grant("user-1", Permission.ADMIN, List.of("*")), Duration.ofSeconds(2));
        String head =
                "%s HTTP/1.1\r\nHost: test\r\nConnection: close\r\nGit-Protocol: version=2\r\nAuthorization: Bearer "
                        + token
                        + "\r\nContent-Type: application/x-git-upload-pack-request\r\nContent-Length: %d\r\n\r\n";
        String listing = TestFrontend.encodeLines("command=ls-refs", "0000");

        try (Socket git = frontend.sendRaw(head.formatted("POST /acme/app.git/git-upload-pack", listing.length()));
                Socket api = frontend.sendRaw(head.formatted("PATCH /api/v1" + APP, 2))) {
            waitUntil(() -> frontend.callApi(token, "GET", APP, "").getStatus() == 401);
            git.getOutputStream().write(listing.getBytes(UTF_8));
            api.getOutputStream().write("{}".getBytes(UTF_8));

            assertThat(git.getInputStream()).asString(UTF_8).contains("has expired");
            assertThat(api.getInputStream()).asString(UTF_8).contains("has expired");
        }
    }

    @Test
    void refusesBrowserFormWithStoredCredentials() throws Exception {
        frontend.start(directory);
        String authorization =
                "Basic " + Base64.getEncoder().encodeToString(("user:" + TestFrontend.ADMIN_TOKEN).getBytes(UTF_8));
        String[] headers = {"Authorization", authorization, "Origin", "null", "Content-Type", "text/plain"};

        frontend.send(null, "POST", "/api/v1/repositories", "{\"name\":\"a/b\"}".getBytes(UTF_8), headers)
                .assertStatus(403);
        frontend.send(null, "POST", "/acme/app.git/git-receive-pack", "0000".getBytes(UTF_8), headers)
                .assertStatus(415);
    }

    @Test
    void refusesPlaintextBeyondLoopback() {
        assertThatThrownBy(() -> new FrontendConfig(
                        new InetSocketAddress(0),
                        TestFrontend.ADMIN_TOKEN,
                        TestFrontend.SIGNING_KEY,
                        null,
                        false,
                        null,
                        new ForgeUrls(null, null, null),
                        /* packBaseUrl= */ null,
                        Duration.ZERO,
                        Duration.ZERO,
                        /* hasAccessLog= */ false,
                        FrontendLimits.createDefault(),
                        /* affinity= */ null))
                .hasMessageContaining("without TLS");
    }

    @Test
    void maintenanceReportNamesRepositoryOfIdPattern() throws Exception {
        frontend.start(directory);
        frontend.callApi("POST", "/repositories", "{'name':'user/sibling','fork_of':'acme/app'}")
                .assertStatus(201);
        String token = createToken(
                Permission.ADMIN,
                "id:" + frontend.callApi("GET", APP, "").getJson().get("id").asText());
        List<RepositoryName> names = Stream.of("acme/app", "user/sibling", "user/deleted")
                .map(RepositoryName::new)
                .toList();
        frontend.interceptor.replacements.put(
                "runMaintenance", () -> new MaintenanceReport(0, 1, 0, 1, List.of(), names, List.of(), List.of()));

        assertThat(frontend.callApi(token, "POST", APP + "/-/maintenance", "{'tasks':['verify']}")
                        .getText())
                .contains("\"affected_repositories\":[\"acme/app\"]");
    }

    private List<String> collectAnswers(String token) throws Exception {
        List<TestFrontend.Response> responses = new ArrayList<>();
        for (String path : READ_PATHS) {
            responses.add(frontend.sendGet(token, path));
            responses.add(frontend.sendGet(token, path, "Git-Protocol", "version=2"));
        }
        responses.add(frontend.send(
                token,
                "POST",
                "/acme/app.git/git-upload-pack",
                TestFrontend.encodeLines("command=ls-refs", "0000").getBytes(UTF_8),
                "Git-Protocol",
                "version=2",
                "Content-Type",
                "application/x-git-upload-pack-request"));
        responses.add(frontend.sendGet(token, "/acme/app.git/info/refs?service=git-receive-pack"));
        responses.add(frontend.callApi(token, "POST", "/repositories", "{'name':'acm/fork','fork_of':'acme/app'}"));
        responses.add(frontend.callApi(token, "POST", "/repositories", "{'name':'acme/app'}"));
        responses.add(frontend.callApi(token, "DELETE", APP, ""));
        return responses.stream()
                .map(response -> response.getStatus() + response.getText())
                .toList();
    }
}
