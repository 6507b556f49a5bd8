package dev.packtable.bench.chaos.record;

/** What a run checks. docs/guarantees.md states each promise in full. */
public enum Invariant {
    /** P1. */
    NO_ACKNOWLEDGED_PUSH_LOST,
    /** P2. */
    REACHABLE_HISTORY_READABLE,
    /** P3. */
    OBJECTS_MATCH_IDS,
    /** P4. */
    REFS_LINEARIZABLE,
    /** P5. */
    FAILURES_ARE_REFUSALS,
    /** P6. */
    FORKS_ISOLATED,
    REF_LOG_COMPLETE,
    REPLICAS_CONVERGE,
    CLUSTER_RECOVERS
}
