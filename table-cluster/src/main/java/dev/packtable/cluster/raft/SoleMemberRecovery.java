package dev.packtable.cluster.raft;

import dev.packtable.cluster.metadata.MetadataMessages;
import dev.packtable.cluster.metadata.MetadataState;
import dev.packtable.cluster.proto.LogEntryRecord;
import dev.packtable.cluster.proto.MetadataWrite;
import dev.packtable.cluster.proto.ReplicaRecord;
import dev.packtable.cluster.proto.SnapshotChunkRecord;
import dev.packtable.cluster.proto.TabletRecord;
import dev.packtable.cluster.storage.Batch;
import java.util.concurrent.CompletableFuture;

/**
 * Turns a stopped replica, with its whole log taken as committed, into the only member of a new group. One write replaces the
 * replica's record, so after a crash the store has either the former replica or the new one.
 */
record SoleMemberRecovery(RaftContext context, ReplicaRecord newRecord, TabletRecord tablet, BatchWriter writer) {
    /** The writes of the replica that has {@code formerRecord} must be durable. */
    CompletableFuture<StoredReplica> recoverReplica(ReplicaRecord formerRecord) {
        return CompletableFuture.supplyAsync(() -> StoredReplica.load(context.store(), formerRecord), context.workers())
                .thenCompose(former -> new StateLoader(context, formerRecord, writer)
                        .loadState(former)
                        .thenComposeAsync(state -> replaceReplica(former, state), context.workers()));
    }

    private CompletableFuture<StoredReplica> replaceReplica(StoredReplica former, MetadataState state) {
        long groupId = newRecord.getGroupId();
        SnapshotChunkRecord header = SnapshotChunkRecord.newBuilder()
                .setIndex(former.getLastIndex() + 1)
                .setTerm(1)
                .setMembers(newRecord.getInitialMembers())
                .build();
        ReplicaRecord record;
        Batch checkpoint;
        try {
            for (LogEntryRecord entry : former.entries()) {
                state.apply(
                        entry.getIndex(),
                        MetadataMessages.parseWrite(
                                RaftLogStore.readCommand(context.store(), groupId, entry.getIndex())));
            }
            state.forceSplits(
                    former.getLastIndex(),
                    Math.max(newRecord.getDepth(), former.record().getDepth()));
            record = newRecord.toBuilder()
                    .setTerm(1)
                    .setDepth(state.getSummary().getRange(groupId).depth())
                    .build();
            state.skipLostVersions(tablet.getLossyRecovery(), tablet.getSkippedVersionCount());
            state.apply(header.getIndex(), MetadataWrite.getDefaultInstance());
            checkpoint = RaftKeys.putCheckpoint(state.createCheckpoint(), record, header);
        } finally {
            state.close();
        }
        Batch replacement = new Batch()
                .put(RaftKeys.ofReplica(groupId), record.toByteArray())
                .deleteRange(RaftKeys.ofEntry(groupId, 0), RaftKeys.ofEntry(groupId + 1, 0));
        RaftKeys.deleteSnapshots(replacement, groupId, header.getIndex() + 1, Long.MAX_VALUE);
        if (context.store().isFormatFinalized() || record.getDepth() > 0) {
            return writer.writeRecovery(
                            RaftKeys.deleteSnapshots(checkpoint, groupId, 0, Long.MAX_VALUE)
                                    .addAll(replacement),
                            record.getDepth(),
                            state.takeChildren())
                    .thenApply(_ -> StoredReplica.ofEmptyLog(record, header, StoredReplica.NO_HEADER));
        }
        // The former replica ignores the checkpoint of another endpoint, and still has its snapshot and its log.
        return writer.write(checkpoint)
                .thenCompose(_ -> new CheckpointReader(context, record).storeSnapshot(writer, replacement))
                .thenApply(snapshot -> StoredReplica.ofEmptyLog(record, header, snapshot));
    }
}
