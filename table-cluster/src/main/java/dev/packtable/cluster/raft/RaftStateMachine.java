package dev.packtable.cluster.raft;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.metadata.MetadataMessages;
import dev.packtable.cluster.metadata.MetadataState;
import dev.packtable.cluster.proto.MetadataWrite;
import io.microraft.statemachine.StateMachine;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Adapts {@link MetadataState} to MicroRaft, which would swallow an exception and let the replica diverge. */
final class RaftStateMachine implements StateMachine {
    /** Enough for a follower that is 100 ms behind a busy leader. */
    private static final int MAX_RETAINED_COMMAND_BYTES = 256 << 10;

    private record AppliedCommand(long index, LogCommand command, int sizeBytes) {}

    private final RaftLogStore log;
    private final Queue<AppliedCommand> retainedCommands = new ArrayDeque<>();
    private final RandomGenerator random;
    private final Runnable onElected;
    private final Runnable onApply;
    private final Consumer<Throwable> onFailure;
    private MetadataState state = new MetadataState();
    private long snapshotIndex;
    private long bytesSinceSnapshot;
    private long retainedCommandBytes;
    private boolean failed;

    RaftStateMachine(
            RaftLogStore log,
            RandomGenerator random,
            Runnable onElected,
            Runnable onApply,
            Consumer<Throwable> onFailure) {
        this.random = random;
        this.log = log;
        this.onElected = onElected;
        this.onApply = onApply;
        this.onFailure = onFailure;
    }

    MetadataState getState() {
        return state;
    }

    long getSnapshotIndex() {
        return snapshotIndex;
    }

    long getBytesSinceSnapshot() {
        return bytesSinceSnapshot;
    }

    @Override
    public Object runOperation(long index, Object operation) {
        LogCommand command = (LogCommand) operation;
        onApply.run();
        return callOrFail(() -> {
            ByteString bytes = command.loadBytes();
            bytesSinceSnapshot += bytes.size();
            retainCommand(new AppliedCommand(index, command, bytes.size()));
            return state.apply(index, MetadataMessages.parseWrite(bytes));
        });
    }

    private void retainCommand(AppliedCommand applied) {
        retainedCommands.add(applied);
        retainedCommandBytes += applied.sizeBytes();
        while (retainedCommandBytes > MAX_RETAINED_COMMAND_BYTES) {
            AppliedCommand oldest = retainedCommands.remove();
            retainedCommandBytes -= oldest.sizeBytes();
            log.evictWhenDurable(oldest.index(), oldest.command());
        }
    }

    @Override
    public void takeSnapshot(long index, Consumer<Object> chunkConsumer) {
        callOrFail(state::takeSnapshot).forEach(chunk -> chunkConsumer.accept(new LogCommand(chunk)));
        log.beginLocalSnapshot(index);
        snapshotIndex = index;
        bytesSinceSnapshot = 0;
    }

    @Override
    public void installSnapshot(long index, List<Object> chunks) {
        state = callOrFail(() -> MetadataState.restore(
                index,
                chunks.stream().map(chunk -> ((LogCommand) chunk).loadBytes()).toList()));
        snapshotIndex = index;
        bytesSinceSnapshot = 0;
    }

    /** MicroRaft calls this when the replica has become leader, just before it appends the result. */
    @Override
    public Object getNewTermOperation() {
        onElected.run();
        return new LogCommand(MetadataWrite.newBuilder()
                .setTermId(random.nextLong(1, Long.MAX_VALUE))
                .build()
                .toByteString());
    }

    /** After a failure the state is undefined, so it must neither answer a later entry nor become a snapshot. */
    private <T> T callOrFail(Callable<T> action) {
        if (failed) {
            throw new IllegalStateException("the state machine has failed");
        }
        try {
            return action.call();
        } catch (Exception | Error e) {
            failed = true;
            onFailure.accept(e);
            throw new IllegalStateException("the state machine has failed", e);
        }
    }
}
