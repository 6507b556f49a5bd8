package dev.packtable.system;

import static dev.packtable.system.GitObjects.createBlob;
import static dev.packtable.system.GitObjects.createChain;
import static dev.packtable.system.GitObjects.createCommit;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import dev.packtable.cli.client.Endpoint;
import dev.packtable.cli.support.Json;
import dev.packtable.store.RepositoryName;
import dev.packtable.table.PortBlock;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sets up a cluster without the launcher, from the credentials script of docs/deployment.md and the files of {@code
 * deploy/}. Only host names, ports and directories are replaced, and a pre-receive callback is added.
 */
class DeploymentTest {
    private static final PortBlock PORTS = PortBlock.reserveAny();
    private static final int BASE_PORT = PORTS.getBasePort();
    private static final int HTTPS_PORT = BASE_PORT + 10;
    private static final int SSH_PORT = BASE_PORT + 11;
    private static final List<Process> NODES = new ArrayList<>();
    private static final Semaphore CALLBACK_PERMITS = new Semaphore(0);

    @TempDir
    static Path directory;

    private static HttpServer callbackServer;
    private static Frontend frontend;

    @BeforeAll
    static void deployCluster() throws Exception {
        String script = Stream.of(
                        Files.readString(Path.of("../docs/deployment.md")).split("```(sh)?"))
                .filter(block -> block.contains("openssl rand"))
                .findFirst()
                .orElseThrow();
        runInDirectory("sh", "-ec", script.replaceAll("[\\w-]+\\.example\\.com", "localhost"));
        for (String name : List.of("node", "https")) {
            Files.copy(directory.resolve("localhost.pem"), directory.resolve(name + ".pem"));
            Files.copy(directory.resolve("localhost-key.pem"), directory.resolve(name + "-key.pem"));
        }
        startCallbackServer();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> NODES.forEach(Process::destroyForcibly)));

        for (int number = 1; number <= 3; number++) {
            startNode(
                    "storage",
                    readExample("storage")
                            .replaceAll("(?m)^(id|advertise): storage-1", "$1: storage-" + number)
                            .replaceAll("(?m)^zone: zone-a", "zone: zone-" + "abc".charAt(number - 1))
                            .replace("0.0.0.0:7401", "127.0.0.1:" + (BASE_PORT + number))
                            .replace(":7400", ":" + (BASE_PORT + 4 + number)));
        }
        startNode(
                "frontend",
                readExample("frontend").replace(":8443", ":" + HTTPS_PORT).replace(":2222", ":" + SSH_PORT)
                        + "pre_receive_url: http://127.0.0.1:"
                        + callbackServer.getAddress().getPort() + "/\n");

        frontend = new Frontend(new Endpoint(
                URI.create("https://localhost:" + HTTPS_PORT),
                Files.readString(directory.resolve("admin-token")).strip(),
                directory.resolve("ca.pem")));
        await().atMost(Duration.ofMinutes(2))
                .ignoreExceptions()
                .until(() -> frontend.getApi().listRepositories("").isEmpty());
    }

    @AfterAll
    static void stopCluster() throws InterruptedException {
        for (Process node : NODES) {
            node.destroyForcibly().waitFor();
        }
        callbackServer.stop(0);
        PORTS.close();
    }

    @Test
    void servesHttpsAndSsh() throws Exception {
        RepositoryName name = new RepositoryName("team/project");
        Packtable.execute(
                        "repository",
                        "create",
                        name,
                        "--url",
                        frontend.getEndpoint(),
                        "--token-file",
                        directory.resolve("admin-token"),
                        "--ca-file",
                        directory.resolve("ca.pem"))
                .expectSuccess();
        GitClient source = GitClient.initBare(directory.resolve("source.git"), Protocol.V2)
                .withEnvironment("GIT_SSL_CAINFO", directory.resolve("ca.pem"))
                .withEnvironment("GIT_SSH_COMMAND", registerSshKey());
        String sshUrl = "ssh://git@127.0.0.1:" + SSH_PORT + "/team/project.git";
        CALLBACK_PERMITS.release(2);

        source.setRef("refs/heads/main", createChain("main", 2).getLast());
        source.run("push", frontend.getGitUrl(name), "main");
        source.assertMirroredBy(sshUrl);

        source.setRef("refs/heads/main", createChain("main", 4).getLast());
        source.run("push", sshUrl, "main");
        source.assertMirroredBy(frontend.getGitUrl(name));

        assertThat(CALLBACK_PERMITS.availablePermits()).isZero();
        assertThat(Packtable.execute("cluster", "status", "--config", directory.resolve("node-3.yaml"))
                        .expectSuccess())
                .contains("storage-3", "zone-c");
    }

    @Test
    void sendsKeepAlivesWhileCallbackIsPending() throws Exception {
        RawObject commit = createCommit(createBlob("content"));
        byte[] body = WireClient.encodeRefCreations(
                Map.of("refs/heads/main", commit),
                "report-status side-band-64k quiet",
                PackBuilder.buildClosure(commit));
        WireClient wire = new WireClient(frontend, frontend.createRepository(), Protocol.V0);

        try (InputStream response =
                wire.startPost(WireClient.RECEIVE_PACK, body).body()) {
            // A keep-alive is a packet with a side-band number and no data.
            assertThat(response.readNBytes(4)).asString(US_ASCII).isEqualTo("0005");
            CALLBACK_PERMITS.release();
            assertThat(response).asString(US_ASCII).contains("ok refs/heads/main");
        }
    }

    private static void startCallbackServer() throws IOException {
        callbackServer =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    try (exchange) {
                        CALLBACK_PERMITS.acquireUninterruptibly();
                        exchange.sendResponseHeaders(200, 0);
                        exchange.getResponseBody().write("{\"rejections\": {}}".getBytes(UTF_8));
                    }
                });
        callbackServer.setExecutor(Thread::startVirtualThread);
        callbackServer.start();
    }

    private static String readExample(String role) throws IOException {
        return Files.readString(Path.of("../deploy", role + ".yaml"));
    }

    private static void startNode(String role, String exampleConfig) throws IOException {
        String name = "node-" + NODES.size();
        String config = Pattern.compile("storage-(\\d)\\.example\\.com:7401")
                .matcher(exampleConfig)
                .replaceAll(address -> "localhost:" + (BASE_PORT + Integer.parseInt(address.group(1))))
                .replace("0.0.0.0", "127.0.0.1")
                .replace("_dir: /", "_dir: " + name + "/");
        Path configFile = Files.writeString(directory.resolve(name + ".yaml"), config);
        Path logFile = Files.createDirectories(Path.of("target", "node-logs", "deployment"))
                .resolve(name + ".log");
        NODES.add(Packtable.createProcess(role, "--config", configFile)
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start());
    }

    /** Returns an ssh command that uses the new key, and trusts only the cluster's host key. */
    private static String registerSshKey() throws Exception {
        runInDirectory("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", "user-key");
        Map<String, Object> key = Map.of(
                "public_key",
                Files.readString(directory.resolve("user-key.pub")).strip(),
                "subject",
                "me",
                "permission",
                "write",
                "repositories",
                List.of("team/*"));
        HttpRequest.Builder request =
                frontend.createRequest("/api/v1/ssh-keys").POST(BodyPublishers.ofString(Json.format(key)));
        assertThat(frontend.send(request, BodyHandlers.ofString()).statusCode()).isEqualTo(201);
        Files.writeString(
                directory.resolve("known-hosts"), "* " + Files.readString(directory.resolve("ssh-host-key.pub")));
        return "ssh -F none -o BatchMode=yes -o IdentityAgent=none -i '%1$s/user-key' -o UserKnownHostsFile='%1$s/known-hosts'"
                .formatted(directory);
    }

    private static void runInDirectory(String... command) {
        Execution.run(new ProcessBuilder(command).directory(directory.toFile()), new byte[0])
                .expectSuccess();
    }
}
