package dev.packtable.cluster;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.rpc.Credentials;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import javax.net.ssl.SSLException;

/** The content of the files of a {@link TlsConfig} at one time. */
record TlsMaterial(ByteString chain, ByteString key, ByteString trusted) {
    private static final Pattern CERTIFICATE =
            Pattern.compile("-----BEGIN CERTIFICATE-----[^-]+-----END CERTIFICATE-----");

    static TlsMaterial read(TlsConfig files) throws IOException {
        return new TlsMaterial(
                readFile(files.certificateChain()),
                readFile(files.privateKey()),
                readFile(files.trustedCertificates()));
    }

    private static ByteString readFile(Path file) throws IOException {
        return ByteString.copyFrom(Files.readAllBytes(file));
    }

    Credentials createCredentials(List<String> clusterSecrets) throws SSLException {
        checkKeyMatchesCertificate();
        return new Credentials(
                clusterSecrets,
                buildContext(SslContextBuilder.forClient()
                        .keyManager(chain.newInput(), key.newInput())
                        .endpointIdentificationAlgorithm("HTTPS")),
                buildContext(SslContextBuilder.forServer(chain.newInput(), key.newInput())
                        .clientAuth(ClientAuth.REQUIRE)));
    }

    private SslContext buildContext(SslContextBuilder builder) throws SSLException {
        return builder.trustManager(trusted.newInput()).protocols("TLSv1.3").build();
    }

    /** Netty compares the two only when it answers a ClientHello, so this passes it one in memory. */
    private void checkKeyMatchesCertificate() throws SSLException {
        EmbeddedChannel server = createChannel(SslContextBuilder.forServer(chain.newInput(), key.newInput()));
        EmbeddedChannel client = createChannel(SslContextBuilder.forClient().trustManager(trusted.newInput()));
        try {
            server.writeInbound(client.<Object>readOutbound());
        } finally {
            client.finishAndReleaseAll();
            server.finishAndReleaseAll();
        }
    }

    private static EmbeddedChannel createChannel(SslContextBuilder builder) throws SSLException {
        return new EmbeddedChannel(builder.build().newHandler(ByteBufAllocator.DEFAULT));
    }

    /** Returns when the first certificate of the chain, or the last trusted one, expires, in seconds since the epoch. */
    long computeExpirySeconds() throws CertificateException {
        return Math.min(
                streamExpirySeconds(chain).min().orElseThrow(),
                streamExpirySeconds(trusted).max().orElseThrow());
    }

    private static LongStream streamExpirySeconds(ByteString pem) throws CertificateException {
        // CertificateFactory fails on the private key or byte order mark that Netty accepts in the same file.
        String certificates = CERTIFICATE
                .matcher(pem.toStringUtf8())
                .results()
                .map(MatchResult::group)
                .collect(Collectors.joining("\n"));
        return CertificateFactory.getInstance("X.509")
                .generateCertificates(ByteString.copyFromUtf8(certificates).newInput())
                .stream()
                .mapToLong(certificate -> ((X509Certificate) certificate)
                        .getNotAfter()
                        .toInstant()
                        .getEpochSecond());
    }

    /** Omits the private key. */
    @Override
    public String toString() {
        return "TlsMaterial";
    }
}
