package dev.packtable.frontend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.access.Permission;
import dev.packtable.frontend.access.TokenSigner;
import dev.packtable.frontend.admission.AdmissionLimits;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositorySettings;
import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What one subject, pool or tablet leaves to the others, with 16 slots for small requests and 16 for browsing. */
final class FairnessTest extends FrontendTestBase {
    private static final int FORK_COUNT = 48;
    private static final String OTHER = "/repositories/other/app";

    private final CompletableFuture<Void> stallEnd = new CompletableFuture<>();
    private final List<Socket> sockets = new ArrayList<>();

    @BeforeEach
    void startFrontend() throws Exception {
        frontend.admission = new AdmissionLimits(16, 32, 4, 2, 1_024, 1 << 20);
        startWithOneCommit();
        frontend.store.create(RepositorySettings.createDefault(new RepositoryName("other/app")));
        runGit("-C work push -q " + frontend.getGitUrl(TestFrontend.ADMIN_TOKEN, "other/app") + " main");
        for (int i = 0; i < FORK_COUNT; i++) {
            frontend.store.fork(new RepositoryName("acme/app"), new RepositoryName("fork/app" + i));
        }
    }

    @AfterEach
    void endRequests() throws IOException {
        stallEnd.complete(null);
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @ParameterizedTest
    @CsvSource({"heavy, " + OTHER, "light, " + OTHER, "light, " + APP})
    void blamesOnUnknownForksLeaveSlotsToOthers(String subject, String repository) throws Exception {
        startBlockedBlames();

        frontend.callApi(createToken(subject), "GET", repository + "/-/raw?path=README", "")
                .assertStatus(200);

        assertThat(readGauge("queued", "browse")).as("blames that still wait").isPositive();
    }

    @Test
    void blockingASubjectRefusesItsQueuedRequests() throws Exception {
        startBlockedBlames();

        frontend.callApi("PUT", "/limits/subjects/heavy", "{'requests_per_second': 0}")
                .assertStatus(200);

        waitUntil(() -> frontend.registry.find("packtable.requests").tag("status", "429").timers().stream()
                .anyMatch(timer -> timer.count() == FORK_COUNT - 13));
    }

    @Test
    void requestsThatWaitForOneTabletHoldNoSlot() throws Exception {
        stallPool();
        for (int i = 0; i < FORK_COUNT; i++) {
            startRequest("heavy", "/repositories/fork/app" + i);
        }
        waitUntil(() -> readGauge("suspended", "small") == FORK_COUNT);

        frontend.callApi(createToken("heavy"), "GET", OTHER, "").assertStatus(200);

        stallEnd.complete(null);
        for (Socket socket : sockets) {
            assertThat(new Scanner(socket.getInputStream(), UTF_8).nextLine()).contains("200");
        }
    }

    @Test
    void refusalBehindStalledRequestsNamesStorage() throws Exception {
        stallPool();
        for (int i = 0; i < 40; i++) {
            startRequest("heavy", APP);
        }
        waitUntil(() -> readGauge("suspended", "small") == 32);

        String refusal = frontend.callApi(createToken("heavy"), "GET", APP, "")
                .assertStatus(503)
                .getText();

        assertThat(refusal)
                .contains("storage has not answered 32 earlier requests")
                .doesNotContain("overloaded");
    }

    private void startBlockedBlames() throws IOException {
        AtomicInteger blockedCount = new AtomicInteger();
        frontend.interceptor.replacements.put("openHistory", () -> {
            blockedCount.incrementAndGet();
            stallEnd.join();
            throw new UnavailableException("ended");
        });
        for (int i = 0; i < FORK_COUNT; i++) {
            startRequest("heavy", "/repositories/fork/app" + i + "/-/blame?path=README");
        }
        waitUntil(() -> blockedCount.get() == 13 && readGauge("queued", "browse") == FORK_COUNT - 13);
        frontend.interceptor.replacements.clear();
    }

    /** Blocks the store's reads of the partition of {@code acme/app}, which is the last that opening it reads. */
    private void stallPool() {
        List<Object> partitions = new CopyOnWriteArrayList<>();
        Thread testThread = Thread.currentThread();
        frontend.storeMetadataInterceptor.argumentListener = arguments -> {
            if (Thread.currentThread().equals(testThread) && arguments[0] instanceof ByteString partition) {
                partitions.add(partition);
            }
        };
        frontend.store.open(new RepositoryName("acme/app"));
        frontend.storeMetadataInterceptor.argumentListener = arguments -> {
            if (arguments[0].equals(partitions.getLast())) {
                stallEnd.join();
            }
        };
    }

    private void startRequest(String subject, String path) throws IOException {
        sockets.add(frontend.sendRaw(
                "GET /api/v1" + path + " HTTP/1.1\r\nAuthorization: Bearer " + createToken(subject) + "\r\n\r\n"));
    }

    private double readGauge(String name, String workload) {
        return frontend.readGauge("packtable.admission." + name, "workload", workload);
    }

    private static String createToken(String subject) {
        return new TokenSigner(TestFrontend.SIGNING_KEY)
                .createToken(new Grant(subject, Permission.READ, List.of("*")), Duration.ofHours(1));
    }
}
