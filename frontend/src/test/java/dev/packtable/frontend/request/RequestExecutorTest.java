package dev.packtable.frontend.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
@SuppressWarnings("ThreadPriorityCheck") // a yield returns a virtual thread to the scheduler under test
final class RequestExecutorTest {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final long MILLISECOND_NANOS = 1_000_000;
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final ActiveRequest request = new ActiveRequest("test", null);

    @Test
    void chargesComputationOfChildVirtualThread() {
        AtomicBoolean isDone = new AtomicBoolean();
        request.startThread(
                0,
                () -> Thread.startVirtualThread(() -> {
                    while (!isDone.get()) {
                        Thread.yield();
                    }
                }));
        try {
            await().atMost(TIMEOUT).until(() -> request.getUsage().getCpuNanos() > 200 * MILLISECOND_NANOS);
        } finally {
            isDone.set(true);
        }
    }

    @Test
    void onlyTheFirstRunUsesTheEventLoop() {
        // Other tests of this process can raise the rate of runs, which sends a request to the carriers.
        await().atMost(TIMEOUT).untilAsserted(() -> {
            List<Runnable> loopTasks = new CopyOnWriteArrayList<>();
            AtomicBoolean isStarted = new AtomicBoolean();
            CompletableFuture<Void> reply = new CompletableFuture<>();
            CompletableFuture<Void> end = new CompletableFuture<>();
            ActiveRequest briefRequest = new ActiveRequest("test", null);
            briefRequest.allowFirstRunOn(loopTasks::add);
            briefRequest.startThread(0, () -> {
                isStarted.set(true);
                reply.join();
                end.complete(null);
            });
            try {
                assertThat(loopTasks).hasSize(1);
                assertThat(isStarted).isFalse();
                loopTasks.getFirst().run();
                assertThat(isStarted).isTrue();
            } finally {
                reply.complete(null);
            }
            end.join();
            assertThat(loopTasks).hasSize(1);
        });
    }

    @Test
    void chargesPlatformTaskWhileItRunsButNotWhileItWaits() {
        CompletableFuture<Long> threadNanos = new CompletableFuture<>();
        CompletableFuture<Void> end = new CompletableFuture<>();
        request.getExecutor().startPlatformThread(() -> {
            long startNanos = THREADS.getCurrentThreadCpuTime();
            while (THREADS.getCurrentThreadCpuTime() - startNanos < 50 * MILLISECOND_NANOS) {
                Thread.onSpinWait();
            }
            LockSupport.parkNanos(500 * MILLISECOND_NANOS);
            threadNanos.complete(THREADS.getCurrentThreadCpuTime());
            end.join();
        });
        long maxNanos = threadNanos.join() + 50 * MILLISECOND_NANOS;

        RequestExecutor.chargePlatformTasks();

        assertThat(request.getUsage().getCpuNanos()).isBetween(50 * MILLISECOND_NANOS, maxNanos);
        end.complete(null);
    }

    @Test
    void runsQueuedTasksByDeadline() {
        int carrierCount = Runtime.getRuntime().availableProcessors();
        List<CompletableFuture<Void>> releases = new ArrayList<>();
        AtomicInteger blockedCount = new AtomicInteger();
        List<Integer> order = new CopyOnWriteArrayList<>();
        long nowNanos = System.nanoTime();
        try {
            for (int i = 0; i < carrierCount; i++) {
                CompletableFuture<Void> release = new CompletableFuture<>();
                releases.add(release);
                RequestScheduler.submit(
                        () -> {
                            blockedCount.incrementAndGet();
                            release.join();
                        },
                        nowNanos,
                        nowNanos);
            }
            await().atMost(TIMEOUT).until(() -> blockedCount.get() == carrierCount);
            List.of(3, 1, 2)
                    .forEach(offset -> RequestScheduler.submit(() -> order.add(offset), nowNanos, nowNanos + offset));

            releases.getFirst().complete(null);

            await().atMost(TIMEOUT).until(() -> order.size() == 3);
            assertThat(order).containsExactly(1, 2, 3);
        } finally {
            releases.forEach(release -> release.complete(null));
        }
    }

    @Test
    void virtualThreadsThatReadTheQueueDelayDoNotDeadlockTheCarriers() {
        AtomicInteger endedCount = new AtomicInteger();
        for (int i = 0; i < 200; i++) {
            request.startThread(0, () -> {
                for (int round = 0; round < 200; round++) {
                    RequestScheduler.getQueueDelayNanos();
                    Thread.yield();
                }
                endedCount.incrementAndGet();
            });
        }

        await().atMost(TIMEOUT).until(() -> endedCount.get() == 200);
    }

    @Test
    void lightRequestsPrecedeHeavyOnesAndOldOnesPrecedeNewOnes() {
        long oldLight = RequestExecutor.computeDeadlineNanos(0, 50 * MILLISECOND_NANOS, 0, 0);
        long newLight = RequestExecutor.computeDeadlineNanos(0, 0, 0, 0);
        long longRunningLight = RequestExecutor.computeDeadlineNanos(0, TIMEOUT.toNanos(), TIMEOUT.toNanos() / 2, 0);
        long oldHeavy = RequestExecutor.computeDeadlineNanos(0, TIMEOUT.toNanos(), 0, 0.5);

        assertThat(oldLight).isLessThan(newLight);
        assertThat(longRunningLight).isEqualTo(newLight).isLessThan(oldHeavy);
    }
}
