package dev.packtable.cluster.raft;

import static dev.packtable.cluster.raft.LogCodec.MODELS;

import dev.packtable.cluster.proto.LogEntryRecord;
import dev.packtable.cluster.proto.RaftEnvelope;
import dev.packtable.cluster.proto.RaftEnvelope.Kind;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.List;

/**
 * Converts MicroRaft's messages to and from {@link RaftEnvelope}. It omits the fields of MicroRaft's own
 * queries, which are not used. {@link CatchUpSender} encodes the snapshots.
 */
final class RaftCodec {
    /** MicroRaft bounds an append by entry count only. Any prefix of its entries is a valid append too. */
    static final int MAX_APPEND_BYTES = 1 << 20;

    private RaftCodec() {}

    static RaftEnvelope.Builder encode(RaftMessage message) {
        RaftEnvelope.Builder envelope = RaftEnvelope.newBuilder()
                .setSender(Endpoint.encode(message.getSender()))
                .setTerm(message.getTerm());
        return switch (message) {
            case AppendEntriesRequest append -> encodeAppend(append, envelope);
            case AppendEntriesSuccessResponse success ->
                envelope.setKind(Kind.APPEND_SUCCESS)
                        .setLogIndex(success.getLastLogIndex())
                        .setFlowControlSequence(success.getFlowControlSequenceNumber());
            case AppendEntriesFailureResponse failure ->
                envelope.setKind(Kind.APPEND_FAILURE)
                        .setLogIndex(failure.getExpectedNextIndex())
                        .setFlowControlSequence(failure.getFlowControlSequenceNumber());

            case InstallSnapshotResponse response ->
                envelope.setKind(Kind.INSTALL_SNAPSHOT_RESPONSE)
                        .setLogIndex(response.getSnapshotIndex())
                        .setRequestedChunkIndex(response.getRequestedSnapshotChunkIndex())
                        .setFlowControlSequence(response.getFlowControlSequenceNumber());
            case PreVoteRequest request ->
                envelope.setKind(Kind.PRE_VOTE)
                        .setLogIndex(request.getLastLogIndex())
                        .setLogTerm(request.getLastLogTerm());
            case PreVoteResponse response ->
                envelope.setKind(Kind.PRE_VOTE_RESPONSE).setGranted(response.isGranted());
            case VoteRequest request ->
                envelope.setKind(Kind.VOTE)
                        .setLogIndex(request.getLastLogIndex())
                        .setLogTerm(request.getLastLogTerm())
                        .setSticky(request.isSticky());
            case VoteResponse response -> envelope.setKind(Kind.VOTE_RESPONSE).setGranted(response.isGranted());
            case TriggerLeaderElectionRequest request ->
                envelope.setKind(Kind.TRIGGER_ELECTION)
                        .setLogIndex(request.getLastLogIndex())
                        .setLogTerm(request.getLastLogTerm());
            default -> throw new IllegalArgumentException("unknown Raft message " + message.getClass());
        };
    }

    private static RaftEnvelope.Builder encodeAppend(AppendEntriesRequest append, RaftEnvelope.Builder envelope) {
        int sizeBytes = 0;
        for (int index = 0; index < append.getLogEntries().size() && sizeBytes < MAX_APPEND_BYTES; index++) {
            LogEntryRecord entry = LogCodec.encodeEntry(append.getLogEntries().get(index));
            envelope.addEntries(entry);
            sizeBytes += entry.getSerializedSize();
        }
        return envelope.setKind(Kind.APPEND)
                .setLogIndex(append.getPreviousLogIndex())
                .setLogTerm(append.getPreviousLogTerm())
                .setCommitIndex(append.getCommitIndex())
                .setFlowControlSequence(append.getFlowControlSequenceNumber());
    }

    static RaftMessage decode(Long groupId, RaftEnvelope envelope) {
        Endpoint sender = Endpoint.of(envelope.getSender());
        int term = envelope.getTerm();
        return switch (envelope.getKind()) {
            case APPEND ->
                MODELS.createAppendEntriesRequestBuilder()
                        .setGroupId(groupId)
                        .setSender(sender)
                        .setTerm(term)
                        .setPreviousLogIndex(envelope.getLogIndex())
                        .setPreviousLogTerm(envelope.getLogTerm())
                        .setCommitIndex(envelope.getCommitIndex())
                        .setLogEntries(envelope.getEntriesList().stream()
                                .map(LogCodec::decodeEntry)
                                .toList())
                        .setFlowControlSequenceNumber(envelope.getFlowControlSequence())
                        .build();
            case APPEND_SUCCESS ->
                MODELS.createAppendEntriesSuccessResponseBuilder()
                        .setGroupId(groupId)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogIndex(envelope.getLogIndex())
                        .setFlowControlSequenceNumber(envelope.getFlowControlSequence())
                        .build();
            case APPEND_FAILURE ->
                MODELS.createAppendEntriesFailureResponseBuilder()
                        .setGroupId(groupId)
                        .setSender(sender)
                        .setTerm(term)
                        .setExpectedNextIndex(envelope.getLogIndex())
                        .setFlowControlSequenceNumber(envelope.getFlowControlSequence())
                        .build();
            case INSTALL_SNAPSHOT ->
                MODELS.createInstallSnapshotRequestBuilder()
                        .setGroupId(groupId)
                        .setSender(sender)
                        .setTerm(term)
                        .setSenderLeader(true)
                        .setSnapshotIndex(envelope.getSnapshot().getIndex())
                        .setSnapshotTerm(envelope.getSnapshot().getTerm())
                        .setTotalSnapshotChunkCount(envelope.getSnapshot().getChunkCount())
                        .setSnapshotChunk(
                                envelope.getHasSnapshotState() ? LogCodec.decodeChunk(envelope.getSnapshot()) : null)
                        .setSnapshottedMembers(List.of(sender))
                        .setGroupMembersView(
                                LogCodec.decodeMembers(envelope.getSnapshot().getMembers()))
                        .setFlowControlSequenceNumber(envelope.getFlowControlSequence())
                        .build();
            case PRE_VOTE ->
                MODELS.createPreVoteRequestBuilder()
                        .setGroupId(groupId)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogIndex(envelope.getLogIndex())
                        .setLastLogTerm(envelope.getLogTerm())
                        .build();
            case PRE_VOTE_RESPONSE ->
                MODELS.createPreVoteResponseBuilder()
                        .setGroupId(groupId)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(envelope.getGranted())
                        .build();
            case VOTE ->
                MODELS.createVoteRequestBuilder()
                        .setGroupId(groupId)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogIndex(envelope.getLogIndex())
                        .setLastLogTerm(envelope.getLogTerm())
                        .setSticky(envelope.getSticky())
                        .build();
            case VOTE_RESPONSE ->
                MODELS.createVoteResponseBuilder()
                        .setGroupId(groupId)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(envelope.getGranted())
                        .build();
            case TRIGGER_ELECTION ->
                MODELS.createTriggerLeaderElectionRequestBuilder()
                        .setGroupId(groupId)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogIndex(envelope.getLogIndex())
                        .setLastLogTerm(envelope.getLogTerm())
                        .build();
            case INSTALL_SNAPSHOT_RESPONSE, UNRECOGNIZED ->
                throw new IllegalArgumentException("unexpected Raft message kind " + envelope.getKindValue());
        };
    }
}
