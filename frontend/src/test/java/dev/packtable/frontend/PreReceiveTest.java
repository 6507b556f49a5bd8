package dev.packtable.frontend;

import static dev.packtable.frontend.TestFrontend.ADMIN_TOKEN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import dev.packtable.frontend.access.ForgeClient;
import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.access.Permission;
import dev.packtable.frontend.access.TokenSigner;
import dev.packtable.store.ObjectId;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.PushPolicy;
import dev.packtable.store.PushRequest;
import dev.packtable.store.RefCommand;
import dev.packtable.store.RepositoryName;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("both-formats")
final class PreReceiveTest extends FrontendTestBase {
    private HttpServer forge;
    private volatile int responseStatus = 200;
    private volatile String responseBody;
    private volatile String requestBody;
    private volatile Callable<?> inspection = () -> null;
    private String tipId;

    @BeforeEach
    void startForgeAndFrontend() throws Exception {
        forge = HttpServer.create(TestFrontend.ANY_PORT, 0, "/", exchange -> {
            requestBody = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            try {
                inspection.call();
            } catch (Exception e) {
                throw new IOException(e);
            }
            exchange.sendResponseHeaders(responseStatus, 0);
            exchange.getResponseBody().write(responseBody.replace('\'', '"').getBytes(UTF_8));
            exchange.close();
        });
        forge.start();
        frontend.preReceiveUrl =
                URI.create("http://127.0.0.1:" + forge.getAddress().getPort() + "/");
        responseBody = "{'rejections':{}}";
        tipId = startWithOneCommit();
    }

    @AfterEach
    void stopForge() {
        forge.stop(0);
    }

    @Test
    void rejectsOnlyNamedRefs() throws Exception {
        responseBody = "{'rejections':{'refs/heads/b':'révision\\nrequired'}}";

        String output = runFailingGit("-C work push -o ticket=7 " + frontend.getGitUrl() + " main:a main:b");

        assertThat(output).contains("main -> b (pre-receive callback declined: révision required)");
        assertThat(requestBody)
                .contains(
                        "\"repository\":\"acme/app\"",
                        "\"subject\":\"admin\"",
                        "\"push_options\":[\"ticket=7\"]",
                        "\"new_id\":\"" + tipId);
        assertThat(runGit("ls-remote " + frontend.getGitUrl()))
                .contains("refs/heads/a")
                .doesNotContain("refs/heads/b");
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '"',
            value = {
                "500,{'rejections':{}}",
                "302,{'rejections':{}}",
                "200,{}",
                "200,<html>",
                "200,{'rejections':{'topic':'no'}}"
            })
    void failsClosed(int status, String body) throws Exception {
        responseStatus = status;
        responseBody = body;

        assertThat(runFailingGit("-C work push " + frontend.getGitUrl() + " main:topic"))
                .contains("pre-receive callback failed");
        createTopicBranch().assertStatus(409);
        assertThat(runGit("ls-remote " + frontend.getGitUrl())).doesNotContain("topic");
    }

    @Test
    void refNameThatIsNotUtf8AlsoComesInBase64() throws Exception {
        assertThat(requestBody).doesNotContain("name_base64");
        String name = "refs/heads/caf\351";
        String field = "\"name_base64\":\"" + Base64.getEncoder().encodeToString(name.getBytes(ISO_8859_1));

        runScript("git push -q " + frontend.getGitUrl() + " main:$'refs/heads/caf\\351'");

        assertThat(requestBody).contains(field);
        assertThat(read("refs").getText()).contains(field).containsOnlyOnce("name_base64");
        assertThat(read("ref-log").getText()).contains(field);
        waitUntil(() -> frontend.callApi("GET", "/events", "")
                .assertStatus(200)
                .getText()
                .contains(field));
    }

