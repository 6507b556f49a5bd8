package dev.packtable.cluster.raft;

import dev.packtable.cluster.runtime.Scheduler;
import io.microraft.RaftConfig;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.FlushTask;
import io.microraft.impl.task.TransferLeadershipTask;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Runs one MicroRaft node on the shared scheduler. MicroRaft takes its periods in whole seconds, so its clock runs at
 * twice the real rate: a heartbeat each 0.5 s, and an election 1.5 to 2 s after the last one.
 */
final class RaftTiming implements RaftNodeExecutor {
    private static final int CLOCK_RATE = 2;
    private static final int HEARTBEAT_TIMEOUT_SECONDS = 3;

    private final Scheduler scheduler;
    private final IntSupplier currentTerm;
    private final Runnable flushTask;
    private boolean stopped;

    /** MicroRaft takes the time 0 to be long ago. */
    private Instant origin = Instant.EPOCH.plus(Duration.ofDays(1));

    /** {@code flushTask} runs instead of each {@link FlushTask}. */
    RaftTiming(Scheduler scheduler, IntSupplier currentTerm, Runnable flushTask) {
        this.flushTask = flushTask;
        this.scheduler = scheduler;
        this.currentTerm = currentTerm;
    }

    static RaftConfig.RaftConfigBuilder newConfig() {
        return RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(1)
                .setLeaderHeartbeatTimeoutSecs(HEARTBEAT_TIMEOUT_SECONDS)
                .setLeaderElectionTimeoutMillis(800)
                .setRaftNodeReportPublishPeriodSecs(3600);
    }

    Clock createClock() {
        long startNanos = scheduler.getNanoTime();
        InstantSource source = () -> origin.plusNanos((scheduler.getNanoTime() - startNanos) * CLOCK_RATE);
        return source.withZone(ZoneOffset.UTC);
    }

    /** Advances the clock, so that the last heartbeat has timed out. */
    void skipHeartbeatTimeout() {
        origin = origin.plusSeconds(HEARTBEAT_TIMEOUT_SECONDS);
    }

    /** Discards all present and future tasks, as a crash would. */
    void stop() {
        stopped = true;
    }

    boolean isStopped() {
        return stopped;
    }

    @Override
    public void execute(Runnable task) {
        scheduler.execute(() -> runUnlessStopped(task));
    }

    @Override
    public void submit(Runnable task) {
        execute(task instanceof FlushTask ? flushTask : task);
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        Runnable guardedTask =
                task.getClass().getNestHost() == TransferLeadershipTask.class ? restrictToCurrentTerm(task) : task;
        scheduler.schedule(Duration.ofNanos(unit.toNanos(delay) / CLOCK_RATE), () -> runUnlessStopped(guardedTask));
    }

    /**
     * A leadership transfer ends with its term, but MicroRaft does not cancel its retry. On a leader that is elected again
     * meanwhile, the retry would log an error, or use up the attempts of a newer transfer.
     */
    private Runnable restrictToCurrentTerm(Runnable retry) {
        int term = currentTerm.getAsInt();
        return () -> {
            if (currentTerm.getAsInt() == term) {
                retry.run();
            }
        };
    }

    private void runUnlessStopped(Runnable task) {
        if (!stopped) {
            task.run();
        }
    }
}
