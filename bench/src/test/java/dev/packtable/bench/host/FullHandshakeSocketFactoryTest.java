package dev.packtable.bench.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.testkit.process.Subprocess;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullHandshakeSocketFactoryTest {
    @TempDir
    Path directory;

    private final ExecutorService serverThread = Executors.newSingleThreadExecutor();
    private Path certificateFile;
    private ServerSocket server;

    @BeforeEach
    void startServer() throws IOException {
        certificateFile = createCertificate("server");
        JdkSslContext context = (JdkSslContext) SslContextBuilder.forServer(
                        certificateFile.toFile(),
                        directory.resolve("server.key").toFile())
                .sslProvider(SslProvider.JDK)
                .build();
        server = context.context().getServerSocketFactory().createServerSocket(0, 1, InetAddress.getLoopbackAddress());
    }

    @AfterEach
    void stopServer() throws IOException {
        server.close();
        serverThread.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 16_384, 16_385, 3_000_001})
    void transfersBytesInBothDirections(int byteCount) throws IOException {
        byte[] bytes = new byte[byteCount];
        new Random(byteCount).nextBytes(bytes);
        startEchoing(byteCount);

        try (Socket socket = connect(certificateFile)) {
            socket.getOutputStream().write(bytes);

            assertThat(socket.getInputStream().readAllBytes()).isEqualTo(bytes);
        }
    }

    @Test
    void readTimesOut() throws IOException {
        startEchoing(1);

        try (Socket socket = connect(certificateFile)) {
            socket.setSoTimeout(50);

            assertThatThrownBy(socket.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
        }
    }

    @Test
    void refusesAnotherCertificate() throws IOException {
        Path otherFile = createCertificate("other");
        startEchoing(1);

        assertThatThrownBy(() -> connect(otherFile)).isInstanceOf(SSLException.class);
    }

    private void startEchoing(int byteCount) {
        var _ = serverThread.submit(() -> {
            try (Socket client = server.accept()) {
                client.getOutputStream().write(client.getInputStream().readNBytes(byteCount));
                return true;
            }
        });
    }

    private Socket connect(Path trustedFile) throws IOException {
        Socket socket = new FullHandshakeSocketFactory(trustedFile).createSocket();
        try {
            socket.connect(server.getLocalSocketAddress());
            return socket;
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    private Path createCertificate(String name) throws IOException {
        Path file = directory.resolve(name + ".pem");
        Subprocess.of("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=" + name)
                .run("-keyout", directory.resolve(name + ".key"), "-out", file);
        return file;
    }
}
