package dev.packtable.system;

import static dev.packtable.system.GitObjects.createBlob;
import static dev.packtable.system.GitObjects.createCommit;
import static dev.packtable.system.GitObjects.createTag;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.packtable.cli.support.Json;
import dev.packtable.frontend.access.Permission;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.RepositoryName;
import dev.packtable.testkit.pack.ObjectFormat;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How an export follows repositories, and what it leaves when it fails. */
@Tag("both-formats")
class ExportTest extends TransferTestBase {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void revivesNoRenamedOrDeletedRepositoryAndLosesNoCopy(boolean isWithoutIds) throws Exception {
        List<String> names = List.of("a/deleted", "a/kept", "a/renamed", "a/reused");
        for (String name : names) {
            createSource(name, Map.of(MAIN, history.get(1)));
        }
        cluster.run("import", sourceDirectory);
        cluster.updateRepository("a/renamed", Map.of("public", true));
        cluster.run("export", outputDirectory);
        for (String name : isWithoutIds ? names : List.<String>of()) {
            convertToFirstRelease(name);
        }
        cluster.updateRepository("a/renamed", Map.of("name", "b/team/private", "public", false));
        cluster.deleteRepository("a/deleted");
        cluster.deleteRepository("a/reused");
        cluster.getApi().createRepository(new RepositoryName("a/reused"), null, ObjectFormat.CREATION_FIELDS);
        GitClient kept = createSource("a/kept", Map.of(MAIN, history.get(3)));
        kept.run("push", cluster.getGitUrl("a/kept"), "main");

        assertThat(cluster.run("export", outputDirectory)).doesNotContain("a/kept: moved");
        otherCluster.run("import", outputDirectory);

        assertThat(otherCluster.getApi().describeRepositories(""))
                .isEqualTo(cluster.getApi().describeRepositories(""));
        assertThat(otherCluster.listNames()).containsExactly("a/kept", "a/reused", "b/team/private");
        kept.assertMirroredBy(otherCluster.getGitUrl("a/kept"));
        assertThat(outputDirectory.resolve("a/kept.git", MAIN)).doesNotExist();
        for (String name : List.of("a/deleted", "a/reused")) {
            assertThat(openRetiredCopy(name).run("rev-parse", "main^{commit}"))
                    .isEqualTo(history.get(1).getId());
        }
    }

    @Test
    void importSkipsRepositoryThatWasRenamedAfterTheExport() throws Exception {
        createSource("a/public", Map.of(MAIN, history.get(0)));
        cluster.run("import", sourceDirectory);
        cluster.run("export", outputDirectory);
        cluster.updateRepository("a/public", Map.of("name", "a/private"));

        assertThat(cluster.run("import", outputDirectory)).contains("a/public: skipped: its ID is live as a/private");
        assertThat(cluster.listNames()).containsExactly("a/private");
    }

    @Test
    void importsExportWithoutIds() throws Exception {
        createFork("a/fork", createSource("a/app", Map.of(MAIN, history.get(1))), Map.of(MAIN, history.get(1)));
        cluster.run("import", sourceDirectory);
        cluster.run("export", outputDirectory);
        convertToFirstRelease("a/app");
        convertToFirstRelease("a/fork");

        otherCluster.run("import", outputDirectory);

        assertThat(otherCluster.listRefs("a/fork")).isEqualTo(cluster.listRefs("a/fork"));
        assertThat(otherCluster.getPoolId("a/fork")).isEqualTo(otherCluster.getPoolId("a/app"));
    }

    @Test
    void deletedForkReturnsToItsPool() throws Exception {
        createFork("a/fork", createSource("b/app", Map.of(MAIN, history.get(1))), Map.of(MAIN, history.get(2)));
        cluster.run("import", sourceDirectory);
        cluster.run("export", outputDirectory, "--prefix=a/");
        cluster.deleteRepository("a/fork");

        cluster.run("import", outputDirectory);

        assertThat(cluster.getPoolId("a/fork")).isEqualTo(cluster.getPoolId("b/app"));
    }

