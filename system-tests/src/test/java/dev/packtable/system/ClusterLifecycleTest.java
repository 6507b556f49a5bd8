package dev.packtable.system;

import static dev.packtable.system.GitObjects.createChain;
import static dev.packtable.system.GitObjects.createCommit;
import static dev.packtable.system.GitObjects.createRandomBlob;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.bench.history.HistoryGenerator;
import dev.packtable.cli.launcher.LocalCluster;
import dev.packtable.cli.launcher.LocalNode;
import dev.packtable.cli.support.Json;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.RepositoryName;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import org.eclipse.jgit.util.FileUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restarts, failures and membership changes, on a cluster of its own. Each test starts with all nodes ready. */
@Tag("long")
class ClusterLifecycleTest {
    private static final String MAIN = ProtocolTestBase.MAIN;

    /** Far more than the front end's cache, its prefetch window and the socket buffers hold. */
    private static final int LARGE_BLOB_BYTES = 96 << 20;

    private static TestCluster cluster;
    private static RepositoryName largeRepository;
    private static String largeCommitId;

    private GitClient source;
    private Frontend writer;
    private RepositoryName repository;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.create("--frontend-cache=16MiB");
        Frontend frontend = cluster.getFrontend(0);
        RawObject commit = createCommit(createRandomBlob(LARGE_BLOB_BYTES));
        byte[] pack = PackBuilder.buildClosure(commit);
        largeRepository = frontend.createRepository();
        largeCommitId = commit.getId();
        ProtocolTestBase.assertAccepted(
                new WireClient(frontend, largeRepository, Protocol.V2).createRef(MAIN, commit, pack), MAIN);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void pushRepository(@TempDir Path directory) throws Exception {
        LocalCluster.open(cluster.getDirectory()).start();
        writer = cluster.getFrontend(0);
        repository = writer.createRepository();
        source = GitClient.initBare(directory.resolve("source.git"), Protocol.V2);
        source.setRef(MAIN, createChain("main", 20).getLast());
        source.run("push", writer.getGitUrl(repository), MAIN);
    }

