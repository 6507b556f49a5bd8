package dev.packtable.system;

import static dev.packtable.system.GitObjects.createBlob;
import static dev.packtable.system.GitObjects.createCommit;
import static dev.packtable.system.GitObjects.createRandomBlob;
import static dev.packtable.system.GitObjects.createTag;
import static dev.packtable.system.GitObjects.createTree;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.support.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPairGenerator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.sshd.common.config.keys.PublicKeyEntry;
import org.junit.jupiter.api.BeforeEach;

/** A cluster with the pools of {@code a/app} and its fork {@code b/app}, and of {@code c/tool}. */
abstract class BackupTestBase extends TransferTestBase {
    static final int SHARED_BLOB_BYTES = 200_000;

    /** {@code poolLabel} is the first name in the pool, since a restore changes the pool's ID. */
    record RepositoryState(JsonNode description, Map<String, String> refs, String poolLabel) {}

    final RawObject sharedCommit = createCommit(createRandomBlob(SHARED_BLOB_BYTES));
    GitClient upstream;
    GitClient fork;

    @BeforeEach
    void importRepositories() throws IOException {
        Map<String, RawObject> refs = new HashMap<>();
        for (int index = 0; index < 40; index++) {
            refs.put("refs/tags/v" + index, createTag("v" + index, sharedCommit));
        }
        refs.put("refs/heads/caf\u00e9", sharedCommit);
        refs.put("refs/tags/tree", createTree(Map.of("file", createBlob("only in a tree"))));
        refs.put("refs/pull/1/head", createCommit(createBlob("proposal"), sharedCommit));
        refs.put(MAIN, createCommit(createBlob("upstream"), sharedCommit));
        upstream = createSource("a/app", refs);
        refs.keySet().removeAll(List.of("refs/pull/1/head", "refs/tags/tree"));
        refs.put(MAIN, createCommit(createBlob("private"), sharedCommit));
        fork = createFork("b/app", upstream, refs);
        createSource("c/tool", Map.of(MAIN, history.getLast()));
        cluster.run("import", sourceDirectory);
    }

    /** Returns the ID of the new snapshot. */
    String createSnapshot(Object... options) {
        return cluster.run(Stream.concat(Stream.of("backup", "create", outputDirectory), Stream.of(options))
                        .toArray())
                .lines()
                .toList()
                .getLast();
    }

    Execution executeBackup(String command, Object... options) {
        return InMemoryCluster.executeOffline(
                Stream.concat(Stream.of("backup", command, outputDirectory), Stream.of(options))
                        .toArray());
    }

    List<String> listSnapshotIds() {
        return executeBackup("list")
                .expectSuccess()
                .lines()
                .skip(1)
                .map(line -> line.substring(0, line.indexOf(' ')))
                .toList();
    }

    List<Path> listFiles(String suffix) throws IOException {
        try (Stream<Path> paths = Files.walk(outputDirectory)) {
            return paths.filter(
                            path -> Files.isRegularFile(path) && path.toString().endsWith(suffix))
                    .sorted()
                    .toList();
        }
    }

    void forcePush(String name, RawObject tip) throws Exception {
        GitClient source = new GitClient(sourceDirectory.resolve(name + ".git"), Protocol.V2, Map.of());
        source.setRef(MAIN, tip);
        cluster.updateRepository(name, Map.of("allow_force_push", true));
        source.run("push", cluster.getGitUrl(name), "+main");
    }

    void addSshKey() throws Exception {
        String publicKey = PublicKeyEntry.toString(
                KeyPairGenerator.getInstance("EC").generateKeyPair().getPublic());
        cluster.getApi()
                .addSshKey(Json.MAPPER.valueToTree(Map.of(
                        "public_key",
                        publicKey,
                        "subject",
                        "us\u00e9r-17",
                        "permission",
                        "write",
                        "repositories",
                        List.of("a/*"))));
    }

    static List<RepositoryState> readState(InMemoryCluster cluster) throws Exception {
        List<RepositoryState> states = new ArrayList<>();
        Map<String, String> labelByPoolId = new HashMap<>();
        for (JsonNode description : cluster.getApi().describeRepositories("")) {
            String name = description.get("name").asText();
            states.add(new RepositoryState(
                    description,
                    cluster.listRefs(name),
                    labelByPoolId.computeIfAbsent(cluster.getPoolId(name), _ -> name)));
        }
        return states;
    }

    /** The server hashes every object and checks connectivity, so equal refs mean equal content. */
    void assertRestores(String snapshotId, List<RepositoryState> expected) throws Exception {
        try (InMemoryCluster target = new InMemoryCluster(directory)) {
            target.run("backup", "restore", outputDirectory, "--snapshot", snapshotId);
            assertThat(readState(target)).isEqualTo(expected);
        }
    }
}
