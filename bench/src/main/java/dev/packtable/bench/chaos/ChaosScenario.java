package dev.packtable.bench.chaos;

/** What a run does between starting the cluster and auditing it. */
enum ChaosScenario {
    /** Injects each selected fault once per round, in a random order. */
    FAULTS,
    /** A replica misses 100,000 objects, and returns. */
    STALE_REPLICA,
    /** A replica of 100,000 objects is corrupted. */
    CORRUPT_REPLICA,
    /** Kills a front end after 0, 1, 2 and so on messages of a push, until the push completes first. */
    PUSH_STEPS,
    /** Runs clients until this process is killed, for a fault from outside such as a power loss. */
    LOAD,
    /** Restarts the cluster of a killed run, and continues its history with the audit. */
    RESUME,
    /** Only checks an existing history. */
    CHECK
}
