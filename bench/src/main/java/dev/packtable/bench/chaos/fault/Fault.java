package dev.packtable.bench.chaos.fault;

/** The faults of a schedule. docs/guarantees.md describes each. */
public enum Fault {
    KILL_NODE,
    KILL_TWO_NODES,
    PAUSE_NODE,
    PAUSE_FRONTEND,
    KILL_FRONTEND_IN_PUSH,
    RESTART_CLUSTER,
    PARTITION,
    ONE_WAY_PARTITION,
    RANDOM_LINKS,
    LOSE_QUORUM,
    DELAY,
    CORRUPT_REPLIES,
    FULL_DISK,
    WRITE_ERRORS,
    OLD_DISK,
    OLD_DISK_ELECTION,
    EMPTY_DISK,
    LOSE_ONLY_REACHABLE_NODE,
    FLIP_CHUNK_BITS,
    FLIP_BITS,
    TRUNCATE_LOGS,
    DEAD_NODE,
    REPLACE_NODE,
    SPLIT_TABLETS;

    /** Returns whether the fault can destroy data that its first node had synced. */
    boolean damagesDisk() {
        return switch (this) {
            case OLD_DISK,
                    OLD_DISK_ELECTION,
                    EMPTY_DISK,
                    LOSE_ONLY_REACHABLE_NODE,
                    FLIP_CHUNK_BITS,
                    FLIP_BITS,
                    TRUNCATE_LOGS,
                    REPLACE_NODE -> true;
            default -> false;
        };
    }
}
