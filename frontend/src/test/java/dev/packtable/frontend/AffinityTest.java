package dev.packtable.frontend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.frontend.access.Permission;
import dev.packtable.frontend.affinity.AffinityConfig;
import dev.packtable.frontend.request.RequestTracker;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import io.micrometer.core.instrument.Timer;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Four front ends of one zone, on the same tables. Each is reached by the others through a proxy. */
final class AffinityTest extends FrontendTestBase {
    private static final int ZONE_SIZE = 4;
    private static final String PUSH_ADVERTISEMENT = "/acme/app.git/info/refs?service=git-receive-pack";

    private final List<TestFrontend> zone = new ArrayList<>();
    private final List<FaultyProxy> proxies = new ArrayList<>();
    private Duration failoverTimeout = Duration.ofMinutes(1);
    private FrontendConfig.Tls tls;
    private TestFrontend preferred;
    private TestFrontend other;

    @AfterEach
    void stopZone() throws Exception {
        zone.forEach(TestFrontend::close);
        for (FaultyProxy proxy : proxies) {
            proxy.close();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void servesPushesAndFetchesOfAllForksOnOneFrontEndAndClonesLocally(boolean hasTls) throws Exception {
        if (hasTls) {
            runSuccessfully("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -addext"
                    + " subjectAltName=DNS:git.example -keyout key.pem -out chain.pem -subj /CN=git.example");
            tls = new FrontendConfig.Tls(directory.resolve("chain.pem"), directory.resolve("key.pem"));
            environment.put("GIT_SSL_NO_VERIFY", "1");
        }
        startZone();
        frontend.callApi("POST", "/repositories", "{'name':'user/app','fork_of':'acme/app'}")
                .assertStatus(201);
        runGit("clone -q --bare " + getUrl(other) + " copy");
        waitUntil(() -> countRequests(other, "fetch") == 1);

        for (TestFrontend entry : zone) {
            String commitId = commitFile("file", "through " + entry.server.getHttpPort());
            runGit("-C work push -q " + getUrl(entry).replace("acme/", "user/") + " main");
            runGit("-C copy fetch -q " + getUrl(entry).replace("acme/", "user/") + " main:main");
            assertThat(runGit("-C copy rev-parse main")).isEqualTo(commitId);
        }

        waitUntil(() -> countRequests(preferred, "push") == 1 + ZONE_SIZE);
        waitUntil(() -> countRequests(preferred, "fetch") == ZONE_SIZE);
        assertThat(countRequests(other, "push")).isZero();
        runGit("-C copy fsck --strict");
    }

    @Test
    void forwardsAdvertisementOfPushAndClosesOnlyTheClientsConnection() throws Exception {
        startZone();
        int openCount = other.interceptor.openCount.get();

        TestFrontend.Response response = other.sendGet(TestFrontend.ADMIN_TOKEN, PUSH_ADVERTISEMENT);

        assertThat(response.assertStatus(200).getText())
                .contains(runGit("-C work rev-parse HEAD") + " refs/heads/main");
        assertThat(response.getHeader("Connection")).isEqualTo("close");
        assertThat(other.interceptor.openCount).hasValue(openCount);
        other.sendGet(TestFrontend.createToken(Permission.READ, "acme/app"), PUSH_ADVERTISEMENT)
                .assertStatus(403);
    }

    @Test
    void relaysRefusalOnceSeveralPeersCannotReadThePool() throws Exception {
        startZone();
        zone.forEach(member -> member.interceptor.injectFailure("open", new UnavailableException("injected")));

        waitUntil(() -> zone.stream()
                .filter(member -> !member.equals(preferred))
                .anyMatch(member -> {
                    int openCount = member.interceptor.openCount.get();
                    TestFrontend.Response response =
                            requestPushAdvertisement(member).assertStatus(503);
                    assertThat(response.getText()).contains("injected");
                    assertThat(response.getHeader("Retry-After")).isNotEmpty();
                    return member.interceptor.openCount.get() == openCount;
                }));
    }

    @Test
    void servesLocallyWhenOnlyThePeerCannotReadThePool() throws Exception {
        startZone();
        preferred.interceptor.injectFailure("open", new UnavailableException("injected"));

        requestPushAdvertisement(other).assertStatus(200);

        assertThat(countForwards("refused")).isOne();
    }

    @Test
    void admittedFetchFinishesWhenPeersPartOfTheLimitIsUsedUp() throws Exception {
        startZone();
        runGit("clone -q --bare " + getUrl(other) + " copy");
        String commitId = commitFile("file", "content");
        runGit("-C work push -q " + getUrl(other) + " main");
        preferred
                .callApi("PUT", "/limits/subjects/user-1", "{'requests_per_second': 0.0001}")
                .assertStatus(200);
        String token = TestFrontend.createToken(Permission.READ, "acme/app");
        byte[] fetch = TestFrontend.encodeLines("want " + commitId, "0000", "have " + UNKNOWN_ID, "done")
                .getBytes(ISO_8859_1);
        String[] headers = {"Content-Type", "application/x-git-upload-pack-request"};
        String path = "/acme/app.git/git-upload-pack";
        for (int i = 0; i < 3; i++) {
            preferred.callApi(token, "GET", "/repositories/acme/app", "").assertStatus(200);
        }

        assertThat(other.send(token, "POST", path, fetch, headers)
                        .assertStatus(200)
                        .getText())
                .contains("PACK");

        assertThat(countForwards("refused")).isOne();
        preferred.send(token, "POST", path, fetch, headers).assertStatus(200);
    }

    @Test
    void blockAppliesToForwardedRequestsAndUsageCountsEachOnce() throws Exception {
        startZone();
        String token = TestFrontend.createToken(Permission.WRITE, "acme/app");
        long byteCount = other.sendGet(token, PUSH_ADVERTISEMENT)
                .assertStatus(200)
                .getText()
                .length();
        for (TestFrontend member : List.of(preferred, other)) {
            member.callApi("PUT", "/limits/subjects/user-1", "{'requests_per_second': 0}")
                    .assertStatus(200);
        }
        TestFrontend.Response refusal = other.sendGet(token, PUSH_ADVERTISEMENT).assertStatus(429);
        assertThat(refusal.getHeader("Retry-After")).isNotEmpty();
        assertThat(countForwards("refused")).isOne();

        // A front end publishes its usage when it stops.
        zone.forEach(TestFrontend::close);

        waitUntil(() -> readUsage("user-1").path("sent_bytes").asLong()
                >= byteCount + refusal.getText().length());
        assertThat(readUsage("user-1").path("request_count").asInt()).isEqualTo(2);
        assertThat(readUsage("user-1").path("refusal_count").asInt()).isOne();
    }

    @Test
    void streamsLargeFetchThroughForwarder() throws Exception {
        startZone();
        runGit("clone -q --bare " + getUrl(other) + " copy");
        String commitId = commitFile("large", generateRandomContent(6 << 20));
        runGit("-C work push -q " + getUrl(other) + " main");
        double relayedCount = countForwards("relayed");

        runGit("-C copy fetch -q " + getUrl(other) + " main:main");

        assertThat(runGit("-C copy rev-parse main")).isEqualTo(commitId);
        runGit("-C copy fsck --strict");
        waitUntil(() -> countForwards("relayed") == relayedCount + 1);
        assertThat(countRequests(other, "push")).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void servesLocallyWhenPeerIsSilentOrDead(boolean isDead) throws Exception {
        failoverTimeout = Duration.ofSeconds(3);
        startZone();
        runGit("clone -q --bare " + getUrl(other) + " copy");
        getProxy(preferred).failFrom("", isDead);
        String commitId = commitFile("file", "content");
        TestFrontend third = zone.stream()
                .filter(candidate -> !List.of(preferred, other).contains(candidate))
                .findFirst()
                .orElseThrow();

        runGit("-C work push -q " + getUrl(other) + " main");
        runGit("-C copy fetch -q " + getUrl(third) + " main:main");

        assertThat(runGit("-C copy rev-parse main")).isEqualTo(commitId);
        waitUntil(() -> countRequests(other, "push") == 1 && countRequests(third, "fetch") == 1);
        assertThat(countForwards("failed")).isOne();
    }

    @Test
    void pushThatPeerDidNotAcceptIsAppliedOnce() throws Exception {
        startZone();
        getProxy(preferred).failFrom("100 Continue", /* mustClose= */ true);
        commitFile("file", "content");

        runGit("-C work push -q " + getUrl(other) + " main");

        assertThat(countForwards("failed")).isOne();
        assertThat(read("ref-log").getJson().get("entries")).hasSize(2);
    }

    @Test
    void pushWhoseReportIsLostIsUnknownAndNotRejected() throws Exception {
        startZone();
        getProxy(preferred).dropFirstReport();
        String commitId = commitFile("file", "content");

        assertThat(runFailingGit("-C work push " + getUrl(other) + " main"))
                .contains("RPC failed")
                .doesNotContain("rejected");

        assertThat(runGit("ls-remote " + getUrl(other) + " main")).contains(commitId);
        assertThat(countRequests(other, "push")).isZero();
    }

    @Test
    void relaysUnknownOutcomeOfPeer() throws Exception {
        startZone();
        preferred.interceptor.injectFailure("push", new UnknownOutcomeException("injected", null));
        commitFile("file", "content");

        assertThat(runFailingGit("-C work push " + getUrl(other) + " main"))
                .contains("outcome unknown")
                .doesNotContain("rejected");
        assertThat(countRequests(other, "push")).isZero();
    }

    @Test
    void relaysProgressOfSlowPush() throws Exception {
        startZone();
        CountDownLatch hasProgress = new CountDownLatch(1);
        preferred.interceptor.beforeCall = method -> {
            if (method.equals("open")) {
                waitUntil(() -> hasProgress.getCount() == 0);
            }
        };
        String body = TestFrontend.encodeLines(
                runGit("-C work rev-parse HEAD") + " " + ZERO_ID + " refs/heads/absent\0report-status side-band-64k",
                "0000");

        try (Socket socket = other.sendRaw("POST /acme/app.git/git-receive-pack HTTP/1.1\r\nConnection: close\r\n"
                + "Authorization: Bearer " + TestFrontend.ADMIN_TOKEN + "\r\nContent-Length: " + body.length()
                + "\r\nContent-Type: application/x-git-receive-pack-request\r\n\r\n" + body)) {
            assertThat(socket.getInputStream().read()).isEqualTo('H');
            hasProgress.countDown();
            assertThat(socket.getInputStream()).asString(ISO_8859_1).contains("Processing the push", "unpack ok");
        }
    }

    @Test
    void forwardedRequestHasOnlyTheClientsPermissions() throws Exception {
        startZone();
        String tipId = runGit("-C work rev-parse HEAD");
        String fetch = TestFrontend.encodeLines("want " + tipId, "0000", "have " + UNKNOWN_ID, "done");
        String[] headers = {"Content-Type", "application/x-git-upload-pack-request"};
        String path = "/acme/app.git/git-upload-pack";

        other.send(null, "POST", path, fetch.getBytes(ISO_8859_1), headers).assertStatus(401);
        TestFrontend.Response denied = other.send(
                TestFrontend.createToken(Permission.READ, "acme/else"),
                "POST",
                path,
                fetch.getBytes(ISO_8859_1),
                headers);
        TestFrontend.Response allowed = other.send(
                TestFrontend.createToken(Permission.READ, "acme/app"),
                "POST",
                path,
                fetch.getBytes(ISO_8859_1),
                headers);

        assertThat(denied.getText()).contains("not found").doesNotContain("PACK");
        assertThat(allowed.getText()).contains("PACK");
        assertThat(allowed.getHeader("packtable-pool-cost")).isEmpty();
        assertThat(countForwards("refused")).isPositive();
    }

    @Test
    void refusesForwardHeaderFromClient() throws Exception {
        startZone();

        TestFrontend.Response response = preferred.send(
                TestFrontend.ADMIN_TOKEN,
                "POST",
                "/acme/app.git/git-upload-pack",
                "0000".getBytes(ISO_8859_1),
                "Content-Type",
                "application/x-git-upload-pack-request",
                "packtable-forward",
                preferred.sendGet(null, "/healthz").getHeader("packtable-instance") + " 1");

        assertThat(response.assertStatus(421).getHeader("packtable-pool-cost")).isEmpty();
    }

    @Test
    void sendsNoTokenToAnotherProcessAtPeersAddress() throws Exception {
        startZone();
        commitFile("file", "content");
        try (ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            getProxy(preferred).redirectTo(listener.getLocalPort());
            CompletableFuture<String> received = new CompletableFuture<>();
            Thread.startVirtualThread(() -> {
                try (Socket socket = listener.accept()) {
                    socket.getOutputStream().write("HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n".getBytes(ISO_8859_1));
                    received.complete(new String(socket.getInputStream().readAllBytes(), ISO_8859_1));
                } catch (Exception e) {
                    received.completeExceptionally(e);
                }
            });

            runGit("-C work push -q " + getUrl(other) + " main");

            assertThat(received.get()).isEqualTo("GET /healthz HTTP/1.1\r\n\r\n");
        }
    }

    @Test
    void stoppedFrontEndLeavesZone() throws Exception {
        startZone();

        preferred.close();

        waitUntil(() -> other.readGauge("packtable.affinity.peers") == ZONE_SIZE - 2);
        commitFile("file", "content");
        runGit("-C work push -q " + getUrl(other) + " main");
        assertThat(countForwards("failed")).isZero();
    }

    /** Pushes one commit, which shows the front end that the pool prefers. */
    private void startZone() throws Exception {
        frontend.start(directory);
        for (int i = 0; i < ZONE_SIZE; i++) {
            TestFrontend member = new TestFrontend();
            FaultyProxy proxy = new FaultyProxy();
            member.metadata = frontend.metadata;
            member.chunks = frontend.chunks;
            member.objectIndex = frontend.objectIndex;
            member.tls = tls;
            member.affinity = new AffinityConfig(
                    "zone", () -> "127.0.0.1", proxy.getPort(), Duration.ofSeconds(2), failoverTimeout);
            member.start(directory);
            proxy.redirectTo(member.server.getHttpPort());
            zone.add(member);
            proxies.add(proxy);
        }
        waitUntil(
                () -> zone.stream().allMatch(member -> member.readGauge("packtable.affinity.peers") == ZONE_SIZE - 1));
        runGit("init -q -b main work");
        commitFile("README", "first\n");
        runGit("-C work push -q " + getUrl(zone.getFirst()) + " main");
        waitUntil(() -> zone.stream().anyMatch(member -> countRequests(member, "push") == 1));
        for (TestFrontend member : zone) {
            if (countRequests(member, "push") == 1) {
                preferred = member;
            } else {
                other = member;
            }
        }
    }

    private static TestFrontend.Response requestPushAdvertisement(TestFrontend member) {
        try {
            return member.sendGet(TestFrontend.ADMIN_TOKEN, PUSH_ADVERTISEMENT);
        } catch (Exception e) {
            throw new AssertionError(e);
        }
    }

    private JsonNode readUsage(String subject) throws Exception {
        JsonNode usage = frontend.callApi("GET", "/usage?by=subject", "").getJson();
        return usage.path("entries")
                .valueStream()
                .filter(entry -> entry.path("key").asText().equals(subject))
                .findFirst()
                .orElse(usage.path("missing"));
    }

    private String getUrl(TestFrontend member) {
        return tls == null ? member.getGitUrl() : member.getGitUrl().replace("http:", "https:");
    }

    private FaultyProxy getProxy(TestFrontend member) {
        return proxies.get(zone.indexOf(member));
    }

    private double countForwards(String outcome) {
        return other.registry
                .counter("packtable.affinity.forwards", "outcome", outcome)
                .count();
    }

    private static long countRequests(TestFrontend member, String kind) {
        return member.registry.find(RequestTracker.TIMER_NAME).tag("kind", kind).timers().stream()
                .mapToLong(Timer::count)
                .sum();
    }
}
