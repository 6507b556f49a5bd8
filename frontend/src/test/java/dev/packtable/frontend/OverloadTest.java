package dev.packtable.frontend;

import static dev.packtable.frontend.TestFrontend.ADMIN_TOKEN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.frontend.admission.AdmissionLimits;
import dev.packtable.store.PackResponse;
import dev.packtable.store.RefResult;
import dev.packtable.store.ShallowUpdate;
import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.ref.WeakReference;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Admission control and draining, with one slot for clones, and packs whose size and duration the test sets. */
final class OverloadTest extends FrontendTestBase {
    private final CompletableFuture<Void> packStart = new CompletableFuture<>();
    private final List<Socket> sockets = new ArrayList<>();
    private volatile int packMebibytes;

    @BeforeEach
    void startFrontend() throws Exception {
        frontend.admission = new AdmissionLimits(16, 1, 1, 1, 12, 1 << 20);
        frontend.drainTimeout = Duration.ofMinutes(1);
        startWithOneCommit();
        frontend.interceptor.replacements.put("planPack", () -> new LargePack(packStart::join, packMebibytes));
    }

    @AfterEach
    void endClones() throws IOException {
        packStart.complete(null);
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Test
    void queuesClonesWithoutDelayingOtherRequests() throws Exception {
        startClone();
        waitForGauge("running", "large", 1);
        Socket queued = startClone();
        Socket disconnecting = startClone();
        waitForGauge("queued", "large", 2);

        assertThat(readResponse(startClone())).contains("503 Service Unavailable", "retry-after", "overloaded");
        String tipId = commitFile("file", "content");
        runGit("-C work push " + frontend.getGitUrl() + " main");
        assertThat(runGit("ls-remote " + frontend.getGitUrl())).contains(tipId);

        disconnecting.close();
        waitForGauge("queued", "large", 1);
        waitUntil(() -> queued.getInputStream().available() > 0);
        packStart.complete(null);
        assertThat(readResponse(queued)).containsSubsequence("packfile", "Queued behind other clones", "TRAILER");
        waitForGauge("running", "large", 0);
    }

    @Test
    void queuedCloneHoldsNoPlan() throws Exception {
        startClone();
        waitForGauge("running", "large", 1);
        List<WeakReference<PackResponse>> plans = new CopyOnWriteArrayList<>();
        frontend.interceptor.replacements.put("planPack", () -> {
            PackResponse plan = new LargePack(packStart::join, 0);
            plans.add(new WeakReference<>(plan));
            return plan;
        });

        Socket queued = startClone();
        waitForGauge("queued", "large", 1);
        System.gc();

        assertThat(plans).allMatch(plan -> plan.refersTo(null));
        packStart.complete(null);
        assertThat(readResponse(queued)).contains("TRAILER");
    }

    @Test
    void takesSlotsBackFromClientsThatDoNotRead() throws Exception {
        packStart.complete(null);
        packMebibytes = 64;
        Socket setAside = startClone();
        waitForGauge("running", "large", 1);
        Socket evicted = startClone();
        evicted.getInputStream().skipNBytes(100_000);
        packMebibytes = 0;

        assertThat(readResponse(startClone())).contains("TRAILER");

        assertThat(readResponse(setAside).contains("TRAILER")).isTrue();
        assertThat(readResponse(evicted).contains("TRAILER")).isFalse();
    }

    @Test
    void steadilySlowClientsDoNotKeepACloneOut() throws Exception {
        packStart.complete(null);
        packMebibytes = 1024;
        frontend.interceptor.replacements.put("planPack", () -> new LargePack(() -> {}, packMebibytes));
        for (int i = 0; i < 2; i++) {
            InputStream response = startClone().getInputStream();
            response.skipNBytes(100_000);
            Thread.startVirtualThread(new FutureTask<>(() -> {
                while (response.readNBytes(16 << 10).length > 0) {
                    Thread.sleep(10);
                }
                return true;
            }));
        }
        packMebibytes = 0;

        Socket queued = startClone();

        waitUntil(() ->
                frontend.registry.get("packtable.admission.evictions").counter().count() == 1);
        assertThat(readResponse(queued)).contains("TRAILER");
    }

    @Test
    void cloneOfLargeRepositoryIsAdmittedBeforeItIsPlanned() throws Exception {
        startClone();
        waitForGauge("running", "large", 1);
        frontend.interceptor.replacements.put("hasMoreObjectsThan", () -> true);
        frontend.interceptor.injectFailure("planPack", new UnavailableException("planned"));

        Socket queued = startClone();

        waitForGauge("queued", "large", 1);
        packStart.complete(null);
        assertThat(readResponse(queued)).contains("planned");
    }

    @Test
    void clonesDoNotKeepAShallowFetchOut() throws Exception {
        startClone();
        waitForGauge("running", "large", 1);
        frontend.interceptor.replacements.put("planPack", () -> new LargePack(() -> {}, 0));

        Socket fetch = startRequest(
                "upload-pack",
                TestFrontend.encodeLines("command=fetch", "0001", "want " + UNKNOWN_ID, "deepen 1", "done", "0000"));

        assertThat(readResponse(fetch)).contains("TRAILER");
    }

    @Test
    void browsingAndMaintenanceDoNotKeepGitOut() throws Exception {
        AtomicInteger blockedCount = new AtomicInteger();
        Callable<Object> blockedCall = () -> {
            blockedCount.incrementAndGet();
            packStart.join();
            throw new UnavailableException("ended");
        };
        frontend.interceptor.replacements.putAll(Map.of(
                "openHistory",
                blockedCall,
                "runMaintenance",
                blockedCall,
                "planPack",
                () -> new LargePack(() -> {}, 0)));
        String headers = " HTTP/1.1\r\nAuthorization: Bearer " + ADMIN_TOKEN + "\r\n";
        sockets.add(frontend.sendRaw("POST /api/v1/repositories/acme/app/-/maintenance" + headers
                + "Content-Length: 16\r\n\r\n{\"tasks\":[\"gc\"]}"));
        waitUntil(() -> blockedCount.get() == 1);
        for (int i = 0; i < 60; i++) {
            sockets.add(frontend.sendRaw("GET /api/v1/repositories/acme/app/-/blame?path=file" + headers + "\r\n"));
        }
        waitUntil(() -> blockedCount.get() > 1);

        commitFile("file", "content");
        runGit("-C work push " + frontend.getGitUrl() + " main");
        assertThat(readResponse(startClone())).contains("TRAILER");
    }

    @Test
    void endsCloneOfDisconnectedClient() throws Exception {
        packStart.complete(null);
        packMebibytes = Integer.MAX_VALUE;
        Socket socket = startClone();
        socket.getInputStream().skipNBytes(1 << 20);

        socket.close();

        waitForGauge("running", "large", 0);
        waitUntil(() -> frontend.registry
                        .find("packtable.requests")
                        .tag("status", "499")
                        .timer()
                != null);
    }

    @Test
    void reportsStorageFailureDuringClone() throws Exception {
        frontend.interceptor.replacements.put(
                "planPack",
                () -> new LargePack(
                        () -> {
                            throw new UnavailableException("no replica");
                        },
                        0));

        assertThat(readResponse(startClone())).contains("retry later: no replica");
    }

    @Test
    void sendsKeepAlivesWhilePackIsEncoded() throws Exception {
        Socket socket = startClone();
        Scanner response = new Scanner(socket.getInputStream(), ISO_8859_1);

        assertThat(response.findWithinHorizon("done\\.", 0)).isNotNull();
        assertThat(response.findWithinHorizon("0005\1", 0)).isNotNull();
        packStart.complete(null);
        assertThat(response.findWithinHorizon("TRAILER", 0)).isNotNull();
    }

    @Test
    void streamsCloneOnPreemptibleThread() throws Exception {
        AtomicReference<Thread> thread = new AtomicReference<>();
        frontend.interceptor.replacements.put(
                "planPack", () -> new LargePack(() -> thread.set(Thread.currentThread()), 0));

        assertThat(readResponse(startClone())).contains("TRAILER");
        assertThat(thread.get().isVirtual()).isFalse();
    }

    @Test
    void refusesPushWithReasonThatGitPrints() throws Exception {
        frontend.interceptor.replacements.put(
                "push",
                () -> packStart.thenApply(_ -> List.of(new RefResult.Updated())).get());
        String body = TestFrontend.encodeLines(
                UNKNOWN_ID + " " + ZERO_ID + " refs/heads/old\0report-status side-band-64k quiet", "0000");
        Socket first = startRequest("receive-pack", body);
        startRequest("receive-pack", body);
        startRequest("receive-pack", body);
        waitForGauge("queued", "push", 2);

        assertThat(runFailingGit("-C work push " + frontend.getGitUrl() + " main:topic"))
                .contains("[remote rejected]", "the server is overloaded");

        waitUntil(() -> first.getInputStream().available() > 0);
        packStart.complete(null);
        assertThat(readResponse(first)).containsSubsequence("0005\u0001", "ok refs/heads/old");
    }

    @Test
    void slowUploadGivesItsSlotToAnotherPush() throws Exception {
        // One blob in a stored zlib block of 4,096 bytes, which arrive one by one.
        String start = TestFrontend.encodeLines(ZERO_ID + " " + UNKNOWN_ID + " refs/heads/slow\0report-status", "0000")
                + "PACK\0\0\0\2\0\0\0\1\260\200\2x\1\1\0\20\377\357";
        Socket upload = startRequest("receive-pack", start, start.length() + 8192);
        waitForGauge("running", "push", 1);
        try (var timer = Executors.newSingleThreadScheduledExecutor()) {
            var _ = timer.submit(() -> {
                while (!packStart.isDone()) {
                    upload.getOutputStream().write(0);
                    Thread.sleep(20);
                }
                return true;
            });
            try {
                runGit("-C work push " + frontend.getGitUrl() + " main:topic");
            } finally {
                packStart.complete(null);
            }
        }
        assertThat(upload.getInputStream().available())
                .as("bytes of a response to the upload")
                .isZero();
    }

    @Test
    void finishesRunningCloneWhileDraining() throws Exception {
        Socket socket = startClone();
        waitForGauge("running", "large", 1);

        Thread drain = Thread.startVirtualThread(frontend.server::close);

        assertThat(drain.join(Duration.ofSeconds(1))).isFalse();
        packStart.complete(null);
        assertThat(readResponse(socket)).contains("TRAILER");
        assertThat(drain.join(Duration.ofSeconds(30))).isTrue();
    }

    private Socket startClone() throws IOException {
        return startRequest(
                "upload-pack", TestFrontend.encodeLines("command=fetch", "0001", "want " + UNKNOWN_ID, "done", "0000"));
    }

    private Socket startRequest(String service, String body) throws IOException {
        return startRequest(service, body, body.length());
    }

    private Socket startRequest(String service, String body, int contentLength) throws IOException {
        sockets.add(frontend.sendRaw(String.join(
                "\r\n",
                "POST /acme/app.git/git-" + service + " HTTP/1.1",
                "Authorization: Bearer " + ADMIN_TOKEN,
                "Git-Protocol: version=2",
                "Connection: close",
                "Content-Type: application/x-git-" + service + "-request",
                "Content-Length: " + contentLength,
                "",
                body)));
        return sockets.getLast();
    }

    private static String readResponse(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }

    private void waitForGauge(String name, String workload, int expected) {
        waitUntil(() -> frontend.readGauge("packtable.admission." + name, "workload", workload) == expected);
    }

    private record LargePack(Runnable onStart, int mebibytes) implements PackResponse {
        @Override
        public ShallowUpdate getShallowUpdate() {
            return new ShallowUpdate(List.of(), List.of());
        }

        @Override
        public int getObjectCount() {
            return 1_000_000;
        }

        @Override
        public long getEstimatedBytes() {
            return 1 << 30;
        }

        @Override
        public void writeTo(OutputStream output) throws IOException {
            onStart.run();
            byte[] chunk = new byte[1 << 20];
            for (int i = 0; i < mebibytes; i++) {
                output.write(chunk);
            }
            output.write("TRAILER".getBytes(US_ASCII));
        }
    }
}
