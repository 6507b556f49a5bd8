package dev.packtable.system;

import static dev.packtable.system.GitObjects.createBlob;
import static dev.packtable.system.GitObjects.createCommit;
import static dev.packtable.system.GitObjects.createRandomBlob;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.SalvageListener;
import dev.packtable.store.SalvagedRepository;
import dev.packtable.store.repository.Salvager;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.testkit.pack.ObjectFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What docs/object-formats.md says, and the packs that salvage saves. */
@Tag("both-formats")
class ObjectFormatTest extends TransferTestBase {
    private static final String APP = "a/app";
    private static final String OTHER_FORMAT = ObjectFormat.IS_SHA_1 ? "sha256" : "sha1";

    @ParameterizedTest
    @EnumSource
    void clientOfTheOtherFormatChangesNothing(Protocol protocol) throws Exception {
        cluster.run("repository", "create", APP, "--object-format", ObjectFormat.NAME);
        String url = cluster.getGitUrl(APP);
        GitClient client = createOtherClient(protocol, directory.resolve("client"));
        String pushError = "fatal: the receiving end does not support this repository's hash algorithm";

        assertThat(client.execute("push", url, "main").expectFailure())
                .containsAnyOf(pushError, "fatal: protocol error: unexpected capabilities^{}");
        createSource(APP, Map.of(MAIN, history.getLast())).run("push", url, "main");
        var before = cluster.getRepository(APP);

        assertThat(client.execute("push", url, "+main").expectFailure()).contains(pushError);
        assertThat(client.execute("fetch", url, "main").expectFailure())
                .contains(
                        protocol == Protocol.V2
                                ? "fatal: mismatched algorithms: client " + OTHER_FORMAT + "; server "
                                        + ObjectFormat.NAME
                                : "fatal: Server does not support this repository's object format");
        assertThat(cluster.getRepository(APP)).isEqualTo(before);
        assertThat(cluster.listRefs(APP))
                .isEqualTo(Map.of(MAIN, history.getLast().getId()));

        cluster.run("repository", "delete", APP);
        cluster.run("repository", "create", APP, "--object-format", OTHER_FORMAT);
        client.run("push", url, "main");
        assertThat(client.cloneFrom(url, "--mirror").listRefs()).isEqualTo(client.listRefs());
    }

    @ParameterizedTest
    @EnumSource
    void cloneOfEmptyRepositoryHasItsFormat(Protocol protocol) throws Exception {
        cluster.run("repository", "create", APP, "--object-format", OTHER_FORMAT);
        GitClient git = TestClients.useNewestGit(GitClient.initBare(directory.resolve("client"), protocol));

        assertThat(git.cloneFrom(cluster.getGitUrl(APP)).run("rev-parse", "--show-object-format"))
                .isEqualToIgnoringNewLines(OTHER_FORMAT);
    }

    @Test
    void transfersKeepTheFormatOfEachRepository() throws Exception {
        GitClient source = createSource(APP, Map.of(MAIN, history.getLast()));
        GitClient otherSource = createOtherClient(Protocol.V2, sourceDirectory.resolve("b/app.git"));
        Path backupDirectory = directory.resolve("backup");

        cluster.run("import", sourceDirectory);
        cluster.run("backup", "create", backupDirectory);
        otherCluster.run("backup", "restore", backupDirectory);
        otherCluster.run("export", outputDirectory);

        source.assertMirroredBy(outputDirectory.resolve("a/app.git").toString());
        otherSource.assertMirroredBy(outputDirectory.resolve("b/app.git").toString());
    }

    @Test
    void updateFromSourceOfTheOtherFormatChangesNothing() throws Exception {
        GitClient source = createSource(APP, Map.of(MAIN, history.getLast()));
        cluster.run("import", sourceDirectory);
        Files.move(source.directory(), directory.resolve("former.git"));
        createOtherClient(Protocol.V2, source.directory());

        Execution update = cluster.execute("import", sourceDirectory, "--overwrite");

        assertThat(update.expectFailure() + update.output()).contains("has the object format " + ObjectFormat.NAME);
        assertThat(cluster.listRefs(APP))
                .isEqualTo(Map.of(MAIN, history.getLast().getId()));
    }

    @Test
    void gitIndexesThePackOfAPoolWithoutMetadata() throws Exception {
        Runnable rollback = cluster.createRollback();
        GitClient source = createSource(APP, Map.of(MAIN, history.getLast()));
        cluster.run("import", sourceDirectory);
        rollback.run();
        Salvager salvager = ((TableRepositoryStore) cluster.getStore()).createSalvager();
        PackCollector packs = new PackCollector();

        for (var keys : salvager.listAbsentPools().values()) {
            salvager.saveAbsentPool(keys, packs);
        }

        assertThat(packs.listObjects()).isEqualTo(source.listReachableObjects());
    }

    @Test
    void gitIndexesThePackOfObjectsThatSalvageDrops() throws Exception {
        RawObject lostCommit = createCommit(createRandomBlob(1 << 20), history.getLast());
        RawObject tip = createCommit(createBlob("after the loss"), lostCommit);
        GitClient source = createSource(APP, Map.of(MAIN, tip));
        cluster.run("import", sourceDirectory);
        cluster.getChunks().getValues().values().removeIf(value -> value.length >= 200_000);
        Salvager salvager = ((TableRepositoryStore) cluster.getStore()).createSalvager();
        PackCollector packs = new PackCollector();

        salvager.salvagePool(salvager.findPool(new RepositoryName(APP)), ProgressListener.NONE, packs);

        assertThat(packs.listObjects())
                .contains(tip.getId(), lostCommit.getId())
                .isSubsetOf(source.listReachableObjects());
        source.run("push", cluster.getGitUrl(APP), "main");
        cluster.getFrontend().runMaintenance(new RepositoryName(APP), MaintenanceTask.GC);
        source.assertMirroredBy(cluster.getGitUrl(APP));
    }

    /** Returns a bare repository of the other format, with one commit on {@code main}. */
    private static GitClient createOtherClient(Protocol protocol, Path gitDirectory) throws IOException {
        GitClient git = new GitClient(Files.createDirectories(gitDirectory), protocol, Map.of());
        git.run("init", "--bare", "--template=", "--initial-branch=main", "--object-format=" + OTHER_FORMAT);
        String commit =
                "commit refs/heads/main\ncommitter A <a@example.com> 1 +0000\ndata 0\nM 644 inline a\ndata 1\na";
        git.executeWithInput(commit.getBytes(US_ASCII), "fast-import").expectSuccess();
        return git;
    }

    private final class PackCollector implements SalvageListener {
        private final List<Path> files = new ArrayList<>();

        @Override
        public Path createPackFile(int objectCount) throws IOException {
            files.add(Files.createTempFile(directory, "salvaged-", ".pack"));
            return files.getLast();
        }

        @Override
        public void onChange(SalvagedRepository repository) {}

        Set<String> listObjects() throws IOException {
            GitClient git = GitClient.initBare(directory.resolve("salvaged.git"), Protocol.V2);
            for (Path file : files) {
                git.executeWithInput(Files.readAllBytes(file), "index-pack", "--stdin")
                        .expectSuccess();
            }
            return git.listStoredObjects();
        }
    }
}
