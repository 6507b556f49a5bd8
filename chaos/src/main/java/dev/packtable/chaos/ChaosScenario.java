package dev.packtable.chaos;

import dev.packtable.chaos.fault.Fault;
import dev.packtable.chaos.workload.GeneratedCommit;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** What a run does between starting the cluster and auditing it. */
enum ChaosScenario {
    /** Injects each selected fault once per round, in a random order. */
    FAULTS,
    /** The same with overload, a rolling restart and the faults that need spare storage nodes. */
    OPERATIONS,
    /** The same on a running cluster of any size, with the faults that need no proxies. */
    ATTACH,
    /** Like {@link #FAULTS}, with HTTPS, mutual TLS, larger text files, and stock git's partial clones and SSH. */
    TRANSPORTS,
    /** Like {@link #FAULTS}, with scoped tokens, SSH keys, hidden and protected refs, and a pre-receive callback. */
    ACCESS,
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
    CHECK;

    /** Returns an empty list if the scenario has no schedule of faults. */
    List<Fault> listDefaultFaults() {
        return switch (this) {
            case FAULTS -> List.copyOf(EnumSet.range(Fault.KILL_NODE, Fault.SPLIT_TABLETS));
            case OPERATIONS -> List.copyOf(EnumSet.range(Fault.SPLIT_TABLETS, Fault.ROLLING_RESTART));
            // CORRUPT_REPLIES cannot find chunk bytes in encrypted traffic. Certificates and tokens expire by the
            // clock.
            case TRANSPORTS -> listFaultsExcept(Set.of(Fault.CORRUPT_REPLIES, Fault.WRONG_CLOCKS));
            case ACCESS -> listFaultsExcept(Set.of(Fault.WRONG_CLOCKS));
            case ATTACH -> Fault.WITHOUT_PROXIES;
            default -> List.of();
        };
    }

    private static List<Fault> listFaultsExcept(Set<Fault> excludedFaults) {
        return FAULTS.listDefaultFaults().stream()
                .filter(fault -> !excludedFaults.contains(fault))
                .toList();
    }

    /** The servers compute new deltas for a thin pack only from 2 KiB, which is above the default size. */
    int getTextBlobBytes() {
        return this == TRANSPORTS ? 8 << 10 : GeneratedCommit.DEFAULT_TEXT_BLOB_BYTES;
    }

    /** Returns whether the run creates its cluster. Any other may be of any size, so it is not backed up. */
    boolean ownsCluster() {
        return this != ATTACH;
    }

    int getDefaultStorageNodeCount(long seed) {
        return switch (this) {
            case FAULTS -> 3 + Math.floorMod(seed, 4);
            case OPERATIONS -> 6;
            default -> 3;
        };
    }
}
