package dev.packtable.system;

import static dev.packtable.system.GitObjects.createBlob;
import static dev.packtable.system.GitObjects.createCommit;
import static dev.packtable.system.GitObjects.createRandomBlob;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.cli.support.Json;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.RepositoryName;
import dev.packtable.testkit.pack.ObjectFormat;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** {@code packtable backup}, without faults. */
@Tag("both-formats")
class BackupTest extends BackupTestBase {
    @Test
    void restoresEverySnapshotIntoEmptyCluster() throws Exception {
        cluster.getApi().createRepository(new RepositoryName("d/team/empty"), null, ObjectFormat.CREATION_FIELDS);
        cluster.updateRepository(
                "a/app",
                Map.of(
                        "public",
                        true,
                        "default_branch",
                        "tr\u00fcnk",
                        "hidden_ref_prefixes",
                        List.of("refs/pull/"),
                        "protected_ref_prefixes",
                        List.of("refs/tags/")));
        addSshKey();
        List<RepositoryState> firstState = readState(cluster);
        String firstId = createSnapshot();
        cluster.deleteRepository("c/tool");
        cluster.getApi().createRepository(new RepositoryName("c/tool"), new RepositoryName("b/app"));
        forcePush("b/app", createCommit(createBlob("rewritten"), sharedCommit));
        cluster.updateRepository("a/app", Map.of("name", "e/app", "public", false, "max_size_bytes", 1));
        String secondId = createSnapshot();

        assertThat(listSnapshotIds()).containsExactly(firstId, secondId);
        assertThat(executeBackup("verify").expectSuccess()).contains(firstId + ": intact", secondId + ": intact");
        assertRestores(firstId, firstState);
        otherCluster.run("backup", "restore", outputDirectory);
        assertThat(readState(otherCluster)).isEqualTo(readState(cluster));
        assertThat(otherCluster.getApi().listSshKeys())
                .hasSize(1)
                .isEqualTo(cluster.getApi().listSshKeys());
        fork.assertMirroredBy(otherCluster.getGitUrl("b/app"));
        fork.run("push", otherCluster.getGitUrl("d/team/empty"), "main:master");
        assertThat(otherCluster
                        .getRepository("d/team/empty")
                        .get("default_branch")
                        .asText())
                .isEqualTo("master");
    }

    @Test
    void storesEachPoolOnceAndThenOnlyAddsItsChanges() throws Exception {
        createSnapshot();
        long firstBytes = PathUtils.sizeOfDirectory(outputDirectory);
        Map<Path, Object> attributesByFile = new HashMap<>();
        for (Path file : listFiles("")) {
            attributesByFile.put(file, Files.readAttributes(file, "lastModifiedTime,fileKey"));
        }
        pushDeltaToFork();

        createSnapshot();
        createSnapshot();

        assertThat(firstBytes).isBetween((long) SHARED_BLOB_BYTES, SHARED_BLOB_BYTES * 11L / 10);
        assertThat(PathUtils.sizeOfDirectory(outputDirectory) - firstBytes).isLessThan(3_000);
        assertThat(listFiles(".pack")).hasSize(3);
        for (Map.Entry<Path, Object> entry : attributesByFile.entrySet()) {
            assertThat(Files.readAttributes(entry.getKey(), "lastModifiedTime,fileKey"))
                    .isEqualTo(entry.getValue());
        }
    }

    @Test
    void startsNewChainOnceMostOfItIsGarbage() throws Exception {
        forcePush("c/tool", createCommit(createRandomBlob(100)));
        cluster.getApi().createRepository(new RepositoryName("unchanged/tool"), new RepositoryName("c/tool"));
        forcePush("c/tool", createCommit(createRandomBlob(17 << 20)));
        createSnapshot();
        forcePush("c/tool", history.get(0));
        cluster.getFrontend().runMaintenance(new RepositoryName("c/tool"), MaintenanceTask.GC);
        String id = createSnapshot();

        executeBackup("prune", "--keep=1").expectSuccess();

        assertThat(PathUtils.sizeOfDirectory(outputDirectory)).isLessThan(2 * SHARED_BLOB_BYTES);
        assertRestores(id, readState(cluster));
    }

    @Test
    void restoresDeletedRepositoryPrivatelyIntoItsPool() throws Exception {
        cluster.updateRepository("a/app", Map.of("public", true));
        String id = cluster.getRepository("a/app").get("id").asText();
        String cursor =
                Json.MAPPER.readTree(readRefLog("").body()).get("next_cursor").asText();
        String snapshotId = createSnapshot();
        cluster.getApi().createRepository(new RepositoryName("later/app"), new RepositoryName("b/app"));
        cluster.deleteRepository("a/app");
        cluster.deleteRepository("b/app");
        cluster.getFrontend().runMaintenance(new RepositoryName("later/app"), MaintenanceTask.GC);
        createSnapshot();

        assertThat(cluster.execute("backup", "restore", outputDirectory, "a/app")
                        .expectFailure())
                .contains("[a/app] cannot be found");
        cluster.run("backup", "restore", outputDirectory, "--snapshot", snapshotId, "a/app");

        assertThat(cluster.listNames()).containsExactly("a/app", "c/tool", "later/app");
        assertThat(cluster.getRepository("a/app").get("id").asText()).isEqualTo(id);
        assertThat(cluster.getRepository("a/app").get("public").asBoolean()).isFalse();
        assertThat(cluster.getPoolId("a/app")).isEqualTo(cluster.getPoolId("later/app"));
        upstream.assertMirroredBy(cluster.getGitUrl("a/app"));
        assertThat(readRefLog("?cursor=" + cursor).statusCode()).isBetween(400, 499);
    }

