package dev.packtable.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.TransferRecord;
import dev.packtable.cli.launcher.LaunchOptions;
import dev.packtable.cli.launcher.LocalCluster;
import dev.packtable.cli.support.Json;
import dev.packtable.cli.transfer.Provenance;
import dev.packtable.store.RepositoryName;
import dev.packtable.table.PortBlock;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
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

    private static final Map<Integer, Integer> POOL_COUNT_BY_VERSION = Map.of(1, 1, 2, 1, 3, 2, 4, 5);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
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
            // As in the script: 200 years, so that what the fixture retains does not expire.
            cluster.start("--frontend-setting=retention_period=73000d");
            GitClient git = GitClient.initBare(directory.resolve("empty.git"), Protocol.V2);

            assertThat(cluster.run("cluster", "status"))
                    .contains("at cluster version " + (formatVersion == 1 ? 4 : Math.max(formatVersion, 3)));
            if (formatVersion >= 4) {
                assertStaticPackIsServed(cluster, git);
                assertVersion4Metadata(cluster);
            }

            Map<String, GitClient> mirrorsByUrl = new HashMap<>();
            for (String name : listRepositories(formatVersion)) {
                String url = cluster.getFrontend(0).getGitUrl(new RepositoryName("fixture/" + name));
                GitClient mirror =
                        cloneAndCheck(git, url, cluster.getDirectory().resolve("expected", name));
                addBranch(mirror, name);
                mirror.run("push");
                mirror.assertMirroredBy(url);
                mirrorsByUrl.put(url, mirror);
            }
            if (formatVersion >= 4) {
                assertRetainedDataRestores(cluster, mirrorsByUrl);
            }
            cluster.run("cluster", "finalize-upgrade");
            for (String name : listRepositories(formatVersion)) {
                cluster.run("repository", "maintain", "fixture/" + name);
            }
            for (Map.Entry<String, GitClient> entry : mirrorsByUrl.entrySet()) {
                entry.getValue().assertMirroredBy(entry.getKey());
            }
            assertThat(cluster.run("verify"))
                    .contains("0 objects lost", "Pools checked: " + POOL_COUNT_BY_VERSION.get(formatVersion) + ".");
            if (formatVersion >= 3) {
                assertThat(TransferRecord.readAll(
                                cluster.getFrontend(0).getApi(), Provenance.class, Provenance.KEY_PREFIX))
                        .containsOnlyKeys(Provenance.getKey(new RepositoryName("fixture/former")));
            }
            if (formatVersion >= 2) {
                assertBackupRestores(formatVersion, cluster.getDirectory().resolve("expected"), directory);
            }
        }
    }

    private static List<String> listRepositories(int formatVersion) {
        return switch (formatVersion) {
            case 1, 2 -> List.of("upstream", "fork");
            case 3 -> List.of("upstream", "fork", "imported");
            default -> List.of("upstream", "fork", "imported", "sha256", "large", "large-fork", "undo");
        };
    }

    /** Lets git create the objects, since {@code mirror} can have either object format. */
    private static void addBranch(GitClient mirror, String content) {
        String blobId = mirror.executeWithInput(content.getBytes(UTF_8), "hash-object", "-w", "--stdin")
                .expectSuccess();
        String treeId = mirror.executeWithInput(("100644 blob " + blobId + "\tfile\n").getBytes(UTF_8), "mktree")
                .expectSuccess();
        String commitId =
                mirror.run("-c", "user.name=Test", "-c", "user.email=test@example.com", "commit-tree", "-mNew", treeId);
        mirror.run("update-ref", "refs/heads/new", commitId);
    }

    /** Must precede any clone, which could build the pack again. */
    private static void assertStaticPackIsServed(TestCluster cluster, GitClient git) throws Exception {
        String path = Files.readString(cluster.getDirectory().resolve("expected", "static-pack-path"))
                .strip();
        Frontend frontend = cluster.getFrontend(0);
        HttpResponse<byte[]> response = frontend.send(frontend.createRequest(path), BodyHandlers.ofByteArray());
        assertThat(response.statusCode()).isEqualTo(200);
        String trailer = git.executeWithInput(response.body(), "index-pack", "--strict", "--stdin")
                .expectSuccess()
                .replace("pack\t", "");
        assertThat(path).endsWith("-" + trailer + ".pack");
    }

    private static void assertVersion4Metadata(TestCluster cluster) throws Exception {
        assertThat(cluster.runForJson("cluster", "status", "--json").requiredAt("/table/tablets"))
                .filteredOn(tablet -> tablet.required("table").asText().equals("metadata"))
                .hasSize(48);
        ApiClient api = cluster.getFrontend(0).getApi();
        assertSettingsAndKey(api, cluster.getDirectory().resolve("expected"));
        assertThat(api.getRepository(new RepositoryName("fixture/sha256"))
                        .required("expires_at")
                        .asText())
                .isEqualTo("2200-01-01T00:00:00Z");
        assertThat(api.callUnlessAbsent("GET", "/limits/subjects/bot")
                        .orElseThrow()
                        .required("requests_per_second")
                        .asDouble())
                .isEqualTo(50);
        List<String> deletedNames = new ArrayList<>();
        api.readEvents("", event -> {
            if (event.required("type").asText().equals("delete")) {
                deletedNames.add(event.required("repository").asText());
            }
        });
        assertThat(deletedNames).containsExactlyInAnyOrder("fixture/deleted", "fixture/purged");
    }

    /** Checks the data of version 4 that a backup holds too. */
    private static void assertSettingsAndKey(ApiClient api, Path expectedDirectory) throws Exception {
        JsonNode repository = api.getRepository(new RepositoryName("fixture/sha256"));
        assertThat(repository.required("object_format").asText()).isEqualTo("sha256");
        assertThat(repository.required("retention_seconds").asLong()).isEqualTo(3600);
        JsonNode key =
                Json.MAPPER.readTree(expectedDirectory.resolve("ssh-key.json").toFile());
        assertThat(key.requiredAt("/refs/0").asText()).isEqualTo("refs/heads/bot/*");
        assertThat(api.listSshKeys()).containsExactly(key);
    }

    /** Restores the lost history and the deleted repository, and updates {@code mirrorsByUrl} with them. */
    private static void assertRetainedDataRestores(TestCluster cluster, Map<String, GitClient> mirrorsByUrl)
            throws Exception {
        Path expectedDirectory = cluster.getDirectory().resolve("expected");
        Frontend frontend = cluster.getFrontend(0);
        GitClient mirror = mirrorsByUrl.get(frontend.getGitUrl(new RepositoryName("fixture/undo")));
        List<String> lostIds = Files.readAllLines(expectedDirectory.resolve("lost-ids"));
        assertThat(lostIds).hasSize(2).doesNotContainAnyElementsOf(mirror.listStoredObjects());
        for (String id : lostIds) {
            Map<String, ?> update = Map.of(
                    "name",
                    "refs/heads/restored-" + id,
                    "old_id",
                    "0".repeat(id.length()),
                    "new_id",
                    id,
                    "restore",
                    true);
            HttpResponse<String> response = frontend.send(
                    frontend.createRequest("/api/v1/repositories/fixture/undo/-/refs")
                            .POST(BodyPublishers.ofString(Json.format(Map.of("updates", List.of(update))))),
                    BodyHandlers.ofString());
            assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        }
        mirror.run("fetch");
        mirror.run("fsck", "--strict");
        assertThat(mirror.listReachableObjects()).containsAll(lostIds);

        RepositoryName deletedName = new RepositoryName("fixture/deleted");
        assertThat(frontend.getApi().listDeletedRepositories(""))
                .map(ApiClient::getName)
                .containsExactly(deletedName);
        cluster.run("repository", "undelete", deletedName);
        String url = frontend.getGitUrl(deletedName);
        mirrorsByUrl.put(url, cloneAndCheck(mirror, url, expectedDirectory.resolve("deleted")));
    }

    private static GitClient cloneAndCheck(GitClient git, String url, Path expectedRefsFile) throws Exception {
        GitClient mirror = git.cloneFrom(url, "--mirror");
        mirror.run("fsck", "--strict");
        assertThat(mirror.listRefs()).isNotEmpty().isEqualTo(Files.readAllLines(expectedRefsFile));
        return mirror;
    }

    private static void assertBackupRestores(int formatVersion, Path expectedDirectory, Path directory)
            throws Exception {
        Path backup = expectedDirectory.resolve("backup");
        Packtable.execute("backup", "verify", backup).expectSuccess();
        try (InMemoryCluster restored = new InMemoryCluster(directory)) {
            restored.run("backup", "restore", backup);
            GitClient git = GitClient.initBare(directory.resolve("restored.git"), Protocol.V2);
            for (String name : listRepositories(formatVersion)) {
                cloneAndCheck(git, restored.getGitUrl("fixture/" + name), expectedDirectory.resolve(name));
            }
            if (formatVersion >= 4) {
                assertSettingsAndKey(restored.getApi(), expectedDirectory);
            }
        }
    }
}
