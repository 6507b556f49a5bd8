package dev.packtable.system;

import static dev.packtable.table.KnownIssue.assertFixed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.Endpoint;
import dev.packtable.cli.client.Git;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.RepositoryName;
import dev.packtable.table.KnownIssue;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.codec.digest.DigestUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No command omits, deletes or revives data and then exits with 0. */
class BackupGuardTest extends BackupTestBase {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pruneKeepsNewestSnapshotOfEachCluster(boolean hasVersion1Snapshots) throws Exception {
        otherCluster.setClusterVersion(3);
        otherCluster.run("import", sourceDirectory);
        otherCluster.run("backup", "create", outputDirectory);
        otherCluster.run("backup", "create", outputDirectory);
        if (hasVersion1Snapshots) {
            for (String id : listSnapshotIds()) {
                convertToVersion1(id);
            }
        }
        String lastId = listSnapshotIds().getLast();
        String clusterId = executeBackup("list").expectSuccess().replaceFirst("(?s).* ", "");
        cluster.deleteRepository("c/tool");
        createSnapshot();
        String replacementId = createSnapshot();

        executeBackup("prune", "--keep=1").expectSuccess();

        assertThat(listSnapshotIds()).containsExactly(lastId, replacementId);
        assertRestores(lastId, readState(otherCluster));
        assertThat(cluster.execute("backup", "restore", outputDirectory).expectFailure())
                .contains(lastId, "--snapshot");
        executeBackup("prune", "--keep=1", "--forget-cluster=unknown").expectFailure();
        executeBackup("prune", "--keep=1", "--forget-cluster", clusterId).expectSuccess();
        assertThat(listSnapshotIds()).containsExactly(replacementId);
    }

    @Test
    void emptySnapshotDoesNotReplaceTheLastCopy() throws Exception {
        String fullId = createSnapshot();
        for (String name : cluster.listNames()) {
            cluster.deleteRepository(name);
        }
        String emptyId = createSnapshot();

        executeBackup("prune", "--keep=1").expectSuccess();

        assertThat(listSnapshotIds()).containsExactly(fullId, emptyId);
        assertThat(otherCluster.execute("backup", "restore", outputDirectory).expectFailure())
                .contains(fullId);
    }

    @Test
    void restoreFailsUntilSkippedPoolIsRestored() throws Exception {
        addSshKey();
        String fullId = createSnapshot();
        cluster.deleteRepository("b/app");
        Frontend frontend = cluster.getFrontend();
        String keyId = cluster.getApi().listSshKeys().getFirst().get("id").asText();
        frontend.send(frontend.createRequest("/api/v1/ssh-keys/" + keyId).DELETE(), BodyHandlers.discarding());
        createSnapshot("--skip-pool", cluster.getPoolId("c/tool"));

        assertThat(otherCluster.execute("backup", "restore", outputDirectory).expectFailure())
                .contains(cluster.getPoolId("c/tool"));
        otherCluster.run("backup", "restore", outputDirectory, "--snapshot", fullId);
        assertThat(otherCluster
                        .execute("backup", "restore", outputDirectory, "--snapshot", fullId)
                        .expectFailure())
                .contains("--allow-live-cluster");

        assertThat(otherCluster.getApi().listSshKeys()).isEmpty();
        assertThat(readState(otherCluster)).isEqualTo(readState(cluster));
    }

    @Test
    void recreatedNameFailsTheRestoreUntilItIsFree() throws Exception {
        cluster.updateRepository("a/app", Map.of("public", true));
        createSnapshot();
        otherCluster.getApi().createRepository(new RepositoryName("a/app"), null);

        otherCluster.execute("backup", "restore", outputDirectory, "a/app").expectFailure();
        assertThat(otherCluster.execute("backup", "restore", outputDirectory).expectFailure())
                .contains("--allow-live-cluster");
        otherCluster.updateRepository("a/app", Map.of("name", "a/recreated"));
        otherCluster.run("backup", "restore", outputDirectory, "a/app");

        upstream.assertMirroredBy(otherCluster.getGitUrl("a/app"));
        assertThat(otherCluster.getRepository("a/app").get("public").asBoolean())
                .isFalse();
    }

