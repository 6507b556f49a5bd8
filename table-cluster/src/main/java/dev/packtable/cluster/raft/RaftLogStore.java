package dev.packtable.cluster.raft;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.proto.CommitRecord;
import dev.packtable.cluster.proto.LogEntryRecord;
import dev.packtable.cluster.proto.ReplicaRecord;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.runtime.Scheduler;
import dev.packtable.cluster.storage.Batch;
import dev.packtable.cluster.storage.KeyValueStore;
import dev.packtable.cluster.storage.StorageException;
import dev.packtable.cluster.storage.StoreReader;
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
import java.util.concurrent.CompletableFuture;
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

    private record PendingFlush(long firstEntryIndex, long entryBytes, List<Runnable> waiters) {}

    private final KeyValueStore store;
    private final Scheduler scheduler;
    private final Consumer<Throwable> onFailure;
    private final long groupId;
    private final Deque<PendingFlush> pendingFlushes = new ArrayDeque<>();
    private ReplicaRecord record;
    private Batch unflushed = new Batch();

    private long firstUnflushedIndex = NO_ENTRIES;
    private long unflushedEntryBytes;
    private long pendingEntryBytes;
    private long lastIndex;
    private LogPosition start;
    private long localSnapshotIndex;

    RaftLogStore(KeyValueStore store, Scheduler scheduler, StoredReplica stored, Consumer<Throwable> onFailure) {
        this.store = store;
        this.scheduler = scheduler;
        this.onFailure = onFailure;
        this.record = stored.record();
        this.groupId = record.getGroupId();
        this.start = stored.logStart();
        // Drop what loading skipped: entries that do not adjoin the snapshot or conflict with it, and a partial
        // snapshot.
        truncateLogEntriesFrom(stored.getLastIndex() + 1);
        deleteEntriesBefore(stored.firstEntryIndex());
        deleteSnapshots(stored.snapshot().getIndex() + 1, Long.MAX_VALUE);
    }

    ReplicaRecord getRecord() {
        return record;
    }

    long getLastIndex() {
        return lastIndex;
    }

    /** The store has every entry after this one. It is usually older than the start of MicroRaft's log. */
    LogPosition getStart() {
        return start;
    }

    /** Completes once {@code batch} and everything before it are durable. */
    CompletableFuture<Done> write(Batch batch) {
        unflushed.addAll(batch);
        CompletableFuture<Done> durable = new CompletableFuture<>();
        runWhenDurable(() -> durable.complete(Done.DONE));
        return durable;
    }

    /** Like {@link #write}, and atomically sets the record's depth. {@code batch} may replace that record. */
    CompletableFuture<Done> writeWithDepth(Batch batch, int depth) {
        record = record.toBuilder().setDepth(depth).build();
        unflushed.put(RaftKeys.ofReplica(groupId), record.toByteArray());
        return write(batch);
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

    /** Reads the command of a durable entry. It blocks. */
    static ByteString readCommand(StoreReader store, long groupId, long logIndex) {
        byte[] stored = store.get(RaftKeys.ofEntry(groupId, logIndex));
        if (stored == null) {
            throw new IllegalStateException("group " + groupId + " has no stored entry at index " + logIndex);
        }
        return StorageException.parseOrThrow(LogEntryRecord.parser(), stored).getCommand();
    }

    @Override
    public void flush() {
        if (unflushed.getChanges().isEmpty()) {
            return;
        }
        pendingFlushes.add(new PendingFlush(firstUnflushedIndex, unflushedEntryBytes, new ArrayList<>()));
        scheduler.onCompletion(store.write(unflushed), _ -> finishOldestFlush(), onFailure);
        unflushed = new Batch();
        firstUnflushedIndex = NO_ENTRIES;
        pendingEntryBytes += unflushedEntryBytes;
        unflushedEntryBytes = 0;
    }

    private void finishOldestFlush() {
        PendingFlush finished = pendingFlushes.remove();
        pendingEntryBytes -= finished.entryBytes();
        finished.waiters().forEach(Runnable::run);
    }

    /** Returns the size of the entries whose flush has started and not finished. */
    long getPendingEntryBytes() {
        return pendingEntryBytes;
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
            byte[] encoded = LogCodec.encodeEntry(entry).toByteArray();
            unflushedEntryBytes += encoded.length;
            unflushed.put(RaftKeys.ofEntry(groupId, lastIndex), encoded);
        }
    }

    /** Only a received snapshot gets here. {@link StateLoader} reads its chunks from the store. */
    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {
        RaftKeys.putChunk(unflushed, groupId, LogCodec.encodeChunk(chunk));
        ((LogCommand) chunk.getOperation()).evict();
    }

    @Override
    public void truncateLogEntriesFrom(long logIndex) {
        lastIndex = logIndex - 1;
        unflushed.deleteRange(RaftKeys.ofEntry(groupId, logIndex), RaftKeys.ofEntry(groupId + 1, 0));
    }

    /** Does nothing: {@link LogCompactor} truncates the stored log, independently of the one on the heap. */
    @Override
    public void truncateLogEntriesUntil(long logIndex) {}

    /** Deletes the entries up to {@code newStart}. A durable checkpoint or snapshot must cover them. */
    void truncateUntil(LogPosition newStart) {
        start = newStart;
        lastIndex = Math.max(lastIndex, newStart.index());
        deleteEntriesBefore(newStart.index() + 1);
    }

    private void deleteEntriesBefore(long logIndex) {
        unflushed.deleteRange(RaftKeys.ofEntry(groupId, 0), RaftKeys.ofEntry(groupId, logIndex));
    }

    /** Protects the snapshot at {@code logIndex} from {@link #deleteSnapshotChunks}. */
    void beginLocalSnapshot(long logIndex) {
        localSnapshotIndex = logIndex;
    }

    /** MicroRaft abandons a transfer only when the next one starts. A local snapshot may have replaced it by then. */
    @Override
    public void deleteSnapshotChunks(long logIndex, int chunkCount) {
        if (logIndex != localSnapshotIndex) {
            deleteSnapshots(logIndex, logIndex + 1);
        }
    }

    void deleteSnapshots(long startIndex, long endIndex) {
        RaftKeys.deleteSnapshots(unflushed, groupId, startIndex, endIndex);
    }
}
