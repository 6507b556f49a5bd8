package dev.packtable.system;

import static dev.packtable.system.GitObjects.createBlob;
import static dev.packtable.system.GitObjects.createCommit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.cli.client.TransferRecord;
import dev.packtable.cli.launcher.LaunchOptions;
import dev.packtable.cli.launcher.LocalCluster;
import dev.packtable.cli.transfer.Provenance;
import dev.packtable.store.RepositoryName;
import dev.packtable.table.PortBlock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Opens a cluster that {@code bin/create-format-fixture} stored in each format version. */
@Tag("long")
class StoredFormatTest {
    /** The fixture's tablet map holds the nodes' addresses. */
    private static final int BASE_PORT = 17_900;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void readsAndExtendsStoredCluster(int formatVersion, @TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.createEmpty(PortBlock.reserveAt(BASE_PORT))) {
            LocalCluster.prepare(
                    cluster.getDirectory(),
                    CommandLine.populateCommand(new LaunchOptions(), "--frontends=1", "--base-port=" + BASE_PORT));
            String archive = "src/test/fixtures/format-" + formatVersion + ".tar.gz";
            Execution.run(
                            new ProcessBuilder(
                                    "tar",
                                    "-xzf",
                                    archive,
                                    "-C",
                                    cluster.getDirectory().toString()),
                            new byte[0])
                    .expectSuccess();
            cluster.start();
            GitClient git = GitClient.initBare(directory.resolve("empty.git"), Protocol.V2);

            assertThat(cluster.run("cluster", "status")).contains("at cluster version " + (formatVersion == 1 ? 4 : 3));

            boolean hasImport = formatVersion >= 3;
            Map<String, GitClient> mirrorsByUrl = new HashMap<>();
            for (String name : hasImport ? List.of("upstream", "fork", "imported") : List.of("upstream", "fork")) {
                String url = cluster.getFrontend(0).getGitUrl(new RepositoryName("fixture/" + name));
                GitClient mirror = git.cloneFrom(url, "--mirror");
                mirror.run("fsck", "--strict");
                assertThat(mirror.listRefs())
                        .isNotEmpty()
                        .isEqualTo(Files.readAllLines(cluster.getDirectory().resolve("expected", name)));

                mirror.setRef("refs/heads/new", createCommit(createBlob(name)));
                mirror.run("push");
                mirror.assertMirroredBy(url);
                mirrorsByUrl.put(url, mirror);
            }
            cluster.run("cluster", "finalize-upgrade");
            cluster.run("repository", "maintain", "fixture/upstream");
            for (Map.Entry<String, GitClient> entry : mirrorsByUrl.entrySet()) {
                entry.getValue().assertMirroredBy(entry.getKey());
            }
            assertThat(cluster.run("verify")).contains("0 objects lost", "Pools checked: " + (hasImport ? 2 : 1) + ".");
            if (hasImport) {
                assertThat(TransferRecord.readAll(
                                cluster.getFrontend(0).getApi(), Provenance.class, Provenance.KEY_PREFIX))
                        .containsOnlyKeys(Provenance.getKey(new RepositoryName("fixture/former")));
            }
            if (formatVersion >= 2) {
                assertBackupRestores(cluster.getDirectory().resolve("expected"), directory);
            }
        }
    }

    private static void assertBackupRestores(Path expectedDirectory, Path directory) throws Exception {
        Path backup = expectedDirectory.resolve("backup");
        Packtable.execute("backup", "verify", backup).expectSuccess();
        try (InMemoryCluster restored = new InMemoryCluster(directory)) {
            restored.run("backup", "restore", backup);
            GitClient git = GitClient.initBare(directory.resolve("restored.git"), Protocol.V2);
            for (String name : List.of("upstream", "fork")) {
                GitClient mirror = git.cloneFrom(restored.getGitUrl("fixture/" + name), "--mirror");
                mirror.run("fsck", "--strict");
                assertThat(mirror.listRefs()).isEqualTo(Files.readAllLines(expectedDirectory.resolve(name)));
            }
        }
    }
}