    @Test
    void restoreOfEverythingRefusesLiveCluster() throws Exception {
        addSshKey();
        String keyPath = "/api/v1/ssh-keys/"
                + cluster.getApi().listSshKeys().getFirst().get("id").asText();
        createSnapshot();
        otherCluster.run("backup", "restore", outputDirectory);
        cluster.deleteRepository("c/tool");
        Frontend replacement = otherCluster.getFrontend();
        replacement.send(replacement.createRequest(keyPath).DELETE(), BodyHandlers.discarding());

        for (InMemoryCluster target : List.of(cluster, otherCluster)) {
            assertThat(target.execute("backup", "restore", outputDirectory).expectFailure())
                    .contains("--allow-live-cluster");
        }
        assertThat(cluster.listNames()).doesNotContain("c/tool");
        assertThat(otherCluster.getApi().listSshKeys()).isEmpty();

        cluster.run("backup", "restore", outputDirectory, "--allow-live-cluster");
        assertThat(cluster.listNames()).contains("c/tool");
    }

    /** The restore of the newest snapshot ends at its first SSH key, when it has restored all repositories. */
    private void interruptRestore() throws Exception {
        try (LoadBalancer proxy = LoadBalancer.intercept(otherCluster.getFrontend(), exchange -> {
            String target = exchange.getRequestURI().toString();
            return exchange.getRequestMethod().equals("POST") ? target.replace("/ssh-keys", "/absent") : target;
        })) {
            assertThat(otherCluster
                            .executeThrough(proxy, "backup", "restore", outputDirectory)
                            .expectFailure())
                    .contains("HTTP 404");
        }
    }

    @Test
    void interruptedRestoreResumesOnlyWithItsSnapshot() throws Exception {
        addSshKey();
        String firstId = createSnapshot();
        interruptRestore();
        cluster.updateRepository("a/app", Map.of("public", true));
        createSnapshot();

        assertThat(otherCluster.execute("backup", "restore", outputDirectory).expectFailure())
                .contains("nothing was restored", firstId.substring(firstId.indexOf('-') + 1));
        otherCluster.run("backup", "restore", outputDirectory, "--snapshot", firstId);
        assertThat(otherCluster.getApi().listSshKeys()).hasSize(1);
    }

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void forkRejoinsPoolThatWasRestoredBeforeVersion3() throws Exception {
        createSnapshot();
        otherCluster.run("backup", "restore", outputDirectory, "a/app");
        otherCluster.deleteTransferRecords();
        otherCluster.run("backup", "restore", outputDirectory, "b/app");

        assertFixed(
                "[pool of the fork]",
                () -> assertThat(otherCluster.getPoolId("b/app"))
                        .as("pool of the fork")
                        .isEqualTo(otherCluster.getPoolId("a/app")));
    }

    @Test
    void restoreTellsHowToFindARepositoryThatWasDetachedIntoASkippedPool() throws Exception {
        String fullId = createSnapshot();
        cluster.getFrontend().runMaintenance(new RepositoryName("b/app"), MaintenanceTask.DETACH);
        createSnapshot("--skip-pool", cluster.getPoolId("b/app"));
        otherCluster.execute("backup", "restore", outputDirectory).expectFailure();

        assertThat(otherCluster
                        .execute("backup", "restore", outputDirectory, "--snapshot", fullId)
                        .expectFailure())
                .contains("by name");
        otherCluster.run("backup", "restore", outputDirectory, "--snapshot", fullId, "b/app");
        assertThat(otherCluster.listNames()).contains("b/app");
    }

    @Test
    void interruptedRestoreResumesOnlyUntilARepositoryIsDeleted() throws Exception {
        addSshKey();
        createSnapshot();
        interruptRestore();
        interruptRestore();
        otherCluster.deleteRepository("c/tool");

        assertThat(otherCluster.execute("backup", "restore", outputDirectory).expectFailure())
                .contains("--allow-live-cluster");
        assertThat(otherCluster.listNames()).containsExactly("a/app", "b/app");
    }