    @ParameterizedTest
    @ValueSource(strings = {"protected_ref_prefixes", "hidden_ref_prefixes"})
    void refThatIsRestrictedDuringPushDoesNotChange(String setting) throws Exception {
        runGit("-C work push -q " + frontend.getGitUrl() + " main:topic");
        inspection = () -> frontend.callApi("PATCH", APP, "{'" + setting + "':['refs/heads/']}")
                .assertStatus(200);
        String url = frontend.getGitUrl(TestFrontend.createToken(Permission.WRITE, "acme/*"), "acme/app");

        assertThat(runFailingGit("-C work push " + url + " :topic")).contains("needs admin permission");

        assertThat(read("refs").getText()).contains("refs/heads/topic");
    }

    @Test
    void describesPushAndLetsOnlyItsTokenReadIt() throws Exception {
        String large = generateRandomContent(600_000);
        commitFile("large", large);
        pushAll();
        commitFile("large", large + "secret");
        String newId = commitFile("new", generateRandomContent(700_000));
        List<String> answers = new CopyOnWriteArrayList<>();
        inspection = () -> answers.addAll(List.of(
                readFile(getObjectToken(), newId, "large"),
                readFile(getObjectToken(), newId, "new"),
                readFile(ADMIN_TOKEN, newId, "new")));
        responseBody = "{'rejections':{'refs/heads/main':'a secret'}}";

        assertThat(runFailingGit("-C work push " + frontend.getGitUrl() + " main"))
                .contains("a secret");

        assertThat(answers.equals(List.of(large + "secret", generateRandomContent(700_000), "404")))
                .isTrue();
        assertThat(requestBody).contains("\"fast_forward\":true", "\"object_count\":6", "\"max_object_bytes\":700000");
        assertThat(readFile(getObjectToken(), newId, "new")).isEqualTo("404");
        assertThat(readFile(getObjectToken(), tipId, "README")).isEqualTo("404");
        runFailingGit("-C work push -f -o packtable.import " + frontend.getGitUrl() + " " + tipId + ":main");
        assertThat(requestBody).contains("\"fast_forward\":false");
    }

    @Test
    void tokenReadsOnlyWhatUpdateTakesFromFork() throws Exception {
        frontend.callApi("POST", "/repositories", "{'name':'user/app','fork_of':'acme/app'}")
                .assertStatus(201);
        String takenId = commitFile("file", "taken");
        String privateId = commitFile("file", "private");
        runGit("-C work push " + frontend.getGitUrl(ADMIN_TOKEN, "user/app") + " main");
        List<String> answers = new CopyOnWriteArrayList<>();
        inspection = () -> answers.addAll(
                List.of(readFile(getObjectToken(), takenId, "file"), readFile(getObjectToken(), privateId, "file")));

        frontend.callApi(
                        "POST",
                        APP + "/-/refs",
                        "{'source':'user/app','updates':[{'name':'refs/heads/main','old_id':'%s','new_id':'%s'}]}"
                                .formatted(tipId, takenId))
                .assertStatus(200);

        assertThat(answers).containsExactly("taken", "404");
    }

