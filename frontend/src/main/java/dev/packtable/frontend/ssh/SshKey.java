package dev.packtable.frontend.ssh;

import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.access.Scope;
import dev.packtable.store.InvalidRequestException;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.interfaces.RSAPublicKey;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.sshd.common.config.keys.KeyUtils;
import org.apache.sshd.common.config.keys.PublicKeyEntry;
import org.apache.sshd.common.config.keys.PublicKeyEntryResolver;
import org.apache.sshd.common.digest.BuiltinDigests;

/**
 * A user's public key, and what its holder may do.
 *
 * @param id OpenSSH's SHA-256 fingerprint of the key, in the URL-safe Base64 alphabet and without {@code SHA256:}
 * @param publicKey the key type and the key, as in {@code authorized_keys}
 * @param grant has one scope
 * @param isDisabled whether a tablet recovery since the key's last update may have undone its change or deletion
 */
public record SshKey(String id, String publicKey, Grant grant, boolean isDisabled) {
    private static final Pattern SYNTAX = Pattern.compile(
            "(ssh-rsa|(sk-)?ssh-ed25519|(sk-)?ecdsa-sha2-nistp[0-9]+)(@openssh\\.com)? [A-Za-z0-9+/=]{1,4000}( .*)?");
    private static final int MIN_RSA_BITS = 2_048;

    /** Parses the line of an OpenSSH {@code .pub} file, and drops its comment. */
    public static SshKey parse(String line, Grant grant) {
        PublicKey key = decodeKey(line.strip());
        if (key instanceof RSAPublicKey rsaKey && rsaKey.getModulus().bitLength() < MIN_RSA_BITS) {
            throw new InvalidRequestException("an RSA public_key must have at least " + MIN_RSA_BITS + " bits");
        }
        return new SshKey(computeId(key), PublicKeyEntry.toString(key), grant, /* isDisabled= */ false);
    }

    public Scope getScope() {
        return grant.scopes().getFirst();
    }

    static String computeId(PublicKey key) {
        return KeyUtils.getFingerPrint(BuiltinDigests.sha256, key)
                .substring("SHA256:".length())
                .replace('+', '-')
                .replace('/', '_');
    }

    private static PublicKey decodeKey(String line) {
        if (!SYNTAX.matcher(line).matches()) {
            throw new InvalidRequestException(
                    "public_key must be an Ed25519, ECDSA or RSA key, as in an OpenSSH .pub file");
        }
        try {
            return PublicKeyEntry.parsePublicKeyEntry(line)
                    .resolvePublicKey(null, Map.of(), PublicKeyEntryResolver.FAILING);
        } catch (IOException | GeneralSecurityException | RuntimeException e) {
            throw new InvalidRequestException("public_key cannot be decoded", e);
        }
    }
}
