package dev.packtable.frontend.request;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The carrier threads of all requests' virtual threads, one per core, and their run queue. The JDK's own scheduler has no
 * priorities and measures no CPU time. See journal/request-scheduler.md.
 */
public final class RequestScheduler {
    /** Creates a builder of virtual threads whose continuations run on {@code scheduler}. */
    public interface BuilderFactory {
        Thread.Builder createBuilder(Executor scheduler);
    }

    /** One run of a virtual thread, up to its next wait. The lowest {@code deadlineNanos} runs first. */
    private record Task(Runnable body, long enqueueNanos, long deadlineNanos) implements Runnable, Comparable<Task> {
        @Override
        public void run() {
            long nowNanos = System.nanoTime();
            long endNanos = nowNanos + (nowNanos - enqueueNanos);
            // A lost update only shortens an estimate.
            if (endNanos - delayEndNanos > 0) {
                delayEndNanos = endNanos;
            }
            body.run();
        }

        @Override
        public int compareTo(Task other) {
            return Long.signum(deadlineNanos - other.deadlineNanos);
        }
    }

    private static final BuilderFactory BUILDER_FACTORY = findBuilderFactory();
    private static final int CARRIER_COUNT = Runtime.getRuntime().availableProcessors();

    /**
     * A virtual thread must use the queue only through the JDK, which pins it meanwhile. Otherwise it could unmount while it
     * waits for the queue's lock, ahead of the carriers that would have to run it.
     */
    private static final ThreadPoolExecutor CARRIERS = new ThreadPoolExecutor(
            CARRIER_COUNT,
            CARRIER_COUNT,
            0,
            TimeUnit.SECONDS,
            new PriorityBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("request-carrier-", 0).factory());

    private static volatile long delayEndNanos = System.nanoTime();

    private RequestScheduler() {}

    /** Idempotent. It throws if this JVM lacks the scheduler's constructor, so a front end fails before it listens. */
    static void startCarriers() {
        CARRIERS.prestartAllCoreThreads();
    }

    /** Returns the longest recent wait in the run queue, less the time since it ended. */
    public static long getQueueDelayNanos() {
        return Math.max(0, delayEndNanos - System.nanoTime());
    }

    /** The virtual threads that {@code task} starts inherit {@code scheduler}. */
    static void startVirtualThread(Executor scheduler, Runnable task) {
        BUILDER_FACTORY.createBuilder(scheduler).start(task);
    }

    static void submit(Runnable body, long nowNanos, long deadlineNanos) {
        CARRIERS.execute(new Task(body, nowNanos, deadlineNanos));
    }

    private static BuilderFactory findBuilderFactory() {
        try {
            Class<?> builderClass = Thread.ofVirtual().getClass();
            MethodHandle constructor = MethodHandles.privateLookupIn(builderClass, MethodHandles.lookup())
                    .findConstructor(builderClass, MethodType.methodType(void.class, Executor.class));
            return MethodHandleProxies.asInterfaceInstance(BuilderFactory.class, constructor);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("a front end needs JDK 25 with --add-opens=java.base/java.lang=ALL-UNNAMED", e);
        }
    }
}
