package dev.packtable.cli.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.cli.support.HttpClients;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ResponseBodyTest {
    @Test
    @Timeout(60)
    void stalledResponseFailsInsteadOfEnding() throws Exception {
        try (HttpClient client = HttpClients.create(null);
                ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            URI url = URI.create("http://127.0.0.1:" + server.getLocalPort());
            Future<HttpResponse<InputStream>> response =
                    client.sendAsync(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.ofInputStream());
            try (Socket connection = server.accept()) {
                connection
                        .getOutputStream()
                        .write("HTTP/1.1 200 OK\r\nContent-Length: 99\r\n\r\nPACK".getBytes(US_ASCII));
                InputStream body = new ResponseBody(
                        response.get().body(), new Endpoint(url, "token", null), Duration.ofMillis(50));

                assertThatThrownBy(body::readAllBytes)
                        .isInstanceOf(RequestException.class)
                        .hasMessageContaining("timed out");
            }
        }
    }
}
