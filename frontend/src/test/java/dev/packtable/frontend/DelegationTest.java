package dev.packtable.frontend;

import static dev.packtable.frontend.TestFrontend.ADMIN_TOKEN;
import static dev.packtable.frontend.TestFrontend.createToken;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import dev.packtable.frontend.access.Permission;
import dev.packtable.frontend.ssh.HostKeys;
import dev.packtable.store.MemoryUse;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Git LFS and SSH authorization, with a forge on loopback. */
final class DelegationTest extends FrontendTestBase {
    private record ForgeRequest(String target, String authorization, String body) {}

    private final List<ForgeRequest> requests = new CopyOnWriteArrayList<>();
    private HttpServer forge;
    private volatile boolean isAnswerLost;
    private volatile int responseStatus = 200;
    private volatile String responseBody = "{}";
    private volatile CompletableFuture<Void> responseEnd = CompletableFuture.completedFuture(null);

    @BeforeEach
    void startForgeAndFrontend() throws Exception {
        forge = HttpServer.create(TestFrontend.ANY_PORT, 0, "/", exchange -> {
            requests.add(new ForgeRequest(
                    exchange.getRequestURI().toString(),
                    exchange.getRequestHeaders().getFirst("Authorization"),
                    new String(exchange.getRequestBody().readAllBytes(), UTF_8)));
            if (isAnswerLost) {
                throw new IOException("closes the connection");
            }
            exchange.sendResponseHeaders(responseStatus, 0);
            exchange.getResponseBody().write(responseBody.replace('\'', '"').getBytes(UTF_8));
            exchange.getResponseBody().flush();
            responseEnd.join();
            exchange.close();
        });
        forge.start();
        frontend.lfsUrl = URI.create("http://127.0.0.1:" + forge.getAddress().getPort() + "/lfs");
        frontend.sshAuthorizationUrl = frontend.lfsUrl.resolve("/ssh");
        HostKeys.generate(directory.resolve("host_key"));
        frontend.ssh = new FrontendConfig.Ssh(TestFrontend.ANY_PORT, directory.resolve("host_key"));
        frontend.start(directory);
    }

    @AfterEach
    void stopForge() {
        forge.stop(0);
    }

    @Test
    void forwardsOnlyAuthorizedLfsCalls() throws Exception {
        callBatchApi(null, "download").assertStatus(401);
        callBatchApi(createToken(Permission.WRITE, "other/*"), "download").assertStatus(404);
        callBatchApi(createToken(Permission.READ, "*"), "upload").assertStatus(403);
        assertThat(requests).isEmpty();

        assertThat(callBatchApi(ADMIN_TOKEN, "upload").assertStatus(200).getText())
                .isEqualTo(responseBody);
        frontend.sendGet(ADMIN_TOKEN, "/acme/app.git/info/lfs/locks?path=a%26%C3%A9")
                .assertStatus(200);

        assertThat(requests)
                .extracting(ForgeRequest::target)
                .containsExactly(
                        "/lfs/acme/app.git/info/lfs/objects/batch", "/lfs/acme/app.git/info/lfs/locks?path=a%26%C3%A9");
        assertLfsToken(requests.getFirst().authorization(), "write");
        assertLfsToken(requests.getLast().authorization(), "read");
    }

    @ParameterizedTest
    @CsvSource({"locks,1,504", "locks/7/unlock,1,504", "locks/verify,2,503"})
    void resendsOnlyIdempotentLfsCall(String path, int expectedRequestCount, int expectedStatus) throws Exception {
        isAnswerLost = true;

        TestFrontend.Response response = postLfsCall(ADMIN_TOKEN, path, "{}");

        assertThat(requests).hasSize(expectedRequestCount);
        response.assertStatus(expectedStatus);
        isAnswerLost = false;
        postLfsCall(ADMIN_TOKEN, path, "{}").assertStatus(200);
    }

    @ParameterizedTest
    @CsvSource({"locks,401", "locks/7/unlock,401", "locks,407", "locks,307", "locks/verify,401"})
    void passesOnStatusOfLfsServer(String path, int status) throws Exception {
        responseStatus = status;

        assertThat(postLfsCall(ADMIN_TOKEN, path, "{}").getStatus()).isEqualTo(status);

        assertThat(requests).hasSize(1);
    }

    @Test
    void forgeDecidesWhatSshKeyMayDo() throws Exception {
        String ssh = registerSshKey("");

        responseBody = "{'permission':null}";
        assertThat(runFailingGit("ls-remote git@127.0.0.1:acme/app")).contains("not found");
        for (String invalidBody : List.of("<html>", "{}")) {
            responseBody = invalidBody;
            assertThat(runFailingGit("ls-remote git@127.0.0.1:acme/app")).contains("retry later");
        }
        responseBody = "{'permission':'read'}";
        runGit("ls-remote git@127.0.0.1:acme/app");
        assertThat(requests)
                .hasSize(4)
                .allMatch(request -> request.body().contains("\"subject\":\"user-1\",\"repository\":\"acme/app\""));

        String authenticate = ssh + " git@127.0.0.1 git-lfs-authenticate acme/app.git ";
        assertThat(runProcess((authenticate + "upload").split(" ")).output()).contains("needs write permission");
        JsonNode endpoint = new ObjectMapper().readTree(runSuccessfully(authenticate + "download"));
        assertThat(endpoint.get("href").asText()).isEqualTo(frontend.lfsUrl + "/acme/app.git/info/lfs");
        assertLfsToken(endpoint.at("/header/Authorization").asText(), "read");
    }