    @Test
    void readTokenRetiresDeletedRepositoryButNothingOutsideItsScope() throws Exception {
        createSource("a/deleted", Map.of());
        createSource("b/unreadable", Map.of());
        cluster.run("import", sourceDirectory);
        cluster.run("export", outputDirectory);
        cluster.deleteRepository("a/deleted");
        Path tokenFile =
                Files.writeString(directory.resolve("token"), InMemoryCluster.createToken(Permission.READ, "a/*"));

        InMemoryCluster.executeOffline(
                        "export",
                        outputDirectory,
                        "--url",
                        cluster.getFrontend().getEndpoint().url(),
                        "--token-file",
                        tokenFile)
                .expectSuccess();
        otherCluster.run("import", outputDirectory);

        assertThat(otherCluster.listNames()).containsExactly("b/unreadable");
    }

    @Test
    void followsSwappedNames() throws Exception {
        createSource("a/first", Map.of(MAIN, history.get(0)));
        createSource("a/second", Map.of(MAIN, history.get(1)));
        cluster.run("import", sourceDirectory);
        cluster.run("export", outputDirectory);
        Files.createFile(outputDirectory.resolve("a/first.git/marker"));
        cluster.updateRepository("a/first", Map.of("name", "a/third"));
        cluster.updateRepository("a/second", Map.of("name", "a/first"));
        cluster.updateRepository("a/third", Map.of("name", "a/second"));

        cluster.run("export", outputDirectory);

        assertThat(outputDirectory.resolve("a/second.git/marker")).exists();
        assertThat(outputDirectory.resolve("a/first.git/packed-refs"))
                .content()
                .contains(history.get(1).getId());
    }

    @Test
    void keepsCopyIfNameIsReusedDuringTheExport() throws Exception {
        GitClient source = createSource("a/app", Map.of(MAIN, history.get(0)));
        cluster.run("import", sourceDirectory);
        cluster.run("export", outputDirectory);
        source.setRef(MAIN, history.get(1));
        cluster.run("import", "--update", sourceDirectory);
        cluster.runBefore("getPoolStatistics", () -> {
            cluster.deleteRepository("a/app");
            cluster.getApi().createRepository(new RepositoryName("a/app"), null, ObjectFormat.CREATION_FIELDS);
        });

        assertThat(cluster.run("export", outputDirectory)).contains("a/app: skipped");

        assertThat(openRetiredCopy("a/app").run("rev-parse", "main"))
                .isEqualTo(history.get(0).getId());
    }

    @Test
    void retiresCopyOfDeletedRepositoryWhoseNameIsReusedAfterTheListing() throws Exception {
        createSource("a/app", Map.of(MAIN, history.get(0)));
        cluster.run("import", sourceDirectory);
        cluster.run("export", outputDirectory);
        cluster.deleteRepository("a/app");

        try (LoadBalancer proxy = LoadBalancer.intercept(cluster.getFrontend(), exchange -> {
            String target = exchange.getRequestURI().toString();
            if (target.contains("/a/app/-/ref-log")) {
                cluster.getApi().createRepository(new RepositoryName("a/app"), null, ObjectFormat.CREATION_FIELDS);
            }
            return target;
        })) {
            cluster.executeThrough(proxy, "export", outputDirectory).expectSuccess();
        }

        assertThat(cluster.listNames()).containsExactly("a/app");
        assertThat(outputDirectory.resolve("a/app.git")).doesNotExist();
        assertThat(openRetiredCopy("a/app").run("rev-parse", "main"))
                .isEqualTo(history.get(0).getId());
    }

    @Test
    void followsForcePushDuringTheExport() throws Exception {
        GitClient source = createSource("a/app", Map.of(MAIN, history.get(0)));
        cluster.run("import", sourceDirectory);
        cluster.updateRepository("a/app", Map.of("allow_force_push", true));
        source.setRef(MAIN, createCommit(createBlob("rewritten")));
        // The export reads the repository a second time between its ref listing and its fetch.
        cluster.runBefore(
                "getPoolStatistics",
                () -> cluster.runBefore("getPoolStatistics", () -> {
                    source.run("push", cluster.getGitUrl("a/app"), "+main");
                    cluster.getFrontend().runMaintenance(new RepositoryName("a/app"), MaintenanceTask.GC);
                }));

        cluster.run("export", outputDirectory);

        source.assertMirroredBy(outputDirectory.resolve("a/app.git").toString());
    }

