package dev.packtable.cluster;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;
import javax.net.ssl.SSLException;

/**
 * PEM files for mutual TLS. Each side must present a certificate that {@code trustedCertificates} vouches for, and a
 * node's certificate must name the host at which it is dialed.
 *
 * @param privateKey in PKCS #8 form, unencrypted
 */
public record TlsConfig(Path certificateChain, Path privateKey, Path trustedCertificates) {
    SslContext createClientContext() throws SSLException {
        return buildContext(SslContextBuilder.forClient()
                .keyManager(certificateChain.toFile(), privateKey.toFile())
                .endpointIdentificationAlgorithm("HTTPS"));
    }

    SslContext createServerContext() throws SSLException {
        return buildContext(SslContextBuilder.forServer(certificateChain.toFile(), privateKey.toFile())
                .clientAuth(ClientAuth.REQUIRE));
    }

    private SslContext buildContext(SslContextBuilder builder) throws SSLException {
        return builder.trustManager(trustedCertificates.toFile())
                .protocols("TLSv1.3")
                .build();
    }
}
