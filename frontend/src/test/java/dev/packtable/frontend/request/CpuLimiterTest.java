package dev.packtable.frontend.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.store.MemoryLayout;
import dev.packtable.store.MemoryPool;
import dev.packtable.store.RequestContext;
import dev.packtable.store.RequestCpu;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class CpuLimiterTest {
    private final AtomicLong nowNanos = new AtomicLong();
    private final AtomicLong delayNanos = new AtomicLong();
    private final RequestUsage usage = new RequestUsage();
    private CpuLimiter limiter = createLimiter(4);

    @Test
    void limitFollowsRunQueueDelay() {
        limiter = createLimiter(16);
        RequestCpu.CpuPermit permit = limiter.createPermit(usage);
        permit.acquire();

        runIntervals(permit, CpuLimiter.ADJUSTMENT_INTERVAL_NANOS);
        assertThat(limiter.getLimit()).isEqualTo(2);

        runIntervals(permit, 0);
        assertThat(limiter.getLimit()).isEqualTo(8);
    }

    @Test
    void halfOfManyThreadsRunAtTheLowestLimit() throws InterruptedException {
        limiter = createLimiter(16);
        RequestCpu.CpuPermit first = limiter.createPermit(usage);
        first.acquire();
        runIntervals(first, CpuLimiter.ADJUSTMENT_INTERVAL_NANOS);
        limiter.createPermit(usage).acquire();
        List<Thread> threads = new ArrayList<>();

        for (int i = 0; i < 4; i++) {
            threads.add(Thread.ofPlatform().daemon().start(limiter.createPermit(usage)::acquire));
        }

        while (threads.stream().filter(Thread::isAlive).count() != 3 || limiter.getWaitingCount() != 3) {
            Thread.sleep(1);
        }
        assertThat(limiter.getLimit()).isEqualTo(2);
        threads.forEach(Thread::interrupt);
    }

    @Test
    void holderThatStopsRenewingLosesItsPermit() throws InterruptedException {
        limiter.createPermit(usage).acquire();
        limiter.createPermit(usage).acquire();
        Thread waiter = startWaiter();

        nowNanos.addAndGet(CpuLimiter.MAX_HOLD_NANOS);

        waiter.join();
        assertThat(limiter.getWaitingCount()).isZero();
    }

    @Test
    void releasesPermitWhileWaitingForClientAndOnFailure() throws InterruptedException {
        limiter.createPermit(usage).acquire();
        IoTask task = () -> {
            Thread waiter = startWaiter();
            new ActiveRequest("id", null).waitForClient(() -> {
                waiter.join();
                throw new IOException("disconnected");
            });
        };

        new RequestContext(new MemoryPool(MemoryLayout.forHeap(0), _ -> {}), 0, Runnable::run, () -> false)
                .runRequest(() ->
                        assertThatThrownBy(() -> limiter.runTask(usage, task)).hasMessage("disconnected"));

        Thread.ofPlatform().daemon().start(limiter.createPermit(usage)::acquire).join();
    }

    @Test
    void lightSubjectDoesNotWaitForTheSliceOfAHeavyOne() throws InterruptedException {
        CpuShares shares = new CpuShares();
        usage.setAccount(shares.getAccount("heavy", 1));
        usage.addCpuNanos(1_000_000_000);
        shares.decayCounters();
        limiter.createPermit(usage).acquire();
        limiter.createPermit(usage).acquire();
        Thread heavyWaiter = startWaiter();
        RequestUsage light = new RequestUsage();
        light.setAccount(shares.getAccount("light", 1));

        assertThat(light.isSubjectCrowdedOut()).isTrue();
        assertThat(usage.isSubjectCrowdedOut()).isFalse();
        limiter.createPermit(light).acquire();

        assertThat(limiter.getWaitingCount()).isOne();
        heavyWaiter.interrupt();
    }

    @Test
    void bothOfTwoCoresStayInUse() {
        limiter = createLimiter(2);
        RequestCpu.CpuPermit permit = limiter.createPermit(usage);
        permit.acquire();

        runIntervals(permit, CpuLimiter.ADJUSTMENT_INTERVAL_NANOS);

        assertThat(limiter.getLimit()).isEqualTo(2);
    }

    @Test
    void shortResponseRunsBeforeLongOne() throws InterruptedException {
        CpuShares shares = createSharesOfOneSubject();
        RequestCpu.CpuPermit longPermit = startResponse(shares, 2_000_000_000);
        RequestCpu.CpuPermit shortPermit = startResponse(shares, 200_000_000);

        assertGrantOrder(shortPermit, longPermit);
    }

    @Test
    void longResponseRunsFirstOnceItIsOverdue() throws InterruptedException {
        CpuShares shares = createSharesOfOneSubject();
        RequestCpu.CpuPermit longPermit = startResponse(shares, 2_000_000_000);
        nowNanos.addAndGet(CpuLimiter.MAX_SLICE_INTERVAL_NANOS);
        RequestCpu.CpuPermit shortPermit = startResponse(shares, 200_000_000);

        assertGrantOrder(longPermit, shortPermit);
    }

    @Test
    void firstSliceOfLongResponseRunsBeforeShortOne() throws InterruptedException {
        CpuShares shares = createSharesOfOneSubject();
        RequestCpu.CpuPermit shortPermit = startResponse(shares, 20_000_000);
        usage.expectBytes(2_000_000_000);

        assertGrantOrder(limiter.createPermit(usage), shortPermit);
    }

    private CpuShares createSharesOfOneSubject() {
        CpuShares shares = new CpuShares();
        usage.setAccount(shares.getAccount("subject", 1));
        usage.addCpuNanos(1_000_000_000);
        shares.decayCounters();
        return shares;
    }

    /** Asserts that {@code first} gets the only free permit, although {@code second} has queued before it. */
    private void assertGrantOrder(RequestCpu.CpuPermit first, RequestCpu.CpuPermit second) throws InterruptedException {
        RequestCpu.CpuPermit holder = limiter.createPermit(usage);
        holder.acquire();
        limiter.createPermit(usage).acquire();
        Thread secondWaiter = startWaiter(second::acquire);
        Thread firstWaiter = startWaiter(first::acquire);

        holder.release();

        firstWaiter.join();
        assertThat(limiter.getWaitingCount()).isOne();
        secondWaiter.interrupt();
    }

    /** Returns the released permit of a response that has used its first slice. */
    private RequestCpu.CpuPermit startResponse(CpuShares shares, long remainingBytes) {
        RequestUsage response = new RequestUsage();
        response.setAccount(shares.getAccount("subject", 1));
        response.expectBytes(remainingBytes);
        RequestCpu.CpuPermit permit = limiter.createPermit(response);
        permit.acquire();
        nowNanos.addAndGet(CpuLimiter.SLICE_NANOS);
        permit.release();
        return permit;
    }

    private CpuLimiter createLimiter(int coreCount) {
        return new CpuLimiter(coreCount, nowNanos::get, () -> new SchedulerTimes(nowNanos.get(), delayNanos.get()));
    }

    /** Returns a thread that is waiting for a permit, and ends once it has had one. */
    private Thread startWaiter() {
        RequestCpu.CpuPermit permit = limiter.createPermit(usage);
        return startWaiter(() -> {
            permit.acquire();
            permit.release();
        });
    }

    private Thread startWaiter(Runnable body) {
        int waitingCount = limiter.getWaitingCount();
        Thread thread = Thread.ofPlatform().daemon().start(body);
        while (limiter.getWaitingCount() == waitingCount) {
            assertThat(thread.isAlive()).isTrue();
        }
        return thread;
    }

    private void runIntervals(RequestCpu.CpuPermit permit, long delayNanosPerInterval) {
        for (int i = 0; i < 20; i++) {
            nowNanos.addAndGet(CpuLimiter.ADJUSTMENT_INTERVAL_NANOS);
            delayNanos.addAndGet(delayNanosPerInterval);
            permit.renewIfExpired();
        }
    }
}
