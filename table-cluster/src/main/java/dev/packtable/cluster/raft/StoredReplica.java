package dev.packtable.cluster.raft;

import static dev.packtable.cluster.raft.LogCodec.MODELS;

import dev.packtable.cluster.metadata.HashRange;
import dev.packtable.cluster.proto.CheckpointRecord;
import dev.packtable.cluster.proto.LogEntryRecord;
import dev.packtable.cluster.proto.ReplicaRecord;
import dev.packtable.cluster.proto.SnapshotChunkRecord;
import dev.packtable.cluster.storage.StorageException;
import dev.packtable.cluster.storage.StoreReader;
import io.microraft.model.log.LogEntry;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The durable state from which a replica starts: the newer of its checkpoint and its snapshot, and the log after that.
 *
 * @param checkpoint the header of the stored cells, or an empty one if they are incomplete or belong to another replica
 * @param snapshot the header and the chunk count of the newest complete snapshot, or an empty header
 * @param logStart as in {@link RaftLogStore#getStart}
 * @param firstEntryIndex the stored entries before this index are of no use
 * @param entries the log entries that follow {@link #getBase}, without the bytes of their commands
 */
record StoredReplica(
        ReplicaRecord record,
        SnapshotChunkRecord checkpoint,
        SnapshotChunkRecord snapshot,
        LogPosition logStart,
        long firstEntryIndex,
        List<LogEntryRecord> entries) {
    static final SnapshotChunkRecord NO_HEADER = SnapshotChunkRecord.getDefaultInstance();

    static StoredReplica ofEmptyLog(ReplicaRecord record) {
        return ofEmptyLog(record, NO_HEADER, NO_HEADER);
    }

    static StoredReplica ofEmptyLog(
            ReplicaRecord record, SnapshotChunkRecord checkpoint, SnapshotChunkRecord snapshot) {
        LogPosition start = LogPosition.ofHeader(selectNewer(checkpoint, snapshot));
        return new StoredReplica(record, checkpoint, snapshot, start, start.index() + 1, List.of());
    }

    /** Returns the stored cells that belong to {@code replica}. The ranges of a node's replicas never overlap. */
    static HashRange getRange(ReplicaRecord replica) {
        return new HashRange(replica.getGroupId(), replica.getDepth());
    }

    static List<StoredReplica> loadAll(StoreReader store) {
        List<ReplicaRecord> records = new ArrayList<>();
        store.scan(
                RaftKeys.ofReplica(0),
                RaftKeys.ofReplica(Long.MAX_VALUE),
                (_, value) -> records.add(StorageException.parseOrThrow(ReplicaRecord.parser(), value)));
        return records.stream().map(record -> load(store, record)).toList();
    }

    static StoredReplica load(StoreReader store, ReplicaRecord record) {
        long groupId = record.getGroupId();
        SnapshotChunkRecord checkpoint = readCheckpointHeader(store, record);
        SnapshotChunkRecord snapshot = readSnapshotHeader(store, groupId);
        SnapshotChunkRecord base = selectNewer(checkpoint, snapshot);
        List<LogEntryRecord> entries = readEntries(store, groupId, base.getIndex(), Integer.MAX_VALUE);
        LogPosition logStart = LogPosition.ofHeader(base);
        long firstEntryIndex = base.getIndex() + 1;
        if (!entries.isEmpty() && entries.getFirst().getIndex() == base.getIndex()) {
            if (entries.removeFirst().getTerm() == base.getTerm()) {
                LogEntryRecord first = readEntries(store, groupId, 0, 1).getFirst();
                firstEntryIndex = first.getIndex();
                logStart = firstEntryIndex == 1
                        ? new LogPosition(0, 0)
                        : new LogPosition(firstEntryIndex, first.getTerm());
            } else {
                // A crash can fall between receiving a snapshot and truncating the log that conflicts with it.
                entries.clear();
            }
        }
        if (!entries.isEmpty() && entries.getLast().getIndex() != base.getIndex() + entries.size()) {
            throw new StorageException(
                    StorageException.Kind.CORRUPTION,
                    "the log of group " + groupId + " has a gap after index " + base.getIndex(),
                    null);
        }
        return new StoredReplica(record, checkpoint, snapshot, logStart, firstEntryIndex, entries);
    }

    /** Returns an empty header unless {@code replica} has a checkpoint. */
    static SnapshotChunkRecord readCheckpointHeader(StoreReader store, ReplicaRecord replica) {
        byte[] stored = store.get(RaftKeys.ofCheckpoint(replica.getGroupId()));
        if (stored == null) {
            return NO_HEADER;
        }
        CheckpointRecord checkpoint = StorageException.parseOrThrow(CheckpointRecord.parser(), stored);
        return checkpoint.getEndpoint().equals(replica.getEndpoint()) ? checkpoint.getHeader() : NO_HEADER;
    }

    private static SnapshotChunkRecord readSnapshotHeader(StoreReader store, long groupId) {
        List<SnapshotChunkRecord> chunks = new ArrayList<>();
        store.scan(
                RaftKeys.ofSnapshotChunk(groupId, 0, 0),
                RaftKeys.ofSnapshotChunk(groupId + 1, 0, 0),
                (_, value) -> chunks.add(StorageException.parseOrThrow(SnapshotChunkRecord.parser(), value).toBuilder()
                        .clearState()
                        .build()));
        return chunks.stream().collect(Collectors.groupingBy(SnapshotChunkRecord::getIndex)).values().stream()
                .filter(snapshot -> snapshot.size() == snapshot.getFirst().getChunkCount())
                .map(List::getFirst)
                .max(Comparator.comparingLong(SnapshotChunkRecord::getIndex))
                .orElse(NO_HEADER);
    }

    private static List<LogEntryRecord> readEntries(StoreReader store, long groupId, long firstIndex, int limit) {
        List<LogEntryRecord> entries = new ArrayList<>();
        store.scan(RaftKeys.ofEntry(groupId, firstIndex), RaftKeys.ofEntry(groupId + 1, 0), (_, value) -> {
            entries.add(StorageException.parseOrThrow(LogEntryRecord.parser(), value).toBuilder()
                    .clearCommand()
                    .build());
            return entries.size() < limit;
        });
        return entries;
    }

    private static SnapshotChunkRecord selectNewer(SnapshotChunkRecord checkpoint, SnapshotChunkRecord snapshot) {
        return checkpoint.getIndex() >= snapshot.getIndex() ? checkpoint : snapshot;
    }

    /** Returns the header of the state to which {@link #entries} apply. */
    SnapshotChunkRecord getBase() {
        return selectNewer(checkpoint, snapshot);
    }

    /** Returns whether the stored cells are those of {@link #getBase}. */
    boolean hasCurrentCheckpoint() {
        return checkpoint.getIndex() > 0 && checkpoint.getIndex() >= snapshot.getIndex();
    }

    long getLastIndex() {
        return getBase().getIndex() + entries.size();
    }

    RestoredRaftState toRaftState() {
        // A crash can fall between storing a snapshot and the promotion in it. MicroRaft cannot restore that state.
        boolean voting =
                record.getVoting() || getBase().getMembers().getVotersList().contains(record.getEndpoint());
        return new RestoredRaftState(
                MODELS.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(Endpoint.of(record.getEndpoint()))
                        .setVoting(voting)
                        .build(),
                LogCodec.decodeMembers(record.getInitialMembers()),
                MODELS.createRaftTermPersistentStateBuilder()
                        .setTerm(record.getTerm())
                        .setVotedFor(record.hasVotedFor() ? Endpoint.of(record.getVotedFor()) : null)
                        .build(),
                getBase().getIndex() == 0 ? null : LogCodec.decodeHeader(getBase()),
                entries.stream().map(StoredReplica::restoreEntry).toList());
    }

    private static LogEntry restoreEntry(LogEntryRecord record) {
        LogEntry entry = LogCodec.decodeEntry(record);
        if (entry.getOperation() instanceof LogCommand command) {
            command.evict();
        }
        return entry;
    }
}