    @Test
    void describesItselfInManifestAndStatus() throws Exception {
        Path manifestFile = cluster.getDirectory().resolve("cluster.json");
        JsonNode manifest = Json.MAPPER.readTree(manifestFile.toFile());

        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(manifestFile)))
                .isEqualTo("rw-------");
        assertThat(manifest.required("admin_token").asText()).isNotEmpty();
        assertThat(manifest.findValuesAsText("role"))
                .containsExactlyInAnyOrder("storage", "storage", "storage", "frontend", "frontend");
        for (JsonNode node : manifest.required("nodes")) {
            assertThat(ProcessHandle.of(node.required("pid").asLong())).isPresent();
            assertThat(Path.of(node.required("data_dir").asText())).startsWith(cluster.getDirectory());
            for (String path : List.of("/healthz", "/readyz", "/metrics")) {
                HttpResponse<String> response = writer.send(
                        HttpRequest.newBuilder(URI.create(node.required("url").asText() + path)),
                        BodyHandlers.ofString());
                assertThat(response.statusCode()).isEqualTo(200);
                assertThat(response.body()).doesNotContain(repository.value());
            }
        }
        assertThat(cluster.run("cluster", "status")).contains("frontend-1", "storage-1", "tablets");
        assertThat(cluster.execute("cluster", "start", "--detach").expectFailure())
                .contains("already running");
    }

    @Test
    void exportsEveryMetricOfTheAlertRulesAndTheRunbook() throws Exception {
        StringBuilder metrics = new StringBuilder();
        for (LocalNode node : cluster.readManifest().nodes()) {
            metrics.append(writer.send(HttpRequest.newBuilder(node.url().resolve("/metrics")), BodyHandlers.ofString())
                    .body());
        }

        // Only a node with TLS has this gauge, and TlsClusterTest reads it.
        metrics.append("packtable_certificate_expiry_timestamp_seconds");

        // A counter that first appears with its first event never shows that event to increase().
        for (String file : List.of("../deploy/alerts.yaml", "../docs/runbook.md")) {
            assertThat(listMetricNames(Files.readString(Path.of(file))))
                    .isNotEmpty()
                    .isSubsetOf(listMetricNames(metrics));
        }
    }

    @Test
    void restartsWithItsDataAndClonesColdWithoutIndexLookups(@TempDir Path directory) throws Exception {
        int objectCount = 20_000;
        GitClient history = new GitClient(directory.resolve("history.git"), Protocol.V2, Map.of());
        HistoryGenerator.generateRepository(history.directory(), objectCount, 1);
        RepositoryName upstream = writer.createRepository();
        history.run("push", writer.getGitUrl(upstream), "main~20:" + MAIN);
        RepositoryName fork = writer.createFork(upstream);
        history.run("push", writer.getGitUrl(upstream), "main~10:" + MAIN);
        history.run("push", "--mirror", writer.getGitUrl(fork));
        assertThat(writer.readMetric("packtable_object_index_keys_read_total")).isPositive();
        Path configFile = Files.writeString(
                cluster.getDirectory().resolve("frontend-1/config.yaml"),
                "automatic_maintenance: false # Edited.\n",
                StandardOpenOption.APPEND);

        cluster.run("cluster", "stop");
        assertThat(cluster.runForJson("cluster", "status", "--json").findValuesAsText("running"))
                .containsOnly("false");
        cluster.start();

        Frontend coldFrontend = cluster.getFrontend(1);
        history.assertMirroredBy(coldFrontend.getGitUrl(fork));
        assertThat(coldFrontend.readMetric("packtable_object_index_keys_read_total"))
                .isLessThan(objectCount * 0.001);
        source.assertMirroredBy(coldFrontend.getGitUrl(repository));
        assertThat(configFile).content().endsWith("# Edited.\n");
    }

    @Test
    void finishesRunningCloneAndDelaysNewOnesWithoutMetadataQuorum() throws Exception {
        // A push waits for only two replicas. This makes sure that the surviving one has every chunk.
        writer.runMaintenance(largeRepository, MaintenanceTask.VERIFY);
        Frontend reader = cluster.getFrontend(1);
        source.assertMirroredBy(reader.getGitUrl(repository));
        HttpResponse<InputStream> runningClone = startLargeClone(reader);

        cluster.killNode("storage-1");
        cluster.killNode("storage-2");

        assertThat(WireClient.readResponse(runningClone).countObjects()).isEqualTo(3);
        HttpResponse<String> refusal = reader.send(
                reader.createRequest("/" + repository + ".git/info/refs?service=git-upload-pack"),
                BodyHandlers.ofString());
        assertThat(refusal.statusCode()).isEqualTo(503);
        assertThat(refusal.headers().firstValue("Retry-After")).isPresent();

        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            GitClient clone = source.createSibling();
            Future<Execution> waitingClone =
                    executor.submit(() -> clone.execute("clone", "--mirror", reader.getGitUrl(repository), "."));
            await().during(Duration.ofSeconds(1)).until(() -> !waitingClone.isDone());
            cluster.run("cluster", "start-node", "storage-1");

            // Whether the node is back before the request's deadline depends on the machine's load.
            assertThat(waitingClone.get())
                    .satisfiesAnyOf(
                            _ -> assertThat(clone.listRefs()).isEqualTo(source.listRefs()),
                            execution -> assertThat(execution.expectFailure()).containsAnyOf("error: 503", "HTTP 503"));
        }
        cluster.waitUntilReady("storage-1");
        source.assertMirroredBy(reader.getGitUrl(repository));
    }

    @Test
    void drainsFrontendOnSigterm() throws Exception {
        Frontend reader = cluster.getFrontend(1);
        HttpResponse<InputStream> runningClone = startLargeClone(reader);

        ProcessHandle.of(cluster.getNode("frontend-1").pid()).orElseThrow().destroy();

        await().atMost(Duration.ofSeconds(30))
                .until(() -> !probeProcess("frontend-1").ready());
        assertThat(WireClient.readResponse(runningClone).countObjects()).isEqualTo(3);
        await().atMost(Duration.ofSeconds(30))
                .until(() -> !probeProcess("frontend-1").running());
    }

    @Test
    void refillsEmptiedNode() throws Exception {
        cluster.killNode("storage-1");
        FileUtils.delete(new File(cluster.getNode("storage-1").dataDir()), FileUtils.RECURSIVE);

        cluster.run("cluster", "start-node", "storage-1");
        cluster.waitUntilReady("storage-1");
        cluster.killNode("storage-2");

        assertServesPushAndClone();
        Execution verification = cluster.execute("verify", repository.value());
        verification.expectFailure();
        assertThat(verification.output()).contains("unverified node storage-2");
    }

    @Test
    void replacesDeadNode() throws Exception {
        cluster.killNode("storage-0");

        assertThat(cluster.run("cluster", "add-node")).contains("storage-3");
        cluster.run("cluster", "remove-node", "storage-0");

        JsonNode status = cluster.runForJson("cluster", "status", "--json");
        assertThat(status.required("nodes").findValuesAsText("id"))
                .contains("storage-3")
                .doesNotContain("storage-0");
        assertThat(status.findValues("replicas"))
                .isNotEmpty()
                .allSatisfy(replicas -> assertThat(replicas)
                        .map(JsonNode::asText)
                        .containsExactlyInAnyOrder("storage-1", "storage-2", "storage-3"));
        cluster.killNode("storage-1");
        assertServesPushAndClone();
    }

    private static List<String> listMetricNames(CharSequence text) {
        return Pattern.compile("packtable_\\w+")
                .matcher(text)
                .results()
                .map(match -> match.group())
                .distinct()
                .toList();
    }

    private void assertServesPushAndClone() throws IOException {
        source.setRef(ProtocolTestBase.TOPIC, createChain("topic", 3).getLast());
        source.run("push", "--mirror", writer.getGitUrl(repository));
        source.assertMirroredBy(cluster.getFrontend(1).getGitUrl(repository));
    }

    private static HttpResponse<InputStream> startLargeClone(Frontend frontend) throws Exception {
        return new WireClient(frontend, largeRepository, Protocol.V2).startFetch("want " + largeCommitId, "done");
    }

    private static LocalCluster.ProcessStatus probeProcess(String id) throws IOException {
        return LocalCluster.open(cluster.getDirectory()).probeProcesses().stream()
                .filter(process -> process.id().equals(id))
                .findFirst()
                .orElseThrow();
    }
}
