package dev.packtable.store.runtime;

/** Code that only a race or a fault reaches. The simulation fails if one of these never runs. */
public enum RarePath {
    PUSH_REUSES_STAGED_WORK,
    PUSH_DISCARDS_STAGED_WORK,
    PUSH_REUSES_REF_LAYER,
    PUSH_FENCES_COMPETITOR,
    PUSH_FOLLOWS_DETACH,
    PACK_REPLAYED_FOR_TRAILER,
    EXCLUSION_FROM_GC,
    GC_CONFLICT,
    COMPACTION_CONFLICT,
    SWEEP_OF_LIVE_POOL,
    SWEEP_OF_ABSENT_POOL,
    DETACH_COPIES_AGAIN
}
