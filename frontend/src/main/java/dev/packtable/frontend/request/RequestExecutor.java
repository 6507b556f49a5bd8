package dev.packtable.frontend.request;

import dev.packtable.store.RequestThreads;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Starts the threads of one request, sets their priority and measures their CPU time. Thread-safe. */
final class RequestExecutor implements RequestThreads {
    /** A request overtakes those that arrived up to this much later, so started work ends before more starts. */
    private static final long MAX_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A request loses this much age per unit of its CPU time, so a long one does not overtake polls. */
    private static final int AGE_PER_CPU_TIME = 4;

    /** A task whose subject and pool have used all CPU time gives way to others for at most this long. */
    private static final long MAX_SHARE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Long computations yield to a request until it has used this much CPU time. */
    private static final long MAX_SMALL_CPU_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final RunRate RUN_RATE = new RunRate(System.nanoTime());
    private static final ThreadLocal<RunMeter> CARRIER_METER =
            ThreadLocal.withInitial(RunMeter::createForCurrentThread);

    /** The admission slots and queues of their requests bound the number of these threads. */
    private static final Executor PLATFORM_THREADS = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("request-worker-", 0).factory());

    private record PlatformTask(CpuMeter meter, RequestUsage usage) {}

    private static final Set<PlatformTask> PLATFORM_TASKS = ConcurrentHashMap.newKeySet();

    private final ActiveRequest request;
    private final RequestUsage usage;
    private final Executor scheduler = this::scheduleContinuation;

    /** The JDK submits the same object for each run of one virtual thread, and the main thread's is the first. */
    private volatile @Nullable Runnable mainContinuation;

    private volatile @Nullable RunMeter mainCarrierMeter;
    private @Nullable Executor firstRunExecutor;

    RequestExecutor(ActiveRequest request, RequestUsage usage) {
        this.request = request;
        this.usage = usage;
    }

    /** Charges the CPU time so far of all running platform tasks, which can last minutes. */
    static void chargePlatformTasks() {
        PLATFORM_TASKS.forEach(task -> task.meter().chargeTo(task.usage()));
    }

    static long computeDeadlineNanos(long nowNanos, long ageNanos, long cpuNanos, double cpuShare) {
        return nowNanos
                - Math.max(0, Math.min(ageNanos, MAX_AGE_NANOS) - AGE_PER_CPU_TIME * cpuNanos)
                + (long) (cpuShare * MAX_SHARE_DELAY_NANOS);
    }

    @Override
    public void startPlatformThread(Runnable task) {
        PLATFORM_THREADS.execute(() -> runTask(() -> request.runAsCurrent(task)));
    }

    @Override
    public Executor getVirtualThreads(Executor defaultThreads) {
        return this::startVirtualThread;
    }

    @Override
    public void runTask(Runnable task) {
        if (Thread.currentThread().isVirtual()) {
            task.run();
            return;
        }
        PlatformTask running = new PlatformTask(new CpuMeter(), usage);
        PLATFORM_TASKS.add(running);
        try {
            task.run();
        } finally {
            PLATFORM_TASKS.remove(running);
            running.meter().chargeTo(usage);
        }
    }

    void allowFirstRunOn(Executor eventLoop) {
        firstRunExecutor = eventLoop;
    }

    void startVirtualThread(Runnable task) {
        RequestScheduler.startVirtualThread(scheduler, task);
    }

    /** Charges the CPU time of the main thread's current run. Only that thread may call it. */
    void chargeMainThread() {
        RunMeter meter = mainCarrierMeter;
        if (meter != null) {
            usage.addCpuNanos(meter.measureRunNanos());
        }
    }

    private void scheduleContinuation(Runnable continuation) {
        long nowNanos = System.nanoTime();
        if (usage.getCpuNanos() < MAX_SMALL_CPU_NANOS) {
            CoreYielder.recordActivity(nowNanos);
        }
        boolean isLightlyLoaded = RUN_RATE.recordRun(nowNanos);
        if (mainContinuation == null) {
            mainContinuation = continuation;
            if (firstRunExecutor != null && isLightlyLoaded) {
                firstRunExecutor.execute(() -> runContinuation(continuation, RunMeter.createForCurrentThread()));
                return;
            }
        }
        long ageNanos = nowNanos - request.getArrivalNanos();
        RequestScheduler.submit(
                () -> {
                    runContinuation(continuation, CARRIER_METER.get());
                    usage.yieldIfDominant();
                },
                nowNanos,
                computeDeadlineNanos(nowNanos, ageNanos, usage.getCpuNanos(), usage.getCpuShare()));
    }

    @SuppressWarnings("ReferenceEquality")
    private void runContinuation(Runnable continuation, RunMeter meter) {
        if (continuation == mainContinuation) {
            mainCarrierMeter = meter;
        }
        meter.startRun();
        continuation.run();
        usage.addCpuNanos(meter.measureRunNanos());
    }
}
