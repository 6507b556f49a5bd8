package dev.packtable.system;

import static dev.packtable.system.GitObjects.createBlob;
import static dev.packtable.system.GitObjects.createCommit;
import static dev.packtable.system.GitObjects.createRawCommit;
import static dev.packtable.system.GitObjects.createRawTree;
import static dev.packtable.system.GitObjects.createTree;
import static dev.packtable.system.GitObjects.formatIdentity;
import static dev.packtable.system.GitObjects.formatTreeEntry;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.RepositoryName;
import dev.packtable.table.UnavailableException;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Migration from a forge: its layouts, its failures, and catching up with it. */
@Tag("both-formats")
class ImportTest extends TransferTestBase {
    @Test
    void publishesNoRepositoryThatCannotBeReadBack() throws Exception {
        GitClient upstream = createSource("a/app", Map.of(MAIN, history.get(1)));
        createFork("b/app", upstream, Map.of(MAIN, history.get(3)));

        for (String name : new String[] {"a/app", "b/app"}) {
            cluster.runBefore("planPack", () -> {
                throw new IllegalStateException("injected failure of a fetch");
            });
            cluster.execute("import", sourceDirectory, "--only", name).expectFailure();
            assertThat(cluster.listNames()).doesNotContain(name);
            assertThat(cluster.run("import", sourceDirectory, "--only", name)).contains(name + ": imported");
        }
        assertThat(cluster.listNames()).containsExactly("a/app", "b/app");
    }

    @Test
    void resumesAfterFailureAndNeverOverwrites() throws Exception {
        RawObject blob = createBlob("content");
        GitClient good = createSource("good", Map.of("refs/heads/main", history.get(1)));
        GitClient bad = createSource("bad", Map.of("refs/heads/main", createCommit(createTree(Map.of(".git", blob)))));
        Object[] command = {"import", "--owner=resume", sourceDirectory};

        assertThat(cluster.execute(command).expectFailure()).contains("1 of 2 repositories failed");
        assertThat(cluster.getApi().listRepositories("resume/")).containsExactly(new RepositoryName("resume/good"));

        bad.setRef("refs/heads/main", createCommit(blob));
        Path brokenRef = Files.createFile(bad.directory().resolve("refs/heads/truncated"));
        assertThat(cluster.execute(command).output()).contains("resume/bad: failed", "refs/heads/truncated");
        Files.delete(brokenRef);
        Path movedHead = Files.move(bad.directory().resolve("HEAD"), directory.resolve("HEAD"));
        assertThat(cluster.execute(command).output()).contains("resume/bad: failed");
        Files.move(movedHead, bad.directory().resolve("HEAD"));
        assertThat(cluster.run(command)).contains("resume/good: already imported", "resume/bad: imported");
        assertThat(cluster.getApi().listRepositories("_import/")).isEmpty();

        List<String> importedRefs = good.listRefs();
        good.setRef("refs/heads/main", history.get(0));
        assertThat(cluster.execute(command).output()).contains("resume/good: failed: it already exists");
        assertThat(good.listRemoteRefs(cluster.getGitUrl("resume/good"))).isEqualTo(importedRefs);
    }

    @Test
    void restoresForkBesideChangedUpstreamWithoutLoggingItsRefs() throws Exception {
        GitClient upstream = createSource(
                "restore/a", Map.of("refs/heads/main", history.get(1), "refs/heads/secret", history.get(2)));
        GitClient fork =
                createSource("restore/b", Map.of("refs/heads/main", history.get(0), "refs/stash", history.get(1)));
        Files.writeString(fork.directory().resolve("objects/info/alternates"), "../../a.git/objects\n");
        cluster.run("import", sourceDirectory);
        cluster.getApi().deleteRepository(new RepositoryName("restore/b"));
        upstream.run("push", cluster.getGitUrl("restore/a"), "secret:main");

        assertThat(cluster.execute("import", sourceDirectory).output())
                .contains("restore/b: imported 1 refs into the pool of restore/a, but not refs/stash");

        String log = cluster.getFrontend()
                .send(
                        cluster.getFrontend().createRequest("/api/v1/repositories/restore/b/-/ref-log"),
                        BodyHandlers.ofString())
                .body();
        assertThat(log)
                .contains("entries")
                .doesNotContain("secret", history.get(2).getId());
    }

