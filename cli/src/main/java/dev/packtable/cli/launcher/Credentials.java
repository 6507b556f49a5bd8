package dev.packtable.cli.launcher;

import dev.packtable.cli.support.CommandException;
import dev.packtable.cli.support.PrivateFiles;
import dev.packtable.cli.support.Subprocess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;

/** Generates the files under a local cluster's {@code secrets/}. */
final class Credentials {
    static final String ADMIN_TOKEN = "admin-token";
    static final String CLUSTER_SECRET = "cluster-secret";
    static final String TOKEN_SIGNING_KEY = "token-signing-key";
    static final String SSH_HOST_KEY = "ssh-host-key";
    static final String CERTIFICATE = "certificate.pem";
    static final String PRIVATE_KEY = "private-key.pem";

    private static final String KEY_ALIAS = "node";
    private static final SecureRandom RANDOM = new SecureRandom();

    private Credentials() {}

    /** Writes the secrets of a new cluster, and returns its admin token. */
    static String createSecrets(ClusterDirectory directory) throws IOException {
        String adminToken = generateSecret();
        PrivateFiles.writeString(directory.getSecretFile(ADMIN_TOKEN), adminToken);
        PrivateFiles.writeString(directory.getSecretFile(CLUSTER_SECRET), generateSecret());
        PrivateFiles.writeString(directory.getSecretFile(TOKEN_SIGNING_KEY), generateSecret());

        return adminToken;
    }

    /** Writes one self-signed certificate for loopback, which all nodes share. The JDK has no API that signs one. */
    static void createCertificate(ClusterDirectory directory) throws IOException, InterruptedException {
        Path privateDirectory = Files.createTempDirectory(directory.path(), "keytool");
        Path keyStoreFile = privateDirectory.resolve("node.p12");
        String password = generateSecret();
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(), "-genkeypair"));
        command.addAll(List.of("-alias", KEY_ALIAS, "-keystore", keyStoreFile.toString(), "-storepass", password));
        command.addAll(List.of("-keyalg", "EC", "-groupname", "secp256r1", "-validity", "3650"));
        command.addAll(List.of("-dname", "CN=localhost", "-ext", "san=dns:localhost,ip:" + LocalNode.HOST));
        try {
            Subprocess.run(new ProcessBuilder(command), "").getOutputOrThrow("keytool");
            KeyStore keyStore = KeyStore.getInstance(keyStoreFile.toFile(), password.toCharArray());
            writePem(
                    directory.getSecretFile(PRIVATE_KEY),
                    "PRIVATE KEY",
                    keyStore.getKey(KEY_ALIAS, password.toCharArray()).getEncoded());
            writePem(
                    directory.getSecretFile(CERTIFICATE),
                    "CERTIFICATE",
                    keyStore.getCertificate(KEY_ALIAS).getEncoded());
        } catch (GeneralSecurityException e) {
            throw new CommandException("cannot read the key store that keytool wrote: " + e.getMessage(), e);
        } finally {
            Files.deleteIfExists(keyStoreFile);
            Files.delete(privateDirectory);
        }
    }

    private static void writePem(Path file, String label, byte[] encoded) throws IOException {
        String base64 = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(encoded);
        PrivateFiles.writeString(file, "-----BEGIN " + label + "-----\n" + base64 + "\n-----END " + label + "-----\n");
    }

    private static String generateSecret() {
        byte[] bytes = new byte[32];
        RANDOM.nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }
}
