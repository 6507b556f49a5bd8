package dev.packtable.chaos.record;

/** What a run checks. docs/guarantees.md defines the promises P1 to P6. */
public enum Invariant {
    /** P1: an acknowledged push is durable, and visible on every front end. */
    NO_ACKNOWLEDGED_PUSH_LOST,
    /** P2: the history of every ref can be read in full. */
    REACHABLE_HISTORY_READABLE,
    /** P3: every object served hashes to its ID. */
    OBJECTS_MATCH_IDS,
    /** P4: ref updates are compare-and-swap, and no client sees a branch move backward. */
    REFS_LINEARIZABLE,
    /** P5: a fault can cause a refusal, but no wrong result. */
    FAILURES_ARE_REFUSALS,
    /** P6: a repository serves only what its own refs reach. */
    FORKS_ISOLATED,
    /** A call with {@code on_current_tip} adds at most one commit, and its answer agrees with the branch. */
    COMMITS_APPLY_ONCE,
    /** A deleted repository can be restored until it is purged, and not afterwards. */
    DELETIONS_RESTORABLE,
    REF_LOG_COMPLETE,
    LISTINGS_COMPLETE,
    TRANSFERS_COMPLETE,
    EVENTS_COMPLETE,
    BACKUPS_COMPLETE,
    NO_INTERNAL_ERROR,
    TOKEN_REQUIRED,
    GRANTS_ENFORCED,
    REF_RESTRICTIONS_ENFORCED,
    CALLBACK_FAILS_CLOSED,
    LIMITS_ENFORCED,
    ONE_REPLICA_FAILS_NO_REQUEST,
    REPLICAS_CONVERGE,
    CLUSTER_RECOVERS
}
