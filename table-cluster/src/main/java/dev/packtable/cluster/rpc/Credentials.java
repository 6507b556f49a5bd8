package dev.packtable.cluster.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.netty.handler.ssl.SslContext;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** What a process needs to open and accept connections: the cluster secrets and, optionally, TLS contexts. */
public final class Credentials {
    private static final String MAC_ALGORITHM = "HmacSHA256";

    private final List<SecretKeySpec> keys;
    final @Nullable SslContext clientTls;
    final @Nullable SslContext serverTls;

    public Credentials(List<String> clusterSecrets, @Nullable SslContext clientTls, @Nullable SslContext serverTls) {
        this.keys = clusterSecrets.stream()
                .map(secret -> new SecretKeySpec(secret.getBytes(UTF_8), MAC_ALGORITHM))
                .toList();
        this.clientTls = clientTls;
        this.serverTls = serverTls;
    }

    /** Returns one proof per secret. {@code role} differs between the two sides, so that neither can replay the other's. */
    List<ByteString> computeProofs(String role, ByteString receiverNonce, ByteString hello)
            throws GeneralSecurityException {
        List<ByteString> proofs = new ArrayList<>();
        for (SecretKeySpec key : keys) {
            Mac mac = Mac.getInstance(MAC_ALGORITHM);
            mac.init(key);
            mac.update(role.getBytes(UTF_8));
            mac.update(receiverNonce.toByteArray());
            proofs.add(ByteString.copyFrom(mac.doFinal(hello.toByteArray())));
        }
        return proofs;
    }
}