    @Test
    void objectTokenExpiresWithCallbackTimeout() throws Exception {
        assertThat(SignedJWT.parse(getObjectToken())
                        .getJWTClaimsSet()
                        .getExpirationTime()
                        .toInstant())
                .isBefore(Instant.now().plus(ForgeClient.DEFAULT_TIMEOUT).plusSeconds(1));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3_600})
    void expiredObjectTokenFindsNoRepository(int secondsSinceExpiry) throws Exception {
        List<TestFrontend.Response> responses = new CopyOnWriteArrayList<>();
        inspection = () -> {
            String quarantineId =
                    SignedJWT.parse(getObjectToken()).getJWTClaimsSet().getStringClaim("quarantine_id");
            String token = new TokenSigner(TestFrontend.SIGNING_KEY)
                    .createToken(
                            new Grant("forge", Permission.READ, List.of(), quarantineId),
                            Duration.ofSeconds(-secondsSinceExpiry));
            responses.add(frontend.callApi(token, "GET", APP + "/-/objects/" + tipId, ""));
            return null;
        };

        createTopicBranch().assertStatus(200);

        responses.getFirst().assertStatus(404);
    }

    @Test
    void objectTokenEndsWithAFailedFrontend() throws Exception {
        inspection = () -> {
            frontend.storeMetadataInterceptor.injectFailure("write", new UnavailableException("no quorum"));
            return null;
        };
        createTopicBranch().assertStatus(503);
        frontend.storeMetadataInterceptor.replacements.clear();

        var response = frontend.callApi(getObjectToken(), "GET", APP + "/-/objects/" + tipId, "");

        response.assertStatus(404);
    }

    @Test
    void tokenListsSearchesAndBatchesPushedFiles() throws Exception {
        String newId = commitFile("src/file", "pushed");
        List<String> paths = new CopyOnWriteArrayList<>();
        inspection = () -> {
            for (String query : List.of("tree?recursive=true", "grep?pattern=pushed")) {
                paths.addAll(frontend.callApi(getObjectToken(), "GET", APP + "/-/" + query + "&revision=" + newId, "")
                        .getJson()
                        .findValuesAsText("path"));
            }
            String body = "{'files':[{'revision':'" + newId + "','path':'src/file'}]}";
            return paths.addAll(frontend.callApi(getObjectToken(), "POST", APP + "/-/batch", body)
                    .getJson()
                    .findValuesAsText("path"));
        };

        runGit("-C work push " + frontend.getGitUrl() + " main");

        assertThat(paths).containsExactly("README", "src/file", "src/file", "src/file");
    }

    @Test
    void tokenReadsInParallel() throws Exception {
        List<String> answers = new CopyOnWriteArrayList<>();
        Callable<Boolean> read = () -> answers.add(readFile(getObjectToken(), tipId, "README"));
        inspection = () -> {
            try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
                return clients.invokeAll(Collections.nCopies(20, read));
            }
        };

        createTopicBranch().assertStatus(200);

        assertThat(answers).hasSize(20).containsOnly("first\n");
    }

    @Test
    void objectTokenSurvivesDetach() throws Exception {
        frontend.callApi("POST", "/repositories", "{'name':'user/app','fork_of':'acme/app'}")
                .assertStatus(201);
        String newId = commitFile("file", "pushed");
        List<String> answers = new CopyOnWriteArrayList<>();
        inspection = () -> {
            for (int i = 0; i < 2; i++) {
                frontend.callApi("POST", APP + "/-/maintenance", "{'tasks':['detach','gc']}")
                        .assertStatus(200);
                answers.add(readFile(getObjectToken(), newId, "file"));
                answers.add(readFile(getObjectToken(), tipId, "README"));
            }
            return frontend.callApi(getObjectToken(), "GET", "/repositories/user/app/-/objects/" + newId, "")
                    .assertStatus(404);
        };

        pushAll();

        assertThat(answers).containsExactly("pushed", "first\n", "pushed", "first\n");
        assertThat(readFile(getObjectToken(), tipId, "README")).isEqualTo("404");
    }

    @Test
    void writeIsRefusedIfARenameAndBackHidTheObjectsFromTheCallback() throws Exception {
        inspection = () -> {
            frontend.callApi("PATCH", APP, "{'name':'acme/other'}").assertStatus(200);
            assertThat(readFile(getObjectToken(), tipId, "README")).isEqualTo("404");
            return frontend.callApi("PATCH", "/repositories/acme/other", "{'name':'acme/app'}")
                    .assertStatus(200);
        };

        createTopicBranch().assertStatus(503);

        assertThat(runGit("ls-remote " + frontend.getGitUrl())).doesNotContain("topic");
    }

    @Test
    void storageFailureDuringCallbackIsNotRejection() throws Exception {
        for (RuntimeException failure :
                List.of(new UnavailableException("no quorum"), new UnknownOutcomeException("no answer", null))) {
            inspection = () -> {
                frontend.storeMetadataInterceptor.injectFailure("write", failure);
                return null;
            };
            createTopicBranch().assertStatus(503);
            frontend.storeMetadataInterceptor.replacements.clear();
            assertThat(runGit("ls-remote " + frontend.getGitUrl())).doesNotContain("topic");
        }
    }

    @Test
    void refUpdateHoldsNoSmallSlotDuringCallback() throws Exception {
        List<Double> runningCounts = new CopyOnWriteArrayList<>();
        inspection = () -> runningCounts.add(frontend.readGauge("packtable.admission.running", "workload", "small"));
        createTopicBranch().assertStatus(200);
        assertThat(runningCounts).containsExactly(0.0);
    }

    @Test
    void tokenReadsBranchThatIsDeletedAndCollectedDuringCallback() throws Exception {
        String newId = commitFile("directory/file", "content");
        runGit("-C work push " + frontend.getGitUrl() + " main:topic");
        RepositoryName name = new RepositoryName("acme/app");
        var deletion = new RefCommand("refs/heads/topic", ObjectId.fromString(newId), ObjectId.zeroId());
        List<String> answers = new CopyOnWriteArrayList<>();
        inspection = () -> {
            String mergeId =
                    new ObjectMapper().readTree(requestBody).findValue("new_id").asText();
            frontend.store
                    .open(name)
                    .push(
                            new PushRequest(List.of(deletion), true, /* isAdmin= */ true, PushPolicy.ALLOW_ALL, "test"),
                            null,
                            ProgressListener.NONE);
            answers.add(readFile(getObjectToken(), mergeId, "directory/file"));
            frontend.callApi("POST", APP + "/-/maintenance", "{'tasks':['gc']}");
            return answers.add(readFile(getObjectToken(), mergeId, "directory/file"));
        };
        frontend.callApi(
                "POST",
                APP + "/-/merge",
                "{'ref':'refs/heads/main','old_id':'%s','revision':'topic','message':'m','author':{'name':'A','email':'a@example.com'}}"
                        .formatted(tipId));
        assertThat(answers).containsExactly("content", "content");
    }

    @Test
    void tokenReadsArchiveThatDescribesPushedCommit() throws Exception {
        commitFile(".gitattributes", "VERSION export-subst\n");
        commitFile("VERSION", "<$Format:%(describe)$>");
        runScript("git tag -m v1 v1 HEAD~; git branch topic $(git commit-tree -p HEAD~ -m topic HEAD~:)");
        pushAll();
        String newId = runScript("git commit -q --allow-empty -m new; git merge -q -m merge topic; git rev-parse HEAD");
        List<String> archives = new CopyOnWriteArrayList<>();
        inspection = () -> archives.add(
                frontend.callApi(getObjectToken(), "GET", APP + "/-/archive?format=tar&revision=" + newId, "")
                        .getText());
        pushAll();
        assertThat(archives.getFirst()).contains("<" + runGit("-C work describe") + ">");
    }

    @Test
    void tokenReadsWhileBrowseSlotsAreTaken() throws Exception {
        CompletableFuture<Void> testEnd = new CompletableFuture<>();
        CountDownLatch blockedReads = new CountDownLatch(3);
        frontend.interceptor.beforeCall = _ -> {
            blockedReads.countDown();
            testEnd.join();
        };
        List<String> answers = new CopyOnWriteArrayList<>();
        inspection = () -> answers.add(readFile(getObjectToken(), tipId, "README"));
        try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                for (int i = 0; i < 3; i++) {
                    var _ = clients.submit(() -> read("commit"));
                }
                assertThat(blockedReads.await(1, TimeUnit.MINUTES)).isTrue();
                frontend.interceptor.beforeCall = _ -> {};
                createTopicBranch().assertStatus(200);
            } finally {
                testEnd.complete(null);
            }
        }
        assertThat(answers).containsExactly("first\n");
    }

    private TestFrontend.Response createTopicBranch() throws Exception {
        return frontend.callApi(
                "POST",
                APP + "/-/refs",
                "{'updates':[{'name':'refs/heads/topic','old_id':'" + ZERO_ID + "','new_id':'" + tipId + "'}]}");
    }

    private String getObjectToken() throws IOException {
        return new ObjectMapper().readTree(requestBody).get("object_token").asText();
    }

    /** Returns the content, or the status of a failure. */
    private String readFile(String token, String commitId, String path) throws Exception {
        var response = frontend.callApi(token, "GET", APP + "/-/raw?revision=" + commitId + "&path=" + path, "");
        return response.getStatus() == 200 ? response.getText() : Integer.toString(response.getStatus());
    }
}
