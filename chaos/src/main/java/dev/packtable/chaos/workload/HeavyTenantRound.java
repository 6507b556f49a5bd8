package dev.packtable.chaos.workload;

import static dev.packtable.chaos.workload.WorkloadState.MAIN;

import dev.packtable.chaos.record.RefChange;
import dev.packtable.chaos.record.Request;
import dev.packtable.chaos.record.Response;
import dev.packtable.testkit.client.RefusedException;
import dev.packtable.testkit.cluster.RestClient;
import dev.packtable.testkit.process.Timing;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.random.RandomGenerator;

/**
 * Floods one new repository with clones, listings and pushes through all front ends. Meanwhile it limits the repository,
 * blocks it and lifts the limit. The other clients must not notice. Not thread-safe.
 */
final class HeavyTenantRound {
    static final String PREFIX = "tenant/";

    private static final int CLIENT_COUNT = 6;
    private static final Duration THINK_TIME = Duration.ofMillis(100);

    /** Longer than a limit may take to hold. */
    private static final Duration PHASE_TIME = Duration.ofSeconds(20);

    private static final Duration LIFT_TIMEOUT = Duration.ofMinutes(5);

    /** Waits, and returns whether the run is stopping. */
    interface StopSignal {
        boolean awaitStop(long timeoutMillis) throws IOException;
    }

    private final List<RecordingClient> clients;
    private final RandomGenerator random;
    private final StopSignal stopSignal;
    private final String name;
    private final GeneratedCommit root;
    private volatile boolean isFlooding = true;

    HeavyTenantRound(List<RecordingClient> clients, RandomGenerator random, StopSignal stopSignal) {
        this.clients = clients;
        this.random = random;
        this.stopSignal = stopSignal;
        name = PREFIX + HexFormat.of().toHexDigits(random.nextLong());
        root = new GeneratedCommit(GeneratedCommit.NONE, random);
    }

    void runRound(RecordingClient client) throws IOException {
        Push firstPush = Push.ofCommits(MAIN, RefChange.ZERO_ID, root, GeneratedCommit.NONE);
        if (!client.createRepository(name).hasSucceeded()
                || !client.sendPush(name, firstPush).hasSucceeded()) {
            return;
        }
        Response lookup = client.readRepositoryId(name);
        if (lookup.hasSucceeded()) {
            floodRepository("/api/v1/limits/repositories/" + lookup.detail());
        }
        // The listing shows any effect of a refused push. If it fails, the repository is left for the audit.
        if (client.listRefs(name, RecordingClient.Listing.REST).hasSucceeded()) {
            client.deleteRepository(name);
        }
    }

    private void floodRepository(String limitPath) throws IOException {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<CompletableFuture<Void>> floods = random.longs(CLIENT_COUNT)
                    .mapToObj(seed ->
                            CompletableFuture.runAsync(() -> sendRequests(new SplittableRandom(seed)), executor))
                    .toList();
            try {
                changeLimits(limitPath);
            } finally {
                isFlooding = false;
            }
            floods.forEach(CompletableFuture::join);
        }
    }

    private void changeLimits(String limitPath) throws IOException {
        setLimit(limitPath, 10);
        stopSignal.awaitStop(PHASE_TIME.toMillis() / 4);
        setLimit(limitPath, 0);
        stopSignal.awaitStop(PHASE_TIME.toMillis());
        // The audit must be able to clone the repository.
        long startNanos = System.nanoTime();
        while (!liftLimit(limitPath).hasSucceeded()) {
            if (System.nanoTime() - startNanos > LIFT_TIMEOUT.toNanos()) {
                throw new IOException("cannot lift the limit of " + name + " within " + LIFT_TIMEOUT);
            }
            Timing.sleep(Duration.ofSeconds(1));
        }
        stopSignal.awaitStop(PHASE_TIME.toMillis());
    }

    private void sendRequests(RandomGenerator clientRandom) {
        while (isFlooding) {
            RecordingClient client = ClientRound.selectElement(clients, clientRandom);
            // Pushes are rare, since each with an unknown outcome doubles the cost of checking the history.
            int choice = clientRandom.nextInt(100);
            if (choice == 0) {
                client.sendPush(
                        name,
                        Push.ofCommits(
                                "refs/heads/" + clientRandom.nextInt(Integer.MAX_VALUE),
                                RefChange.ZERO_ID,
                                new GeneratedCommit(root, clientRandom),
                                root));
            } else if (choice < 20) {
                client.listRefs(name, RecordingClient.Listing.LS_REFS);
            } else {
                client.cloneRepository(name, Map.of(MAIN, root.id));
            }
            Timing.sleep(THINK_TIME);
        }
    }

    private void setLimit(String path, double rate) {
        RecordingClient client = ClientRound.selectElement(clients, random);
        client.recordRest(
                new Request.SetLimit(name, rate),
                () -> new RestClient(client.getEndpoint())
                        .sendRequest("PUT", path, Map.of("requests_per_second", rate)));
    }

    private Response liftLimit(String path) {
        RecordingClient client = ClientRound.selectElement(clients, random);
        return client.recordRest(new Request.LiftLimit(name), () -> {
            try {
                new RestClient(client.getEndpoint()).sendRequest("DELETE", path, null);
            } catch (RefusedException e) {
                if (!String.valueOf(e.getMessage()).contains("limit not found")) {
                    throw e;
                }
            }
        });
    }
}
