package dev.packtable.chaos.fault;

import java.util.List;

/** The faults of a schedule. journal/test-workloads.md describes each. */
public enum Fault {
    KILL_NODE,
    KILL_TWO_NODES,
    PAUSE_NODE,
    PAUSE_FRONTEND,
    KILL_FRONTEND_IN_PUSH,
    RESTART_CLUSTER,
    WRONG_CLOCKS,
    PARTITION,
    ONE_WAY_PARTITION,
    RANDOM_LINKS,
    LOSE_QUORUM,
    DELAY,
    SLOW_NODE,
    SLOW_DISK,
    CUT_FROM_FRONTENDS,
    CORRUPT_REPLIES,
    FULL_DISK,
    WRITE_ERRORS,
    OLD_DISK,
    OLD_DISK_ELECTION,
    EMPTY_DISK,
    LOSE_ONLY_REACHABLE_NODE,
    REUSED_ADDRESS,
    FLIP_CHUNK_BITS,
    FLIP_BITS,
    TRUNCATE_LOGS,
    TRUNCATE_FILES,
    DEAD_NODE,
    REPLACE_NODE,
    DAMAGE_DURING_OUTAGE,
    DAMAGE_DURING_PARTITION,
    OUTAGE_DURING_PARTITION,
    LAST_GOOD_COPY_DOWN,
    FAULT_DURING_REPLACEMENT,
    FAULTS_DURING_MOVES,
    LOSE_ZONE_DURING_MOVES,
    SPLIT_METADATA,
    SPLIT_TABLETS,
    OVERLOAD,
    KILL_FRONTENDS,
    KILLS_DURING_MOVES,
    LOSE_NODE,
    LOSE_ZONE,
    ROLLING_RESTART;

    /** The faults that need neither proxies nor the settings of {@link NodeConfigs}. */
    public static final List<Fault> WITHOUT_PROXIES = List.of(
            KILL_NODE,
            KILL_TWO_NODES,
            KILL_FRONTENDS,
            PAUSE_NODE,
            PAUSE_FRONTEND,
            EMPTY_DISK,
            LOSE_NODE,
            LOSE_ZONE,
            ROLLING_RESTART);

    /** Returns whether the fault leaves every front end running, with two working replicas of each tablet. */
    boolean affectsOneReplica() {
        return switch (this) {
            case KILL_NODE,
                    PAUSE_NODE,
                    SLOW_NODE,
                    SLOW_DISK,
                    CUT_FROM_FRONTENDS,
                    CORRUPT_REPLIES,
                    OLD_DISK,
                    EMPTY_DISK,
                    FLIP_CHUNK_BITS,
                    FLIP_BITS,
                    TRUNCATE_LOGS,
                    TRUNCATE_FILES,
                    LOSE_ZONE_DURING_MOVES,
                    SPLIT_METADATA,
                    SPLIT_TABLETS,
                    DEAD_NODE,
                    LOSE_NODE,
                    LOSE_ZONE -> true;
            default -> false;
        };
    }

    /** Returns whether the fault can destroy data that its first node had synced. */
    boolean damagesDisk() {
        return switch (this) {
            case OLD_DISK,
                    OLD_DISK_ELECTION,
                    EMPTY_DISK,
                    LOSE_ONLY_REACHABLE_NODE,
                    REUSED_ADDRESS,
                    FLIP_CHUNK_BITS,
                    FLIP_BITS,
                    TRUNCATE_LOGS,
                    TRUNCATE_FILES,
                    REPLACE_NODE,
                    DAMAGE_DURING_OUTAGE,
                    DAMAGE_DURING_PARTITION,
                    LAST_GOOD_COPY_DOWN,
                    FAULT_DURING_REPLACEMENT,
                    FAULTS_DURING_MOVES -> true;
            default -> false;
        };
    }
}
