package dev.packtable.cluster.raft;

import dev.packtable.cluster.runtime.Scheduler;
import io.microraft.RaftConfig;
import io.microraft.executor.RaftNodeExecutor;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;

/**
 * Runs one MicroRaft node on the shared scheduler. MicroRaft takes its periods in whole seconds, so its clock runs at
 * twice the real rate: a heartbeat each 0.5 s, and an election 1.5 to 2 s after the last one.
 */
final class RaftTiming implements RaftNodeExecutor {
    private static final int CLOCK_RATE = 2;
    private static final int HEARTBEAT_TIMEOUT_SECONDS = 3;

    private final Scheduler scheduler;
    private boolean stopped;

    /** MicroRaft takes the time 0 to be long ago. */
    private Instant origin = Instant.EPOCH.plus(Duration.ofDays(1));

    RaftTiming(Scheduler scheduler) {
        this.scheduler = scheduler;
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
        execute(task);
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        scheduler.schedule(Duration.ofNanos(unit.toNanos(delay) / CLOCK_RATE), () -> runUnlessStopped(task));
    }

    private void runUnlessStopped(Runnable task) {
        if (!stopped) {
            task.run();
        }
    }
}
