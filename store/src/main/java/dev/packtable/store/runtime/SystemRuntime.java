package dev.packtable.store.runtime;

import dev.packtable.store.MemoryLayout;
import dev.packtable.store.MemoryPool;
import dev.packtable.store.RequestContext;
import io.micrometer.core.instrument.MeterRegistry;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The runtime of a real process. */
public final class SystemRuntime implements StoreRuntime {
    private static final long HEAP_BYTES_PER_WORKER = 64 << 20;
    private static final int BACKGROUND_THREAD_COUNT = 4;
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

    /** Well above the core count, since these tasks also wait for the table. */
    private static final int MAX_TASK_THREAD_COUNT = 1024;

    private static final Executor TASK_THREADS = new ThreadPoolExecutor(
            0,
            MAX_TASK_THREAD_COUNT,
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            Thread.ofPlatform().daemon().name("store-task-", 0).factory(),
            new ThreadPoolExecutor.CallerRunsPolicy());

    private final RandomGenerator random = new SecureRandom();
    private final MemoryPool memory;
    private final int workerCount;
    private final ScheduledThreadPoolExecutor backgroundThreads = new ScheduledThreadPoolExecutor(
            BACKGROUND_THREAD_COUNT,
            Thread.ofPlatform().daemon().name("maintenance-", 0).factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    private final MeterRegistry metrics;

    public SystemRuntime(MeterRegistry metrics) {
        this(metrics, MemoryLayout.forCurrentHeap());
    }

    public SystemRuntime(MeterRegistry metrics, MemoryLayout layout) {
        this.metrics = metrics;
        memory = new MemoryPool(layout, duration -> Tasks.sleep(this, duration));
        memory.registerMetrics(metrics);
        workerCount = Math.clamp(
                layout.heapBytes() / HEAP_BYTES_PER_WORKER,
                1,
                Runtime.getRuntime().availableProcessors());
    }

    @Override
    public long getEpochMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public long getMonotonicNanos() {
        return System.nanoTime();
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public MeterRegistry getMetrics() {
        return metrics;
    }

    @Override
    public MemoryPool getMemory() {
        return memory;
    }

    @Override
    public int getWorkerCount() {
        return workerCount;
    }

    @Override
    public int getThreshold(Threshold threshold) {
        return threshold.getDefaultValue();
    }

    @Override
    public void startIoTask(Runnable task) {
        RequestContext.getVirtualThreads(Thread::startVirtualThread).execute(task);
    }

    /** Uses a platform thread. A virtual thread is never preempted, so computing on one starves others. */
    @Override
    public void startCpuTask(Runnable task) {
        TASK_THREADS.execute(task);
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // a background task logs its own failure
    public void schedule(Duration delay, Runnable task) {
        backgroundThreads.schedule(task, delay.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void await(CompletableFuture<?> future) throws InterruptedException {
        toLatch(future).await();
    }

    @Override
    public boolean await(CompletableFuture<?> future, Duration timeout) throws InterruptedException {
        return toLatch(future).await(timeout.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** Waits for the interrupted background tasks, since the caller closes their caches and tables next. */
    @Override
    public void close() {
        backgroundThreads.shutdownNow();
        try {
            var _ = backgroundThreads.awaitTermination(CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // the caller takes the result from the future itself
    private static CountDownLatch toLatch(CompletableFuture<?> future) {
        CountDownLatch latch = new CountDownLatch(1);
        future.whenComplete((_, _) -> latch.countDown());
        return latch;
    }
}
