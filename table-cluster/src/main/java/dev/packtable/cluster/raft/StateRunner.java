package dev.packtable.cluster.raft;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.metadata.ChildState;
import dev.packtable.cluster.metadata.MetadataMessages;
import dev.packtable.cluster.metadata.MetadataState;
import dev.packtable.cluster.metadata.ReadTooLargeException;
import dev.packtable.cluster.metadata.StateSummary;
import dev.packtable.cluster.proto.MetadataRead;
import dev.packtable.cluster.proto.MetadataReadResult;
import dev.packtable.cluster.proto.ReplicaRecord;
import dev.packtable.cluster.proto.SnapshotChunkRecord;
import dev.packtable.cluster.proto.Status;
import dev.packtable.cluster.proto.WriteOutcome;
import dev.packtable.cluster.rpc.RpcException;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.runtime.Futures;
import dev.packtable.cluster.runtime.SerialExecutor;
import dev.packtable.cluster.storage.Batch;
import io.microraft.report.RaftGroupMembers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one replica's {@link MetadataState} on the node's state threads, so that neither its CPU time nor its disk reads delay
 * Raft or another group. Its methods are called on the scheduler, and their tasks run in that order.
 */
final class StateRunner {
    /** Waiting entries keep their commands on the heap up to this size. The others are read from the log again. */
    private static final int MAX_QUEUED_COMMAND_BYTES = 8 << 20;

    /** The tasks wait while the checkpoints that are not durable yet exceed this multiple of the usual size. */
    private static final int MAX_PENDING_CHECKPOINT_RATIO = 32;

    /** A cached read of up to this many cells costs the scheduler less than waking a state thread would. */
    private static final int MAX_INLINE_READ_CELLS = 64;

    /** A committed entry, with the members that were committed at its index. */
    record CommittedEntry(long index, int term, RaftGroupMembers members, LogCommand command) {}

    /** {@code result} is null if the state is halted, or if its history lacks the position that the reader has observed. */
    record ReadOutcome(StateSummary summary, @Nullable MetadataReadResult result) {}

    /** Is called on the scheduler. */
    interface CheckpointListener {
        /** {@code logBytes} is the size of the entries since the previous checkpoint. */
        void recordCheckpoint(SnapshotChunkRecord header, long logBytes);
    }

    private final RaftContext context;
    private final ReplicaRecord replica;
    private final LogLimits limits;
    private final BatchWriter writer;
    private final CheckpointListener listener;
    private final Consumer<Throwable> onFailure;
    private final SerialExecutor tasks;
    private final AtomicLong queuedCommandBytes = new AtomicLong();
    private final AtomicLong pendingCheckpointBytes = new AtomicLong();

    private volatile StateSummary summary = StateSummary.EMPTY;
    private volatile boolean stopped;

    /** The index of the last state that was loaded or installed. The tasks of earlier indexes are obsolete. */
    private volatile long baseIndex;

    // Only the tasks, and a read while there are none, use the remaining fields.
    private @Nullable MetadataState state;
    private long checkpointIndex;
    private long logBytesSinceCheckpoint;

    StateRunner(
            StoredReplica stored,
            RaftContext context,
            BatchWriter writer,
            CheckpointListener listener,
            Consumer<Throwable> onFailure) {
        this.context = context;
        this.writer = writer;
        this.listener = listener;
        this.onFailure = onFailure;
        replica = stored.record();
        limits = LogLimits.forGroup(replica.getGroupId(), context.limits());
        tasks = new SerialExecutor(context.stateThreads());
        replaceState(stored.getBase(), loader -> loader.loadState(stored));
    }

    /** May be called on any thread. */
    StateSummary getSummary() {
        return summary;
    }

    boolean isLoading() {
        return summary.getAppliedIndex() < baseIndex;
    }

    /** The chunks of {@code snapshot} must have been written, and the log must not have been truncated to it yet. */
    void installSnapshot(SnapshotChunkRecord snapshot) {
        replaceState(snapshot, loader -> loader.importSnapshot(snapshot));
    }

    private void replaceState(
            SnapshotChunkRecord header, Function<StateLoader, CompletableFuture<MetadataState>> load) {
        long index = header.getIndex();
        baseIndex = index;
        var _ = submit(index, () -> {
            closeState();
            tasks.suspendUntil(load.apply(new StateLoader(context, replica, writer))
                    .handle((loaded, failure) -> {
                        if (failure != null) {
                            reportFailure(index, failure);
                            return Done.DONE;
                        }
                        state = loaded;
                        checkpointIndex = index;
                        logBytesSinceCheckpoint = 0;
                        summary = loaded.getSummary();
                        context.scheduler().execute(() -> listener.recordCheckpoint(header, 0));
                        return Done.DONE;
                    }));
            return Done.DONE;
        });
    }

    /** Fails if the replica stops, or installs a later snapshot first. */
    CompletableFuture<WriteOutcome> apply(CommittedEntry entry) {
        ByteString queued = queuedCommandBytes.get() < MAX_QUEUED_COMMAND_BYTES
                ? entry.command().findBytes()
                : null;
        int queuedBytes = queued == null ? 0 : queued.size();
        queuedCommandBytes.addAndGet(queuedBytes);
        return submit(entry.index() - 1, () -> applyNow(entry, queued != null ? queued : loadCommand(entry)))
                .whenComplete((_, _) -> queuedCommandBytes.addAndGet(-queuedBytes));
    }