    @Test
    void backsOffWhenOverloaded() throws Exception {
        GitClient source = createSource("a/app", Map.of(MAIN, history.get(1)));
        cluster.runBefore("push", () -> {
            throw new UnavailableException("too many push requests");
        });

        Execution result = cluster.execute("import", sourceDirectory);

        result.expectSuccess();
        assertThat(result.errorOutput()).contains("retrying in");
        assertThat(cluster.listNames()).containsExactly("a/app");
        source.assertMirroredBy(cluster.getGitUrl("a/app"));
    }

    @Test
    void unreadableRefDirectoryDeletesNoBranch() throws Exception {
        GitClient source = createSource("a/app", Map.of(MAIN, history.get(1)));
        source.run("update-ref", "refs/heads/team/topic", history.get(0).getId());
        cluster.run("import", sourceDirectory);
        Path refDirectory = source.directory().resolve("refs/heads/team");
        Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(refDirectory);
        Files.setPosixFilePermissions(refDirectory, Set.of());
        ProcessBuilder update =
                Packtable.createProcess(cluster.addEndpointOptions("import", sourceDirectory, "--update"));
        if (Files.isReadable(refDirectory)) {
            update.command().addAll(0, List.of("setpriv", "--bounding-set=-dac_override,-dac_read_search"));
        }

        Execution execution = Execution.run(update, new byte[0]);

        Files.setPosixFilePermissions(refDirectory, permissions);
        assertThat(cluster.listRefs("a/app")).containsKey("refs/heads/team/topic");
        execution.expectFailure();
        assertThat(execution.output()).contains("a/app: failed", refDirectory.toString());
    }

    @Test
    void brokenFirstMemberAndInvalidNameFailAlone() throws Exception {
        GitClient pool = createSource("@pools/4f/pool", Map.of(MAIN, history.get(1)));
        Files.createFile(createFork("a/broken", pool, Map.of()).directory().resolve("refs/heads/truncated"));
        createFork("b/app", pool, Map.of(MAIN, history.get(2)));
        createFork("c/app", pool, Map.of(MAIN, history.get(3)));
        createSource("@hashed/6b/86/x", Map.of());

        assertThat(cluster.execute("import", sourceDirectory).expectFailure()).contains("2 of 4 repositories failed");

        assertThat(cluster.listNames()).containsExactly("b/app", "c/app");
        assertThat(cluster.getPoolId("c/app")).isEqualTo(cluster.getPoolId("b/app"));
    }

    @Test
    void importsHashedLayoutOneRepositoryAtATime() throws Exception {
        GitClient pool = createSource("@pools/4f/pool", Map.of(MAIN, history.get(1)));
        GitClient app = createFork(
                "@hashed/6b/86/x",
                pool,
                Map.of(MAIN, history.get(2), "refs/keep-around/1", history.get(4), "refs/meta/config", history.get(0)));
        GitClient fork = createFork("@hashed/d4/73/y", pool, Map.of(MAIN, history.get(3)));
        for (String rule : new String[] {"refs/keep-around", "refs/tmp/", "^refs/meta/config", "!refs/tmp"}) {
            app.run("config", "--add", "transfer.hideRefs", rule);
        }
        app.run("config", "receive.hideRefs", "refs/merge-requests");
        Path manifest = Files.writeString(directory.resolve("manifest"), """
                \uFEFF{"path": "@hashed/6b/86/x.git", "name": "group/team/app"}\r
                \r
                {"path": "@hashed/d4/73/y.git", "name": "user/app"}\r
                """);

        cluster.run("import", sourceDirectory, "--manifest", manifest, "--only=user/app");
        assertThat(cluster.listNames()).containsExactly("user/app");
        cluster.run("import", sourceDirectory, "--manifest", manifest);

        app.assertMirroredBy(cluster.getGitUrl("group/team/app"));
        fork.assertMirroredBy(cluster.getGitUrl("user/app"));
        assertThat(cluster.getPoolId("user/app")).isEqualTo(cluster.getPoolId("group/team/app"));
        assertThat(cluster.getRepository("group/team/app").get("hidden_ref_prefixes"))
                .hasToString("[\"refs/keep-around/\",\"refs/meta/config\"]");
        assertThat(cluster.getRepository("group/team/app").get("protected_ref_prefixes"))
                .hasToString("[\"refs/merge-requests/\"]");
    }

