package dev.packtable.cluster.raft;

import static dev.packtable.cluster.raft.LogCodec.MODELS;

import dev.packtable.cluster.proto.EndpointRecord;
import dev.packtable.cluster.proto.LogEntryRecord;
import dev.packtable.cluster.proto.MembersRecord;
import dev.packtable.cluster.proto.SnapshotChunkRecord;
import dev.packtable.cluster.runtime.UnknownFields;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.report.RaftGroupMembers;
import java.util.Collection;
import java.util.List;

/** Converts MicroRaft's log entries, snapshot chunks and member lists to and from their stored form. */
final class LogCodec {
    static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

    private LogCodec() {}

    static LogEntryRecord encodeEntry(LogEntry entry) {
        LogEntryRecord.Builder record =
                LogEntryRecord.newBuilder().setIndex(entry.getIndex()).setTerm(entry.getTerm());
        if (entry.getOperation() instanceof UpdateRaftGroupMembersOp change) {
            record.getMembershipChangeBuilder()
                    .setMembers(encodeMembers(0, change.getMembers(), change.getVotingMembers()))
                    .setEndpoint(Endpoint.encode(change.getEndpoint()))
                    .setMode(change.getMode().name());
        } else {
            record.setCommand(((LogCommand) entry.getOperation()).getBytesOrThrow());
        }
        return record.build();
    }

    static LogEntry decodeEntry(LogEntryRecord record) {
        UnknownFields.checkAbsent(record, record.getMembershipChange());
        Object operation = new LogCommand(record.getCommand());
        if (record.hasMembershipChange()) {
            LogEntryRecord.MembershipChange change = record.getMembershipChange();
            operation = MODELS.createUpdateRaftGroupMembersOpBuilder()
                    .setMembers(decodeEndpoints(change.getMembers().getMembersList()))
                    .setVotingMembers(decodeEndpoints(change.getMembers().getVotersList()))
                    .setEndpoint(Endpoint.of(change.getEndpoint()))
                    .setMode(MembershipChangeMode.valueOf(change.getMode()))
                    .build();
        }
        return MODELS.createLogEntryBuilder()
                .setIndex(record.getIndex())
                .setTerm(record.getTerm())
                .setOperation(operation)
                .build();
    }

    static SnapshotChunkRecord encodeChunk(SnapshotChunk chunk) {
        return SnapshotChunkRecord.newBuilder()
                .setIndex(chunk.getIndex())
                .setTerm(chunk.getTerm())
                .setChunkIndex(chunk.getSnapshotChunkIndex())
                .setChunkCount(chunk.getSnapshotChunkCount())
                .setMembers(encodeMembers(chunk.getGroupMembersView()))
                .setState(((LogCommand) chunk.getOperation()).getBytesOrThrow())
                .build();
    }

    static SnapshotChunk decodeChunk(SnapshotChunkRecord record) {
        return MODELS.createSnapshotChunkBuilder()
                .setIndex(record.getIndex())
                .setTerm(record.getTerm())
                .setSnapshotChunkIndex(record.getChunkIndex())
                .setSnapshotChunkCount(record.getChunkCount())
                .setGroupMembersView(decodeMembers(record.getMembers()))
                .setOperation(new LogCommand(record.getState()))
                .build();
    }

    /** Returns the header of a snapshot, which is a chunk without an index, a count or a state. */
    static SnapshotChunkRecord encodeHeader(long index, int term, RaftGroupMembers members) {
        return SnapshotChunkRecord.newBuilder()
                .setIndex(index)
                .setTerm(term)
                .setMembers(encodeMembers(members.getLogIndex(), members.getMembers(), members.getVotingMembers()))
                .build();
    }

    /** Returns a snapshot without a state. MicroRaft needs only its position and members, since it never sends one itself. */
    static SnapshotEntry decodeHeader(SnapshotChunkRecord header) {
        return MODELS.createSnapshotEntryBuilder()
                .setIndex(header.getIndex())
                .setTerm(header.getTerm())
                .setGroupMembersView(decodeMembers(header.getMembers()))
                .setSnapshotChunks(
                        List.of(decodeChunk(header.toBuilder().setChunkCount(1).build())))
                .build();
    }

    static MembersRecord encodeMembers(RaftGroupMembersView view) {
        return encodeMembers(view.getLogIndex(), view.getMembers(), view.getVotingMembers());
    }

    static MembersRecord encodeMembers(
            long logIndex, Collection<? extends RaftEndpoint> members, Collection<? extends RaftEndpoint> voters) {
        MembersRecord.Builder record = MembersRecord.newBuilder().setLogIndex(logIndex);
        members.forEach(member -> record.addMembers(Endpoint.encode(member)));
        voters.forEach(voter -> record.addVoters(Endpoint.encode(voter)));
        return record.build();
    }

    static RaftGroupMembersView decodeMembers(MembersRecord record) {
        return MODELS.createRaftGroupMembersViewBuilder()
                .setLogIndex(record.getLogIndex())
                .setMembers(decodeEndpoints(record.getMembersList()))
                .setVotingMembers(decodeEndpoints(record.getVotersList()))
                .build();
    }

    private static List<RaftEndpoint> decodeEndpoints(List<EndpointRecord> records) {
        return records.stream().<RaftEndpoint>map(Endpoint::of).toList();
    }
}