    @Test
    void restoreByNameBringsBackNoSshKey() throws Exception {
        cluster.updateRepository("b/app", Map.of("public", true));
        addSshKey();
        createSnapshot();

        otherCluster.run("backup", "restore", outputDirectory, "--keep-public", "b/app");
        otherCluster.run("backup", "restore", outputDirectory, "a/app");

        assertThat(otherCluster.getApi().listSshKeys()).isEmpty();
        assertThat(otherCluster.getRepository("b/app").get("public").asBoolean())
                .isTrue();
        assertThat(otherCluster.getPoolId("a/app")).isEqualTo(otherCluster.getPoolId("b/app"));
    }

    @Test
    void restoreSkipsLiveIdsAndFailsForNamesInUse() throws Exception {
        createSnapshot();
        cluster.updateRepository("a/app", Map.of("name", "a/renamed"));
        cluster.deleteRepository("c/tool");
        cluster.getApi().createRepository(new RepositoryName("c/tool"), null, ObjectFormat.CREATION_FIELDS);
        forcePush("b/app", sharedCommit);
        List<RepositoryState> expected = readState(cluster);

        Execution restore = cluster.execute("backup", "restore", outputDirectory, "--allow-live-cluster");

        assertThat(restore.expectFailure()).contains("1 of 3 repositories failed");
        assertThat(restore.output())
                .contains(
                        "a/app: skipped: its ID is live as a/renamed",
                        "b/app: skipped",
                        "c/tool: failed: another repository has its name");

        assertThat(readState(cluster)).isEqualTo(expected);
    }

    @Test
    void documentedScriptRecoversOneRepositoryWithGitAlone() throws Exception {
        createSnapshot();
        pushDeltaToFork();
        String snapshotId = createSnapshot();
        String script = Files.readString(Path.of("../docs/backup.md"))
                .replaceFirst("(?s).*## Recover one repository with git alone.*?```sh\n(.*?)```.*", "$1")
                .replaceFirst(
                        "(?m)^backup=.*", "backup=" + outputDirectory + " snapshot=" + snapshotId + " name=b/app");

        Execution.run(new ProcessBuilder("bash", "-ec", script).directory(directory.toFile()), new byte[0])
                .expectSuccess();

        GitClient recovered = new GitClient(directory.resolve("recovered.git"), Protocol.V2, Map.of());
        assertThat(recovered.listRefs()).isEqualTo(fork.listRefs());
        assertThat(recovered.listStoredObjects()).isEqualTo(fork.listReachableObjects());
        assertThat(recovered.run("symbolic-ref", "HEAD")).isEqualTo(MAIN);
    }

    @Test
    void refusesForeignDirectoryAndLaterFormat() throws Exception {
        assertThat(cluster.execute("backup", "create", sourceDirectory).expectFailure())
                .contains("is not empty");
        createSnapshot();
        assertThat(executeBackup("prune", "--keep=0").expectFailure()).contains("at least 1");
        Files.writeString(outputDirectory.resolve("format"), "packtable-backup 2\n");

        assertThat(executeBackup("prune", "--keep=1").expectFailure()).contains("later release");
        assertThat(cluster.execute("backup", "create", outputDirectory).expectFailure())
                .contains("later release");
    }

    @Test
    void poolsAreReadableOnlyByAdminOfAllRepositories() throws Exception {
        String path = "/api/v1/pools/" + cluster.getPoolId("a/app");
        Frontend owner = cluster.connectAsAdminOf("a/*");

        assertThat(List.of(
                        owner.createRequest(path + "/members"),
                        owner.createRequest(path + "/members/0000000000000001"),
                        owner.createRequest(path + "/pack").POST(BodyPublishers.ofString(sharedCommit.getId() + "\n"))))
                .allSatisfy(request -> assertThat(
                                owner.send(request, BodyHandlers.discarding()).statusCode())
                        .isEqualTo(403));
        Frontend admin = cluster.getFrontend();
        assertThat(admin.send(
                                admin.createRequest(path + "/pack").POST(BodyPublishers.ofString("main\n")),
                                BodyHandlers.ofString())
                        .body())
                .contains("line 1 must be an object ID");
    }

    private void pushDeltaToFork() throws Exception {
        String content = new String(createRandomBlob(SHARED_BLOB_BYTES).getContent(), ISO_8859_1);
        forcePush("b/app", createCommit(createBlob(content + "appended"), sharedCommit));
    }

    private HttpResponse<String> readRefLog(String query) throws Exception {
        Frontend frontend = cluster.getFrontend();
        return frontend.send(
                frontend.createRequest("/api/v1/repositories/a/app/-/ref-log" + query), BodyHandlers.ofString());
    }
}
