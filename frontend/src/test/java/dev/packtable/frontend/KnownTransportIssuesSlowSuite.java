package dev.packtable.frontend;

import static dev.packtable.table.KnownIssue.assertFixed;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.packtable.frontend.ssh.HostKeys;
import dev.packtable.store.MemoryPool;
import dev.packtable.store.MemoryUse;
import dev.packtable.table.KnownIssue;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The README's known issues of a front end that depend on timing. The class runs only if {@code -Dtest} selects it. */
final class KnownTransportIssuesSlowSuite extends FrontendTestBase {
    private final List<Process> clients = new ArrayList<>();

    @BeforeEach
    void startFrontend() throws Exception {
        HostKeys.generate(directory.resolve("host_key"));
        frontend.ssh = new FrontendConfig.Ssh(TestFrontend.ANY_PORT, directory.resolve("host_key"));
        frontend.drainTimeout = Duration.ofSeconds(10);
        frontend.admission = FrontendLimits.createDefault().admission();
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
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void channelLimitKeepsSshConnectionOpen() throws Exception {
        Process master = startMaster();
        for (int index = 0; index < 16; index++) {
            startUploadPack().getInputStream().readNBytes(4);
        }

        assertFixed(
                "[connection closed]",
                () -> assertThat(master.waitFor(Duration.ofSeconds(5)))
                        .as("connection closed")
                        .isFalse());
    }

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void idleSshConnectionDoesNotDelayDrain() throws Exception {
        startMaster();
        Instant start = Instant.now();

        frontend.server.close();

        assertFixed(
                "[drain time]",
                () -> assertThat(start.until(Instant.now())).as("drain time").isLessThan(frontend.drainTimeout));
    }

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void interruptedSshCloneReleasesItsSlot() throws Exception {
        String tipId = commitFile("data", generateRandomContent(12 << 20));
        pushAll();
        startMaster();
        Process clone = startUploadPack();
        clone.getOutputStream()
                .write(TestFrontend.encodeLines("command=fetch", "0001", "want " + tipId, "done", "0000")
                        .getBytes(UTF_8));
        clone.getOutputStream().flush();
        // The response stalls once it has filled the channel's window.
        await().during(Duration.ofSeconds(3)).atMost(Duration.ofSeconds(30)).until(() -> countRunningRequests() > 0);

        clone.destroyForcibly().waitFor();

        assertFixed(
                "slot release",
                () -> await("slot release").atMost(Duration.ofSeconds(15)).until(() -> countRunningRequests() == 0));
    }

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void tarOfDeepTreeIsAsFastAsZip() throws Exception {
        runScript("""
                blob=$(git rev-parse HEAD:README)
                path=
                for level in $(seq 800); do
                  path+=d/
                  printf '100644 %s\\t%sf\\n' $blob $path
                done | git update-index --index-info
                git commit -qm deep
                """);
        pushAll();

        Duration zipTime = measureArchiveTime("zip");
        Duration tarTime = measureArchiveTime("tar");

        assertFixed("[tar time]", () -> assertThat(tarTime).as("tar time").isLessThan(zipTime.multipliedBy(3)));
    }

    @Test
    @ExpectedToFail(withExceptions = KnownIssue.class)
    void stalledArchivesLeaveMemoryForQueries() throws Exception {
        runScript("for index in $(seq 1200); do echo $index >file$index; done");
        commitFile("last", generateRandomContent(16 << 20));
        commitFile("text", "line\n".repeat(12_000));
        pushAll();
        MemoryPool memory = frontend.store.getMemory();
        List<Socket> downloads = new ArrayList<>();
        try (var reservation = memory.createReservation(MemoryUse.QUERIES)) {
            // Leaves the query memory of a small heap.
            reservation.growTo(memory.getLayout().getLimitBytes(MemoryUse.QUERIES) - (2 << 20));
            read("diff?revision=main");
            for (int index = 0; index < 4; index++) {
                downloads.add(frontend.sendRaw(
                        "GET /api/v1%s/-/archive?revision=main&format=zip HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\n\r\n"
                                .formatted(APP, TestFrontend.ADMIN_TOKEN)));
                Thread.sleep(Duration.ofSeconds(3));

                assertFixed("the memory for queries is not free", () -> read("diff?revision=main"));
            }
        } finally {
            for (Socket download : downloads) {
                download.close();
            }
        }
    }

    private Duration measureArchiveTime(String format) throws Exception {
        Instant start = Instant.now();
        read("archive?revision=main&format=" + format);
        return start.until(Instant.now());
    }

    private double countRunningRequests() {
        return frontend.registry.get("packtable.admission.running").gauges().stream()
                .mapToDouble(Gauge::value)
                .sum();
    }

    /** Opens the connection that later commands share. */
    private Process startMaster() throws IOException {
        Process master = startSsh("-M -N git@127.0.0.1");
        waitUntil(() -> Files.exists(directory.resolve("control")));
        return master;
    }

    private Process startUploadPack() throws IOException {
        return startSsh("git@127.0.0.1 git-upload-pack acme/app.git");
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
