package dev.packtable.store.simulation;

import dev.packtable.table.UnavailableException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides the latency and the faults of each call to a table. A run enables a random subset of the faults. It also makes
 * a random subset of the call sites slow, which keeps the same few race windows open for the whole run.
 */
final class FaultInjector {
    private static final int MAX_LATENCY_MILLIS = 100;
    private static final int MAX_PAUSE_MILLIS = 60_000;

    private final Scheduler scheduler;
    private final SeededRandom random;
    private final Coverage coverage;
    private final Map<Fault, Double> probabilities = new EnumMap<>(Fault.class);
    private final Map<String, Integer> maxDelayMillisByCallSite = new HashMap<>();
    private final Map<String, Boolean> isFaultyByCallSite = new HashMap<>();
    private final double slowCallSiteFraction;
    private final Runnable cacheEvictor;
    private boolean isEnabled;
    private boolean hasClockJumped;
    private long recoveryTimeNanos;

    FaultInjector(Scheduler scheduler, SeededRandom random, Coverage coverage, Runnable cacheEvictor) {
        this.cacheEvictor = cacheEvictor;
        this.scheduler = scheduler;
        this.random = random;
        this.coverage = coverage;
        for (Fault fault : Fault.values()) {
            probabilities.put(
                    fault,
                    random.nextBoolean(fault == Fault.HELD_WRITE ? 0.8 : 0.5)
                            ? random.nextDouble(fault.maxProbability)
                            : 0);
        }
        slowCallSiteFraction = random.nextDouble(0.3);
    }

    void setEnabled(boolean isEnabled) {
        this.isEnabled = isEnabled;
    }

    boolean shouldInject(Fault fault) {
        if (!isEnabled || !random.nextBoolean(probabilities.get(fault))) {
            return false;
        }
        coverage.recordHit(fault);
        scheduler.recordEvent(fault::name);
        return true;
    }

    /** Like {@link #shouldInject(Fault)}, but for only half of the call sites of a run. */
    boolean shouldInject(Fault fault, String callSite) {
        return isFaultyByCallSite.computeIfAbsent(callSite, _ -> random.nextBoolean()) && shouldInject(fault);
    }

    boolean hasClockJumped() {
        return hasClockJumped;
    }

    /** Returns whether an injected pause or delay has lasted beyond {@code timeNanos}. */
    boolean hasDelayedSince(long timeNanos) {
        return recoveryTimeNanos > timeNanos;
    }

    /** Delays a request to a table, and can fail it before it has any effect. */
    void simulateRequest(String callSite) {
        simulateTransfer(callSite);
        if (shouldInject(Fault.UNAVAILABLE)) {
            throw new UnavailableException("injected failure of " + callSite);
        }
    }

    /** Lets other threads run while a message is in transit, and applies the faults of the calling process. */
    void simulateTransfer(String callSite) {
        scheduler.throwIfKilled();
        SimulatedProcess process = scheduler.getRunningThread().process;
        Operation operation = scheduler.getRunningThread().operation;
        if (shouldInject(Fault.CRASH)) {
            scheduler.killProcess(process);
        } else if (shouldInject(Fault.PROCESS_PAUSE)) {
            process.resumeTimeNanos = scheduler.getTimeNanos() + nextPause().toNanos();
        } else if (shouldInject(Fault.CLOCK_JUMP)) {
            hasClockJumped = true;
            process.clockOffsetMillis = random.nextLong(-1, 2) * random.nextLogUniform(1000, Integer.MAX_VALUE);
        } else if (shouldInject(Fault.CACHE_EVICTION)) {
            cacheEvictor.run();
        } else if (operation != null && shouldInject(Fault.CANCELLATION)) {
            operation.cancel();
        }
        scheduler.sleep(shouldInject(Fault.THREAD_PAUSE) ? nextPause() : nextLatency(callSite));
    }

    /** Returns {@code response}, sometimes after the responses to later requests. */
    <T> T simulateResponse(T response) {
        if (random.nextBoolean(0.1)) {
            simulateTransfer("response");
        }
        return response;
    }

    /** Runs {@code write} later, even if the process that sent it has crashed by then. */
    void deliverLater(Runnable write) {
        scheduler.startThread(new SimulatedProcess("table"), null, nextPause(), write);
    }

    /** Returns when every pause and delayed write that began before this call has ended. */
    void awaitRecovery() {
        scheduler.sleep(Duration.ofNanos(Math.max(0, recoveryTimeNanos - scheduler.getTimeNanos())));
    }

    Duration nextPause() {
        return recordDelay(random.nextDuration(500, MAX_PAUSE_MILLIS));
    }

    private Duration recordDelay(Duration delay) {
        recoveryTimeNanos = Math.max(recoveryTimeNanos, scheduler.getTimeNanos() + delay.toNanos());
        return delay;
    }

    private Duration nextLatency(String callSite) {
        int maxDelayMillis = maxDelayMillisByCallSite.computeIfAbsent(
                callSite, _ -> random.nextBoolean(slowCallSiteFraction) ? random.nextLogUniform(300, 20_000) : 0);
        return isEnabled && maxDelayMillis > 0 && random.nextBoolean(0.4)
                ? recordDelay(Duration.ofMillis(random.nextInt(maxDelayMillis)))
                : random.nextDuration(1, MAX_LATENCY_MILLIS);
    }
}
