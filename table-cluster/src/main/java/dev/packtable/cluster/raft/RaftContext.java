package dev.packtable.cluster.raft;

import dev.packtable.cluster.runtime.Scheduler;
import dev.packtable.cluster.storage.SequencedStore;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * What all Raft replicas of a node share.
 *
 * @param failureListener told when a replica has stopped because its store or state machine failed
 */
public record RaftContext(
        String nodeId,
        SequencedStore store,
        Scheduler scheduler,
        RaftNetwork network,
        RandomGenerator random,
        Consumer<Throwable> failureListener) {}
