package dev.packtable.frontend.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

final class ForgeClientTest {
    @Test
    void opensNewConnectionAfterHttp10Answer() throws Exception {
        try (ServerSocket forge = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            forge.setSoTimeout(20_000);
            ForgeClient client = new ForgeClient(new TokenSigner("x".repeat(32)), Duration.ofSeconds(20));
            URI url = URI.create("http://127.0.0.1:" + forge.getLocalPort());
            Future<List<Integer>> answers = executor.submit(() -> List.of(
                    client.postJson(url, "test", Map.of(), Integer.class),
                    client.postJson(url, "test", Map.of(), Integer.class)));
            try (var _ = answerRequest(forge, 1);
                    var _ = answerRequest(forge, 2)) {
                assertThat(answers.get()).containsExactly(1, 2);
            }
        }
    }

    /** Answers on a new connection, and leaves it open. */
    private static Socket answerRequest(ServerSocket forge, int digit) throws IOException {
        Socket socket = forge.accept();
        socket.getInputStream().skipNBytes(1);
        socket.getOutputStream().write(("HTTP/1.0 200 OK\r\nContent-Length: 1\r\n\r\n" + digit).getBytes(UTF_8));
        return socket;
    }
}
