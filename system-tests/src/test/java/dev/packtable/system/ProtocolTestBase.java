package dev.packtable.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs each test under both protocols, on a new repository that is written through one front end and read through another. */
@ParameterizedClass
@EnumSource(Protocol.class)
abstract class ProtocolTestBase {
    static final String MAIN = "refs/heads/main";
    static final String TOPIC = "refs/heads/topic";

    static Frontend writer;
    static Frontend reader;

    @Parameter
    Protocol protocol;

    GitClient source;
    RepositoryName repository;
    String writeUrl;
    String readUrl;
    WireClient wire;

    @BeforeAll
    static void connectToCluster() throws IOException {
        writer = TestCluster.getShared().getFrontend(0);
        reader = TestCluster.getShared().getFrontend(1);
    }

    @BeforeEach
    void createRepositories(@TempDir Path directory) throws Exception {
        source = GitClient.initBare(directory.resolve("source.git"), protocol);
        repository = writer.createRepository();
        writeUrl = writer.getGitUrl(repository);
        readUrl = reader.getGitUrl(repository);
        wire = new WireClient(writer, repository, protocol);
    }

    void pushRef(String name, RawObject target) {
        pushRefs(Map.of(name, target));
    }

    /** Sets refs in the source, and mirrors it to the server. */
    void pushRefs(Map<String, RawObject> targets) {
        source.setRefs(targets);
        source.run("push", "--quiet", "--mirror", writeUrl);
    }

    void allowForcePush() throws Exception {
        writer.getApi().updateRepository(repository, Map.of("allow_force_push", true));
    }

    /** Asserts that the server has exactly the source's refs and objects, as pushed and again once compacted. */
    void assertSurvivesCompaction() throws Exception {
        source.assertMirroredBy(readUrl);
        writer.runMaintenance(repository, MaintenanceTask.GC, MaintenanceTask.COMPACT);
        source.assertMirroredBy(readUrl);
    }

    static void assertAccepted(WireClient.Response response, String refName) {
        assertThat(response.lines()).containsExactly("unpack ok", "ok " + refName);
    }

    /** Asserts that a push was refused as the client's fault, with a reason. */
    static void assertRefused(WireClient.Response response) {
        assertThat(response.status()).as("%s", response).isIn(200, 400, 413);
        assertThat(response.lines()).noneMatch(line -> line.startsWith("ok ") || line.contains("internal"));
        assertThat(response.lines())
                .anyMatch(line -> response.status() == 200 ? line.matches("(?s)(ng|ERR) .+") : !line.isBlank());
    }
}
