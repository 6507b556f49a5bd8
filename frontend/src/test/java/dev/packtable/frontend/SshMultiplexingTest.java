package dev.packtable.frontend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.packtable.frontend.admission.AdmissionLimits;
import dev.packtable.frontend.ssh.HostKeys;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.jgit.transport.PacketLineIn;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Several commands share one connection of OpenSSH's {@code ControlMaster}. */
final class SshMultiplexingTest extends FrontendTestBase {
    private static final int MAX_CONNECTION_COUNT = 8;

    private final List<Process> clients = new ArrayList<>();

    @BeforeEach
    void startFrontend() throws Exception {
        HostKeys.generate(directory.resolve("host_key"));
        frontend.ssh = new FrontendConfig.Ssh(TestFrontend.ANY_PORT, directory.resolve("host_key"));
        frontend.maxConnections = 16 * MAX_CONNECTION_COUNT;
        frontend.drainTimeout = Duration.ofMinutes(10);
        frontend.clientTimeout = Duration.ofMinutes(10);
        frontend.admission = new AdmissionLimits(16, /* largeSlots= */ 1, 4, /* slowClientSlots= */ 0, 256, 1 << 20);
        startWithOneCommit();
        runScript("ssh-keygen -q -t ed25519 -N '' -f ../key");
        frontend.callApi(
                        "POST",
                        "/ssh-keys",
                        "{'public_key':'%s','subject':'user-1','permission':'read','repositories':['acme/*']}"
                                .formatted(Files.readString(directory.resolve("key.pub"))
                                        .strip()))
                .assertStatus(201);
    }

    @AfterEach
    void stopClients() {
        clients.forEach(Process::destroyForcibly);
    }

    @Test
    void servesMoreCommandsThanTheChannelLimit() throws Exception {
        Process master = startMaster();
        List<Process> commands = new ArrayList<>();
        while (commands.size() < 14) {
            commands.add(startUploadPack());
        }

        for (Process command : commands) {
            assertListsRefs(command);
        }
        assertListsRefs(startUploadPack());
        assertThat(master.isAlive()).isTrue();
    }

    /** A client whose input has ended closes the channel on EOF, and exits with 255 if it has no status by then. */
    @Test
    void exitStatusPrecedesEof() throws Exception {
        Process command = startSsh("-vv git@127.0.0.1 git-upload-pack acme/app.git");
        command.getOutputStream().close();

        assertThat(command.getErrorStream()).asString(UTF_8).containsSubsequence("rtype exit-status", "rcvd eof");
        assertThat(command.waitFor()).isZero();
    }

    @Test
    void loginsOverTheConnectionLimitLeaveNoEntry() throws Exception {
        List<Process> commands = new ArrayList<>();
        while (commands.size() < MAX_CONNECTION_COUNT) {
            commands.add(startUploadPack());
        }
        for (int i = 0; i < MAX_CONNECTION_COUNT; i++) {
            Process refused = startSsh("git@127.0.0.1 git-upload-pack acme/app.git");
            assertThat(refused.getInputStream().read()).isEqualTo(-1);
        }

        for (Process command : commands) {
            assertListsRefs(command);
        }
        assertListsRefs(startUploadPack());
    }

