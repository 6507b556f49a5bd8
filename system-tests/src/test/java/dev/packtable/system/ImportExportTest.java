package dev.packtable.system;

import static dev.packtable.system.GitObjects.createBlob;
import static dev.packtable.system.GitObjects.createChain;
import static dev.packtable.system.GitObjects.createCommit;
import static dev.packtable.system.GitObjects.createTag;
import static dev.packtable.system.GitObjects.createTree;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code packtable import} and {@code packtable export}. */
class ImportExportTest {
    private final List<RawObject> history = createChain("main", 5);

    @TempDir
    Path directory;

    private TestCluster cluster;
    private Frontend frontend;

    @BeforeEach
    void connectToCluster() throws IOException {
        cluster = TestCluster.getShared();
        frontend = cluster.getFrontend(1);
    }

    @Test
    void roundTripKeepsRefsObjectsSettingsAndPools() throws Exception {
        GitClient upstream = createSource(
                "trip/upstream",
                Map.of(
                        "refs/heads/main",
                        history.getLast(),
                        "refs/tags/v1",
                        createTag("v1", history.get(3)),
                        "refs/pull/1/head",
                        createCommit(createBlob("proposal"), history.get(1))));
        GitClient fork = createSource("trip/fork", Map.of());
        Files.writeString(fork.directory().resolve("objects/info/alternates"), "../../upstream.git/objects\n");
        fork.run("update-ref", "refs/heads/main/old", history.get(2).getId());
        fork.setRefs(Map.of(
                "refs/heads/trunk",
                createCommit(createBlob("diverged"), history.get(0)),
                "refs/tags/v1",
                history.get(0)));
        fork.run("symbolic-ref", "HEAD", "refs/heads/trunk");
        Map<String, GitClient> sources = Map.of(
                "trip/upstream", upstream, "trip/fork", fork, "trip/empty", createSource("trip/empty", Map.of()));

        assertThat(cluster.run("import", directory.resolve("sources")))
                .contains("[3/3] trip/fork: imported 3 refs into the pool of trip/upstream");
        frontend.getApi()
                .updateRepository(
                        new RepositoryName("trip/upstream"),
                        Map.of("public", true, "hidden_ref_prefixes", List.of("refs/pull/")));
        cluster.run("export", "--prefix=trip/", directory.resolve("backup"));

        for (Map.Entry<String, GitClient> source : sources.entrySet()) {
            GitClient backup =
                    new GitClient(directory.resolve("backup", source.getKey() + ".git"), Protocol.V2, Map.of());
            backup.run("fsck", "--strict");
            assertThat(backup.listRefs()).isEqualTo(source.getValue().listRefs());
            assertThat(backup.listStoredObjects()).isEqualTo(source.getValue().listReachableObjects());
            assertThat(backup.run("symbolic-ref", "HEAD"))
                    .isEqualTo(source.getValue().run("symbolic-ref", "HEAD"));
            frontend.getApi().deleteRepository(new RepositoryName(source.getKey()));
        }

        cluster.run("import", directory.resolve("backup"));

        fork.assertMirroredBy(frontend.getGitUrl(new RepositoryName("trip/fork")));
        assertThat(getField("trip/fork", "/pool/id"))
                .isEqualTo(getField("trip/upstream", "/pool/id"))
                .isNotEqualTo(getField("trip/empty", "/pool/id"));
        assertThat(getField("trip/upstream", "/public")).isEqualTo("true");
        assertThat(getField("trip/upstream", "/hidden_ref_prefixes/0")).isEqualTo("refs/pull/");
        assertThat(getField("trip/fork", "/public")).isEqualTo("false");
        assertThat(getField("trip/fork", "/allow_force_push")).isEqualTo("false");
        assertThat(getField("trip/fork", "/default_branch")).isEqualTo("trunk");
        // git sends no credentials to a public repository, so it would get no hidden refs.
        frontend.getApi().updateRepository(new RepositoryName("trip/upstream"), Map.of("public", false));
        upstream.assertMirroredBy(frontend.getGitUrl(new RepositoryName("trip/upstream")));
    }

    @Test
    void resumesAfterFailureAndNeverOverwrites() throws Exception {
        RawObject blob = createBlob("content");
        GitClient good = createSource("good", Map.of("refs/heads/main", history.get(1)));
        GitClient bad = createSource("bad", Map.of("refs/heads/main", createCommit(createTree(Map.of(".git", blob)))));
        Object[] command = {"import", "--owner=resume", directory.resolve("sources")};

        assertThat(cluster.execute(command).expectFailure()).contains("1 of 2 repositories failed");
        assertThat(frontend.getApi().listRepositories("resume/")).containsExactly(new RepositoryName("resume/good"));

        bad.setRef("refs/heads/main", createCommit(blob));
        Path brokenRef = Files.createFile(bad.directory().resolve("refs/heads/truncated"));
        assertThat(cluster.execute(command).output()).contains("resume/bad: failed", "refs/heads/truncated");
        Files.delete(brokenRef);
        Path movedHead = Files.move(bad.directory().resolve("HEAD"), directory.resolve("HEAD"));
        assertThat(cluster.execute(command).output()).contains("resume/bad: failed");
        Files.move(movedHead, bad.directory().resolve("HEAD"));
        assertThat(cluster.run(command)).contains("resume/good: already imported", "resume/bad: imported");
        assertThat(frontend.getApi().listRepositories("_import/")).isEmpty();

        List<String> importedRefs = good.listRefs();
        good.setRef("refs/heads/main", history.get(0));
        assertThat(cluster.execute(command).output()).contains("resume/good: failed: it already exists");
        assertThat(good.listRemoteRefs(frontend.getGitUrl(new RepositoryName("resume/good"))))
                .isEqualTo(importedRefs);
    }

