package dev.packtable.frontend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.RepositoryName;
import dev.packtable.table.KnownIssue;
import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.net.Socket;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A write that has taken effect is never reported as refused, and one whose caller has lost access takes no effect. */
final class WriteOutcomeTest extends FrontendTestBase {
    private String tipId;

    @BeforeEach
    void startWithTopicBranch() throws Exception {
        tipId = startWithOneCommit();
        runGit("-C work push -q " + frontend.getGitUrl() + " main:topic");
    }

    @Test
    void reportsAppliedPushWhoseLastChunkIsMalformed() throws Exception {
        String commands = encodeTopicDeletion();
        try (Socket socket =
                frontend.sendRaw(formatPushHead(TestFrontend.ADMIN_TOKEN) + "Transfer-Encoding: chunked\r\n\r\n"
                        + Integer.toHexString(commands.length()) + "\r\n" + commands + "\r\ninvalid\r\n\r\n")) {
            assertThat(socket.getInputStream())
                    .asString(UTF_8)
                    .startsWith("HTTP/1.1 200 ")
                    .contains("ok refs/heads/topic");
        }
        assertThat(runGit("ls-remote " + frontend.getGitUrl())).doesNotContain("topic");
    }

    @Test
    void gitDoesNotResendPushWhoseReportIsLost() throws Exception {
        String commitId = commitFile("file", "content");
        try (var proxy = new FaultyProxy()) {
            proxy.redirectTo(frontend.server.getHttpPort());
            proxy.dropFirstReport();
            String url = frontend.getGitUrl().replace(":" + frontend.server.getHttpPort(), ":" + proxy.getPort());

            assertThat(runFailingGit("-C work push " + url + " main"))
                    .doesNotContain("rejected")
                    .contains("RPC failed");
        }
        assertThat(runGit("ls-remote " + frontend.getGitUrl() + " main")).contains(commitId);
    }

    @Test
    void probeBeforeLargePushClosesItsConnection() throws Exception {
        assertThat(frontend.callService("receive-pack", 0, "0000")
                        .assertStatus(200)
                        .getHeader("Connection"))
                .isEqualTo("close");
    }

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void resentPushIsNotRejected() throws Exception {
        assertThat(sendTopicDeletion(TestFrontend.ADMIN_TOKEN)).contains("ok refs/heads/topic");

        String report = sendTopicDeletion(TestFrontend.ADMIN_TOKEN);

        KnownIssue.assertFixed("ng refs/heads/topic", () -> assertThat(report).doesNotContain("ng refs/heads/topic"));
    }

    @Test
    void olderEqualPushDoesNotHideLostRace() throws Exception {
        sendTopicDeletion(TestFrontend.ADMIN_TOKEN);
        runGit("-C work push -q " + frontend.getGitUrl() + " main:topic");
        commitFile("file", "later");
        runGit("-C work push -q " + frontend.getGitUrl() + " main:topic");

        assertThat(sendTopicDeletion(TestFrontend.ADMIN_TOKEN)).contains("ng refs/heads/topic");
    }

    @Test
    void maintenanceIsRefusedOnlyBeforeItsDetach() throws Exception {
        String body = "{'tasks':['detach','gc','compact']}";
        frontend.storeMetadataInterceptor.injectFailure("read", new UnavailableException("no quorum"));
        frontend.callApi("POST", APP + "/-/maintenance", body).assertStatus(503);
        frontend.storeMetadataInterceptor.replacements.clear();

        long oldPoolId = readPoolId();
        frontend.storeMetadataInterceptor.beforeCall = methodName -> {
            if (methodName.equals("write") && readPoolId() != oldPoolId) {
                frontend.storeMetadataInterceptor.injectFailure("read", new UnavailableException("no quorum"));
            }
        };
        frontend.callApi("POST", APP + "/-/maintenance", body).assertStatus(504);
    }

    private long readPoolId() {
        return frontend.store.open(new RepositoryName("acme/app")).getVersion().poolId();
    }

    private String sendTopicDeletion(String token) throws IOException {
        String commands = encodeTopicDeletion();
        try (Socket socket = frontend.sendRaw(
                formatPushHead(token) + "Content-Length: " + commands.length() + "\r\n\r\n" + commands)) {
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    private String encodeTopicDeletion() {
        return TestFrontend.encodeLines(tipId + " " + ZERO_ID + " refs/heads/topic\0report-status", "0000");
    }

    private static String formatPushHead(String token) {
        return "POST /acme/app.git/git-receive-pack HTTP/1.1\r\nAuthorization: Bearer " + token
                + "\r\nConnection: close\r\nContent-Type: application/x-git-receive-pack-request\r\n";
    }
}
