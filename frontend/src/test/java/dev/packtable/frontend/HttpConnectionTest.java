package dev.packtable.frontend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.store.RefResult;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

final class HttpConnectionTest extends FrontendTestBase {
    private static final String HEALTH_REQUEST = "GET /healthz HTTP/1.1\r\n\r\n";
    private static final String PUSH_HEAD = "POST /acme/app.git/git-receive-pack HTTP/1.1\r\nAuthorization: Bearer "
            + TestFrontend.ADMIN_TOKEN + "\r\nContent-Type: application/x-git-receive-pack-request\r\n";

    @Test
    void answersMalformedRequestAndCloses() throws Exception {
        frontend.start(directory);

        assertThat(readUntilClosed("not HTTP at all\r\n\r\n")).contains(" 400 ");
        assertThat(readUntilClosed("GET /healthz HTTP/1.1\r\nX: " + "x".repeat(17_000) + "\r\n\r\n"))
                .contains(" 400 ");
        assertThat(readUntilClosed("GET /%zz HTTP/1.0\r\n\r\n")).contains(" 400 ", "percent-encoding");
        assertThat(readUntilClosed(PUSH_HEAD + "Transfer-Encoding: chunked\r\n\r\nzz\r\n"))
                .contains(" 400 ");
    }

    @Test
    void closesAfterFirstOfPipelinedRequests() throws Exception {
        frontend.start(directory);

        assertThat(readUntilClosed(HEALTH_REQUEST + HEALTH_REQUEST)).containsOnlyOnce("200 OK");
    }

    @Test
    void sendsContinueOnlyAfterAuthentication() throws Exception {
        frontend.start(directory);
        String head = PUSH_HEAD + "Expect: 100-continue\r\nContent-Length: 4\r\n";

        assertThat(readUntilClosed(head.replace(TestFrontend.ADMIN_TOKEN, "wrong") + "\r\n"))
                .startsWith("HTTP/1.1 401 ");
        try (Socket socket = frontend.sendRaw(head + "Connection: close\r\n\r\n")) {
            String expected = "HTTP/1.1 100 Continue\r\n\r\n";
            assertThat(socket.getInputStream().readNBytes(expected.length()))
                    .asString(UTF_8)
                    .isEqualTo(expected);
            socket.getOutputStream().write("0000".getBytes(UTF_8));
            assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).startsWith("HTTP/1.1 200 ");
        }
    }

    @Test
    void acceptsConnectionsDuringDrainDelayEvenIfIdle() throws Exception {
        frontend.drainDelay = Duration.ofSeconds(2);
        frontend.drainTimeout = Duration.ofMinutes(1);
        frontend.start(directory);
        frontend.sendGet(null, "/readyz").assertStatus(200);

        long startNanos = System.nanoTime();
        Thread drain = Thread.startVirtualThread(frontend.server::close);
        waitUntil(() -> frontend.sendGet(null, "/readyz").getStatus() == 503);

        assertThat(readUntilClosed(HEALTH_REQUEST)).contains("200 OK", "connection: close");
        drain.join();
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(frontend.drainDelay);
    }

    @Test
    void closesStalledConnections() throws Exception {
        frontend.clientTimeout = Duration.ofMillis(200);
        frontend.start(directory);

        assertThat(readUntilClosed("GET /healthz HTT")).isEmpty();
        assertThat(readUntilClosed(PUSH_HEAD + "Content-Length: 100\r\n\r\n00")).isEmpty();
        waitUntil(() -> frontend.readGauge("packtable.requests.active") == 0);
    }

    @Test
    void limitsConnections() throws Exception {
        frontend.maxConnections = 1;
        frontend.start(directory);

        try (Socket first = frontend.sendRaw(HEALTH_REQUEST)) {
            assertThat(first.getInputStream().read()).isEqualTo('H');
            assertThat(readUntilClosed("")).isEmpty();
        }
    }

    @Test
    void stopsReadingWhileHandlerIsBehind() throws Exception {
        frontend.start(directory);
        CompletableFuture<Object> pushResult = new CompletableFuture<>();
        frontend.interceptor.replacements.put("push", pushResult::get);
        String commands =
                TestFrontend.encodeLines(ZERO_ID + " " + UNKNOWN_ID + " refs/heads/main\0report-status", "0000");
        byte[] pack = new byte[100 << 20];

        try (Socket socket = frontend.sendRaw(PUSH_HEAD + "Connection: close\r\nContent-Length: "
                + (commands.length() + pack.length) + "\r\n\r\n" + commands)) {
            FutureTask<byte[]> response = new FutureTask<>(() -> {
                socket.getOutputStream().write(pack);
                pushResult.complete(List.of(new RefResult.Rejected("the server buffered the pack")));
                return socket.getInputStream().readAllBytes();
            });
            Thread.startVirtualThread(response);
            assertThatThrownBy(() -> response.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
            pushResult.complete(List.of(new RefResult.Updated()));

            assertThat(response.get()).asString(UTF_8).contains("ok refs/heads/main");
        }
    }

    @Test
    void echoesOnlyWellFormedRequestId() throws Exception {
        frontend.start(directory);

        assertThat(frontend.sendGet(null, "/healthz", "X-Request-Id", "proxy-1").getHeader("x-request-id"))
                .isEqualTo("proxy-1");
        assertThat(frontend.sendGet(null, "/healthz", "X-Request-Id", "<b>").getHeader("x-request-id"))
                .matches("[0-9a-f]{16}");
    }

    @Test
    void framesLongResponseForStalledHeadAndHttp10Clients() throws Exception {
        startWithOneCommit();
        commitFile("large", generateRandomContent(12 << 20));
        runGit("-C work push " + frontend.getGitUrl() + " main");
        frontend.callApi("PATCH", APP, "{'public':true}");
        String path = "/api/v1" + APP + "/-/archive?format=tar";
        String unchunkedResponse = readUntilClosed("GET " + path + " HTTP/1.0\r\n\r\n");
        byte[] expected = unchunkedResponse
                .substring(unchunkedResponse.indexOf("\r\n\r\n") + 4)
                .getBytes(ISO_8859_1);

        try (InputStream chunked = URI.create("http://127.0.0.1:" + frontend.server.getHttpPort() + path)
                .toURL()
                .openStream()) {
            // The socket buffers fill meanwhile, so some writes are partial.
            Thread.sleep(500);
            assertThat(Arrays.mismatch(chunked.readAllBytes(), expected)).isEqualTo(-1);
        }
        assertThat(expected.length).isGreaterThan(12 << 20);
        assertThat(readUntilClosed("HEAD " + path + " HTTP/1.1\r\nConnection: close\r\n\r\n")
                        .length())
                .isBetween(100, 1_000);
    }

    private String readUntilClosed(String request) throws IOException {
        try (Socket socket = frontend.sendRaw(request)) {
            return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
        }
    }
}
