package dev.packtable.cluster.raft;

import dev.packtable.cluster.metadata.CacheBudget;
import dev.packtable.cluster.metadata.MetadataLimits;
import dev.packtable.cluster.runtime.Scheduler;
import dev.packtable.cluster.storage.SequencedStore;
import dev.packtable.cluster.storage.StorageException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * What all Raft replicas of a node share.
 *
 * @param stateThreads runs the state machines, and short reads of the logs
 * @param workers encodes snapshots
 * @param failureListener told when a replica has stopped because its store or state machine failed
 */
public record RaftContext(
        String nodeId,
        SequencedStore store,
        Scheduler scheduler,
        Executor stateThreads,
        Executor workers,
        MetadataLimits limits,
        CacheBudget cacheBudget,
        RaftNetwork network,
        RandomGenerator random,
        Consumer<Throwable> failureListener) {
    /** Also makes the next boot discard a store that is corrupt. */
    void reportFailure(Throwable failure) {
        if (failure instanceof StorageException e && e.getKind() == StorageException.Kind.CORRUPTION) {
            store.markWritesLost();
        }
        failureListener.accept(failure);
    }
}
