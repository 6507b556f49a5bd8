package dev.packtable.system;

import static dev.packtable.system.GitObjects.createBlob;
import static dev.packtable.system.GitObjects.createCommit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.packtable.cli.Main;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.PendingPush;
import dev.packtable.store.PushPolicy;
import dev.packtable.store.PushRequest;
import dev.packtable.store.RepositoryName;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code import --update} changes only what an import from the same source wrote. */
class ProvenanceTest extends TransferTestBase {
    private GitClient source;

    @BeforeEach
    void importSource() throws Exception {
        source = createSource("a/app", Map.of(MAIN, history.get(1), "refs/heads/next", history.get(2)));
        source.run("config", "receive.hideRefs", "refs/review");
        cluster.run("import", sourceDirectory);
    }

    @Test
    void refusesUnrelatedPublicForkUnlessAdoptedAsPrivate() throws Exception {
        cluster.getApi()
                .createRepository(new RepositoryName("b/secret"), new RepositoryName("a/app"), Map.of("public", true));
        GitClient secret = createSource("b/secret", Map.of(MAIN, createCommit(createBlob("secret"))));

        assertUpdateFails(cluster, "--adopt");
        cluster.execute("import", sourceDirectory, "--overwrite").expectFailure();
        source.assertMirroredBy(cluster.getGitUrl("b/secret"));

        cluster.run("import", sourceDirectory, "--adopt");
        assertThat(cluster.getRepository("b/secret").get("public").asBoolean()).isFalse();
        secret.setRef(MAIN, history.get(0));
        cluster.run("import", sourceDirectory, "--update");
        secret.assertMirroredBy(cluster.getGitUrl("b/secret"));
    }

    @Test
    void forkDoesNotJoinPoolOfUnrelatedRepositoryWithUpstreamsName() throws Exception {
        createFork("b/app", source, Map.of(MAIN, history.get(3)));
        otherCluster.getApi().createRepository(new RepositoryName("a/app"), null);

        otherCluster.run("import", sourceDirectory, "--only=b/app");

        assertThat(otherCluster.getPoolId("b/app")).isNotEqualTo(otherCluster.getPoolId("a/app"));
    }

    @Test
    void refusesAnotherSourceOfTheSameName() throws Exception {
        sourceDirectory = directory.resolve("other-sources");
        createSource("a/app", Map.of(MAIN, history.get(4)));

        assertUpdateFails(cluster, "--adopt");

        source.assertMirroredBy(cluster.getGitUrl("a/app"));
    }

    @Test
    void backupKeepsProvenance() throws Exception {
        GitClient tool = createSource("c/tool", Map.of(MAIN, history.get(0)));
        createSource("d/deleted", Map.of(MAIN, history.get(0)));
        cluster.run("import", sourceDirectory);
        cluster.deleteRepository("d/deleted");
        source.run("push", cluster.getGitUrl("a/app"), "next:main");
        cluster.run("backup", "create", outputDirectory);
        otherCluster.run("backup", "restore", outputDirectory);
        tool.setRef(MAIN, history.get(1));
        createFork("e/tool", tool, Map.of(MAIN, history.get(2)));

        assertUpdateFails(otherCluster, "a/app: failed: it has taken pushes");

        assertThat(otherCluster.listRefs("a/app")).isEqualTo(cluster.listRefs("a/app"));
        assertThat(otherCluster.listNames()).doesNotContain("d/deleted");
        assertThat(otherCluster.getPoolId("e/tool")).isEqualTo(otherCluster.getPoolId("c/tool"));
        tool.assertMirroredBy(otherCluster.getGitUrl("c/tool"));
    }

    @Test
    void keepsPushWhateverTheRefLogSays() throws Exception {
        // The ref log's subject of this push starts with "import:".
        source.run("push", "-o", "packtable.import", cluster.getGitUrl("a/app"), "next:main");
        assertUpdateFails(cluster, "has taken pushes");
        cluster.getApi().clearRefLog(new RepositoryName("a/app"));
        assertUpdateFails(cluster, "has taken pushes");
        cluster.execute("import", sourceDirectory, "--adopt").expectFailure();

        assertThat(cluster.listRefs("a/app")).containsEntry(MAIN, history.get(2).getId());
    }

