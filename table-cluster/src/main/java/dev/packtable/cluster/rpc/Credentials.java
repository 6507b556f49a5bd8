package dev.packtable.cluster.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.SslContext;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** What a process needs to open and accept connections: the cluster secret and, optionally, TLS contexts. */
public final class Credentials {
    private static final String MAC_ALGORITHM = "HmacSHA256";

    private final SecretKeySpec key;
    final @Nullable SslContext clientTls;
    final @Nullable SslContext serverTls;

    public Credentials(String clusterSecret, @Nullable SslContext clientTls, @Nullable SslContext serverTls) {
        this.key = new SecretKeySpec(clusterSecret.getBytes(UTF_8), MAC_ALGORITHM);
        this.clientTls = clientTls;
        this.serverTls = serverTls;
    }

    /** {@code role} differs between the two sides, so that neither can replay the other's proof. */
    byte[] computeProof(String role, byte[] serverNonce, byte[] clientNonce) throws GeneralSecurityException {
        Mac mac = Mac.getInstance(MAC_ALGORITHM);
        mac.init(key);
        mac.update(role.getBytes(UTF_8));
        mac.update(serverNonce);
        return mac.doFinal(clientNonce);
    }
}
