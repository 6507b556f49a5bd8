package dev.packtable.system;

import static dev.packtable.system.GitObjects.createChain;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Two empty clusters and a directory of bare repositories, for the tests of import, export and backup. */
abstract class TransferTestBase {
    static final String MAIN = "refs/heads/main";

    final List<RawObject> history = createChain("main", 5);

    @TempDir
    Path directory;

    Path sourceDirectory;
    Path outputDirectory;
    InMemoryCluster cluster;
    InMemoryCluster otherCluster;

    @BeforeEach
    void startClusters() throws IOException {
        sourceDirectory = directory.resolve("sources");
        outputDirectory = directory.resolve("output");
        cluster = new InMemoryCluster(directory);
        otherCluster = new InMemoryCluster(directory);
    }

    @AfterEach
    void stopClusters() {
        cluster.close();
        otherCluster.close();
    }

    GitClient createSource(String path, Map<String, RawObject> refs) throws IOException {
        GitClient source = GitClient.initBare(sourceDirectory.resolve(path + ".git"), Protocol.V2);
        source.setRefs(refs);
        return source;
    }

    GitClient createFork(String path, GitClient parent, Map<String, RawObject> refs) throws IOException {
        GitClient fork = createSource(path, refs);
        Files.writeString(
                fork.directory().resolve("objects/info/alternates"),
                parent.directory().resolve("objects") + "\n");
        return fork;
    }
}