    @Test
    void followsRenameOnlyOnceTheManifestHasIt() throws Exception {
        cluster.updateRepository("a/app", Map.of("name", "a/renamed"));
        source.setRef(MAIN, history.get(3));

        assertUpdateFails(cluster, "renamed to a/renamed");
        cluster.run(
                "import",
                sourceDirectory,
                "--update",
                "--manifest",
                Files.writeString(directory.resolve("manifest"), "{\"path\": \"a/app.git\", \"name\": \"a/renamed\"}"));

        assertThat(cluster.listNames()).containsExactly("a/renamed");
        source.assertMirroredBy(cluster.getGitUrl("a/renamed"));
    }

    @Test
    void doesNotReviveDeletedRepository() throws Exception {
        cluster.deleteRepository("a/app");

        assertUpdateFails(cluster, "deleted after its import");

        assertThat(cluster.listNames()).isEmpty();
    }

    @Test
    void doesNotReviveRepositoryWhoseImportFailedAfterItsRename() throws Exception {
        createSource("b/new", Map.of(MAIN, history.get(0)));
        try (LoadBalancer proxy = LoadBalancer.intercept(cluster.getFrontend(), exchange -> {
            if (cluster.getApi().hasRepository(new RepositoryName("b/new"))) {
                exchange.sendResponseHeaders(400, -1);
                return null;
            }
            return exchange.getRequestURI().toString();
        })) {
            cluster.executeThrough(proxy, "import", sourceDirectory, "--only", "b/new")
                    .expectFailure();
        }
        cluster.deleteRepository("b/new");

        assertUpdateFails(cluster, "deleted after its import");

        assertThat(cluster.listNames()).containsExactly("a/app");
    }

