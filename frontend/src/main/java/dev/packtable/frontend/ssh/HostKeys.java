package dev.packtable.frontend.ssh;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.util.Collection;
import org.apache.sshd.common.config.keys.KeyUtils;
import org.apache.sshd.common.config.keys.writer.openssh.OpenSSHKeyPairResourceWriter;
import org.apache.sshd.common.keyprovider.KeyPairProvider;
import org.apache.sshd.common.util.security.SecurityUtils;

/** Reads and writes host key files, which are OpenSSH private keys without a passphrase. */
public final class HostKeys {
    private HostKeys() {}

    /** Creates {@code file}, readable only by its owner, with a new Ed25519 key. */
    public static void generate(Path file) throws IOException {
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        try (OutputStream output = Files.newOutputStream(file)) {
            KeyPair key = KeyUtils.generateKeyPair(KeyPairProvider.SSH_ED25519, 256);
            OpenSSHKeyPairResourceWriter.INSTANCE.writePrivateKey(key, "packtable", null, output);
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot generate the SSH host key " + file, e);
        }
    }

    static KeyPairProvider load(Path file) throws IOException {
        try {
            Collection<KeyPair> keys = SecurityUtils.getKeyPairResourceParser().loadKeyPairs(null, file, null);
            if (keys.isEmpty()) {
                throw new IOException("the SSH host key file " + file + " has no private key");
            }
            return KeyPairProvider.wrap(keys);
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot read the SSH host key " + file + ": " + e.getMessage(), e);
        }
    }
}
