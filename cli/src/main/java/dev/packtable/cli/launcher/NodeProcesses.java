package dev.packtable.cli.launcher;

import dev.packtable.cli.support.CommandException;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Starts, finds and stops the processes of a local cluster. They outlive the launcher. */
final class NodeProcesses {
    private static final String MAIN_CLASS = "dev.packtable.cli.Main";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration KILL_TIMEOUT = Duration.ofSeconds(3);
    private static final int LOG_TAIL_LINE_COUNT = 5;

    private final ClusterDirectory directory;

    enum Probe {
        LIVENESS("/healthz"),
        READINESS("/readyz");

        private final String path;

        Probe(String path) {
            this.path = path;
        }
    }

    NodeProcesses(ClusterDirectory directory) {
        this.directory = directory;
    }

    LocalNode spawnNode(LocalNode node, List<String> jvmOptions) throws IOException, InterruptedException {
        int port = node.url().getPort();
        if (!waitUntil(() -> Ports.areNodePortsFree(port), KILL_TIMEOUT)) {
            throw new CommandException("cannot start " + node.id() + ": " + Ports.describeConflict(port));
        }
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "--add-opens=java.base/java.lang=ALL-UNNAMED",
                "--add-opens=java.base/sun.security.provider=ALL-UNNAMED",
                "-Djava.library.path=" + System.getProperty("java.library.path")));
        command.addAll(jvmOptions);
        command.addAll(List.of(
                MAIN_CLASS,
                node.role().getCommandName(),
                "--config",
                directory.getConfigFile(node).toString()));
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.getLogFile(node).toFile()));
        // ProcessHandle reports only the first 4 KiB of a command line, which the class path would fill.
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        // By default glibc keeps 8 arenas per core, each with its own freed memory.
        builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "4");
        Process process = builder.start();
        process.getOutputStream().close();
        return node.withPid(process.pid());
    }

    /** Checks the command line too, since the kernel may have given the recorded pid to another process. */
    Optional<ProcessHandle> findProcess(LocalNode node) {
        String configFile = directory.getConfigFile(node).toString();
        return ProcessHandle.of(node.pid())
                .filter(process -> process.info().commandLine().orElse("").endsWith(" --config " + configFile));
    }

    boolean waitForExit(List<LocalNode> nodes) throws InterruptedException {
        return waitForExit(nodes, KILL_TIMEOUT);
    }

    private boolean waitForExit(List<LocalNode> nodes, Duration timeout) throws InterruptedException {
        if (!waitUntil(() -> nodes.stream().allMatch(node -> findProcess(node).isEmpty()), timeout)) {
            return false;
        }
        // An exiting process loses its command line before the kernel closes its sockets.
        waitUntil(
                () -> nodes.stream()
                        .allMatch(node -> Ports.areNodePortsFree(node.url().getPort())),
                KILL_TIMEOUT);
        return true;
    }

    /** Sends SIGTERM, then SIGKILL to each node that is still running after {@link #STOP_TIMEOUT}. */
    void stopNodes(List<LocalNode> nodes) throws InterruptedException {
        nodes.forEach(node -> findProcess(node).ifPresent(ProcessHandle::destroy));
        if (!waitForExit(nodes, STOP_TIMEOUT)) {
            killNodes(nodes);
        }
    }

    void killNodes(List<LocalNode> nodes) throws InterruptedException {
        nodes.forEach(node -> findProcess(node).ifPresent(ProcessHandle::destroyForcibly));
        if (!waitForExit(nodes, STOP_TIMEOUT)) {
            throw new CommandException("a node is still running " + STOP_TIMEOUT.toSeconds() + " s after SIGKILL");
        }
    }

    /** Fails as soon as any node exits, since the others may be waiting for it. */
    void waitUntilPassing(Probe probe, List<LocalNode> nodes, HttpClient client)
            throws IOException, InterruptedException {
        for (LocalNode node : nodes) {
            if (!waitUntil(
                    () -> isPassing(probe, node, client)
                            || findExitedNode(nodes).isPresent(),
                    READY_TIMEOUT)) {
                throw describeFailure(node, "is not ready after " + READY_TIMEOUT.toSeconds() + " s");
            }
        }
        Optional<LocalNode> exitedNode = findExitedNode(nodes);
        if (exitedNode.isPresent()) {
            throw describeFailure(exitedNode.get(), "exited");
        }
    }

    private Optional<LocalNode> findExitedNode(List<LocalNode> nodes) {
        return nodes.stream().filter(node -> findProcess(node).isEmpty()).findFirst();
    }

    static boolean isPassing(Probe probe, LocalNode node, HttpClient client) {
        HttpRequest request = HttpRequest.newBuilder(node.url().resolve(probe.path))
                .timeout(PROBE_TIMEOUT)
                .build();
        return client.sendAsync(request, BodyHandlers.discarding())
                .thenApply(response -> response.statusCode() == 200)
                .exceptionally(_ -> false)
                .join();
    }

    private CommandException describeFailure(LocalNode node, String problem) throws IOException {
        Path logFile = directory.getLogFile(node);
        List<String> lines = Files.readAllLines(logFile);
        List<String> tail = lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size());
        return new CommandException(
                node.id() + " " + problem + "; " + logFile + " ends with:\n" + String.join("\n", tail));
    }

    private static boolean waitUntil(BooleanSupplier condition, Duration timeout) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                return false;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return true;
    }
}
