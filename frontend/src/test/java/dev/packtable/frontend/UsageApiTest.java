package dev.packtable.frontend;

import static dev.packtable.frontend.TestFrontend.ADMIN_TOKEN;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.frontend.access.Permission;
import dev.packtable.store.RepositoryName;
import dev.packtable.table.ClusterVersion;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class UsageApiTest extends FrontendTestBase {
    private static final String USER_LIMIT = "/limits/subjects/user-1";
    private static final String BLOCK = "{'requests_per_second': 0}";

    private final String userToken = TestFrontend.createToken(Permission.WRITE, "acme/*");

    @BeforeEach
    void startFrontend() throws Exception {
        startWithOneCommit();
    }

    @Test
    void countsRequestsRefusalsCpuTimeAndBytes() throws Exception {
        long byteCount = 0;
        for (int i = 0; i < 3; i++) {
            byteCount += frontend.callApi(userToken, "GET", APP + "/-/blame?path=README", "")
                    .assertStatus(200)
                    .getText()
                    .length();
        }
        frontend.callApi("PUT", USER_LIMIT, BLOCK).assertStatus(200);
        byteCount += frontend.callApi(userToken, "GET", APP, "")
                .assertStatus(429)
                .getText()
                .length();

        waitUntil(() -> findEntry("subject", "user-1").path("request_count").asInt() == 4);

        JsonNode entry = findEntry("subject", "user-1");
        assertThat(entry.path("refusal_count").asInt()).isOne();
        assertThat(entry.path("sent_bytes").asLong()).isEqualTo(byteCount);
        assertThat(entry.path("cpu_seconds").asDouble()).isPositive();
        assertThat(findEntry("repository", "acme/app").path("sent_bytes").asLong())
                .isGreaterThan(byteCount);
        assertThat(frontend.sendGet(ADMIN_TOKEN, "/status").getText())
                .containsSubsequence(
                        "Heaviest subjects on all", "user-1", "Heaviest repositories", "acme/app", "0 (blocked)");
    }

    @Test
    void blocksAndUnblocksASubject() throws Exception {
        String url = frontend.getGitUrl(userToken, "acme/app");
        frontend.callApi("PUT", USER_LIMIT, BLOCK).assertStatus(200);

        assertThat(frontend.callApi(userToken, "GET", APP, "").assertStatus(429).getHeader("Retry-After"))
                .isNotEmpty();
        assertThat(runFailingGit("ls-remote " + url)).contains("blocked the subject 'user-1'");
        assertThat(runFailingGit("-C work push " + url + " main:topic")).contains("429");
        frontend.callApi("GET", APP, "").assertStatus(200);

        frontend.callApi("DELETE", USER_LIMIT, "").assertStatus(204);
        runGit("-C work push " + url + " main:topic");
        frontend.callApi("GET", USER_LIMIT, "").assertStatus(404);
        frontend.callApi("DELETE", USER_LIMIT, "").assertStatus(404);
    }

    @Test
    void admittedCommandFinishesBeyondTheLimit() throws Exception {
        frontend.callApi("PUT", USER_LIMIT, "{'requests_per_second': 0.0001}").assertStatus(200);
        frontend.callApi(userToken, "GET", APP, "").assertStatus(200);
        frontend.callApi(userToken, "GET", APP, "").assertStatus(200);

        runGit("clone -q " + frontend.getGitUrl(userToken, "acme/app") + " clone");

        assertThat(frontend.callApi(userToken, "GET", APP, "").assertStatus(429).getText())
                .contains("limited to 0.0001 requests per second");
    }

    @Test
    void limitOfARepositoryFollowsItsIdAndSparesItsForks() throws Exception {
        String id = frontend.store.open(new RepositoryName("acme/app")).getId();
        frontend.store.fork(new RepositoryName("acme/app"), new RepositoryName("acme/fork"));
        frontend.callApi("PATCH", APP, "{'name': 'acme/renamed'}").assertStatus(200);

        frontend.callApi("PUT", "/limits/repositories/" + id, BLOCK).assertStatus(200);

        frontend.sendGet(userToken, "/acme/renamed.git/info/refs?service=git-upload-pack", "Git-Protocol", "version=2")
                .assertStatus(429);
        frontend.callApi(userToken, "GET", "/repositories/acme/renamed/-/commit", "")
                .assertStatus(429);
        frontend.callApi("DELETE", "/repositories/acme/renamed", "").assertStatus(429);
        frontend.callApi(TestFrontend.createToken(Permission.READ, "other/*"), "GET", "/repositories/acme/renamed", "")
                .assertStatus(404);
        runGit("ls-remote " + frontend.getGitUrl(userToken, "acme/fork"));
    }

    @Test
    void blockedAnonymousClientIsStillAskedForCredentials() throws Exception {
        frontend.callApi("PUT", "/limits/subjects/anonymous", BLOCK).assertStatus(200);
        runGit("ls-remote " + frontend.getGitUrl());

        frontend.callApi("PATCH", APP, "{'public': true}").assertStatus(200);

        frontend.callApi(null, "GET", APP, "").assertStatus(429);
    }

    @Test
    void adminCanLiftTheirOwnBlock() throws Exception {
        frontend.callApi("PUT", "/limits/subjects/admin", BLOCK).assertStatus(200);
        frontend.callApi("GET", APP, "").assertStatus(429);

        frontend.callApi("DELETE", "/limits/subjects/admin", "").assertStatus(204);

        frontend.callApi("GET", APP, "").assertStatus(200);
    }

    @Test
    void storesAndPagesSubjectsWithAnyCharacters() throws Exception {
        frontend.callApi("PUT", "/limits/subjects/ci%2F%C3%85+1", "{'requests_per_second': 2.5}")
                .assertStatus(200);
        frontend.callApi("PUT", USER_LIMIT, "{'requests_per_second': 100}").assertStatus(200);

        assertThat(frontend.callApi("GET", USER_LIMIT, "").getText()).isEqualTo("{\"requests_per_second\":100}\n");
        JsonNode page =
                frontend.callApi("GET", "/limits/subjects?page_size=1", "").getJson();
        assertThat(page.path("limits")).hasToString("[{\"key\":\"ci/Å+1\",\"requests_per_second\":2.5}]");
        String token = page.path("next_page_token").asText();
        assertThat(frontend.callApi("GET", "/limits/subjects?page_token=" + token, "")
                        .getJson()
                        .findValuesAsText("key"))
                .containsExactly("user-1");
        assertThat(frontend.callApi("GET", "/limits/repositories", "").getJson().path("limits"))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "PUT | " + USER_LIMIT + " | {}",
                "PUT | " + USER_LIMIT + " | {'requests_per_second': -1}",
                "PUT | " + USER_LIMIT + " | {'requests_per_second': 1e999}",
                "PUT | " + USER_LIMIT + " | {'requests_per_second': 'NaN'}",
                "PUT | " + USER_LIMIT + " | {'requests_per_second': '5'}",
                "PUT | /limits/subjects/%FF | " + BLOCK,
                "PUT | /limits/repositories/app | " + BLOCK,
                "GET | /usage?by=pool | {}"
            })
    void refusesInvalidRequest(String method, String path, String body) throws Exception {
        frontend.callApi(method, path, body).assertStatus(400);
    }

    @ParameterizedTest
    @CsvSource({
        "GET, /usage",
        "GET, /limits/subjects",
        "GET, " + USER_LIMIT,
        "PUT, " + USER_LIMIT,
        "DELETE, " + USER_LIMIT
    })
    void needsAdminOfAllRepositories(String method, String path) throws Exception {
        frontend.callApi(TestFrontend.createToken(Permission.ADMIN, "acme/*"), method, path, BLOCK)
                .assertStatus(403);
        frontend.callApi(null, method, path, BLOCK).assertStatus(401);
    }

    @Test
    void needsFinalizedUpgrade() throws Exception {
        frontend.interceptor.replacements.put("getClusterVersion", ClusterVersion.V3::getNumber);
        frontend.interceptor.replacements.put("isEnabled", () -> false);

        frontend.callApi("PUT", USER_LIMIT, BLOCK).assertStatus(412);
        frontend.callApi("GET", "/usage", "").assertStatus(412);
        assertThat(frontend.sendGet(ADMIN_TOKEN, "/status").getText()).contains("subjects on this front end only");
    }

    private JsonNode findEntry(String scope, String key) throws Exception {
        JsonNode usage = frontend.callApi("GET", "/usage?by=" + scope, "")
                .assertStatus(200)
                .getJson();
        return usage.path("entries")
                .valueStream()
                .filter(entry -> entry.path("key").asText().equals(key))
                .findFirst()
                .orElse(usage.path("missing"));
    }
}
