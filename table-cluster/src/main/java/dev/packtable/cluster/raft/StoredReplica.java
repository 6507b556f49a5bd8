package dev.packtable.cluster.raft;

import static dev.packtable.cluster.raft.LogCodec.MODELS;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.packtable.cluster.metadata.MetadataMessages;
import dev.packtable.cluster.metadata.MetadataState;
import dev.packtable.cluster.proto.LogEntryRecord;
import dev.packtable.cluster.proto.ReplicaRecord;
import dev.packtable.cluster.proto.SnapshotChunkRecord;
import dev.packtable.cluster.proto.TabletRecord;
import dev.packtable.cluster.storage.KeyValueStore;
import dev.packtable.cluster.storage.StorageException;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The durable state from which a replica starts.
 *
 * @param snapshot the chunks of the newest complete snapshot, or none. An empty state is read from the store on demand.
 * @param entries the log entries that follow the snapshot, without the bytes of their commands
 */
record StoredReplica(ReplicaRecord record, List<SnapshotChunkRecord> snapshot, List<LogEntryRecord> entries) {
    static StoredReplica ofEmptyLog(ReplicaRecord record) {
        return new StoredReplica(record, List.of(), List.of());
    }

    static List<StoredReplica> loadAll(KeyValueStore store) {
        List<ReplicaRecord> records = new ArrayList<>();
        store.scan(
                RaftKeys.ofReplica(0),
                RaftKeys.ofReplica(Long.MAX_VALUE),
                (_, value) -> records.add(StorageException.parseOrThrow(ReplicaRecord.parser(), value)));
        return records.stream().map(record -> load(store, record)).toList();
    }

    static StoredReplica load(KeyValueStore store, ReplicaRecord record) {
        long groupId = record.getGroupId();
        List<SnapshotChunkRecord> chunks = new ArrayList<>();
        store.scan(
                RaftKeys.ofSnapshotChunk(groupId, 0, 0),
                RaftKeys.ofSnapshotChunk(groupId + 1, 0, 0),
                (_, value) -> chunks.add(StorageException.parseOrThrow(SnapshotChunkRecord.parser(), value).toBuilder()
                        .clearState()
                        .build()));
        List<SnapshotChunkRecord> snapshot = findCompleteSnapshot(chunks);
        long snapshotIndex = snapshot.isEmpty() ? 0 : snapshot.getFirst().getIndex();
        List<LogEntryRecord> entries = new ArrayList<>();
        store.scan(
                RaftKeys.ofEntry(groupId, snapshotIndex),
                RaftKeys.ofEntry(groupId + 1, 0),
                (_, value) -> entries.add(StorageException.parseOrThrow(LogEntryRecord.parser(), value).toBuilder()
                        .clearCommand()
                        .build()));
        if (!entries.isEmpty() && entries.getFirst().getIndex() == snapshotIndex) {
            // A crash can fall between receiving a snapshot and truncating the log that conflicts with it.
            boolean conflicts =
                    entries.removeFirst().getTerm() != snapshot.getFirst().getTerm();
            if (conflicts) {
                entries.clear();
            }
        }
        if (!entries.isEmpty() && entries.getLast().getIndex() != snapshotIndex + entries.size()) {
            throw new StorageException(
                    StorageException.Kind.CORRUPTION,
                    "the log of group " + groupId + " has a gap after index " + snapshotIndex,
                    null);
        }
        return new StoredReplica(record, snapshot, entries);
    }

    private static List<SnapshotChunkRecord> findCompleteSnapshot(List<SnapshotChunkRecord> chunks) {
        return chunks.stream().collect(Collectors.groupingBy(SnapshotChunkRecord::getIndex)).values().stream()
                .filter(snapshot -> snapshot.size() == snapshot.getFirst().getChunkCount())
                .max(Comparator.comparingLong(snapshot -> snapshot.getFirst().getIndex()))
                .orElse(List.of());
    }

    long getSnapshotIndex() {
        return snapshot.isEmpty() ? 0 : snapshot.getFirst().getIndex();
    }

    long getLastIndex() {
        return getSnapshotIndex() + entries.size();
    }

    RestoredRaftState toRaftState(RaftLogStore log) {
        // A crash can fall between storing a snapshot and the promotion in it. MicroRaft cannot restore that state.
        boolean voting = record.getVoting()
                || (!snapshot.isEmpty()
                        && snapshot.getFirst().getMembers().getVotersList().contains(record.getEndpoint()));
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
                snapshot.isEmpty() ? null : toSnapshotEntry(log),
                entries.stream().map(entry -> restoreEntry(entry, log)).toList());
    }

    private static LogEntry restoreEntry(LogEntryRecord record, RaftLogStore log) {
        LogEntry entry = LogCodec.decodeEntry(record);
        if (entry.getOperation() instanceof LogCommand command) {
            command.evict(() -> log.readCommand(entry.getIndex()));
        }
        return entry;
    }

    private static SnapshotChunk restoreChunk(SnapshotChunkRecord record, RaftLogStore log) {
        SnapshotChunk chunk = LogCodec.decodeChunk(record);
        if (record.getState().isEmpty()) {
            ((LogCommand) chunk.getOperation())
                    .evict(() -> log.readChunkState(chunk.getIndex(), chunk.getSnapshotChunkIndex()));
        }
        return chunk;
    }

    private SnapshotEntry toSnapshotEntry(RaftLogStore log) {
        return MODELS.createSnapshotEntryBuilder()
                .setIndex(getSnapshotIndex())
                .setTerm(snapshot.getFirst().getTerm())
                .setGroupMembersView(LogCodec.decodeMembers(snapshot.getFirst().getMembers()))
                .setSnapshotChunks(
                        snapshot.stream().map(chunk -> restoreChunk(chunk, log)).toList())
                .build();
    }

    /** Returns this state, with its whole log taken as committed, as the only member of a new group. */
    StoredReplica toSoleMember(ReplicaRecord newRecord, RaftLogStore log, TabletRecord tablet)
            throws InvalidProtocolBufferException {
        MetadataState state = MetadataState.restore(
                getSnapshotIndex(),
                snapshot.stream()
                        .map(chunk -> log.readChunkState(chunk.getIndex(), chunk.getChunkIndex()))
                        .toList());
        for (LogEntryRecord entry : entries) {
            state.apply(entry.getIndex(), MetadataMessages.parseWrite(log.readCommand(entry.getIndex())));
        }
        state.skipLostVersions(tablet.getLossyRecovery(), tablet.getSkippedVersionCount());
        List<ByteString> states = state.takeSnapshot();
        List<SnapshotChunkRecord> chunks = IntStream.range(0, states.size())
                .mapToObj(index -> SnapshotChunkRecord.newBuilder()
                        .setIndex(getLastIndex() + 1)
                        .setTerm(1)
                        .setChunkIndex(index)
                        .setChunkCount(states.size())
                        .setMembers(newRecord.getInitialMembers())
                        .setState(states.get(index))
                        .build())
                .toList();
        return new StoredReplica(newRecord.toBuilder().setTerm(1).build(), chunks, List.of());
    }
}
