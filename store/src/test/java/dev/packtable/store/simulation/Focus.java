package dev.packtable.store.simulation;

/** The mechanism that a run concentrates on. A race of several steps is too rare in a uniform mix of all operations. */
enum Focus {
    /** A random subset of all operations. */
    MIXED,
    /** A branch is deleted and restored while GC runs and forks come and go. */
    GC,
    NAMES,
    DETACH,
    REFS,
    /** Bursts of small pushes, which share batches, refs and new objects. */
    BATCHES,
    /** Ref updates are so frequent that the merges of the overlay overlap. */
    BUSY,
    /** Requests name objects that only another member of the pool reaches. */
    ISOLATION,
    /** Refs and repositories are lost, restored, purged and expired beside GC and detaches. */
    UNDO
}
