package dev.packtable.system;

import static dev.packtable.system.GitObjects.createBlob;
import static dev.packtable.system.GitObjects.createChain;
import static dev.packtable.system.GitObjects.createCommit;
import static dev.packtable.system.GitObjects.createTag;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code packtable import} and {@code packtable export} as processes, on a real cluster. */
@Tag("both-formats")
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