    @ParameterizedTest
    @ValueSource(strings = {"PATCH", "PATCH|DELETE"})
    void updateResumesImportThatFailedAtItsRename(String refusedMethods) throws Exception {
        GitClient newSource = createSource("b/new", Map.of(MAIN, history.get(0)));
        try (LoadBalancer proxy = LoadBalancer.intercept(cluster.getFrontend(), exchange -> {
            if (exchange.getRequestMethod().matches(refusedMethods)) {
                exchange.sendResponseHeaders(400, -1);
                return null;
            }
            return exchange.getRequestURI().toString();
        })) {
            cluster.executeThrough(proxy, "import", sourceDirectory, "--only", "b/new")
                    .expectFailure();
        }
        cluster.runBefore("push", () -> {
            throw new IllegalStateException("injected failure of the second import");
        });
        assertUpdateFails(cluster, "b/new: failed");

        cluster.run("import", sourceDirectory, "--update");

        newSource.assertMirroredBy(cluster.getGitUrl("b/new"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"/git-upload-pack", "/repositories/a/app", "/git-receive-pack"})
    void leavesRepositoryThatTakesTheNameDuringTheUpdate(String pathSuffix) throws Exception {
        Map<String, String> expectedRefs = cluster.listRefs("a/app");
        source.setRef(MAIN, createCommit(createBlob("secret")));
        source.run("symbolic-ref", "HEAD", "refs/heads/next");

        try (LoadBalancer proxy = LoadBalancer.intercept(cluster.getFrontend(), exchange -> {
            String target = exchange.getRequestURI().toString();
            RepositoryName renamed = new RepositoryName("a/renamed");
            if (!exchange.getRequestMethod().equals("GET")
                    && target.endsWith(pathSuffix)
                    && !cluster.getApi().hasRepository(renamed)) {
                cluster.updateRepository("a/app", Map.of("name", renamed.value()));
                cluster.getApi()
                        .createRepository(
                                new RepositoryName("a/app"), renamed, Map.of("public", true, "default_branch", "main"));
            }
            return target;
        })) {
            cluster.executeThrough(proxy, "import", sourceDirectory, "--update").expectFailure();
        }

        assertThat(cluster.listNames()).containsExactly("a/app", "a/renamed");
        assertThat(cluster.listRefs("a/app")).isEqualTo(expectedRefs);
        assertThat(cluster.getRepository("a/app").get("default_branch").asText())
                .isEqualTo("main");
    }

    @Test
    void keepsSettingsThatChangedInTheCluster() throws Exception {
        cluster.updateRepository("a/app", Map.of("default_branch", "next", "protected_ref_prefixes", List.of()));
        var expected = cluster.getApi().describeRepositories("");
        source.setRefs(Map.of(MAIN, history.get(3), "refs/heads/third", history.get(4)));

        cluster.run("import", sourceDirectory, "--update");
        assertThat(cluster.getApi().describeRepositories("")).isEqualTo(expected);
        source.assertMirroredBy(cluster.getGitUrl("a/app"));

        source.run("symbolic-ref", "HEAD", "refs/heads/third");
        assertUpdateFails(cluster, "default branch has changed in both");
        cluster.run("import", sourceDirectory, "--overwrite");
        assertThat(cluster.getRepository("a/app").get("default_branch").asText())
                .isEqualTo("third");
    }

    @Test
    void resumesUpdateThatFailedBeforeOrAfterItsPush() throws Exception {
        for (String methodName : List.of("push", "planPack")) {
            source.setRef(MAIN, createCommit(createBlob(methodName)));
            cluster.runBefore(methodName, () -> {
                throw new IllegalStateException("injected failure of " + methodName);
            });
            assertUpdateFails(cluster, "a/app: failed");
            source.setRef(MAIN, history.get(4));

            cluster.run("import", sourceDirectory, "--update");

            assertThat(cluster.listRefs("a/app"))
                    .containsEntry(MAIN, history.get(4).getId());
        }
    }

    @Test
    void adoptsWhatClusterVersion2Imported() throws Exception {
        otherCluster.run("import", sourceDirectory);
        otherCluster.deleteTransferRecords();
        source.setRef(MAIN, history.get(3));
        assertUpdateFails(otherCluster, "--adopt");
        createFork("b/app", source, Map.of(MAIN, history.get(4)));

        otherCluster.run("import", sourceDirectory, "--adopt");

        source.assertMirroredBy(otherCluster.getGitUrl("a/app"));
        assertThat(otherCluster.getPoolId("b/app")).isEqualTo(otherCluster.getPoolId("a/app"));
    }

    /** The slow update has {@code refs/heads/temporary} in its source, which is deleted before the cut-over. */
    @ParameterizedTest
    @CsvSource({"POST .*/git-upload-pack, 3", "POST .*/import-.*, 3", "POST .*/import-.*, 1"})
    void slowUpdateDoesNotUndoLaterOne(String delayedRequest, int finalCommitIndex) throws Exception {
        source.setRef("refs/heads/temporary", history.get(0));
        AtomicBoolean isCutOver = new AtomicBoolean();

        try (LoadBalancer proxy = LoadBalancer.intercept(cluster.getFrontend(), exchange -> {
            String target = exchange.getRequestURI().toString();
            if ((exchange.getRequestMethod() + " " + target).matches(delayedRequest) && !isCutOver.get()) {
                source.setRef(MAIN, history.get(finalCommitIndex));
                source.run("update-ref", "-d", "refs/heads/temporary");
                isCutOver.set(runConcurrentUpdate());
            }
            return target;
        })) {
            cluster.executeThrough(proxy, "import", sourceDirectory, "--update").expectSuccess();
        }

        assertThat(isCutOver).isTrue();
        source.assertMirroredBy(cluster.getGitUrl("a/app"));
    }

    @Test
    void followsSourceThatDeletesItsDefaultBranch() throws Exception {
        source.run("update-ref", "-d", MAIN);

        cluster.run("import", sourceDirectory, "--update");

        assertThat(cluster.listRefs("a/app")).containsOnlyKeys("refs/heads/next");
        assertThat(cluster.getRepository("a/app").get("default_branch").asText())
                .isEqualTo("main");
    }

    @Test
    void replacesPlaceholderBranchOfKilledUpdate() throws Exception {
        cluster.updateRepository("a/app", Map.of("default_branch", "packtable-import-" + UUID.randomUUID()));

        cluster.run("import", sourceDirectory, "--update");

        assertThat(cluster.getRepository("a/app").get("default_branch").asText())
                .isEqualTo("main");
    }

    @Test
    void firstUpdateOfEmptyRepositoryKeepsDefaultBranch() throws Exception {
        GitClient empty = createSource("b/empty", Map.of());
        cluster.run("import", sourceDirectory);
        empty.setRef("refs/heads/topic", history.get(0));

        cluster.run("import", sourceDirectory, "--update");

        assertThat(cluster.getRepository("b/empty").get("default_branch").asText())
                .isEqualTo("main");
    }

    @Test
    void followsRepeatedRenamesAndReuseOfFormerName() throws Exception {
        List<String> names = List.of("a/app", "a/second", "a/app", "a/third");
        Path manifest = directory.resolve("manifest");
        for (int index = 1; index < names.size(); index++) {
            cluster.updateRepository(names.get(index - 1), Map.of("name", names.get(index)));
            source.setRef(MAIN, history.get(index + 1));
            Files.writeString(manifest, "{\"path\": \"a/app.git\", \"name\": \"" + names.get(index) + "\"}");
            cluster.run("import", sourceDirectory, "--update", "--manifest", manifest);
        }
        GitClient successor = createSource("b/new", Map.of(MAIN, history.get(0)));
        Files.writeString(manifest, "{\"path\": \"b/new.git\", \"name\": \"a/app\"}");

        cluster.run("import", sourceDirectory, "--update", "--manifest", manifest);

        source.assertMirroredBy(cluster.getGitUrl("a/third"));
        successor.assertMirroredBy(cluster.getGitUrl("a/app"));
    }

    @Test
    void latePushOfSlowUpdateChangesNoRef() throws Exception {
        source.setRef("refs/heads/temporary", history.get(0));

        try (LoadBalancer proxy = LoadBalancer.intercept(cluster.getFrontend(), exchange -> {
            String target = exchange.getRequestURI().toString();
            if (target.endsWith("/git-receive-pack")) {
                source.run("update-ref", "-d", "refs/heads/temporary");
                if (runConcurrentUpdate()) {
                    source.run("push", cluster.getGitUrl("a/app"), "next:main");
                }
            }
            return target;
        })) {
            cluster.executeThrough(proxy, "import", sourceDirectory, "--update");
        }

        assertThat(cluster.listRefs("a/app")).doesNotContainKey("refs/heads/temporary");
    }

    @Test
    void pushThatIsPausedBeforeItsCommitChangesNoRef() throws Exception {
        source.setRef("refs/heads/temporary", history.get(0));
        AtomicBoolean isCutOver = new AtomicBoolean();
        cluster.changeArguments("push", arguments -> {
            PushRequest request = (PushRequest) arguments[0];
            PushPolicy pausingPolicy = new PushPolicy() {
                @Override
                public Map<String, String> findRejections(PendingPush push) {
                    return Map.of();
                }

                @Override
                public void checkAccess() {
                    request.policy().checkAccess();
                    assertDoesNotThrow(() -> source.run("update-ref", "-d", "refs/heads/temporary"));
                    isCutOver.set(runConcurrentUpdate());
                }
            };
            arguments[0] = new PushRequest(
                    request.commands(), true, true, pausingPolicy, request.subject(), request.forcedRefNames(), true);
        });

        cluster.run("import", sourceDirectory, "--update");

        assertThat(isCutOver).isTrue();
        source.assertMirroredBy(cluster.getGitUrl("a/app"));
    }

    @Test
    void lateSettingsOfSlowUpdateAreNotApplied() throws Exception {
        source.run("symbolic-ref", "HEAD", "refs/heads/next");
        cluster.runBefore("updateSettings", () -> {
            source.run("symbolic-ref", "HEAD", MAIN);
            assertThat(runConcurrentUpdate()).isTrue();
        });

        cluster.run("import", sourceDirectory, "--update");

        assertThat(cluster.getRepository("a/app").get("default_branch").asText())
                .isEqualTo("main");
    }

    @Test
    void slowUpdateKeepsUsersPushOfTheSameCommit() throws Exception {
        source.setRef(MAIN, history.get(2));
        cluster.runBefore("planPack", () -> {
            source.setRef(MAIN, history.get(1));
            assertThat(runConcurrentUpdate()).isTrue();
            source.run("push", cluster.getGitUrl("a/app"), "next:main");
        });

        assertUpdateFails(cluster, "it has taken pushes other than imports");

        assertThat(cluster.listRefs("a/app")).containsEntry(MAIN, history.get(2).getId());
    }

    @ParameterizedTest
    @ValueSource(strings = {"--overwrite", "--adopt"})
    void failedReplacementDoesNotLetAnUpdateDiscardPushes(String option) throws Exception {
        source.run("push", cluster.getGitUrl("a/app"), "next:main");
        source.run("config", "--add", "receive.hideRefs", "refs/other");
        if (option.equals("--adopt")) {
            sourceDirectory = Files.move(sourceDirectory, directory.resolve("moved"));
        }
        for (String failingMethod : List.of("updateSettings", "push")) {
            cluster.runBefore(failingMethod, () -> {
                throw new InvalidRequestException("injected refusal");
            });
            cluster.execute("import", sourceDirectory, option).expectFailure();

            assertUpdateFails(cluster, option);

            assertThat(cluster.listRefs("a/app"))
                    .containsEntry(MAIN, history.get(2).getId());
        }
        cluster.run("import", sourceDirectory, option);
        assertThat(cluster.listRefs("a/app")).containsEntry(MAIN, history.get(1).getId());
    }

    @Test
    void revivesNoRepositoryThatWasRenamedAndThenDeleted() throws Exception {
        cluster.updateRepository("a/app", Map.of("name", "a/second"));
        cluster.deleteRepository("a/second");
        Path manifest =
                Files.writeString(directory.resolve("manifest"), "{\"path\": \"a/app.git\", \"name\": \"a/second\"}");

        Execution update = cluster.execute("import", sourceDirectory, "--update", "--manifest", manifest);

        assertThat(update.output()).contains("deleted after its import");
        assertThat(cluster.listNames()).isEmpty();
    }

    @Test
    void reuseOfANameKeepsTheRecordOfTheRenamedRepository() throws Exception {
        cluster.updateRepository("a/app", Map.of("name", "a/second"));
        createSource("b/new", Map.of(MAIN, history.get(0)));
        Path manifest =
                Files.writeString(directory.resolve("manifest"), "{\"path\": \"b/new.git\", \"name\": \"a/app\"}");
        cluster.run("import", sourceDirectory, "--update", "--manifest", manifest);
        source.setRef(MAIN, history.get(3));
        Files.writeString(manifest, "{\"path\": \"a/app.git\", \"name\": \"a/second\"}");

        cluster.run("import", sourceDirectory, "--update", "--manifest", manifest);

        source.assertMirroredBy(cluster.getGitUrl("a/second"));
    }

    @Test
    void movedSourceRevivesNoDeletedRepository() throws Exception {
        cluster.deleteRepository("a/app");
        sourceDirectory = Files.move(sourceDirectory, directory.resolve("moved"));

        assertUpdateFails(cluster, "deleted after its import");

        assertThat(cluster.listNames()).isEmpty();
    }

    /** Returns whether the update succeeded. {@link InMemoryCluster#run} would wait for the running command. */
    private boolean runConcurrentUpdate() {
        Object[] arguments = cluster.addEndpointOptions("import", sourceDirectory, "--update");
        return Main.executeCommand(Stream.of(arguments).map(Object::toString).toArray(String[]::new)) == 0;
    }

    private void assertUpdateFails(InMemoryCluster target, String expectedOutput) {
        Execution update = target.execute("import", sourceDirectory, "--update");
        update.expectFailure();
        assertThat(update.output()).contains(expectedOutput);
    }
}