    /** The fork starts with the refs of its parent, and the import replaces them. */
    @Test
    void importedOrRestoredForkDoesNotServeTheTipsOfItsParent() throws Exception {
        createSnapshot();
        otherCluster.run("backup", "restore", outputDirectory);

        for (InMemoryCluster target : List.of(cluster, otherCluster)) {
            GitClient client = GitClient.initBare(Files.createTempDirectory(directory, "client-"), Protocol.V2);
            assertThat(client.execute("fetch", target.getGitUrl("b/app"), upstream.run("rev-parse", MAIN))
                            .expectFailure())
                    .contains("not our ref");
        }
    }

    @Test
    void backsUpUsersRepositoryOfTheStagingOwner() throws Exception {
        cluster.updateRepository("c/tool", Map.of("name", "_import/mine"));

        assertRestores(createSnapshot(), readState(cluster));
    }

    @Test
    void backsUpRepositoryThatTwoListingsMiss() throws Exception {
        cluster.getApi().createRepository(new RepositoryName("d/last"), null);
        AtomicInteger pageCount = new AtomicInteger();
        try (LoadBalancer proxy = LoadBalancer.intercept(cluster.getFrontend(), exchange -> {
            String target = exchange.getRequestURI().toString();
            if (!target.startsWith("/api/v1/repositories?")) {
                return target;
            }
            // During the first two listings, the repository is always on the other page.
            switch (pageCount.incrementAndGet()) {
                case 2, 4 -> cluster.updateRepository("c/tool", Map.of("name", "a/a"));
                case 3 -> cluster.updateRepository("a/a", Map.of("name", "c/tool"));
                default -> {}
            }
            return target.replace("page_size=1000", "page_size=2");
        })) {
            cluster.executeThrough(proxy, "backup", "create", outputDirectory).expectSuccess();
        }

        assertThat(cluster.listNames()).contains("a/a");
        assertRestores(listSnapshotIds().getLast(), readState(cluster));
    }

    @Test
    void buildsOnNoCorruptPack() throws Exception {
        createSnapshot();
        for (Path pack : listFiles(".pack")) {
            Files.write(pack, new byte[(int) Files.size(pack)]);
        }

        assertRestores(createSnapshot(), readState(cluster));
    }

    @Test
    void restoresForkWhateverBranchesUpstreamHas() throws Exception {
        upstream.run("push", cluster.getGitUrl("a/app"), "main:packtable-import");

        assertRestores(createSnapshot(), readState(cluster));
    }

