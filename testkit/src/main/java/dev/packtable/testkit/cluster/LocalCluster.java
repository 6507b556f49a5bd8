package dev.packtable.testkit.cluster;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.packtable.testkit.client.Endpoint;
import dev.packtable.testkit.process.Subprocess;
import dev.packtable.testkit.process.Timing;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import javax.net.SocketFactory;

/** A running local cluster. It signals only the processes that its own {@code cluster.json} lists. Thread-safe. */
public final class LocalCluster implements Closeable {
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(10);

    private final Path executable;
    private final Subprocess launcher;
    private final Path directory;
    private volatile List<Node> nodes = List.of();
    private volatile int largeFrontendCount;

    public record Node(String id, boolean isFrontend, long pid, Endpoint endpoint, Path dataDirectory) {
        public RestClient getRestClient() {
            return new RestClient(endpoint);
        }
    }

    /** Prepares to run the cluster in {@code directory} on the CPUs of {@code cpuList}; empty means all. */
    public LocalCluster(Path directory, String cpuList) {
        this(getDefaultExecutable(), directory, cpuList);
    }

    /** The same with {@code executable}, the {@code bin/packtable} of any checkout or release. */
    public LocalCluster(Path executable, Path directory, String cpuList) {
        this.executable = executable;
        this.directory = directory;
        launcher = Subprocess.of(executable, "cluster").withAffinity(cpuList);
    }

    /** Returns the {@code bin/packtable} of this checkout. */
    public static Path getDefaultExecutable() {
        String home = requireNonNull(System.getProperty("packtable.home"), "bin/packtable-bench sets packtable.home");
        return Path.of(home, "bin", "packtable");
    }

    /** Creates or restarts the cluster with options of {@code packtable cluster start}, and waits until it is ready. */
    public void startCluster(Object... options) throws IOException {
        runLauncher(
                "start",
                Stream.concat(Stream.of("--detach"), Stream.of(options)).toArray());
    }

    /** Runs a subcommand of {@code packtable cluster}, and returns its output. */
    public String runLauncher(String subcommand, Object... arguments) throws IOException {
        return runLauncher(launcher, subcommand, arguments);
    }

    private synchronized String runLauncher(Subprocess command, String subcommand, Object... arguments)
            throws IOException {
        String output = command.withArguments(subcommand, "--dir", directory).run(arguments);
        JsonNode manifest =
                new ObjectMapper().readTree(directory.resolve("cluster.json").toFile());
        nodes = parseNodes(manifest);
        largeFrontendCount = manifest.path("large_frontend_count").asInt();
        return output;
    }

    public Path getExecutable() {
        return executable;
    }

    public Path getDirectory() {
        return directory;
    }

    public List<Node> getNodes() {
        return nodes;
    }

    public List<Node> getFrontends() {
        return nodes.stream().filter(Node::isFrontend).toList();
    }

    /** Returns the value of {@code --large-frontends}. Those front ends come first. */
    public int getLargeFrontendCount() {
        return largeFrontendCount;
    }

    public List<Node> getStorageNodes() {
        return nodes.stream().filter(node -> !node.isFrontend()).toList();
    }

    public Node getNode(String id) {
        return nodes.stream().filter(node -> node.id().equals(id)).findFirst().orElseThrow();
    }

    /** Restarts a dead node. Does not wait until it is ready. */
    public void startNode(String id) throws IOException {
        runLauncher("start-node", id);
    }

    /** Restarts a dead node with {@code jvmOption}, which does not apply to its later restarts. */
    public void startNode(String id, String jvmOption) throws IOException {
        runLauncher(launcher.withVariable("JAVA_TOOL_OPTIONS", '"' + jvmOption + '"'), "start-node", id);
    }

    /** Sends SIGKILL, and waits until the process is gone. */
    public void killNode(String id) throws IOException {
        findProcess(id).ifPresent(ProcessHandle::destroyForcibly);
        Timing.waitUntil(
                id + " has exited", READY_TIMEOUT, () -> findProcess(id).isEmpty());
    }

    public void pauseNode(String id) throws IOException {
        sendSignal(id, "STOP");
    }

    public void resumeNode(String id) throws IOException {
        sendSignal(id, "CONT");
    }

    public boolean isRunning(String id) {
        return findProcess(id).isPresent();
    }

    public void waitUntilReady(String id) throws IOException {
        Timing.waitUntil(id + " is ready", READY_TIMEOUT, getNode(id).getRestClient()::isReady);
    }

    /** Returns each metric summed over {@code selectedNodes}, all of which must be running. */
    public static Map<String, Double> sumMetrics(List<Node> selectedNodes) throws IOException {
        Map<String, Double> sums = new TreeMap<>();
        for (Node node : selectedNodes) {
            node.getRestClient().readMetrics().forEach((name, value) -> sums.merge(name, value, Double::sum));
        }
        return sums;
    }

    @Override
    public void close() throws IOException {
        if (Files.exists(directory.resolve("cluster.json"))) {
            runLauncher("stop");
        }
    }

    private void sendSignal(String id, String signal) throws IOException {
        long pid = findProcess(id)
                .orElseThrow(() -> new IOException(id + " is not running"))
                .pid();
        Subprocess.of("sh", "-c", "kill -" + signal + " " + pid).run();
    }

    /** Checks the command line too, because the kernel reuses the pid of a dead node. */
    private Optional<ProcessHandle> findProcess(String id) {
        Node node = getNode(id);
        return ProcessHandle.of(node.pid())
                .filter(process -> process.info()
                        .commandLine()
                        .orElse("")
                        .contains(node.dataDirectory().getParent() + "/"));
    }

    private static List<Node> parseNodes(JsonNode manifest) throws IOException {
        SocketFactory tlsSockets = manifest.hasNonNull("ca_file")
                ? Endpoint.createTlsSocketFactory(
                        Path.of(manifest.get("ca_file").asText()))
                : SocketFactory.getDefault();
        List<Node> result = new ArrayList<>();
        for (JsonNode node : manifest.required("nodes")) {
            URI url = URI.create(node.required("url").asText());
            SocketFactory sockets = url.getScheme().equals("https") ? tlsSockets : SocketFactory.getDefault();
            result.add(new Node(
                    node.required("id").asText(),
                    node.required("role").asText().equals("frontend"),
                    node.required("pid").asLong(),
                    new Endpoint(url, manifest.required("admin_token").asText(), sockets),
                    Path.of(node.required("data_dir").asText())));
        }
        return List.copyOf(result);
    }
}
