package dev.packtable.frontend;

import dev.packtable.frontend.access.ForgeUrls;
import dev.packtable.frontend.affinity.AffinityConfig;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one front end.
 *
 * @param tokenSigningKey at least 32 bytes, and the same on every front end
 * @param allowPlaintext whether to serve HTTP without TLS beyond loopback, as behind a proxy that terminates TLS
 * @param packBaseUrl the base of the URLs of static packs, or null for that of each request
 * @param drainDelay how long a shutdown keeps accepting connections, so that load balancers can notice it first
 * @param drainTimeout how long a shutdown takes at most, {@code drainDelay} included
 * @param affinity null if the front end neither forwards requests nor receives forwarded ones
 */
public record FrontendConfig(
        InetSocketAddress httpAddress,
        String adminToken,
        String tokenSigningKey,
        @Nullable Tls tls,
        boolean allowPlaintext,
        @Nullable Ssh ssh,
        ForgeUrls forge,
        @Nullable URI packBaseUrl,
        Duration drainDelay,
        Duration drainTimeout,
        boolean hasAccessLog,
        FrontendLimits limits,
        @Nullable AffinityConfig affinity) {
    private static final int MIN_ADMIN_TOKEN_LENGTH = 16;

    /** PEM files. The key is in PKCS #8 form. */
    public record Tls(Path certificateChainFile, Path privateKeyFile) {}

    /** Every front end must have the same host key, because a client can reach any of them under one name. */
    public record Ssh(InetSocketAddress address, Path hostKeyFile) {}

    public FrontendConfig {
        if (adminToken.length() < MIN_ADMIN_TOKEN_LENGTH) {
            throw new IllegalArgumentException(
                    "the admin token must have at least " + MIN_ADMIN_TOKEN_LENGTH + " characters");
        }
        ForgeUrls.checkBaseUrl(packBaseUrl, "pack_base_url");
        if (drainDelay.compareTo(drainTimeout) > 0) {
            throw new IllegalArgumentException("drain_delay must not exceed drain_timeout, which includes it");
        }
        if (httpAddress.isUnresolved()) {
            throw new IllegalArgumentException("cannot resolve the HTTP address " + httpAddress.getHostString());
        }
        if (tls == null && !allowPlaintext && !httpAddress.getAddress().isLoopbackAddress()) {
            throw new IllegalArgumentException("refusing to serve HTTP on " + httpAddress.getHostString()
                    + " without TLS: configure tls, or set allow_plaintext");
        }
    }

    /** Omits the secrets. */
    @Override
    public String toString() {
        return "FrontendConfig[httpAddress=" + httpAddress + "]";
    }
}
