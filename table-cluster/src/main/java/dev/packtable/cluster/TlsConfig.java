package dev.packtable.cluster;

import java.nio.file.Path;

/**
 * PEM files for mutual TLS. Each side must present a certificate that {@code trustedCertificates} vouches for, and a
 * node's certificate must name the host at which it is dialed.
 *
 * @param privateKey in PKCS #8 form, unencrypted
 */
public record TlsConfig(Path certificateChain, Path privateKey, Path trustedCertificates) {}
