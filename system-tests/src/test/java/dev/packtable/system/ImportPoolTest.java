package dev.packtable.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.RepositoryName;
import dev.packtable.testkit.pack.ObjectFormat;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which pool an imported or restored repository joins. */
@Tag("both-formats")
class ImportPoolTest extends TransferTestBase {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forkFollowsUpstreamThatIsRenamedDuringTheImport(boolean isNameReused) throws Exception {
        createFork("b/app", createSource("a/app", Map.of(MAIN, history.get(1))), Map.of(MAIN, history.get(2)));

        try (LoadBalancer proxy = LoadBalancer.intercept(cluster.getFrontend(), exchange -> {
            if (cluster.listNames().equals(List.of("a/app"))) {
                cluster.updateRepository("a/app", Map.of("name", "a/renamed"));
                cluster.getApi().createRepository(new RepositoryName(isNameReused ? "a/app" : "a/other"), null);
            }
            return exchange.getRequestURI().toString();
        })) {
            cluster.executeThrough(proxy, "import", sourceDirectory).expectSuccess();
        }

        assertThat(cluster.getPoolId("b/app")).isEqualTo(cluster.getPoolId("a/renamed"));
        assertThat(cluster.listNames()).hasSize(3);
    }

    @Test
    void repositoriesFromReusedPathShareNoPool() throws Exception {
        for (String owner : List.of("first", "second")) {
            createSource("app", Map.of(MAIN, GitObjects.createCommit(GitObjects.createBlob(owner))));
            cluster.run("import", sourceDirectory, "--owner", owner);
        }

        assertThat(cluster.getPoolId("second/app")).isNotEqualTo(cluster.getPoolId("first/app"));
    }

    @Test
    void forkJoinsUpstreamThatClusterVersion2Imported() throws Exception {
        createFork("b/app", createSource("a/app", Map.of(MAIN, history.get(1))), Map.of(MAIN, history.get(2)));

        cluster.run("import", sourceDirectory, "--only=a/app");
        cluster.deleteTransferRecords();

        cluster.run("import", sourceDirectory, "--only=b/app");

        assertThat(cluster.getPoolId("b/app")).isEqualTo(cluster.getPoolId("a/app"));
    }

    @Test
    void restorePublishesNoRepositoryWhoseInheritedHistoryIsUnreadable() throws Exception {
        GitClient upstream = createSource("a/app", Map.of(MAIN, history.get(1)));
        createFork("b/app", upstream, Map.of(MAIN, history.get(1)));
        cluster.run("import", sourceDirectory);
        cluster.run("backup", "create", outputDirectory);
        cluster.deleteRepository("a/app");
        cluster.runBefore("planPack", () -> {
            throw new IllegalStateException("injected loss of a chunk");
        });

        Execution restore = cluster.execute("backup", "restore", outputDirectory, "a/app");

        restore.expectFailure();
        assertThat(restore.output()).contains("packtable verify b/app");
        assertThat(cluster.listNames()).containsExactly("b/app");
    }

    @Test
    void restoreFindsLostChunkThatTheFrontendStillCaches() throws Exception {
        GitClient upstream = createSource("a/app", Map.of(MAIN, history.get(1)));
        createFork("b/app", upstream, Map.of(MAIN, history.get(1)));
        cluster.run("import", sourceDirectory);
        cluster.run("backup", "create", outputDirectory);
        cluster.deleteRepository("a/app");
        var chunks = cluster.getChunks().getValues().values();
        chunks.remove(Collections.max(chunks, Comparator.comparingInt(chunk -> chunk.length)));

        Execution restore = cluster.execute("backup", "restore", outputDirectory, "a/app");

        restore.expectFailure();
        assertThat(restore.output()).contains("has lost objects of its history");
        assertThat(cluster.listNames()).containsExactly("b/app");
    }

    @Test
    void adoptedForkDoesNotDetermineThePoolOfItsSiblings() throws Exception {
        createFork("b/app", createSource("a/app", Map.of(MAIN, history.get(1))), Map.of(MAIN, history.get(2)));
        cluster.getApi().createRepository(new RepositoryName("b/app"), null, ObjectFormat.CREATION_FIELDS);
        cluster.run("import", sourceDirectory, "--adopt", "--only=b/app");

        cluster.run("import", sourceDirectory, "--only=a/app");

        assertThat(cluster.getPoolId("a/app")).isNotEqualTo(cluster.getPoolId("b/app"));
    }

    @Test
    void forkJoinsUnlinkedUpstreamThatHasTakenPush() throws Exception {
        GitClient fork =
                createFork("b/app", createSource("a/app", Map.of(MAIN, history.get(1))), Map.of(MAIN, history.get(2)));

        cluster.run("import", sourceDirectory, "--only=a/app");
        cluster.deleteTransferRecords();
        fork.run("push", cluster.getGitUrl("a/app"), "main");

        cluster.run("import", sourceDirectory, "--update", "--only=b/app");

        assertThat(cluster.getPoolId("b/app")).isEqualTo(cluster.getPoolId("a/app"));
    }
}