    @Test
    void upstreamDoesNotJoinPoolOfDetachedFork() throws Exception {
        createSnapshot();
        otherCluster.run("backup", "restore", outputDirectory);

        for (InMemoryCluster target : List.of(cluster, otherCluster)) {
            target.getFrontend().runMaintenance(new RepositoryName("b/app"), MaintenanceTask.DETACH);
            target.deleteRepository("a/app");
            target.run("backup", "restore", outputDirectory, "a/app");

            assertThat(target.getPoolId("a/app")).isNotEqualTo(target.getPoolId("b/app"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"text/html", "application/problem+json"})
    void proxys404RetiresNoCopyAndOmitsNoRepository(String contentType) throws Exception {
        Path exportDirectory = directory.resolve("export");
        cluster.run("export", exportDirectory);
        try (LoadBalancer proxy = LoadBalancer.intercept(cluster.getFrontend(), exchange -> {
            if (!exchange.getRequestURI().getPath().startsWith("/api/v1/repositories/")) {
                return exchange.getRequestURI().toString();
            }
            exchange.getResponseHeaders().set("Content-Type", contentType);
            exchange.sendResponseHeaders(404, 0);
            exchange.getResponseBody().write(new byte[] {'{', '}'});
            return null;
        })) {
            cluster.executeThrough(proxy, "export", exportDirectory).expectFailure();
            cluster.executeThrough(proxy, "backup", "create", outputDirectory).expectFailure();
        }

        assertThat(exportDirectory.resolve("@retired")).doesNotExist();
    }

    @Test
    void transferRecordsNeedClusterAdminAndTheCurrentVersion() throws Exception {
        String creation = "{\"version\": 0, \"value\": {}}";
        Frontend owner = cluster.connectAsAdminOf("a/*");

        assertThat(callRecords(owner, "POST", "/key", creation)).isEqualTo(403);
        assertThat(callRecords(owner, "GET", "/key", "")).isEqualTo(403);
        assertThat(callRecords(owner, "GET", "", "")).isEqualTo(403);
        assertThat(callRecords(cluster.getFrontend(), "POST", "/key", "{\"version\": 0}"))
                .isEqualTo(400);
        assertThat(callRecords(cluster.getFrontend(), "POST", "/KEY", creation)).isEqualTo(400);
        assertThat(callRecords(cluster.getFrontend(), "POST", "/key", creation)).isEqualTo(200);
        assertThat(callRecords(cluster.getFrontend(), "POST", "/key", creation)).isEqualTo(409);
    }

    @Test
    void fullBackupResumesOnlyFromPoolsThatAreUnchanged() throws Exception {
        try (LoadBalancer proxy = LoadBalancer.intercept(
                cluster.getFrontend(),
                exchange -> exchange.getRequestURI()
                        .toString()
                        .replace("transfer-records?page_size=1000", "transfer-records?page_size=0"))) {
            cluster.executeThrough(proxy, "backup", "create", outputDirectory, "--full")
                    .expectFailure();
        }
        assertThat(listFiles(".full")).hasSize(2);
        cluster.deleteRepository("b/app");

        assertThat(cluster.run("backup", "create", outputDirectory, "--full")).contains("c/tool: unchanged");
        executeBackup("prune", "--keep=1").expectSuccess();

        Git contents = new Git(directory.resolve("contents.git"));
        contents.initBareRepository(ApiClient.getObjectFormat(cluster.getRepository("a/app")));
        for (Path pack : listFiles(".pack")) {
            contents.indexPack(pack);
        }
        String keptId = upstream.run("rev-parse", MAIN);
        assertThat(contents.findObjectTypes(List.of(keptId, fork.run("rev-parse", MAIN))))
                .containsOnlyKeys(keptId);
    }

    @Test
    void verifyNamesEveryDamagedPackOfOnePool() throws Exception {
        createSnapshot();
        forcePush("c/tool", sharedCommit);
        createSnapshot();
        for (Path pack : listFiles(".pack")) {
            Files.write(pack, new byte[0]);
        }

        assertThat(executeBackup("verify").output())
                .contains(listFiles(".pack").stream().map(Path::toString).toList());
    }

    @Test
    void damagedTransferRecordsFailNoRepository() throws Exception {
        String snapshot = Files.readString(outputDirectory.resolve("snapshots", createSnapshot()));
        Files.delete(outputDirectory.resolve(snapshot.replaceFirst("(?s).*transfer-records (\\S+).*", "$1")));
        cluster.deleteRepository("c/tool");

        cluster.run("backup", "restore", outputDirectory, "c/tool");

        assertThat(otherCluster.execute("backup", "restore", outputDirectory).expectFailure())
                .contains("all repositories were restored");
        assertThat(readState(otherCluster)).isEqualTo(readState(cluster));
    }

    @Test
    void backupIgnoresUnfinishedImportWhoseSettingsChange() throws Exception {
        String stagingName = "_import/" + UUID.randomUUID() + "." + UUID.randomUUID();
        cluster.getApi().createRepository(new RepositoryName(stagingName), null);
        cluster.runBefore("list", () -> cluster.updateRepository(stagingName, Map.of("default_branch", "master")));

        assertThat(cluster.run("backup", "create", outputDirectory)).doesNotContain(stagingName);
    }

    @Test
    void everyTransferKeepsDefaultBranchThatIsNotUtf8() throws Exception {
        String refName = "refs/heads/caf\u00e9";
        Path source = createSource("d/latin", Map.of(MAIN, history.get(0))).directory();
        Files.writeString(
                source.resolve("packed-refs"),
                history.get(0).getId() + " " + refName + "\n",
                StandardCharsets.ISO_8859_1);
        Files.writeString(source.resolve("HEAD"), "ref: " + refName + "\n", StandardCharsets.ISO_8859_1);
        cluster.run("import", sourceDirectory, "--only=d/latin");
        createSnapshot();

        otherCluster.run("backup", "restore", outputDirectory, "d/latin");
        otherCluster.run("export", directory.resolve("export"));

        assertThat(directory.resolve("export/d/latin.git/HEAD")).hasSameBinaryContentAs(source.resolve("HEAD"));

        Files.writeString(directory.resolve("export/d/latin.git/HEAD"), "ref: " + MAIN + "\n");
        otherCluster.deleteRepository("d/latin");
        otherCluster.run("import", directory.resolve("export"));
        assertThat(otherCluster.getRepository("d/latin").get("default_branch").asText())
                .isEqualTo("main");
    }

    @Test
    void restoreKeepsDefaultBranchThatOnlyAPushCanChoose() throws Exception {
        GitClient source = createSource("d/source", Map.of(MAIN, history.get(0)));
        List<String> branches = List.of("refs/heads/main", ("b".repeat(200) + "/").repeat(5) + "main");
        for (int index = 0; index < branches.size(); index++) {
            cluster.getApi().createRepository(new RepositoryName("d/" + index), null);
            source.run("push", cluster.getGitUrl("d/" + index), "main:refs/heads/" + branches.get(index));
        }
        createSnapshot();

        otherCluster.run("backup", "restore", outputDirectory, "d/0", "d/1");

        assertThat(otherCluster.getApi().describeRepositories("d/"))
                .map(repository -> repository.get("default_branch").asText())
                .isEqualTo(branches);
    }

    @Test
    void noCommandSilentlyOmitsOneOfTwoRepositoriesWithOneId() throws Exception {
        for (String name : List.of("d/first", "d/second")) {
            otherCluster.getApi().createRepository(new RepositoryName(name), null, Map.of("id", "1".repeat(32)));
            // Cluster version 2 had no registry of IDs.
            otherCluster
                    .getMetadata()
                    .deletePartitions(
                            "repository_id/" + Math.floorMod("1".repeat(32).hashCode(), 16));
        }
        String expected = "d/first and d/second have the same ID";

        assertThat(otherCluster.execute("backup", "create", outputDirectory).expectFailure())
                .contains(expected);
        assertThat(otherCluster.execute("export", directory.resolve("export")).expectFailure())
                .contains(expected);
        Execution verify = otherCluster.execute("verify");
        verify.expectFailure();
        assertThat(verify.output()).contains("d/first: not verified", expected, "Pools checked: 1.");
    }

    @Test
    void restoreHidesTheRefsOfARepositoryWithUnconfirmedSettings() throws Exception {
        Runnable recovery = cluster.createRollback();
        cluster.updateRepository("a/app", Map.of("hidden_ref_prefixes", List.of("refs/pull/")));
        recovery.run();
        createSnapshot();

        otherCluster.run("backup", "restore", outputDirectory, "a/app");

        assertThat(otherCluster.getRepository("a/app").get("hidden_ref_prefixes"))
                .map(JsonNode::asText)
                .containsExactly("refs/");
        upstream.assertMirroredBy(otherCluster.getGitUrl("a/app"));
    }

    @Test
    void commandsRetryTheRequestsThatPrecedeTheirTransfers() throws Exception {
        Set<String> refusedTargets = ConcurrentHashMap.newKeySet();
        try (LoadBalancer proxy = LoadBalancer.intercept(cluster.getFrontend(), exchange -> {
            String target = exchange.getRequestURI().toString();
            if (target.matches("/api/v1/(ssh-keys|repositories)\\?.*") && refusedTargets.add(target)) {
                exchange.sendResponseHeaders(503, -1);
                return null;
            }
            // Git's first connection is closed without a response.
            return target.contains("/info/refs") && refusedTargets.add(target) ? null : target;
        })) {
            cluster.executeThrough(proxy, "backup", "create", outputDirectory).expectSuccess();
            cluster.executeThrough(proxy, "import", sourceDirectory, "--only=c/tool")
                    .expectSuccess();
            Execution export = cluster.executeThrough(proxy, "export", "--prefix=c/", directory.resolve("export"));
            export.expectSuccess();
            assertThat(export.errorOutput()).containsPattern("retrying in .*git fetch");
        }

        assertThat(refusedTargets).hasSize(5);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emptiedClusterTakesItsOwnSnapshotUnlessThatGrantsAccess(boolean isPublic) throws Exception {
        cluster.updateRepository("c/tool", Map.of("public", isPublic));
        createSnapshot();
        for (String name : cluster.listNames()) {
            cluster.deleteRepository(name);
        }

        assertThat(cluster.execute("backup", "restore", outputDirectory).exitCode())
                .isEqualTo(isPublic ? 1 : 0);

        assertThat(cluster.listNames()).hasSize(isPublic ? 0 : 3);
    }

    @Test
    void feedReadCatchesUpAlthoughNoPageIsEmpty() throws Exception {
        int backlogCount = 100;
        String cursor = cluster.getApi().readEvents("", _ -> {});
        AtomicInteger changeCount = new AtomicInteger();
        while (changeCount.get() < backlogCount) {
            cluster.updateRepository("c/tool", Map.of("max_size_bytes", changeCount.incrementAndGet()));
        }
        AtomicInteger eventCount = new AtomicInteger();

        try (LoadBalancer proxy = LoadBalancer.intercept(cluster.getFrontend(), exchange -> {
            if (changeCount.get() < 2 * backlogCount) {
                cluster.updateRepository("c/tool", Map.of("max_size_bytes", changeCount.incrementAndGet()));
            }
            return exchange.getRequestURI().toString();
        })) {
            new ApiClient(new Endpoint(
                            URI.create(proxy.getUrl()),
                            cluster.getFrontend().getEndpoint().token(),
                            null))
                    .readEvents(cursor, _ -> eventCount.incrementAndGet());
        }

        assertThat(eventCount.get()).isEqualTo(changeCount.get()).isLessThan(2 * backlogCount);
    }

    @Test
    void refusesDefaultBranchBytesThatAreMalformedOrContradictTheText() {
        for (String base64 : List.of("*", "Y2Fm6Q==")) {
            assertThatThrownBy(() -> cluster.updateRepository(
                            "a/app", Map.of("default_branch", "main", "default_branch_base64", base64)))
                    .hasMessageContainingAll("default_branch_base64", "HTTP 400");
        }
    }

    private static int callRecords(Frontend frontend, String method, String path, String body) throws Exception {
        return frontend.send(
                        frontend.createRequest("/api/v1/transfer-records" + path)
                                .method(method, BodyPublishers.ofString(body)),
                        BodyHandlers.discarding())
                .statusCode();
    }

    /** Rewrites a snapshot as cluster version 2 wrote it. Its name ends with the start of its SHA-256. */
    private void convertToVersion1(String snapshotId) throws IOException {
        Path file = outputDirectory.resolve("snapshots").resolve(snapshotId);
        String text = Files.readString(file)
                .replace("packtable-snapshot 2", "packtable-snapshot 1")
                .replaceAll("(?m)^(cluster|transfer-records) .*\n", "");
        Files.delete(file);
        Files.writeString(
                file.resolveSibling(snapshotId.replaceFirst("-.*", "-")
                        + DigestUtils.sha256Hex(text).substring(0, 16)),
                text);
    }
}
