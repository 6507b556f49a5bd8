package dev.packtable.system;

import static dev.packtable.system.GitObjects.createChain;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.store.RepositoryName;
import dev.packtable.table.PortBlock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The {@code demo}, {@code repository}, {@code verify} and {@code token} commands. */
@Tag("long")
class CommandTest {

    private TestCluster cluster;
    private Frontend frontend;
    private GitClient source;

    @BeforeEach
    void createSource(@TempDir Path directory) throws IOException {
        cluster = TestCluster.getShared();
        frontend = cluster.getFrontend(1);
        source = GitClient.initBare(directory.resolve("source.git"), Protocol.V2);
        source.setRef("refs/heads/main", createChain("main", 5).getLast());
    }

    @Test
    void demoPasses() {
        try (PortBlock ports = PortBlock.reserveAny()) {
            assertThat(Packtable.execute("demo", "--base-port", ports.getBasePort())
                            .expectSuccess())
                    .contains("The demo passed");
        }
    }

    @Test
    void managesRepositories() throws Exception {
        JsonNode upstream = cluster.runForJson("repository", "create", "managed/upstream");
        source.run("push", frontend.getGitUrl(new RepositoryName("managed/upstream")), "main");
        assertThat(cluster.execute("repository", "create", "managed/upstream").expectFailure())
                .contains("already exists")
                .hasLineCount(1);

        assertThat(cluster.runForJson("repository", "fork", "managed/upstream", "managed/fork")
                        .at("/pool/id"))
                .isEqualTo(upstream.requiredAt("/pool/id"));
        assertThat(cluster.runForJson("repository", "update", "managed/fork", "--name=managed/renamed", "--public=true")
                        .path("public")
                        .asBoolean())
                .isTrue();
        assertThat(cluster.runForJson("repository", "detach", "managed/renamed").requiredAt("/pool/id"))
                .isNotEqualTo(upstream.at("/pool/id"));
        cluster.run("repository", "delete", "managed/upstream");
        cluster.run("repository", "maintain", "managed/renamed");

        assertThat(cluster.run("repository", "list", "managed/")).isEqualTo("managed/renamed");
        assertThat(cluster.run("verify", "managed/renamed")).contains("20 objects verified", "0 objects lost");
        source.assertMirroredBy(frontend.getGitUrl(new RepositoryName("managed/renamed")));
    }

    @Test
    void undeletesExpiresAndPurgesRepositories() throws Exception {
        RepositoryName name = new RepositoryName("undone/app");
        cluster.run("repository", "create", name);
        cluster.run("repository", "delete", name);
        JsonNode last = cluster.runForJson("repository", "create", name, "--retention=2h");
        source.run("push", frontend.getGitUrl(name), "main");

        cluster.run("repository", "update", name, "--expires-at", Instant.now());
        await().atMost(Duration.ofMinutes(3))
                .until(() -> cluster.run("repository", "list-deleted", "undone/")
                                .lines()
                                .count()
                        == 2);
        JsonNode restored = cluster.runForJson("repository", "undelete", name);

        assertThat(restored.path("id")).isEqualTo(last.required("id"));
        assertThat(restored.path("retention_seconds").asInt()).isEqualTo(7200);
        source.assertMirroredBy(frontend.getGitUrl(name));
        assertThat(cluster.execute("repository", "undelete", name).expectFailure())
                .contains("already exists");
        cluster.run("repository", "purge", name);
        assertThat(cluster.execute("repository", "undelete", name).expectFailure())
                .contains("is retained")
                .hasLineCount(1);
    }

    @Test
    void createsScopedTokens() throws Exception {
        RepositoryName repository = frontend.createRepository();
        String writeToken =
                cluster.run("token", "create", "--subject=ci", "--permission=write", "--repository", repository);
        String readToken = cluster.run("token", "create", "--subject=ci", "--repository", repository);

        assertThat(cluster.execute("token", "create", "--subject=ci", "--repository=team")
                        .expectFailure())
                .hasLineCount(1);
        source.execute("push", frontend.getGitUrl(repository, readToken), "main")
                .expectFailure();
        source.execute("ls-remote", frontend.getGitUrl(frontend.createRepository(), writeToken))
                .expectFailure();
        source.run("push", frontend.getGitUrl(repository, writeToken), "main");
        source.assertMirroredBy(frontend.getGitUrl(repository, readToken));
    }

    @Test
    void createsTokensWithRefsAndASecondGrant() throws Exception {
        RepositoryName repository = frontend.createRepository();
        RepositoryName other = frontend.createRepository();
        String token = cluster.run(
                "token",
                "create",
                "--subject=ci",
                "--permission=write",
                "--ref=refs/heads/ci/*",
                "--repository",
                repository,
                "--read-repository",
                other);

        source.run("push", frontend.getGitUrl(repository, token), "main:ci/1");
        source.execute("push", frontend.getGitUrl(repository, token), "main").expectFailure();
        source.run("ls-remote", frontend.getGitUrl(other, token));
        source.execute("push", frontend.getGitUrl(other, token), "main:ci/1").expectFailure();
        assertThat(cluster.execute("token", "create", "--subject=ci", "--repository=*", "--ref=main")
                        .expectFailure())
                .contains("ref pattern 'main'");
    }
}
