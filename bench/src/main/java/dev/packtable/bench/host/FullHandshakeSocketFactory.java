package dev.packtable.bench.host;

import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import javax.net.SocketFactory;

/**
 * Unconnected TLS sockets that never resume a session, like those of a new git process. They use BoringSSL, because the
 * JDK's elliptic curves would be most of a client's CPU time. Thread-safe.
 */
public final class FullHandshakeSocketFactory extends SocketFactory {
    /** An engine that is not told its peer's host looks up no session. */
    private final SslContext context;

    public FullHandshakeSocketFactory(Path certificateFile) throws IOException {
        context = SslContextBuilder.forClient()
                .sslProvider(SslProvider.OPENSSL_REFCNT)
                .trustManager(certificateFile.toFile())
                .endpointIdentificationAlgorithm(null)
                .option(OpenSslContextOption.USE_TASKS, false)
                .option(
                        OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
                        OpenSslCertificateCompressionConfig.newBuilder().build())
                .option(OpenSslContextOption.GROUPS, new String[] {"x25519"})
                .build();
    }

    @Override
    public Socket createSocket() throws IOException {
        return new TlsEngineSocket(context);
    }

    @Override
    public Socket createSocket(String host, int port) {
        throw new UnsupportedOperationException("connect the result of createSocket()");
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
        return createSocket(host, port);
    }

    @Override
    public Socket createSocket(InetAddress host, int port) {
        return createSocket(host.getHostAddress(), port);
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
        return createSocket(host, port);
    }
}
