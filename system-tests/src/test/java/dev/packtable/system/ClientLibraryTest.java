package dev.packtable.system;

import static dev.packtable.system.GitObjects.createBlob;
import static dev.packtable.system.GitObjects.createCommit;
import static dev.packtable.system.GitObjects.createTree;
import static dev.packtable.system.ProtocolTestBase.MAIN;
import static dev.packtable.system.TestClients.resolvePath;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.RepositoryName;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.eclipse.jgit.api.CloneCommand;
import org.eclipse.jgit.api.Git;
import org.eclipse.jgit.transport.RemoteRefUpdate;
import org.eclipse.jgit.transport.UsernamePasswordCredentialsProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each Git implementation against a pool whose delta chains run from a compacted segment through uncompacted pushes. */
class ClientLibraryTest {
    enum Client {
        SYSTEM_GIT,
        NEWEST_GIT,
        JGIT,
        LIBGIT2,
        GO_GIT,
        ISOMORPHIC_GIT,
        DULWICH
    }

    private Frontend frontend;
    private RepositoryName repository;
    private GitClient source;
    private String content =
            IntStream.range(0, 2000).mapToObj(line -> "line " + line + "\n").collect(Collectors.joining());
    private List<RawObject> parents = List.of();

    @ParameterizedTest
    @EnumSource
    void clonesFetchesAndPushes(Client client, @TempDir Path directory) throws Exception {
        frontend = TestCluster.getShared().getFrontend(0);
        repository = frontend.createRepository();
        source = GitClient.initBare(directory.resolve("source.git"), Protocol.V2);
        pushCommits(2);
        frontend.runMaintenance(repository, MaintenanceTask.COMPACT);
        RawObject tip = pushCommits(3);

        GitClient clone = source.createSibling();
        runOperation(client, "clone", clone);
        assertHistory(clone, "HEAD", tip, 5);
        assertThat(clone.directory().resolve("directory/file")).hasContent(content);

        GitClient shallowClone = source.createSibling();
        runOperation(client, "shallow-clone", shallowClone);
        assertHistory(shallowClone, "HEAD", tip, 1);
        assertThat(shallowClone.directory().resolve("directory/file")).hasContent(content);

        tip = pushCommits(3);
        runOperation(client, "fetch", clone);
        assertHistory(clone, "origin/main", tip, 8);

        tip = appendCommit();
        clone.setRef(MAIN, tip);
        runOperation(client, "push", clone);
        source.setRef(MAIN, tip);
        source.assertMirroredBy(frontend.getGitUrl(repository));

        repository = frontend.createRepository();
        source.run("push", frontend.getGitUrl(repository), MAIN + ":" + MAIN + "/child");
        clone.run("remote", "set-url", "origin", frontend.getGitUrl(repository));
        assertThatThrownBy(() -> runOperation(client, "push", clone)).hasMessageContaining("refname conflict");
    }

    private RawObject appendCommit() {
        content += "appended line " + content.length() + "\n";
        RawObject tree = createTree(Map.of("directory/file", createBlob(content)));
        parents = List.of(createCommit(tree, parents, GitObjects.START_TIME + content.length()));
        return parents.getFirst();
    }

    private RawObject pushCommits(int pushCount) {
        for (int i = 0; i < pushCount; i++) {
            source.setRef(MAIN, appendCommit());
            source.run("push", frontend.getGitUrl(repository), MAIN);
        }
        return parents.getFirst();
    }

    private static void assertHistory(GitClient clone, String revision, RawObject tip, int commitCount) {
        assertThat(clone.run("rev-list", revision).lines()).hasSize(commitCount).startsWith(tip.getId());
        clone.run("fsck", "--strict");
    }

    private void runOperation(Client client, String operation, GitClient clone) throws Exception {
        switch (client) {
            case SYSTEM_GIT -> runGit(operation, clone);
            case NEWEST_GIT -> runGit(operation, TestClients.useNewestGit(clone));
            case JGIT -> runJGit(operation, clone.directory());
            case LIBGIT2 ->
                runDriver(operation, clone, resolvePath("conda/bin/python"), resolvePath("libgit2_client.py"));
            case GO_GIT -> runDriver(operation, clone, resolvePath("go-git-client"));
            case ISOMORPHIC_GIT -> runDriver(operation, clone, "node", resolvePath("isomorphic_git_client.mjs"));
            case DULWICH ->
                runDriver(operation, clone, resolvePath("conda/bin/python"), resolvePath("dulwich_client.py"));
        }
    }

    private void runGit(String operation, GitClient git) {
        switch (operation) {
            case "clone" -> git.run("clone", frontend.getGitUrl(repository), ".");
            case "shallow-clone" -> git.run("clone", "--depth=1", frontend.getGitUrl(repository), ".");
            default -> git.run(operation, "origin");
        }
    }

    private void runJGit(String operation, Path directory) throws Exception {
        var credentials = new UsernamePasswordCredentialsProvider(
                "git", frontend.getEndpoint().token());
        if (operation.endsWith("clone")) {
            CloneCommand clone = Git.cloneRepository()
                    .setURI(frontend.getEndpoint().getGitUrl(repository))
                    .setDirectory(directory.toFile())
                    .setCredentialsProvider(credentials);
            (operation.equals("clone") ? clone : clone.setDepth(1)).call().close();
        } else {
            try (Git git = Git.open(directory.toFile())) {
                if (operation.equals("fetch")) {
                    git.fetch().setCredentialsProvider(credentials).call();
                } else {
                    RemoteRefUpdate update = git.push()
                            .setCredentialsProvider(credentials)
                            .call()
                            .iterator()
                            .next()
                            .getRemoteUpdate(MAIN);
                    assertThat(update.getStatus()).as("%s", update.getMessage()).isEqualTo(RemoteRefUpdate.Status.OK);
                }
            }
        }
    }

    private void runDriver(String operation, GitClient clone, String... program) {
        Stream<String> arguments = Stream.of(
                operation,
                frontend.getEndpoint().getGitUrl(repository),
                frontend.getEndpoint().token());
        ProcessBuilder builder =
                new ProcessBuilder(Stream.concat(Stream.of(program), arguments).toList());
        Execution.run(builder.directory(clone.directory().toFile()), new byte[0])
                .expectSuccess();
    }
}