    @Test
    void importAndRestoreTakeOldDefectsThatPushesCannotAdd() throws Exception {
        RawObject blob = createBlob("content");
        RawObject tree =
                createRawTree(formatTreeEntry("100644", "b", blob) + formatTreeEntry("100644", "a", blob), blob);
        RawObject commit = createRawCommit(
                tree, List.of(), "author %1$s\nauthor %1$s\ncommitter %1$s\n\nOld\n".formatted(formatIdentity(1)));
        GitClient source = createSource("a/app", Map.of(MAIN, commit));

        assertThat(cluster.run("import", sourceDirectory))
                .contains("a/app: warning: commit " + commit.getId(), "a/app: warning: tree " + tree.getId());
        cluster.run("backup", "create", outputDirectory);
        otherCluster.run("backup", "restore", outputDirectory);

        source.assertMirroredBy(otherCluster.getGitUrl("a/app"));
        assertThat(source.execute(
                                "push",
                                cluster.getGitUrl(
                                        cluster.getFrontend().createRepository().value()),
                                "main")
                        .expectFailure())
                .contains("fsck");
    }

    @Test
    void refusesMalformedManifestWithItsLine() throws Exception {
        createSource("x", Map.of());
        for (String line : new String[] {
            "{\"path\": \"y.git\"}", "y.git a/y", "null", "{\"path\": \"../y.git\", \"name\": \"a/y\"}"
        }) {
            Path manifest = Files.writeString(
                    directory.resolve("manifest"), "{\"path\": \"x.git\", \"name\": \"a/x\"}\n" + line);

            assertThat(cluster.execute("import", sourceDirectory, "--manifest", manifest)
                            .expectFailure())
                    .contains(manifest + ":2: ");
        }
        assertThat(cluster.listNames()).isEmpty();
    }

    @Test
    void updateFollowsTheSourceUntilTheCutOver() throws Exception {
        GitClient source = createSource(
                "a/app",
                Map.of(MAIN, history.get(2), "refs/heads/topic", history.get(3), "refs/tags/v1", history.get(1)));
        cluster.run("import", "--update", sourceDirectory);
        source.run("update-ref", "-d", MAIN);
        source.setRefs(Map.of(
                MAIN + "/new",
                history.get(4),
                "refs/heads/topic",
                createCommit(createBlob("rebased"), history.get(1)),
                "refs/tags/v1",
                history.get(0)));
        source.run("symbolic-ref", "HEAD", "refs/heads/topic");

        assertThat(cluster.run("import", "--update", sourceDirectory)).contains("a/app: updated to 3 refs");
        assertThat(cluster.run("import", "--update", sourceDirectory)).contains("a/app: already imported");

        source.assertMirroredBy(cluster.getGitUrl("a/app"));
        assertThat(cluster.getRepository("a/app").get("default_branch").asText())
                .isEqualTo("topic");
        assertThat(cluster.getRepository("a/app").get("allow_force_push").asBoolean())
                .isFalse();

        source.run("push", cluster.getGitUrl("a/app"), "topic:refs/heads/after-cut-over");
        assertThat(cluster.execute("import", "--update", sourceDirectory).output())
                .contains("has taken pushes other than imports");
        assertThat(cluster.listRefs("a/app")).containsKey("refs/heads/after-cut-over");
        cluster.run("import", "--overwrite", sourceDirectory);
        source.assertMirroredBy(cluster.getGitUrl("a/app"));
    }
}
