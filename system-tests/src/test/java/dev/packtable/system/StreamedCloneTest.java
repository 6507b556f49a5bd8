package dev.packtable.system;

import static dev.packtable.system.GitObjects.createCommit;
import static dev.packtable.system.GitObjects.createRandomBlob;
import static dev.packtable.system.GitObjects.createTree;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.RepositoryName;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** Faults in the middle of a clone that exceeds the front end's cache, with TLS on both hops. */
@Tag("long")
class StreamedCloneTest {
    private static final String READ_BYTES_METRIC = "packtable_chunk_read_bytes_total";
    private static final int MIB = 1 << 20;

    @TempDir
    private Path directory;

    private TestCluster cluster;
    private Frontend frontend;
    private RepositoryName repository;
    private RawObject tip;

    @Test
    void cloneSurvivesCompactionCorruptionAndKilledNode() throws Throwable {
        try (TestCluster started = TestCluster.create(
                "--frontends=1",
                "--tls",
                "--mutual-tls",
                "--frontend-cache=8MiB",
                "--grace-period=3s",
                "--frontend-setting=automatic_maintenance=false")) {
            cluster = started;
            frontend = cluster.getFrontend(0);
            pushHistory();

            assertCloneIsExactDespite(() -> {
                long storedBytes = getValueFileBytes("storage-0");
                frontend.runMaintenance(repository, MaintenanceTask.COMPACT);
                await("the replaced chunks are deleted")
                        .atMost(Duration.ofMinutes(2))
                        .ignoreExceptions()
                        .until(() -> getValueFileBytes("storage-0") < storedBytes * 5 / 4);
            });
            assertThat(frontend.readMetric("packtable_fetch_relocations_total")).isPositive();

            double earlierRepairCount = frontend.readMetric("packtable_read_repairs_total");
            assertCloneIsExactDespite(() -> {
                flipBytes("storage-0");
                flipBytes("storage-1");
            });
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> frontend.readMetric("packtable_read_repairs_total") > earlierRepairCount);

            assertCloneIsExactDespite(() -> cluster.killNode("storage-0"));
        }
    }

    /** Pushes 72 MiB in two segments. Half of it is in files that span chunks. */
    private void pushHistory() throws Exception {
        repository = frontend.createRepository();
        Map<String, RawObject> files = new HashMap<>();
        for (int index = 0; index < 6; index++) {
            files.put("large" + index, createRandomBlob(6 * MIB + index));
        }
        RawObject first = createCommit(createTree(files));
        for (int index = 0; index < 576; index++) {
            files.put("small" + index, createRandomBlob(MIB / 16 + index));
        }
        tip = createCommit(createTree(files), first);
        WireClient wire = new WireClient(frontend, repository, Protocol.V0);
        for (RawObject commit : List.of(first, tip)) {
            String ref = "refs/heads/" + commit.getId();
            byte[] pack = new PackBuilder()
                    .addAll(RawObject.collectClosure(List.of(commit)))
                    .build();
            ProtocolTestBase.assertAccepted(wire.createRef(ref, commit, pack), ref);
        }
    }

    /** Runs {@code fault} while the response waits for its client. */
    private void assertCloneIsExactDespite(Executable fault) throws Throwable {
        assertThat(frontend.send(frontend.createRequest("/cache").DELETE(), BodyHandlers.discarding())
                        .statusCode())
                .isEqualTo(204);
        double startBytes = frontend.readMetric(READ_BYTES_METRIC);
        HttpResponse<InputStream> response = new WireClient(frontend, repository, Protocol.V2)
                .startFetch("want " + tip.getId(), "ofs-delta", "done");
        await().atMost(Duration.ofMinutes(1))
                .until(() -> frontend.readMetric(READ_BYTES_METRIC) > startBytes + 2 * MIB);
        fault.execute();
        double faultBytes = frontend.readMetric(READ_BYTES_METRIC);

        byte[] pack = WireClient.readResponse(response).pack();

        assertThat(frontend.readMetric(READ_BYTES_METRIC) - faultBytes)
                .as("bytes read after the fault")
                .isGreaterThan(16.0 * MIB);
        GitClient git = GitClient.initBare(Files.createTempDirectory(directory, "clone-"), Protocol.V2);
        git.executeWithInput(pack, "index-pack", "--stdin", "--strict").expectSuccess();
        assertThat(git.listStoredObjects())
                .isEqualTo(RawObject.collectClosure(List.of(tip)).stream()
                        .map(RawObject::getId)
                        .collect(Collectors.toSet()));
    }

    private void flipBytes(String nodeId) throws IOException {
        for (Path path : listValueFiles(nodeId)) {
            try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                for (long offset = MIB; offset < file.length(); offset += MIB) {
                    file.seek(offset);
                    int value = file.read();
                    file.seek(offset);
                    file.write(value ^ 1);
                }
            }
        }
    }

    private long getValueFileBytes(String nodeId) throws IOException {
        return listValueFiles(nodeId).stream()
                .mapToLong(path -> path.toFile().length())
                .sum();
    }

    private List<Path> listValueFiles(String nodeId) throws IOException {
        try (Stream<Path> files = Files.list(cluster.getDirectory().resolve(nodeId, "data", "content", "values"))) {
            return files.toList();
        }
    }
}