    @Test
    void exportRefusesTokenThatCannotSeeHiddenRefs() throws Exception {
        RepositoryName name = new RepositoryName("hidden/project");
        cluster.getApi().createRepository(name, null, ObjectFormat.CREATION_FIELDS);
        cluster.getApi().updateRepository(name, Map.of("hidden_ref_prefixes", List.of("refs/pull/")));
        Path tokenFile = Files.writeString(
                directory.resolve("token"), InMemoryCluster.createToken(Permission.READ, name.value()));

        Execution export = InMemoryCluster.executeOffline(
                "export",
                "--url",
                cluster.getFrontend().getEndpoint().url(),
                "--token-file",
                tokenFile,
                outputDirectory);

        assertThat(export.expectFailure()).contains("1 of 1 repositories failed");
        assertThat(export.output()).contains("needs admin permission");
    }

    @Test
    void importRefusesExportThatNeverCompleted() throws Exception {
        createSource("partial/project", Map.of("refs/heads/topic", history.get(0)));
        cluster.run("import", sourceDirectory);
        Files.createFile(Files.createDirectories(outputDirectory.resolve("partial/project.git/objects"))
                .resolve("pack"));
        cluster.execute("export", "--prefix=partial/", outputDirectory).expectFailure();
        cluster.getApi().deleteRepository(new RepositoryName("partial/project"));

        assertThat(cluster.execute("import", outputDirectory).output()).contains("never completed");
        assertThat(cluster.getApi().listRepositories("partial/")).isEmpty();
    }

    @Test
    void failedTransferPrunesNoRefFromTheBackup() throws Exception {
        GitClient source = createSource("prune/project", Map.of("refs/heads/old", history.get(0)));
        cluster.run("import", sourceDirectory);
        cluster.run("export", "--prefix=prune/", outputDirectory);
        GitClient backup = new GitClient(outputDirectory.resolve("prune/project.git"), Protocol.V2, Map.of());
        List<String> exportedRefs = source.listRefs();
        // The server accepts a tag without a tagger. These settings make the transfer of one fail.
        backup.run("config", "fetch.fsckObjects", "true");
        backup.run("config", "fetch.fsck.missingTaggerEntry", "error");
        source.setRef("refs/tags/v1", createTag("v1", history.get(1), ""));
        source.run("push", cluster.getGitUrl("prune/project"), "v1", ":old");

        cluster.execute("export", "--prefix=prune/", outputDirectory).expectFailure();

        assertThat(backup.listRefs()).isEqualTo(exportedRefs);
    }

    @Test
    void exportUpdatesOnlyItsOwnRepositories() throws Exception {
        GitClient source = createSource(
                "update/project", Map.of("refs/heads/main", history.get(1), "refs/heads/old", history.get(0)));
        cluster.run("import", sourceDirectory);
        cluster.run("export", "--prefix=update/", outputDirectory);
        source.run("update-ref", "-d", "refs/heads/old");
        source.setRef("refs/heads/main", history.get(4));
        source.run("push", "--mirror", cluster.getGitUrl("update/project"));

        cluster.run("export", "--prefix=update/", outputDirectory);

        assertThat(source.listRemoteRefs(
                        outputDirectory.resolve("update/project.git").toString()))
                .isEqualTo(source.listRefs());
        assertThat(cluster.execute("export", "--prefix=update/", sourceDirectory)
                        .output())
                .contains("left unchanged");
    }

    @Test
    void followsRepositoryThatTakesTheNameOfAnExportedOneDuringTheExport() throws Exception {
        GitClient first = createSource("a/first", Map.of(MAIN, history.get(0)));
        GitClient second = createSource("a/second", Map.of(MAIN, history.get(1)));
        cluster.run("import", sourceDirectory);
        cluster.updateRepository("a/first", Map.of("name", "a/initial"));
        cluster.getApi().createRepository(new RepositoryName("a/first"), null, ObjectFormat.CREATION_FIELDS);
        cluster.run("export", outputDirectory);
        // The next export therefore moves two copies away from this name.
        cluster.deleteRepository("a/first");
        cluster.updateRepository("a/initial", Map.of("name", "a/first"));

        try (LoadBalancer proxy = LoadBalancer.intercept(cluster.getFrontend(), exchange -> {
            String target = exchange.getRequestURI().toString();
            if (target.endsWith("/a/second") && cluster.listNames().contains("a/second")) {
                cluster.updateRepository("a/first", Map.of("name", "a/third"));
                cluster.updateRepository("a/second", Map.of("name", "a/first"));
            }
            return target;
        })) {
            cluster.executeThrough(proxy, "export", "--jobs=1", outputDirectory).expectSuccess();
        }

        first.assertMirroredBy(outputDirectory.resolve("a/third.git").toString());
        second.assertMirroredBy(outputDirectory.resolve("a/first.git").toString());
        assertThat(outputDirectory.resolve("a/second.git")).doesNotExist();
    }