    private ByteString loadCommand(CommittedEntry entry) {
        ByteString command = entry.command().findBytes();
        return command != null
                ? command
                : RaftLogStore.readCommand(context.store(), replica.getGroupId(), entry.index());
    }

    private WriteOutcome applyNow(CommittedEntry entry, ByteString command) {
        MetadataState current = requireNonNull(state);

        WriteOutcome outcome = current.apply(entry.index(), MetadataMessages.parseWrite(command));
        summary = current.getSummary();
        logBytesSinceCheckpoint += command.size();
        long sizeBytes = Math.max(logBytesSinceCheckpoint, current.getChangedBytes());
        List<ChildState> children = current.takeChildren();
        if (!children.isEmpty() || isCheckpointDue(entry.index(), sizeBytes)) {
            writeCheckpoint(
                    current, LogCodec.encodeHeader(entry.index(), entry.term(), entry.members()), sizeBytes, children);
        }
        return outcome;
    }

    private boolean isCheckpointDue(long index, long sizeBytes) {
        return (sizeBytes >= context.limits().checkpointBytes()
                        || index - checkpointIndex >= limits.getMaxEntriesPerCheckpoint()
                        || limits.crossesInterval(checkpointIndex, index))
                && (context.store().isFormatFinalized() || limits.isSafeForRollback(index));
    }

    /** One entry creates at most one of {@code children}. */
    private void writeCheckpoint(
            MetadataState current, SnapshotChunkRecord header, long sizeBytes, List<ChildState> children) {
        long version = summary.getVersion();
        long logBytes = logBytesSinceCheckpoint;
        checkpointIndex = header.getIndex();
        logBytesSinceCheckpoint = 0;
        long pendingBytes = pendingCheckpointBytes.addAndGet(sizeBytes);
        Batch checkpoint = RaftKeys.putCheckpoint(current.createCheckpoint(), replica, header);
        CompletableFuture<Done> durable =
                children.isEmpty() ? writer.write(checkpoint) : writer.writeSplit(checkpoint, children.getFirst());
        context.scheduler()
                .onCompletion(
                        durable,
                        _ -> {
                            pendingCheckpointBytes.addAndGet(-sizeBytes);
                            tasks.execute(() -> current.releaseChanges(version));
                            listener.recordCheckpoint(header, logBytes);
                        },
                        failure -> reportFailure(header.getIndex(), failure));
        if (pendingBytes
                > (long) MAX_PENDING_CHECKPOINT_RATIO * context.limits().checkpointBytes()) {
            tasks.suspendUntil(durable);
        }
    }

    /** Sees every entry that was passed to {@link #apply} before this call. */
    CompletableFuture<ReadOutcome> read(MetadataRead read) {
        ReadOutcome cached = tasks.callIfIdle(() -> tryReadCached(read));
        return cached != null
                ? CompletableFuture.completedFuture(cached)
                : submit(
                        baseIndex,
                        () -> new ReadOutcome(
                                summary, canAnswer(read) ? requireNonNull(state).read(read) : null));
    }

    private @Nullable ReadOutcome tryReadCached(MetadataRead read) {
        MetadataReadResult result =
                stopped || state == null || !canAnswer(read) ? null : state.tryReadCached(read, MAX_INLINE_READ_CELLS);
        return result == null ? null : new ReadOutcome(summary, result);
    }

    private boolean canAnswer(MetadataRead read) {
        return !summary.isHalted() && !summary.hasLost(read.getObserved());
    }

    /** Fails all waiting and later tasks. */
    void stop() {
        stopped = true;
        tasks.execute(this::closeState);
    }

    private void closeState() {
        if (state != null) {
            state.close();
            state = null;
        }
    }

    /** {@code action} continues from the state at {@code stateIndex}, and is skipped if a later snapshot replaces that. */
    private <T> CompletableFuture<T> submit(long stateIndex, Supplier<T> action) {
        CompletableFuture<T> result = new CompletableFuture<>();
        tasks.execute(() -> {
            try {
                if (!isObsolete(stateIndex)) {
                    result.complete(action.get());
                    return;
                }
            } catch (ReadTooLargeException e) {
                result.completeExceptionally(e);
                return;
            } catch (RuntimeException | Error e) {
                reportFailure(stateIndex, e);
            }
            result.completeExceptionally(
                    new RpcException(Status.INDETERMINATE, "the replica has stopped or fallen behind"));
        });
        return result;
    }

    private boolean isObsolete(long stateIndex) {
        return stopped || stateIndex < baseIndex;
    }

    /**
     * After a failure the state is undefined, so it must neither answer a later entry nor become a checkpoint. An obsolete task
     * may fail only because its log entry or snapshot has been deleted.
     */
    private void reportFailure(long stateIndex, Throwable failure) {
        if (!isObsolete(stateIndex)) {
            stopped = true;
            context.scheduler().execute(() -> onFailure.accept(Futures.unwrap(failure)));
        }
    }
}
