package dev.packtable.cli.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.cli.support.CommandException;
import dev.packtable.cluster.Address;
import dev.packtable.cluster.Member;
import dev.packtable.cluster.StorageNodeConfig;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads the example files of {@code deploy/}, as they are and with one mistake each. */
class ConfigReaderTest {
    private static final String SECRET = "s".repeat(32);

    @TempDir
    Path directory;

    @BeforeEach
    void writeReferencedFiles() throws IOException {
        for (String name : List.of(
                "cluster-secret",
                "admin-token",
                "token-signing-key",
                "node.pem",
                "node-key.pem",
                "ca.pem",
                "https.pem",
                "https-key.pem",
                "ssh-host-key")) {
            Files.writeString(directory.resolve(name), SECRET + "\n");
        }
        Files.writeString(directory.resolve("short-secret"), "password");
    }

    @Test
    void readsStorageExample() throws IOException {
        StorageNodeConfig config = readStorageExample("zone: zone-a\n", "zone: 010\nmemory_budget: 1.5 GiB\n")
                .toNodeConfig();

        assertThat(config.self()).isEqualTo(new Member("storage-1", "010", new Address("storage-1.example.com", 7401)));
        assertThat(config.memoryBudgetBytes()).isEqualTo(3L << 29);
        assertThat(config.deadNodeTimeout()).isEqualTo(StorageNodeConfig.DEFAULT_DEAD_NODE_TIMEOUT);
        assertThat(config.network().clusterSecrets()).containsExactly(SECRET);
        assertThat(config.network().tls().privateKey()).isEqualTo(directory.resolve("node-key.pem"));
    }

    @Test
    void readsFrontendExample() throws IOException {
        FrontendSettings settings = readFrontendExample("grace_period: 90s\n");

        assertThat(settings.toServerConfig().ssh().address().getPort()).isEqualTo(2222);
        assertThat(settings.toStoreOptions().gracePeriod()).hasSeconds(90);
        assertThat(settings.toString()).doesNotContain(SECRET);
    }

    @Test
    void preTouchesOnlyASmallHeap() throws IOException {
        FrontendSettings settings = readFrontendExample("memory_limit: 1GiB\n");

        assertThat(settings.listJvmOptions()).contains("-XX:+AlwaysPreTouch");
        assertThat(settings.shouldPreTouchHeap(5L << 30)).isFalse();
    }

    @Test
    void preTouchesNoHeapWithoutAWarmUp() throws IOException {
        assertThat(readFrontendExample("memory_limit: 1GiB\nwarm_up_time: 0s\n").listJvmOptions())
                .doesNotContain("-XX:+AlwaysPreTouch");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            zone: zone-a\\n      | zone: a\\nzone: b\\n               | 4: Duplicate field 'zone'
            zone: zone-a\\n      | zone: a\\nmemory: 1GiB\\n          | 4: memory: unknown key; expected one of advertise,
            zone: zone-a\\n      | zome: a\\n                        | 3: zome: unknown key
            zone: zone-a\\n      | zone:\\n                          | 3: zone: a value is required
            zone: zone-a\\n      | zone: [a]\\n                      | 3: zone: expected a single value
            zone: zone-a\\n      | zone: a: b\\n                     | 3: mapping values are not allowed here
            zone: zone-a\\n      | zone: a\\nmemory_budget: 64MB\\n   | 4: memory_budget: '64MB' is not a size
            zone: zone-a\\n      | zone: a\\ndead_node_timeout: 10\\n | 4: dead_node_timeout: '10' is not a duration
            zone: zone-a\\n      | zone: a\\nallow_plaintext: nope\\n | 4: allow_plaintext: expected true or false
            zone: zone-a\\n      | zone: a\\n---\\n                   | 5: expected one YAML document
            zone: zone-a\\n      | zone: a\\nmin_free_disk:\\n        | 4: min_free_disk: a value is required; remove
            /srv/packtable/data | ''                               | 10: data_dir: a value is required
            0.0.0.0:7401        | 7401                             | 4: listen:
            cluster-secret      | short-secret                     | 16: cluster.secret_file:
            cluster-secret      | absent                           | 16: cluster.secret_file:
            zone: zone-b,       | ``                               | 19: cluster.initial_members.1.zone: a value is required
            id: storage-3       | id: storage-2                    | 15: cluster: initial_members must list
            ca_file: ca.pem     | ``                               | 21: cluster.tls.ca_file: a value is required
            ca_file: ca.pem     | ca_file: absent                  | 24: cluster.tls.ca_file:
            advertise:          | `#`                              | ` listen address 0.0.0.0:7401 is a wildcard`
            (?s)  tls:.*        | ``                               | ` listen address 0.0.0.0:7401 is not loopback`
            (?s).*              | ``                               | 1: expected a mapping
            """)
    void reportsFileLineAndKey(String regex, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> readStorageExample(regex, replacement.translateEscapes()))
                .isInstanceOf(CommandException.class)
                .hasMessageStartingWith(directory.resolve("storage.yaml") + ":" + expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
    void readsFilesWithByteOrderMarkAndCrlf(Charset charset) throws IOException {
        StorageSettings expected = readStorageExample("", "");
        for (String name : List.of("storage.yaml", "cluster-secret")) {
            Path file = directory.resolve(name);
            Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", "\r\n"), charset);
        }

        assertThat(ConfigReader.read(directory.resolve("storage.yaml"), StorageSettings.class))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "admin_token_file: SECRET",
                "admin_token_file: [SECRET]",
                "tls: {private_key_file: SECRET}",
                "tls: SECRET",
                "pre_receive_url: https://user:SECRET@forge/a b"
            })
    void quotesNoMisplacedSecret(String line) throws IOException {
        Path file = Files.writeString(directory.resolve("frontend.yaml"), line.replace("SECRET", SECRET));

        assertThatThrownBy(() -> ConfigReader.read(file, FrontendSettings.class))
                .hasMessageStartingWith(file + ":1: " + line.substring(0, line.indexOf(':')))
                .hasMessageNotContaining(SECRET);
    }

    private FrontendSettings readFrontendExample(String extraLines) throws IOException {
        Path file = Files.copy(Path.of("../deploy/frontend.yaml"), directory.resolve("frontend.yaml"));
        return ConfigReader.read(
                Files.writeString(file, extraLines, StandardOpenOption.APPEND), FrontendSettings.class);
    }

    private StorageSettings readStorageExample(String regex, String replacement) throws IOException {
        String content = Files.readString(Path.of("../deploy/storage.yaml")).replaceFirst(regex, replacement);
        return ConfigReader.read(Files.writeString(directory.resolve("storage.yaml"), content), StorageSettings.class);
    }
}
