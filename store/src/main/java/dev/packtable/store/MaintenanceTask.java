package dev.packtable.store;

/** Work on a pool that an operator can ask for. Tasks run in the order of declaration. */
public enum MaintenanceTask {
    /** Moves the repository into a pool of its own. */
    DETACH,
    /** Removes every object that no member of the pool reaches. */
    GC,
    /** Merges the newest segments into one: all of them, up to 4 GiB and the memory limit of a push. */
    COMPACT,
    /** Hashes every object, checks connectivity and every replica, and repairs what it can. */
    VERIFY
}
