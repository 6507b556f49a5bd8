package dev.packtable.testkit.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;

/**
 * One HTTP server and the means to call it.
 *
 * @param url the base URL, without a trailing slash
 * @param timeout the limit on connecting, and on each read
 */
public record Endpoint(URI url, String token, SocketFactory socketFactory, Duration timeout) {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(15);

    public Endpoint(URI url, String token, SocketFactory socketFactory) {
        this(url, token, socketFactory, DEFAULT_TIMEOUT);
    }

    public Endpoint withTimeout(Duration newTimeout) {
        return new Endpoint(url, token, socketFactory, newTimeout);
    }

    public Endpoint withToken(String newToken) {
        return new Endpoint(url, newToken, socketFactory, timeout);
    }

    /** Returns the URL of a repository for stock git, with credentials. */
    public String getGitUrl(String repository) {
        return url.toString().replace("://", "://bench:" + token + "@") + "/" + repository + ".git";
    }

    /** Returns a factory of TLS sockets that trust only the PEM certificate in {@code certificateFile}. */
    public static SocketFactory createTlsSocketFactory(Path certificateFile) throws IOException {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, createTrustManagers(certificateFile), null);
            return context.getSocketFactory();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private static TrustManager[] createTrustManagers(Path certificateFile) throws IOException {
        try (InputStream certificate = Files.newInputStream(certificateFile)) {
            KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
            trustStore.load(null);
            trustStore.setCertificateEntry(
                    "server", CertificateFactory.getInstance("X.509").generateCertificate(certificate));
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(trustStore);
            return trust.getTrustManagers();
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot trust the certificate " + certificateFile, e);
        }
    }
}
