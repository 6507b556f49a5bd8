package dev.packtable.cluster;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** Creates the PEM files of mutual TLS on the loopback address. */
final class TestCertificates {
    private TestCertificates() {}

    static X509Bundle createAuthority() throws Exception {
        return new CertificateBuilder()
                .subject("CN=authority")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
    }

    static NetworkConfig createNetwork(Path directory, X509Bundle issuer, X509Bundle trusted) throws Exception {
        X509Bundle leaf = new CertificateBuilder()
                .subject("CN=node")
                .addSanIpAddress("127.0.0.1")
                .buildIssuedBy(issuer);
        TlsConfig tls = new TlsConfig(
                writeFile(directory, leaf.getCertificatePEM()),
                writeFile(directory, leaf.getPrivateKeyPEM()),
                writeFile(directory, trusted.getCertificatePEM()));
        return new NetworkConfig(LocalCluster.PLAIN_NETWORK.clusterSecrets(), tls, Map.of());
    }

    private static Path writeFile(Path directory, String text) throws IOException {
        return Files.writeString(Files.createTempFile(directory, "", ".pem"), text);
    }
}
