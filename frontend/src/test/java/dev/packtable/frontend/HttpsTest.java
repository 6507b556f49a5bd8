package dev.packtable.frontend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import dev.packtable.frontend.http.ServerCertificate;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.net.InetAddress;
import java.nio.file.Files;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class HttpsTest extends FrontendTestBase {
    @BeforeEach
    void startFrontend() throws Exception {
        createCertificate("first");
        frontend.tls = new FrontendConfig.Tls(directory.resolve("first.pem"), directory.resolve("first-key.pem"));
        frontend.start(directory);
        environment.put("GIT_SSL_CAINFO", directory.resolve("first.pem").toString());
    }

    @Test
    void streamsLongResponsesToGitAndToClientThatUpdatesKeys() throws Exception {
        String url = frontend.getGitUrl().replace("http:", "https:");
        String content = generateRandomContent(8 << 20);
        runGit("init -q -b main work");
        runGit("-C work config core.compression 0");
        String tipId = commitFile("large", content);
        runGit("-C work push " + url + " main");

        runGit("clone --bare " + url + " copy");
        assertThat(runGit("-C copy rev-parse HEAD")).isEqualTo(tipId);

        ByteArrayOutputStream response = new ByteArrayOutputStream();
        try (SSLSocket socket = connect()) {
            socket.getOutputStream()
                    .write(("GET /api/v1" + APP + "/-/archive?format=tar HTTP/1.1\r\nConnection: close\r\n"
                                    + "Authorization: Bearer " + TestFrontend.ADMIN_TOKEN + "\r\n\r\n")
                            .getBytes(ISO_8859_1));
            InputStream input = socket.getInputStream();
            for (byte[] part = input.readNBytes(1); part.length > 0; part = input.readNBytes(400_000)) {
                response.write(part);
                if (response.size() < 2 << 20) {
                    // In TLS 1.3, this sends a KeyUpdate message that the server must answer.
                    socket.startHandshake();
                }
            }
        }
        assertThat(decodeChunkedBody(response.toString(ISO_8859_1)).contains(content))
                .isTrue();
    }

    @Test
    void reloadsCertificateOnceItMatchesPrivateKey() throws Exception {
        createCertificate("second");

        Files.move(directory.resolve("second.pem"), frontend.tls.certificateChainFile(), REPLACE_EXISTING);
        await().during(Duration.ofMillis(1_200)).until(this::readSubject, "CN=first"::equals);
        assertThatIOException()
                .isThrownBy(
                        () -> new ServerCertificate(frontend.tls.certificateChainFile(), frontend.tls.privateKeyFile()))
                .withMessageContaining("first-key.pem must be a PEM certificate chain and its PKCS #8 private key");

        Files.move(directory.resolve("second-key.pem"), frontend.tls.privateKeyFile(), REPLACE_EXISTING);
        waitUntil(() -> readSubject().equals("CN=second"));
    }

    private String readSubject() throws Exception {
        try (SSLSocket socket = connect()) {
            return socket.getSession().getPeerPrincipal().getName();
        }
    }

    private void createCertificate(String name) throws Exception {
        runSuccessfully(
                "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -addext subjectAltName=IP:127.0.0.1"
                        + " -keyout %1$s-key.pem -out %1$s.pem -subj /CN=%1$s".formatted(name));
    }

    /** The small receive buffer makes the server's writes partial. */
    private SSLSocket connect() throws Exception {
        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
        SSLSocket socket = (SSLSocket) context.getSocketFactory()
                .createSocket(InetAddress.getLoopbackAddress(), frontend.server.getHttpPort());
        socket.setReceiveBufferSize(128 << 10);
        socket.setSoTimeout(60_000);
        return socket;
    }

    private static String decodeChunkedBody(String response) {
        StringBuilder body = new StringBuilder();
        for (int offset = response.indexOf("\r\n\r\n") + 4; offset < response.length(); ) {
            int start = response.indexOf("\r\n", offset) + 2;
            int end = start + Integer.parseInt(response, offset, start - 2, 16);
            body.append(response, start, end);
            offset = end + 2;
        }
        return body.toString();
    }
}
