package dev.packtable.cluster.raft;

import dev.packtable.cluster.metadata.ChildState;
import dev.packtable.cluster.metadata.HashRange;
import dev.packtable.cluster.proto.GroupSplit;
import dev.packtable.cluster.proto.ReplicaRecord;
import dev.packtable.cluster.proto.SnapshotChunkRecord;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.storage.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Writes for a replica from any thread, in the order of the calls. It writes nothing once the replica has stopped. Each result
 * completes on the scheduler once the write is durable, and fails with {@link CancellationException} if that is dropped.
 *
 * <p>One write narrows the replica's range and creates the children that take the rest. A node therefore creates its initial
 * member of a child at most once, and a crash leaves no cell without a replica.
 *
 * @param isStopped is called on the scheduler, like {@code childHost}
 */
record BatchWriter(RaftContext context, RaftLogStore log, BooleanSupplier isStopped, ChildHost childHost) {
    /** Takes over the replicas that a write has created. */
    interface ChildHost {
        /** Returns whether this node must not create its initial member of the group. */
        boolean isInitialMemberRejected(long groupId);

        void startWhenDurable(StoredReplica child, CompletableFuture<Done> durable);
    }

    CompletableFuture<Done> write(Batch batch) {
        return submit(() -> log.write(batch));
    }

    /** Writes the parent's {@code checkpoint} after a split. A replica that is no initial member drops the child's cells. */
    CompletableFuture<Done> writeSplit(Batch checkpoint, ChildState child) {
        return submit(() -> {
            List<StoredReplica> children = new ArrayList<>();
            if (isInitialMember(child.split())) {
                children.add(putCheckpoint(checkpoint, createInitialMember(child.split()), child));
            } else {
                RaftKeys.deleteState(checkpoint, HashRange.ofNewGroup(getChildId(child.split())));
            }
            return writeWithChildren(checkpoint, child.split().getDepth(), children);
        });
    }

    /**
     * Deletes the state before the import of a snapshot that has {@code splits}. Each split that this replica thereby skips leaves
     * an empty initial member, which may vote and gets a snapshot from the child's leader.
     */
    CompletableFuture<Done> deleteState(List<GroupSplit> splits) {
        return submit(() -> {
            Batch batch = RaftKeys.deleteState(new Batch(), StoredReplica.getRange(log.getRecord()));
            List<GroupSplit> skipped = splits.stream().filter(this::isNew).toList();
            return skipped.isEmpty()
                    ? log.write(batch)
                    : writeWithChildren(
                            batch,
                            skipped.getLast().getDepth(),
                            skipped.stream()
                                    .filter(this::isInitialMember)
                                    .map(split -> StoredReplica.ofEmptyLog(createInitialMember(split)))
                                    .toList());
        });
    }

    /**
     * Writes the {@code replacement} of a recovery that has split off {@code children}. Another replica may have applied those
     * splits at other indexes, so the children never vote. They keep the cells for a recovery of their own.
     */
    CompletableFuture<Done> writeRecovery(Batch replacement, int depth, List<ChildState> children) {
        return submit(() -> {
            List<StoredReplica> replicas = new ArrayList<>();
            for (ChildState child : children) {
                // Without a log, the replica has no cells.
                if (isNew(child.split()) && child.split().getLogIndex() > 0) {
                    replicas.add(putCheckpoint(replacement, createNonMember(child.split()), child));
                }
            }
            return writeWithChildren(replacement, depth, replicas);
        });
    }

    private boolean isNew(GroupSplit split) {
        return split.getDepth() > log.getRecord().getDepth();
    }

    private boolean isInitialMember(GroupSplit split) {
        return Objects.equals(
                        split.getVoterTokensMap().get(context.nodeId()),
                        log.getRecord().getEndpoint().getToken())
                && !childHost.isInitialMemberRejected(getChildId(split));
    }

    private long getChildId(GroupSplit split) {
        return StoredReplica.getRange(log.getRecord()).getChildId(split.getDepth());
    }

    private ReplicaRecord createInitialMember(GroupSplit split) {
        List<Endpoint> members = split.getVoterTokensMap().keySet().stream()
                .sorted()
                .map(nodeId -> new Endpoint(nodeId, Endpoint.INITIAL_MEMBER_TOKEN))
                .toList();
        return startChildRecord(split, Endpoint.INITIAL_MEMBER_TOKEN)
                .setCreatedEpoch(split.getMapEpoch())
                .setVoting(true)
                .setInitialMembers(LogCodec.encodeMembers(0, members, members))
                .build();
    }

    private ReplicaRecord createNonMember(GroupSplit split) {
        return startChildRecord(split, Endpoint.createToken(context.random()))
                .setCreatedEpoch(log.getRecord().getCreatedEpoch())
                .setInitialMembers(log.getRecord().getInitialMembers())
                .build();
    }

    private ReplicaRecord.Builder startChildRecord(GroupSplit split, long token) {
        return ReplicaRecord.newBuilder()
                .setGroupId(getChildId(split))
                .setDepth(split.getDepth())
                .setEndpoint(Endpoint.encode(new Endpoint(context.nodeId(), token)))
                .setTerm(Math.max(1, split.getLogTerm()));
    }

    private static StoredReplica putCheckpoint(Batch batch, ReplicaRecord record, ChildState child) {
        SnapshotChunkRecord header = SnapshotChunkRecord.newBuilder()
                .setIndex(child.split().getLogIndex())
                .setTerm(record.getTerm())
                .setMembers(record.getInitialMembers())
                .build();
        RaftKeys.putCheckpoint(batch.addAll(child.checkpoint()), record, header);
        return StoredReplica.ofEmptyLog(record, header, StoredReplica.NO_HEADER);
    }

    private CompletableFuture<Done> writeWithChildren(Batch batch, int depth, List<StoredReplica> children) {
        // This node's map may not have cluster version 4 yet.
        context.store().finalizeFormat();
        children.forEach(child -> batch.put(
                RaftKeys.ofReplica(child.record().getGroupId()), child.record().toByteArray()));
        CompletableFuture<Done> durable = log.writeWithDepth(batch, depth);
        children.forEach(child -> childHost.startWhenDurable(child, durable));
        return durable;
    }

    private CompletableFuture<Done> submit(Supplier<CompletableFuture<Done>> write) {
        return Done.asFuture()
                .thenComposeAsync(
                        _ -> isStopped.getAsBoolean()
                                ? CompletableFuture.failedFuture(new CancellationException("the replica has stopped"))
                                : write.get(),
                        context.scheduler());
    }
}
