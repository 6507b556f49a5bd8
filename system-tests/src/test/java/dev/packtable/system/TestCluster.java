package dev.packtable.system;

import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.client.Endpoint;
import dev.packtable.cli.launcher.ClusterManifest;
import dev.packtable.cli.launcher.LocalCluster;
import dev.packtable.cli.launcher.LocalNode;
import dev.packtable.cli.support.HttpClients;
import dev.packtable.cli.support.Json;
import dev.packtable.store.RepositoryName;
import dev.packtable.table.PortBlock;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.eclipse.jgit.util.FileUtils;
import org.jspecify.annotations.Nullable;

/** A local cluster in a temporary directory, driven through the {@code packtable} command. */
final class TestCluster implements AutoCloseable {
    static final int FRONTEND_HEAP_MIB = 256;

    private static final AtomicInteger REPOSITORY_COUNT = new AtomicInteger();
    private static @Nullable TestCluster sharedCluster;

    private final PortBlock ports;
    private final Path directory;
    private final Thread shutdownHook = new Thread(this::destroy);

    private TestCluster(PortBlock ports) throws IOException {
        this.ports = ports;
        directory = Files.createTempDirectory("packtable-cluster-");
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** Returns the cluster of all tests that inject no fault. It stops when the JVM exits. */
    static synchronized TestCluster getShared() throws IOException {
        if (sharedCluster == null) {
            sharedCluster = create();
        }
        return sharedCluster;
    }

    static TestCluster create(String... options) throws IOException {
        TestCluster cluster = createEmpty();
        Stream<String> defaults = Stream.of(
                "--base-port=" + cluster.getBasePort(),
                "--frontend-heap=" + FRONTEND_HEAP_MIB + "MiB",
                "--jvm-option=-XX:TieredStopAtLevel=1");
        cluster.start(Stream.concat(defaults, Stream.of(options)).toArray());
        return cluster;
    }

    /** Returns a cluster whose directory the caller fills before {@link #start}. */
    static TestCluster createEmpty() throws IOException {
        return createEmpty(PortBlock.reserveAny());
    }

    /** The cluster closes {@code ports}. */
    static TestCluster createEmpty(PortBlock ports) throws IOException {
        return new TestCluster(ports);
    }

    void start(Object... options) {
        run(Stream.concat(Stream.of("cluster", "start", "--detach"), Stream.of(options))
                .toArray());
    }

    /** Runs a command with {@code --dir}. */
    Execution execute(Object... arguments) {
        return Packtable.execute(Stream.concat(Stream.of(arguments), Stream.of("--dir", directory))
                .toArray());
    }

    String run(Object... arguments) {
        return execute(arguments).expectSuccess();
    }

    JsonNode runForJson(Object... arguments) throws IOException {
        return Json.MAPPER.readTree(run(arguments));
    }

    Path getDirectory() {
        return directory;
    }

    ClusterManifest readManifest() throws IOException {
        return LocalCluster.open(directory).readManifest();
    }

    LocalNode getNode(String id) throws IOException {
        return readManifest().getNodeOrThrow(id);
    }

    Frontend getFrontend(int index) throws IOException {
        return new Frontend(Endpoint.ofLocalNode(readManifest(), getNode("frontend-" + index)));
    }

    void killNode(String id) throws IOException, InterruptedException {
        LocalCluster.open(directory).killNode(getNode(id));
    }

    void waitUntilReady(String id) throws IOException {
        HttpRequest request =
                HttpRequest.newBuilder(getNode(id).url().resolve("/readyz")).build();
        try (HttpClient client = HttpClients.create(readManifest().findCaFile())) {
            await().atMost(Duration.ofMinutes(2))
                    .ignoreExceptions()
                    .until(() -> client.send(request, BodyHandlers.discarding()).statusCode() == 200);
        }
    }

    int getBasePort() {
        return ports.getBasePort();
    }

    static RepositoryName generateName() {
        return new RepositoryName("test/repository-" + REPOSITORY_COUNT.incrementAndGet());
    }

    @Override
    public void close() {
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
        destroy();
    }

    /** Kills the nodes, and keeps only their logs, under {@code target/node-logs}. */
    private void destroy() {
        try (ports) {
            if (Files.exists(directory.resolve("cluster.json"))) {
                Path logDirectory =
                        Files.createDirectories(Path.of("target", "node-logs").resolve(directory.getFileName()));
                for (LocalNode node : readManifest().nodes()) {
                    killNode(node.id());
                }
                for (LocalNode node : readManifest().nodes()) {
                    Files.copy(directory.resolve(node.id(), "node.log"), logDirectory.resolve(node.id() + ".log"));
                }
            }
            FileUtils.delete(directory.toFile(), FileUtils.RECURSIVE);
        } catch (IOException | InterruptedException e) {
            throw new AssertionError("cannot remove the cluster in " + directory, e);
        }
    }
}
