package dev.packtable.frontend.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.packtable.frontend.request.ActiveRequest;
import dev.packtable.frontend.request.ClientConnection;
import dev.packtable.frontend.request.RequestTracker;
import dev.packtable.store.MemoryLayout;
import dev.packtable.store.MemoryPool;
import dev.packtable.store.RequestMemory;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AdmissionControllerTest {
    private final MemoryPool memory = new MemoryPool(MemoryLayout.forHeap(96 << 20), _ -> {});
    private final SimpleMeterRegistry registry = new SimpleMeterRegistry();
    private final RequestTracker tracker = new RequestTracker(registry, memory, 16 << 20);
    private final AdmissionController admission =
            new AdmissionController(new AdmissionLimits(1, 1, 1, 100, 100, 16 << 20), memory, registry);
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

            admission.reclaimSlots();
            assertThat(queue.getQueuedCount()).isEqualTo(expectedQueuedCount);
        } finally {
            testEnd.complete(true);
        }
    }

    private ActiveRequest startStalledDownload(long queryBytes) {
        ActiveRequest request = new ActiveRequest("test", new TestConnection());
        Thread.startVirtualThread(() -> tracker.trackRequest(request, "archive", () -> {
            try (AdmissionPermit permit = admission.createPermit(request, "acme/app")) {
                permit.acquireSlot(Workload.DOWNLOAD);
                RequestMemory.reserveMemory(queryBytes);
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
