package dev.packtable.store.simulation;

/** What can go wrong at a call to a table. */
enum Fault {
    THREAD_PAUSE(0.03),
    HELD_WRITE(0.6),
    CANCELLATION(0.005),
    PROCESS_PAUSE(0.004),
    CRASH(0.003),
    CLOCK_JUMP(0.01),
    CACHE_EVICTION(0.1),
    UNAVAILABLE(0.01),
    UNKNOWN_OUTCOME_APPLIED(0.03),
    UNKNOWN_OUTCOME_DELAYED(0.03),
    UNKNOWN_OUTCOME_LOST(0.02),
    PARTIAL_WRITE(0.03),
    PARTIAL_DELETE(0.2),
    STALE_READ(0.5),
    CORRUPT_COPY(0.02);

    /** The highest probability per call that a run can choose. */
    final double maxProbability;

    Fault(double maxProbability) {
        this.maxProbability = maxProbability;
    }
}
