package dev.packtable.frontend.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.packtable.frontend.request.ActiveRequest;
import dev.packtable.frontend.request.ClientConnection;
import dev.packtable.frontend.request.RequestTracker;
import dev.packtable.frontend.usage.ClusterRateLimits;
import dev.packtable.store.MemoryLayout;
import dev.packtable.store.MemoryPool;
import dev.packtable.store.RequestContext;
import dev.packtable.store.RequestMemory;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.memory.InMemoryMetadataTable;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AdmissionControllerTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final MemoryPool memory = new MemoryPool(MemoryLayout.forHeap(96 << 20), _ -> {});
    private final SimpleMeterRegistry registry = new SimpleMeterRegistry();
    private final RequestTracker tracker = new RequestTracker(registry, memory, 16 << 20, (_, _, _) -> {}, false);
    private final AdmissionController admission = new AdmissionController(
            new AdmissionLimits(1, 1, 1, 100, 100, 16 << 20),
            memory,
            new ClusterRateLimits(new InMemoryMetadataTable(), "test", System::nanoTime, new Random(0)),
            registry);
    private final CompletableFuture<Boolean> testEnd = new CompletableFuture<>();

    /** Queries may hold 16 MiB. */
    @ParameterizedTest
    @CsvSource({"1,0", "8,1"})
    void slowDownloadKeepsItsSlotIfItHoldsMuchQueryMemory(long mebibytes, int expectedQueuedCount) {
        FairQueue<AdmissionPermit> queue = admission.getQueue(Workload.DOWNLOAD);
        try {
            ActiveRequest first = startStalledDownload(mebibytes << 20);
            await().until(() -> first.getStallDuration().toMillis() > 200);
            startStalledDownload(0);
            await().until(() -> queue.getQueuedCount() == 1);

            admission.runControlLoop(2);
            assertThat(queue.getQueuedCount()).isEqualTo(expectedQueuedCount);
        } finally {
            testEnd.complete(true);
        }
    }

    @Test
    void refusesLateCommandsOnlyWhileOverloaded() {
        long lateNanos = TimeUnit.SECONDS.toNanos(1);
        growBacklog(1, lateNanos);
        assertThat(admitCommand(lateNanos)).as("a command to a cold front end").succeedsWithin(TIMEOUT);
        assertThat(admission.getShedder().admitConnection(lateNanos, LoadShedder.MIN_SHED_CONNECTION_COUNT))
                .isTrue();

        growBacklog(LoadShedder.COLD_ARRIVAL_COUNT, lateNanos);

        assertThat(admitCommand(lateNanos))
                .failsWithin(TIMEOUT)
                .withThrowableThat()
                .withCauseInstanceOf(UnavailableException.class)
                .withMessageContaining("overloaded");
        assertThat(admitCommand(-TIMEOUT.toNanos()))
                .as("a command that was not queued")
                .succeedsWithin(TIMEOUT);
        assertThat(admission.getShedder().admitConnection(lateNanos, LoadShedder.MIN_SHED_CONNECTION_COUNT))
                .isFalse();
        assertThat(admission.getShedder().admitConnection(0, LoadShedder.MIN_SHED_CONNECTION_COUNT))
                .isTrue();
        assertThat(admission.getShedder().admitConnection(lateNanos, 1))
                .as("a late connection in a short queue")
                .isTrue();
        assertThat(IntStream.range(0, 32)
                        .filter(_ -> admitCommand(lateNanos)
                                .handle((_, failure) -> failure == null)
                                .join()))
                .as("late commands that are served anyway")
                .hasSize(2);
    }

    @Test
    void pushesThatWaitForTheirCommitLeaveTheirSlotsToOthers() {
        try {
            for (int i = 0; i < 34; i++) {
                startRequest(permit -> {
                    permit.acquireSlot(Workload.PUSH);
                    RequestContext.startCommitWait();
                });
                int expectedCount = i + 1;
                await().pollInterval(Duration.ofMillis(1))
                        .until(() -> admission.getQueue(Workload.COMMIT).getRunningCount() == expectedCount);
            }
            FairQueue<AdmissionPermit> pushes = admission.getQueue(Workload.PUSH);
            await().until(() -> pushes.getRunningCount() == 0);

            CompletableFuture<Boolean> waitStart = new CompletableFuture<>();
            startRequest(permit -> {
                permit.acquireSlot(Workload.PUSH);
                RequestContext.startCommitWait();
                waitStart.complete(true);
            });

            assertThat(waitStart).succeedsWithin(TIMEOUT);
            assertThat(pushes.getRunningCount())
                    .as("pushes beyond two thirds of 50 commit slots")
                    .isEqualTo(1);
        } finally {
            testEnd.complete(true);
        }
    }

    @Test
    void pacesPushesOfDominantSubjectOnlyAfterAnotherSubjectIsServed() {
        var _ = admission.getPushPacer().tryReserveStart(System.nanoTime() + TimeUnit.HOURS.toNanos(1));
        Consumer<ActiveRequest> heavyHandler = request ->
                IntStream.range(0, 100_000).forEach(_ -> request.getUsage().chargeRefusal());
        runCommand("heavy", Workload.SMALL, heavyHandler);
        admission.runControlLoop(1);
        runCommand("anonymous", Workload.SMALL, request -> request.setStatus(401));
        admission.runControlLoop(1);
        assertThat(runCommand("heavy", Workload.PUSH, _ -> {})).isTrue();

        runCommand("light", Workload.SMALL, _ -> {});
        admission.runControlLoop(1);

        assertThat(runCommand("heavy", Workload.PUSH, _ -> {})).isFalse();
        assertThat(runCommand("heavy", Workload.SMALL, _ -> {})).isTrue();
        for (int i = 0; i < 100; i++) {
            assertThat(admission.getCpuShares().isContended()).isTrue();
            runCommand("heavy", Workload.SMALL, heavyHandler);
            admission.runControlLoop(1);
        }
        assertThat(runCommand("heavy", Workload.PUSH, _ -> {}))
                .as("10 s after the other subject's request")
                .isTrue();
        runCommand("light", Workload.SMALL, _ -> {});
        admission.runControlLoop(1);
        assertThat(runCommand("light", Workload.PUSH, _ -> {})).isTrue();
    }

    /** Returns whether the command was admitted, after its request has ended. */
    private boolean runCommand(String subject, Workload workload, Consumer<ActiveRequest> handler) {
        ActiveRequest request = new ActiveRequest("test", new TestConnection());
        CompletableFuture.runAsync(
                        () -> tracker.trackRequest(request, "test", () -> {
                            try (AdmissionPermit permit = admission.createPermit(request, subject, subject + "/app")) {
                                permit.admitNewCommand(workload);
                                handler.accept(request);
                            } catch (UnavailableException e) {
                                var _ = request.recordFailure(e);
                            }
                        }),
                        task -> request.startThread(0, task))
                .join();
        return request.getStatus() == 200;
    }

    private void growBacklog(int connectionsPerInterval, long delayNanos) {
        for (int i = 1; i <= OverloadDetector.MIN_LATE_INTERVAL_COUNT; i++) {
            for (int count = 0; count < connectionsPerInterval; count++) {
                admission.getShedder().admitConnection(delayNanos, LoadShedder.MIN_SHED_CONNECTION_COUNT);
            }
            admission.runControlLoop(100 * i);
        }
    }

    private CompletableFuture<Void> admitCommand(long priorDelayNanos) {
        ActiveRequest request = new ActiveRequest("test", new TestConnection());
        return CompletableFuture.runAsync(
                () -> admission.createPermit(request, "alice", "acme/app").admitNewCommand(Workload.SMALL),
                task -> request.startThread(priorDelayNanos, task));
    }

    private ActiveRequest startStalledDownload(long queryBytes) {
        return startRequest(permit -> {
            permit.acquireSlot(Workload.DOWNLOAD);
            RequestMemory.reserveMemory(queryBytes);
        });
    }

    /** The request runs {@code start}, and then waits for its client until the test ends. */
    private ActiveRequest startRequest(Consumer<AdmissionPermit> start) {
        ActiveRequest request = new ActiveRequest("test", new TestConnection());
        request.startThread(
                0,
                () -> tracker.trackRequest(request, "test", () -> {
                    try (AdmissionPermit permit = admission.createPermit(request, "alice", "acme/app")) {
                        start.accept(permit);
                        request.waitForClient(testEnd::join);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                }));
        return request;
    }

    private static final class TestConnection implements ClientConnection {
        private volatile boolean isOpen = true;

        @Override
        public boolean isOpen() {
            return isOpen;
        }

        @Override
        public void disconnect() {
            isOpen = false;
        }
    }
}