    @Test
    void takesNoRefsOfPublicRepositoryThatBrieflyHasTheName() throws Exception {
        GitClient source = createSource("a/app", Map.of(MAIN, history.get(0)));
        cluster.run("import", sourceDirectory);
        AtomicBoolean isReplaced = new AtomicBoolean();

        try (LoadBalancer proxy = LoadBalancer.intercept(cluster.getFrontend(), exchange -> {
            String target = exchange.getRequestURI().toString();
            if (target.endsWith("/git-upload-pack") && !isReplaced.getAndSet(true)) {
                cluster.updateRepository("a/app", Map.of("name", "a/renamed"));
                cluster.getApi().createRepository(new RepositoryName("a/app"), null, Map.of("public", true));
            } else if (cluster.listNames().contains("a/renamed")) {
                cluster.deleteRepository("a/app");
                cluster.updateRepository("a/renamed", Map.of("name", "a/app"));
            }
            return target;
        })) {
            cluster.executeThrough(proxy, "export", outputDirectory).expectSuccess();
        }

        assertThat(isReplaced).isTrue();
        source.assertMirroredBy(outputDirectory.resolve("a/app.git").toString());
    }

    @Test
    void groupWithSubgroupsObjectsAndRefsIsNoRepository() throws Exception {
        createSource("a/app", Map.of(MAIN, history.get(0)));
        cluster.run("import", sourceDirectory);
        cluster.getApi().createRepository(new RepositoryName("a/objects/app"), null, ObjectFormat.CREATION_FIELDS);
        cluster.getApi().createRepository(new RepositoryName("a/refs/app"), null, ObjectFormat.CREATION_FIELDS);
        cluster.run("export", outputDirectory);
        cluster.deleteRepository("a/app");
        cluster.getApi().createRepository(new RepositoryName("a/app"), null, ObjectFormat.CREATION_FIELDS);

        cluster.run("export", outputDirectory);

        assertThat(openRetiredCopy("a/app").run("rev-parse", "main"))
                .isEqualTo(history.get(0).getId());
        otherCluster.run("import", outputDirectory);
        assertThat(otherCluster.listNames()).isEqualTo(cluster.listNames());
    }

    @Test
    void restoreOfOlderBackupLeavesRetiredCopyUnchanged() throws Exception {
        Path backupDirectory = directory.resolve("backup");
        GitClient source = createSource("a/app", Map.of(MAIN, history.get(0)));
        cluster.run("import", sourceDirectory);
        cluster.run("backup", "create", backupDirectory);
        source.setRef(MAIN, history.get(1));
        source.run("push", cluster.getGitUrl("a/app"), "main");
        cluster.run("export", outputDirectory);
        cluster.deleteRepository("a/app");
        cluster.run("export", outputDirectory);
        cluster.run("backup", "restore", backupDirectory, "a/app");

        cluster.run("export", outputDirectory);

        source.assertMirroredBy(openRetiredCopy("a/app").directory().toString());
    }

    /** Release 0.1.0 wrote no ID, and loose refs. */
    private void convertToFirstRelease(String name) throws IOException {
        File file = outputDirectory.resolve(name + ".git", "packtable.json").toFile();
        ObjectNode metadata = Json.MAPPER.readValue(file, ObjectNode.class);
        metadata.withObjectProperty("repository").remove("id");
        Json.MAPPER.writeValue(file, metadata);
        Files.delete(outputDirectory.resolve(name + ".git", "packed-refs"));
        Files.writeString(
                outputDirectory.resolve(name + ".git", MAIN), history.get(1).getId() + "\n");
    }

    private GitClient openRetiredCopy(String name) throws IOException {
        try (Stream<Path> runs = Files.list(outputDirectory.resolve("@retired"))) {
            return new GitClient(runs.findFirst().orElseThrow().resolve(name + ".git"), Protocol.V2, Map.of());
        }
    }
}
