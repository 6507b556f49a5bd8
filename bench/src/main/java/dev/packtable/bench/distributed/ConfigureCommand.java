package dev.packtable.bench.distributed;

import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.packtable.testkit.process.Subprocess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "configure",
        description =
                "Writes test secrets, a certificate, storage-I.yaml, frontend-I.yaml and the clients' cluster.args.")
@SuppressWarnings("NullAway.Init")
final class ConfigureCommand implements Callable<Integer> {
    private static final int ZONE_COUNT = 3;
    private static final Map<String, String> CERTIFICATE =
            Map.of("certificate_file", "certificate.pem", "private_key_file", "key.pem");

    @Parameters(paramLabel = "DIR", description = "A new directory, to be copied to the same path on every machine.")
    private Path directory;

    @Option(names = "--storage-hosts", required = true, split = ",", paramLabel = "HOST")
    private List<String> storageHosts;

    @Option(names = "--frontend-hosts", required = true, split = ",", paramLabel = "HOST")
    private List<String> frontendHosts;

    @Option(
            names = "--data-dir",
            required = true,
            paramLabel = "DIR",
            description = "Where each machine keeps its data.")
    private Path dataDirectory;

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "A front end listens on P. A storage node listens on P + 1, and has its metrics on P + 2.")
    private int basePort = 7400;

    @Option(names = "--frontend-mebibytes", paramLabel = "N", description = "The memory_limit of each front end.")
    private int frontendMebibytes = 4096;

    @Override
    public Integer call() throws IOException {
        Files.createDirectories(directory.toAbsolutePath().getParent());
        Files.createDirectory(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        writeCredentials();
        for (int index = 0; index < storageHosts.size(); index++) {
            Path nodeDirectory = dataDirectory.toAbsolutePath().resolve("storage-" + index);
            writeConfiguration(
                    "storage",
                    index,
                    Map.of(
                            "id", "storage-" + index,
                            "listen", "0.0.0.0:" + (basePort + 1),
                            "advertise", formatStorageAddress(index),
                            "monitoring_listen", "127.0.0.1:" + (basePort + 2),
                            "data_dir", nodeDirectory + "/data",
                            "state_dir", nodeDirectory + "/state"));
        }
        for (int index = 0; index < frontendHosts.size(); index++) {
            writeConfiguration(
                    "frontend",
                    index,
                    Map.of(
                            "listen",
                            "0.0.0.0:" + basePort,
                            "tls",
                            CERTIFICATE,
                            "memory_limit",
                            frontendMebibytes + "MiB",
                            "admin_token_file",
                            "admin-token",
                            "token_signing_key_file",
                            "token-signing-key",
                            "scratch_dir",
                            dataDirectory
                                    .toAbsolutePath()
                                    .resolve("frontend-" + index)
                                    .toString()));
        }
        Files.writeString(directory.resolve("cluster.args"), """
                --frontends %1$s
                --token-file "%2$s/admin-token"
                --signing-key-file "%2$s/token-signing-key"
                --ca-file "%2$s/certificate.pem"
                """.formatted(
                        frontendHosts.stream()
                                .map(host -> "https://" + host + ":" + basePort)
                                .collect(Collectors.joining(",")),
                        directory.toAbsolutePath()));
        return 0;
    }

    private void writeCredentials() throws IOException {
        SecureRandom random = new SecureRandom();
        for (String name : List.of("admin-token", "token-signing-key", "cluster-secret")) {
            byte[] secret = new byte[32];
            random.nextBytes(secret);
            Files.writeString(directory.resolve(name), HexFormat.of().formatHex(secret));
        }
        String names = Stream.concat(storageHosts.stream(), frontendHosts.stream())
                .distinct()
                .map(host -> (host.matches("[\\d.]+") ? "IP:" : "DNS:") + host)
                .collect(Collectors.joining(","));
        Subprocess.of("openssl", "req", "-x509", "-nodes", "-subj", "/CN=packtable-bench")
                .withArguments(
                        "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-addext", "subjectAltName=" + names)
                .run("-out", directory.resolve("certificate.pem"), "-keyout", directory.resolve("key.pem"));
    }

    private void writeConfiguration(String role, int index, Map<String, Object> settings) throws IOException {
        List<Map<String, String>> members = IntStream.range(0, storageHosts.size())
                .mapToObj(i -> Map.of("id", "storage-" + i, "zone", formatZone(i), "address", formatStorageAddress(i)))
                .toList();
        Map<String, String> mutualTls = new TreeMap<>(CERTIFICATE);
        mutualTls.put("ca_file", "certificate.pem");
        Map<String, Object> configuration = new TreeMap<>(settings);
        configuration.put("zone", formatZone(index));
        configuration.put(
                "cluster", Map.of("secret_file", "cluster-secret", "tls", mutualTls, "initial_members", members));
        new YAMLMapper()
                .writeValue(directory.resolve(role + "-" + index + ".yaml").toFile(), configuration);
    }

    private String formatStorageAddress(int index) {
        return storageHosts.get(index) + ":" + (basePort + 1);
    }

    private static String formatZone(int index) {
        return "zone-" + index % ZONE_COUNT;
    }
}
