package dev.packtable.system;

import static dev.packtable.system.GitObjects.createBlob;
import static dev.packtable.system.GitObjects.createCommit;
import static dev.packtable.system.ProtocolTestBase.MAIN;
import static dev.packtable.system.ProtocolTestBase.assertAccepted;
import static dev.packtable.table.KnownIssue.assertFixed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.packtable.cli.launcher.LocalNode;
import dev.packtable.store.RepositoryName;
import dev.packtable.table.KnownIssue;
import dev.packtable.testkit.process.Subprocess;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The README's known issues that need a cluster and depend on timing. The class runs only if {@code -Dtest} selects it. */
class KnownClusterIssuesSlowSuite {
    private final List<Process> processes = new ArrayList<>();

    @TempDir
    Path directory;

    @AfterEach
    void stopProcesses() {
        for (Process process : processes) {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly();
        }
    }

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void twoNodesRejoinAtNewAddresses() throws Exception {
        try (TestCluster cluster = TestCluster.create("--frontends=1")) {
            RepositoryName repository = cluster.getFrontend(0).createRepository();
            cluster.run("cluster", "stop");
            int newPort = TestCluster.reserveBasePort();
            for (LocalNode node : cluster.readManifest().nodes()) {
                Path configFile = cluster.getDirectory().resolve(node.id(), "config.yaml");
                Files.writeString(
                        configFile,
                        Files.readString(configFile)
                                .replace(formatRpcAddress(cluster.getNode("storage-1")), "127.0.0.1:" + newPort)
                                .replace(formatRpcAddress(cluster.getNode("storage-2")), "127.0.0.1:" + (newPort + 1)));
                cluster.run("cluster", "start-node", node.id());
            }
            waitUntilListening(newPort);
            waitUntilListening(newPort + 1);

            assertFixed("ConditionTimeoutException", () -> cluster.waitUntilReady("storage-1"));
            cluster.waitUntilReady("frontend-0");
            assertThat(cluster.getFrontend(0).getApi().listRepositories("")).containsExactly(repository);
        }
    }

    /** Needs {@code nginx} on {@code PATH}. */
    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void pushEndsAfterCrashBehindHttp10Proxy() throws Exception {
        try (ServerSocket callback = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                TestCluster cluster = TestCluster.create(
                        "--frontends=1",
                        "--frontend-setting=pre_receive_url=http://127.0.0.1:" + callback.getLocalPort() + "/")) {
            Frontend frontend = cluster.getFrontend(0);
            URI frontendUrl = frontend.getEndpoint().url();
            String url = frontend.getGitUrl(frontend.createRepository())
                    .replace(frontendUrl.getAuthority(), "127.0.0.1:" + startNginx(frontendUrl));
            GitClient.initBare(directory.resolve("source.git"), Protocol.V2)
                    .setRef(MAIN, createCommit(createBlob("content")));
            Process push = startProcess("git", "-C", "source.git", "push", url, MAIN);
            callback.setSoTimeout(60_000);
            try (var _ = callback.accept()) {
                // The front end sends its first keep-alive meanwhile.
                assertThat(push.waitFor(Duration.ofSeconds(3))).isFalse();
                cluster.killNode("frontend-0");
            }

            assertFixed(
                    "[push ended]",
                    () -> assertThat(push.waitFor(Duration.ofSeconds(20)))
                            .as("push ended")
                            .isTrue());
        }
    }

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void reencodedFileGetsKeepAlives() throws Exception {
        int sizeBytes = 200 << 20;
        RawObject base = GitObjects.createRandomBlob(sizeBytes);
        RawObject edited = new RawObject(OBJ_BLOB, Arrays.copyOf(base.getContent(), sizeBytes - 1), List.of());
        byte[] deltaPack = new PackBuilder()
                .addRefDelta(base, PackBuilder.encodeDelta(sizeBytes, sizeBytes - 1, ""))
                .build();
        try (TestCluster cluster = TestCluster.create("--frontends=1")) {
            Frontend frontend = cluster.getFrontend(0);
            WireClient wire = new WireClient(frontend, frontend.createRepository(), Protocol.V2);
            assertAccepted(wire.createRef("refs/tags/base", base, PackBuilder.buildClosure(base)), "refs/tags/base");
            assertAccepted(wire.createRef("refs/tags/edited", edited, deltaPack), "refs/tags/edited");

            List<Duration> readTimes = new ArrayList<>();
            long receivedBytes = 0;
            Instant readStart = Instant.now();
            try (InputStream body =
                    wire.startFetch("want " + edited.getId(), "done").body()) {
                byte[] buffer = new byte[1 << 20];
                for (int length = body.read(buffer); length >= 0; length = body.read(buffer)) {
                    readTimes.add(readStart.until(Instant.now()));
                    readStart = Instant.now();
                    receivedBytes += length;
                }
            }

            assertThat(receivedBytes).isGreaterThan(sizeBytes);
            assertFixed(
                    "[longest read]",
                    () -> assertThat(Collections.max(readTimes))
                            .as("longest read")
                            .isLessThan(Duration.ofSeconds(3)));
        }
    }

    private static String formatRpcAddress(LocalNode node) {
        return "127.0.0.1:" + (node.url().getPort() + 1);
    }

    /** Returns the port of a proxy that speaks HTTP/1.0 to {@code upstream}. */
    private int startNginx(URI upstream) throws Exception {
        int port = TestCluster.reserveBasePort();
        Files.writeString(directory.resolve("nginx.conf"), """
                daemon off; master_process off; pid nginx.pid; events {}
                http {
                  access_log off; client_body_temp_path body; proxy_temp_path proxy;
                  proxy_buffering off; proxy_request_buffering off; proxy_http_version 1.0;
                  server { listen 127.0.0.1:%d; location / { proxy_pass %s; } }
                }
                """.formatted(port, upstream));
        startProcess("nginx", "-p", directory.toString(), "-e", "stderr", "-c", "nginx.conf");
        waitUntilListening(port);
        return port;
    }

    private Process startProcess(String... command) throws Exception {
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.environment().putAll(Subprocess.GIT_ENVIRONMENT);
        processes.add(builder.start());
        return processes.getLast();
    }

    private static void waitUntilListening(int port) {
        await().atMost(Duration.ofMinutes(1))
                .ignoreExceptions()
                .untilAsserted(() -> new Socket(InetAddress.getLoopbackAddress(), port).close());
    }
}
