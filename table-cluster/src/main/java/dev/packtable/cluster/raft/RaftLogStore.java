package dev.packtable.cluster.raft;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.proto.CommitRecord;
import dev.packtable.cluster.proto.LogEntryRecord;
import dev.packtable.cluster.proto.ReplicaRecord;
import dev.packtable.cluster.proto.SnapshotChunkRecord;
import dev.packtable.cluster.runtime.Scheduler;
import dev.packtable.cluster.storage.Batch;
import dev.packtable.cluster.storage.KeyValueStore;
import dev.packtable.cluster.storage.StorageException;
import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * One group's part of the node's Raft store.
 *
 * <p>Contrary to MicroRaft's contract, {@link #flush} only starts the fsync. That lets all groups share one thread and
 * one fsync, and keeps reads from waiting for the disk. {@link RaftReplica} restores the contract: it delays whatever
 * would reveal a write until {@link #runWhenDurable} says that the write is on disk.
 */
final class RaftLogStore implements RaftStore {
    private static final long NO_ENTRIES = Long.MAX_VALUE;

    private record PendingFlush(long firstEntryIndex, List<Runnable> waiters) {}

    private final KeyValueStore store;
    private final Scheduler scheduler;
    private final Consumer<Throwable> onFailure;
    private final long groupId;
    private final Deque<PendingFlush> pendingFlushes = new ArrayDeque<>();
    private ReplicaRecord record;
    private Batch unflushed = new Batch();
    private List<Runnable> unflushedEvictions = new ArrayList<>();
    private long firstUnflushedIndex = NO_ENTRIES;
    private long lastIndex;
    private long localSnapshotIndex;

    RaftLogStore(KeyValueStore store, Scheduler scheduler, StoredReplica stored, Consumer<Throwable> onFailure) {
        this.store = store;
        this.scheduler = scheduler;
        this.onFailure = onFailure;
        this.record = stored.record();
        this.groupId = record.getGroupId();
        // Drop what loading skipped: entries that conflict with the snapshot, and a partly received snapshot.
        truncateLogEntriesFrom(stored.getLastIndex() + 1);
        deleteSnapshots(stored.getSnapshotIndex() + 1, Long.MAX_VALUE);
    }

    ReplicaRecord getRecord() {
        return record;
    }

    long getLastIndex() {
        return lastIndex;
    }

    /** Runs {@code action} once everything that has been written so far is durable. */
    void runWhenDurable(Runnable action) {
        runWhenDurable(NO_ENTRIES, action);
    }

    /** Runs {@code action} once the log entries up to {@code logIndex} are durable. */
    void runWhenDurable(long logIndex, Runnable action) {
        if (firstUnflushedIndex <= logIndex) {
            flush();
        }
        for (PendingFlush pending : pendingFlushes.reversed()) {
            if (pending.firstEntryIndex() <= logIndex) {
                pending.waiters().add(action);
                return;
            }
        }
        action.run();
    }

    void evictWhenDurable(long logIndex, LogCommand command) {
        runWhenDurable(logIndex, () -> command.evict(() -> readCommand(logIndex)));
    }

    /** Reads the command of a durable entry. */
    ByteString readCommand(long logIndex) {
        byte[] stored = store.get(RaftKeys.ofEntry(groupId, logIndex));
        if (stored == null) {
            throw new IllegalStateException("group " + groupId + " has no stored entry at index " + logIndex);
        }
        return StorageException.parseOrThrow(LogEntryRecord.parser(), stored).getCommand();
    }

    /** Drops the state of a durable {@code chunk} from the heap. */
    private void evictChunk(SnapshotChunk chunk) {
        ((LogCommand) chunk.getOperation())
                .evict(() -> readChunkState(chunk.getIndex(), chunk.getSnapshotChunkIndex()));
    }

    ByteString readChunkState(long snapshotIndex, int chunkIndex) {
        byte[] stored = store.get(RaftKeys.ofSnapshotChunk(groupId, snapshotIndex, chunkIndex));
        if (stored == null) {
            throw new IllegalStateException(
                    "group " + groupId + " has no chunk " + chunkIndex + " of the snapshot at index " + snapshotIndex);
        }
        return StorageException.parseOrThrow(SnapshotChunkRecord.parser(), stored)
                .getState();
    }

    @Override
    public void flush() {
        if (unflushed.getChanges().isEmpty()) {
            return;
        }
        pendingFlushes.add(new PendingFlush(firstUnflushedIndex, unflushedEvictions));
        unflushedEvictions = new ArrayList<>();
        scheduler.onCompletion(
                store.write(unflushed), _ -> pendingFlushes.remove().waiters().forEach(Runnable::run), onFailure);
        unflushed = new Batch();
        firstUnflushedIndex = NO_ENTRIES;
    }

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {
        persistRecord(record.toBuilder().setVoting(state.isVoting()));
    }

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {
        persistRecord(record.toBuilder().setInitialMembers(LogCodec.encodeMembers(members)));
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        ReplicaRecord.Builder updated = record.toBuilder().setTerm(state.getTerm());
        RaftEndpoint votedFor = state.getVotedFor();
        persistRecord(votedFor == null ? updated.clearVotedFor() : updated.setVotedFor(Endpoint.encode(votedFor)));
    }

    void persistCommit(CommitRecord commit) {
        persistRecord(record.toBuilder().setCommit(commit));
    }

    private void persistRecord(ReplicaRecord.Builder updated) {
        record = updated.build();
        unflushed.put(RaftKeys.ofReplica(groupId), record.toByteArray());
        flush();
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        for (LogEntry entry : entries) {
            lastIndex = entry.getIndex();
            firstUnflushedIndex = Math.min(firstUnflushedIndex, lastIndex);
            unflushed.put(
                    RaftKeys.ofEntry(groupId, lastIndex),
                    LogCodec.encodeEntry(entry).toByteArray());
        }
    }

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {
        unflushed.put(
                RaftKeys.ofSnapshotChunk(groupId, chunk.getIndex(), chunk.getSnapshotChunkIndex()),
                LogCodec.encodeChunk(chunk).toByteArray());
        unflushedEvictions.add(() -> evictChunk(chunk));
    }

    @Override
    public void truncateLogEntriesFrom(long logIndex) {
        lastIndex = logIndex - 1;
        unflushed.deleteRange(RaftKeys.ofEntry(groupId, logIndex), RaftKeys.ofEntry(groupId + 1, 0));
    }

    /** MicroRaft calls this once a snapshot at or after {@code logIndex} is complete. */
    @Override
    public void truncateLogEntriesUntil(long logIndex) {
        lastIndex = Math.max(lastIndex, logIndex);
        unflushed.deleteRange(RaftKeys.ofEntry(groupId, 0), RaftKeys.ofEntry(groupId, logIndex + 1));
        deleteSnapshots(0, logIndex);
    }

    /** Drops any partly received snapshot at {@code logIndex}, whose keys the replica's own snapshot will use. */
    void beginLocalSnapshot(long logIndex) {
        deleteSnapshots(logIndex, logIndex + 1);
        localSnapshotIndex = logIndex;
    }

    /** MicroRaft abandons a transfer only when the next one starts. A local snapshot may have replaced it by then. */
    @Override
    public void deleteSnapshotChunks(long logIndex, int chunkCount) {
        if (logIndex != localSnapshotIndex) {
            deleteSnapshots(logIndex, logIndex + 1);
        }
    }

    private void deleteSnapshots(long startIndex, long endIndex) {
        unflushed.deleteRange(
                RaftKeys.ofSnapshotChunk(groupId, startIndex, 0), RaftKeys.ofSnapshotChunk(groupId, endIndex, 0));
    }
}
