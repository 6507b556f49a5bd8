package dev.packtable.bench.distributed;

import dev.packtable.testkit.client.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Provider;
import javax.net.SocketFactory;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.conscrypt.Conscrypt;

/**
 * TLS sockets that never resume a session, like those of a new git process. They use BoringSSL, because the JDK's
 * elliptic curves would be most of a driver's CPU time. Thread-safe.
 */
final class FullHandshakeSocketFactory extends SocketFactory {
    private static final Provider PROVIDER = Conscrypt.newProvider();

    private final TrustManager[] trustManagers;

    FullHandshakeSocketFactory(Path certificateFile) throws IOException {
        trustManagers = Endpoint.createTrustManagers(certificateFile);
    }

    @Override
    public Socket createSocket() throws IOException {
        return createFactory().createSocket();
    }

    @Override
    public Socket createSocket(String host, int port) throws IOException {
        return createFactory().createSocket(host, port);
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress localHost, int localPort) throws IOException {
        return createFactory().createSocket(host, port, localHost, localPort);
    }

    @Override
    public Socket createSocket(InetAddress host, int port) throws IOException {
        return createFactory().createSocket(host, port);
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) throws IOException {
        return createFactory().createSocket(host, port, localHost, localPort);
    }

    /** A context's session cache cannot be turned off, so each socket gets a context of its own. */
    private SocketFactory createFactory() {
        try {
            SSLContext context = SSLContext.getInstance("TLS", PROVIDER);
            context.init(new KeyManager[0], trustManagers, null);
            return context.getSocketFactory();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