    @Test
    void refsOfKeyAndOfForgeBothLimitAPush() throws Exception {
        String ssh = registerSshKey("'refs':['refs/heads/key/*','refs/heads/b'],");
        runGit("init -q -b main work");
        commitFile("file", "content");
        String push = "-C work push git@127.0.0.1:acme/app ";

        responseBody = "{'permission':'admin'}";
        runFailingGit(push + "main main:key/1");
        responseBody = "{'permission':'write','refs':['refs/heads/key/a/*','refs/heads/c']}";
        runFailingGit(push + "main:key/2 main:key/a/3 main:b main:c");

        assertThat(read("refs").getJson().findValuesAsText("name"))
                .containsExactly("refs/heads/key/1", "refs/heads/key/a/3");
        String authorization = new ObjectMapper()
                .readTree(runSuccessfully(ssh + " git@127.0.0.1 git-lfs-authenticate acme/app.git upload"))
                .at("/header/Authorization")
                .asText();
        assertThat(SignedJWT.parse(authorization.substring("Bearer ".length()))
                        .getJWTClaimsSet()
                        .getStringListClaim("refs"))
                .containsExactly("refs/heads/key/a/*");
        responseBody = "{'permission':'write','refs':['main']}";
        assertThat(runFailingGit(push + "main")).contains("retry later");
    }

    @Test
    void answerOfForgeDoesNotOpenNextRepositoryOfTheName() throws Exception {
        registerSshKey("");
        responseBody = "{'permission':'read'}";
        responseEnd = new CompletableFuture<>();
        FutureTask<String> listing = new FutureTask<>(() -> runFailingGit("ls-remote git@127.0.0.1:acme/app"));
        Thread.startVirtualThread(listing);
        waitUntil(() -> !requests.isEmpty());

        frontend.callApi("DELETE", APP, "").assertStatus(204);
        frontend.callApi("POST", "/repositories", "{'name':'acme/app'}").assertStatus(201);
        responseBody = "{'permission':null}";
        responseEnd.complete(null);

        assertThat(listing.get()).contains("not found");
    }

    /** Returns the SSH command, which git also uses. {@code extraFields} is empty or ends in a comma. */
    private String registerSshKey(String extraFields) throws Exception {
        runProcess("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", "key");
        frontend.callApi(
                        "POST",
                        "/ssh-keys",
                        "{%s'subject':'user-1','permission':'admin','repositories':['*'],'public_key':'%s'}"
                                .formatted(
                                        extraFields,
                                        Files.readString(directory.resolve("key.pub"))
                                                .strip()))
                .assertStatus(201);
        String ssh = "ssh -F none -i %s -o StrictHostKeyChecking=no -o UserKnownHostsFile=%s -p %d"
                .formatted(
                        directory.resolve("key"),
                        directory.resolve("known_hosts"),
                        frontend.server.getSshPort().orElseThrow());
        environment.put("GIT_SSH_COMMAND", ssh);
        return ssh;
    }

    @Test
    void reservesMemoryForLfsAnswer() throws Exception {
        responseBody = " ".repeat(4 << 20);
        responseEnd = new CompletableFuture<>();
        try (Socket socket = frontend.sendRaw(
                "GET /acme/app.git/info/lfs/locks HTTP/1.0\r\nAuthorization: Bearer " + ADMIN_TOKEN + "\r\n\r\n")) {
            try {
                waitUntil(() -> frontend.store.getMemory().getReservedBytes(MemoryUse.QUERIES) >= 4 << 20
                        || socket.getInputStream().available() > 0);
                assertThat(frontend.store.getMemory().getReservedBytes(MemoryUse.QUERIES))
                        .isGreaterThanOrEqualTo(4 << 20);
            } finally {
                responseEnd.complete(null);
            }
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8).endsWith("\r\n\r\n" + responseBody))
                    .isTrue();
        }
        waitUntil(() -> frontend.store.getMemory().getReservedBytes(MemoryUse.QUERIES) == 0);
    }

    @Test
    void refusesLfsAnswerThatExceedsFreeMemoryOrSizeLimit() throws Exception {
        try (var otherRequests = frontend.store.getMemory().createReservation(MemoryUse.QUERIES)) {
            otherRequests.growTo(otherRequests.getLimitBytes() / 2);
            callBatchApi(ADMIN_TOKEN, "download").assertStatus(200);
            responseBody = " ".repeat(1 << 20);
            assertThat(callBatchApi(ADMIN_TOKEN, "download").getStatus()).isEqualTo(503);
        }
        assertThat(callBatchApi(ADMIN_TOKEN, "download").http().body()).hasSize(1 << 20);
        responseBody = " ".repeat((4 << 20) + 1);
        assertThat(callBatchApi(ADMIN_TOKEN, "download").getStatus()).isEqualTo(503);
    }

    private void assertLfsToken(String authorization, String permission) throws Exception {
        String token = authorization.substring("Bearer ".length());
        assertThat(SignedJWT.parse(token).getPayload().toJSONObject())
                .containsEntry("permission", permission)
                .containsEntry("repositories", List.of("acme/app"))
                .containsEntry(
                        "repository_id",
                        frontend.callApi("GET", APP, "").getJson().get("id").asText());
        frontend.callApi(token, "GET", APP, "").assertStatus(401);
    }

    private TestFrontend.Response callBatchApi(String token, String operation) throws Exception {
        return postLfsCall(token, "objects/batch", "{\"operation\":\"" + operation + "\",\"objects\":[]}");
    }

    private TestFrontend.Response postLfsCall(String token, String path, String body) throws Exception {
        return frontend.send(
                token,
                "POST",
                "/acme/app.git/info/lfs/" + path,
                body.getBytes(UTF_8),
                "Content-Type",
                "application/vnd.git-lfs+json; charset=utf-8");
    }
}