    @Test
    void restoresForkBesideChangedUpstreamWithoutLoggingItsRefs() throws Exception {
        GitClient upstream = createSource(
                "restore/a", Map.of("refs/heads/main", history.get(1), "refs/heads/secret", history.get(2)));
        GitClient fork =
                createSource("restore/b", Map.of("refs/heads/main", history.get(0), "refs/stash", history.get(1)));
        Files.writeString(fork.directory().resolve("objects/info/alternates"), "../../a.git/objects\n");
        cluster.run("import", directory.resolve("sources"));
        frontend.getApi().deleteRepository(new RepositoryName("restore/b"));
        upstream.run("push", frontend.getGitUrl(new RepositoryName("restore/a")), "secret:main");

        assertThat(cluster.execute("import", directory.resolve("sources")).output())
                .contains("restore/b: imported 1 refs into the pool of restore/a, but not refs/stash");

        String log = frontend.send(
                        frontend.createRequest("/api/v1/repositories/restore/b/-/ref-log"), BodyHandlers.ofString())
                .body();
        assertThat(log)
                .contains("entries")
                .doesNotContain("secret", history.get(2).getId());
    }

    @Test
    void exportRefusesTokenThatCannotSeeHiddenRefs() throws Exception {
        RepositoryName name = new RepositoryName("hidden/project");
        frontend.getApi().createRepository(name, null);
        frontend.getApi().updateRepository(name, Map.of("hidden_ref_prefixes", List.of("refs/pull/")));
        Path tokenFile = Files.writeString(
                directory.resolve("token"), cluster.run("token", "create", "--subject=backup", "--repository", name));

        Execution export = Packtable.execute(
                "export",
                "--url",
                frontend.getEndpoint().url(),
                "--token-file",
                tokenFile,
                directory.resolve("backup"));

        assertThat(export.expectFailure()).contains("1 of 1 repositories failed");
        assertThat(export.output()).contains("needs admin permission");
    }

    @Test
    void importRefusesExportThatNeverCompleted() throws Exception {
        createSource("partial/project", Map.of("refs/heads/topic", history.get(0)));
        cluster.run("import", directory.resolve("sources"));
        Path backup = directory.resolve("backup");
        Files.createFile(Files.createDirectories(backup.resolve("partial/project.git/refs/heads"))
                .resolve("topic.lock"));
        cluster.execute("export", "--prefix=partial/", backup).expectFailure();
        frontend.getApi().deleteRepository(new RepositoryName("partial/project"));

        assertThat(cluster.execute("import", backup).output()).contains("never completed");
        assertThat(frontend.getApi().listRepositories("partial/")).isEmpty();
    }

    @Test
    void failedTransferPrunesNoRefFromTheBackup() throws Exception {
        GitClient source = createSource("prune/project", Map.of("refs/heads/old", history.get(0)));
        cluster.run("import", directory.resolve("sources"));
        cluster.run("export", "--prefix=prune/", directory.resolve("backup"));
        GitClient backup = new GitClient(directory.resolve("backup/prune/project.git"), Protocol.V2, Map.of());
        List<String> exportedRefs = source.listRefs();
        // The server accepts a tag without a tagger. These settings make the transfer of one fail.
        backup.run("config", "fetch.fsckObjects", "true");
        backup.run("config", "fetch.fsck.missingTaggerEntry", "error");
        source.setRef("refs/tags/v1", createTag("v1", history.get(1), ""));
        source.run("push", frontend.getGitUrl(new RepositoryName("prune/project")), "v1", ":old");

        cluster.execute("export", "--prefix=prune/", directory.resolve("backup"))
                .expectFailure();

        assertThat(backup.listRefs()).isEqualTo(exportedRefs);
    }

    @Test
    void exportUpdatesOnlyItsOwnRepositories() throws Exception {
        GitClient source = createSource(
                "update/project", Map.of("refs/heads/main", history.get(1), "refs/heads/old", history.get(0)));
        cluster.run("import", directory.resolve("sources"));
        cluster.run("export", "--prefix=update/", directory.resolve("backup"));
        source.run("update-ref", "-d", "refs/heads/old");
        source.setRef("refs/heads/main", history.get(4));
        source.run("push", "--mirror", frontend.getGitUrl(new RepositoryName("update/project")));

        cluster.run("export", "--prefix=update/", directory.resolve("backup"));

        assertThat(source.listRemoteRefs(
                        directory.resolve("backup/update/project.git").toString()))
                .isEqualTo(source.listRefs());
        assertThat(cluster.execute("export", "--prefix=update/", directory.resolve("sources"))
                        .output())
                .contains("left unchanged");
    }

    private GitClient createSource(String name, Map<String, RawObject> refs) throws IOException {
        GitClient source = GitClient.initBare(directory.resolve("sources", name + ".git"), Protocol.V2);
        source.setRefs(refs);
        return source;
    }

    private String getField(String name, String pointer) throws Exception {
        return frontend.getApi()
                .getRepository(new RepositoryName(name))
                .requiredAt(pointer)
                .asText();
    }
}