    @Test
    void drainFinishesRunningCommandAndIgnoresIdleConnection() throws Exception {
        startMaster();
        Process command = startUploadPack();
        int port = frontend.server.getSshPort().orElseThrow();

        Thread drain = Thread.startVirtualThread(frontend.server::close);

        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThatThrownBy(
                                () -> new Socket(InetAddress.getLoopbackAddress(), port).close())
                        .isInstanceOf(ConnectException.class));
        Process lateCommand = startSsh("git@127.0.0.1 git-upload-pack acme/app.git");
        lateCommand.getOutputStream().close();
        assertThat(lateCommand.getErrorStream()).asString(UTF_8).contains("Connection refused");
        assertListsRefs(command);
        assertThat(drain.join(Duration.ofMinutes(1))).isTrue();
    }

    @Test
    void interruptedCloneEnds() throws Exception {
        String tipId = commitFile("data", generateRandomContent(4 << 20));
        pushAll();
        Process master = startMaster();
        Process clone = startUploadPack();
        sendLines(clone, "command=fetch", "0001", "want " + tipId, "done", "0000");
        clone.getInputStream().skipNBytes(1 << 10);
        // The response stalls once it has filled the channel's window.
        await().during(Duration.ofSeconds(1))
                .atMost(Duration.ofMinutes(1))
                .until(() -> frontend.readGauge("packtable.requests.active") == 1);

        clone.destroyForcibly().waitFor();

        // An idle master can delay the close of the channel until its next event, which this command provides.
        assertListsRefs(startUploadPack());
        waitUntil(() -> frontend.readGauge("packtable.requests.active") == 0);
        assertListsRefs(startUploadPack());
        assertThat(master.isAlive()).isTrue();
    }

    @Test
    void evictionOfStalledCloneKeepsOtherCommands() throws Exception {
        String tipId = commitFile("data", generateRandomContent(4 << 20));
        pushAll();
        startMaster();
        Process stalled = startUploadPack();
        Process queued = startUploadPack();
        sendLines(stalled, "command=fetch", "0001", "want " + tipId, "done", "0000");
        stalled.getInputStream().skipNBytes(1 << 10);

        sendLines(queued, "command=fetch", "0001", "want " + tipId, "done", "0000");
        queued.getOutputStream().close();

        assertThat(queued.getInputStream().readAllBytes())
                .hasSizeGreaterThan(3 << 20)
                .endsWith("0000".getBytes(UTF_8));
        assertThat(queued.waitFor()).isZero();
        assertThat(frontend.registry
                        .get("packtable.admission.evictions")
                        .counter()
                        .count())
                .isOne();
        assertThat(stalled.getInputStream().readAllBytes()).hasSizeLessThan(3 << 20);
        assertThat(stalled.waitFor()).isNotZero();
        assertListsRefs(startUploadPack());
    }

    private static void assertListsRefs(Process command) throws Exception {
        sendLines(command, "command=ls-refs", "0000");
        assertThat(new PacketLineIn(command.getInputStream()).readString()).endsWith(" HEAD");
        command.getOutputStream().close();
        assertThat(command.waitFor()).isZero();
    }

    private static void sendLines(Process command, String... lines) throws IOException {
        command.getOutputStream().write(TestFrontend.encodeLines(lines).getBytes(UTF_8));
        command.getOutputStream().flush();
    }

    /** Opens the connection that later commands share. */
    private Process startMaster() throws IOException {
        Process master = startSsh("-M -N git@127.0.0.1");
        waitUntil(() -> Files.exists(directory.resolve("control")));
        return master;
    }

    private Process startUploadPack() throws IOException {
        Process command = startSsh("git@127.0.0.1 git-upload-pack acme/app.git");
        List<String> capabilities = new ArrayList<>();
        new PacketLineIn(command.getInputStream()).readStrings().forEach(capabilities::add);
        assertThat(capabilities).startsWith("version 2");
        return command;
    }

    private Process startSsh(String arguments) throws IOException {
        String commandLine =
                "ssh -F none -i key -S control -o BatchMode=yes -o IdentitiesOnly=yes -o IdentityAgent=none"
                        + " -o StrictHostKeyChecking=no -o UserKnownHostsFile=known_hosts -o SendEnv=GIT_PROTOCOL -p "
                        + frontend.server.getSshPort().orElseThrow() + " " + arguments;
        ProcessBuilder builder = new ProcessBuilder(commandLine.split(" ")).directory(directory.toFile());
        builder.environment().put("GIT_PROTOCOL", "version=2");
        clients.add(builder.start());
        return clients.getLast();
    }
}
