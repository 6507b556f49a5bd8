package dev.packtable.cluster.raft;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.proto.MetadataWrite;
import dev.packtable.cluster.proto.SnapshotChunkRecord;
import dev.packtable.cluster.proto.WriteOutcome;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.statemachine.InternalCommitAware;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.statemachine.StateMachine;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Passes MicroRaft's committed entries and received snapshots to a {@link StateRunner}, and bounds the log on the heap. */
final class RaftStateMachine implements StateMachine, InternalCommitAware {
    /** Enough for a follower that is 100 ms behind a busy leader. */
    private static final int MAX_RETAINED_COMMAND_BYTES = 256 << 10;

    private record CommittedCommand(long index, LogCommand command, int sizeBytes) {}

    private final RaftReplica replica;
    private final StateRunner runner;
    private final LogCompactor compactor;
    private final LogLimits limits;
    private final RandomGenerator random;
    private final Queue<CommittedCommand> retainedCommands = new ArrayDeque<>();
    private long retainedCommandBytes;
    private long committedIndex;

    RaftStateMachine(
            RaftReplica replica,
            StoredReplica stored,
            StateRunner runner,
            LogCompactor compactor,
            RaftContext context) {
        this.replica = replica;
        this.runner = runner;
        this.compactor = compactor;
        limits = LogLimits.forGroup(stored.record().getGroupId(), context.limits());
        random = context.random();
        committedIndex = stored.getBase().getIndex();
    }

    /** Returns the index that the state will have once the runner has caught up. */
    long getCommittedIndex() {
        return committedIndex;
    }

    /** Returns a future of the {@link WriteOutcome}. */
    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The runner reports a failure itself.
    public Object runOperation(long index, Object operation) {
        LogCommand command = (LogCommand) operation;
        RaftState raft = replica.getRaftState();
        committedIndex = index;
        CompletableFuture<WriteOutcome> outcome = runner.apply(new StateRunner.CommittedEntry(
                index, raft.log().getLogEntry(index).getTerm(), raft.committedGroupMembers(), command));
        replica.recordCommitAfter(outcome);
        retainCommand(index, command);
        truncateHeapLog(index);
        return outcome;
    }

    @Override
    public void onInternalCommit(long index) {
        truncateHeapLog(index);
    }

    private void retainCommand(long index, LogCommand command) {
        ByteString bytes = command.findBytes();
        if (bytes != null) {
            retainedCommands.add(new CommittedCommand(index, command, bytes.size()));
            retainedCommandBytes += bytes.size();
        }
        while (retainedCommandBytes > MAX_RETAINED_COMMAND_BYTES) {
            CommittedCommand oldest = retainedCommands.remove();
            retainedCommandBytes -= oldest.sizeBytes();
            replica.getLog().runWhenDurable(oldest.index(), oldest.command()::evict);
        }
    }

    /**
     * Takes the place of the snapshot that MicroRaft is about to take. That one would move the start of its log back over
     * entries that it does not have, if the replica has restarted from a slightly lower index.
     */
    private void truncateHeapLog(long index) {

        if (index % limits.snapshotInterval() == 0) {
            RaftState raft = replica.getRaftState();
            SnapshotChunkRecord header =
                    LogCodec.encodeHeader(index, raft.log().getLogEntry(index).getTerm(), raft.committedGroupMembers());
            raft.log()
                    .setSnapshot(
                            LogCodec.decodeHeader(header),
                            Math.max(
                                    index - limits.getRetainedEntryCount(),
                                    raft.log().snapshotIndex()));
        }
    }

    @Override
    public void takeSnapshot(long index, Consumer<Object> chunkConsumer) {
        throw new IllegalStateException("the log on the heap was not truncated at index " + index);
    }

    /** MicroRaft also calls this at its start, with the state that the runner is loading already. */
    @Override
    public void installSnapshot(long index, List<Object> chunks) {
        if (index > committedIndex) {
            committedIndex = index;
            SnapshotEntry snapshot = replica.getRaftState().log().snapshotEntry();
            SnapshotChunkRecord header = SnapshotChunkRecord.newBuilder()
                    .setIndex(index)
                    .setTerm(snapshot.getTerm())
                    .setMembers(LogCodec.encodeMembers(snapshot.getGroupMembersView()))
                    .setChunkCount(chunks.size())
                    .build();
            runner.installSnapshot(header);
            compactor.recordReceivedSnapshot(header);
        }
    }

    /** MicroRaft calls this when the replica has become leader, just before it appends the result. */
    @Override
    public Object getNewTermOperation() {
        replica.recordElection();
        return new LogCommand(MetadataWrite.newBuilder()
                .setTermId(random.nextLong(1, Long.MAX_VALUE))
                .build()
                .toByteString());
    }
}
