package dev.packtable.store.simulation;

/** A group of threads that pause and crash together. */
final class SimulatedProcess {
    final String name;
    long resumeTimeNanos;
    long clockOffsetMillis;
    boolean isKilled;

    SimulatedProcess(String name) {
        this.name = name;
    }

    /** Unwinds the stack of a killed thread. Every call to the scheduler throws it again, so cleanup has no effect. */
    static final class KilledError extends Error {
        KilledError() {
            super("the simulated process was killed", null, false, false);
        }
    }
}
