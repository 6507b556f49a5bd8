package dev.packtable.cluster.raft;

import dev.packtable.cluster.proto.LogEntryRecord;
import dev.packtable.cluster.proto.RaftEnvelope;
import dev.packtable.cluster.proto.SnapshotChunkRecord;
import dev.packtable.cluster.storage.StorageException;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Run by a leader for each follower that needs more than the heap holds. It sends the stored log if that reaches back far
 * enough, and otherwise the last checkpoint as a snapshot. The follower sees MicroRaft's usual messages.
 *
 * <p>MicroRaft asks for a message whenever the follower has answered an append, and otherwise about once a second.
 */
final class CatchUpSender {
    private static final Logger LOG = LoggerFactory.getLogger(CatchUpSender.class);
    private static final int MAX_APPEND_ENTRIES = 1000;

    /** On MicroRaft's clock, so 10 s. Nothing is read or kept for a follower that has been silent for longer. */
    private static final long FOLLOWER_TIMEOUT_MILLIS = 20_000;

    /** Each announcement of a snapshot starts a series of requests for chunks. Only the latest few are answered. */
    private static final int MAX_CHUNKS_IN_FLIGHT = 3;

    private static final class Transfer {
        final CheckpointReader reader;
        final int term;
        final int depth;

        /** Empty until the chunks have been counted. */
        SnapshotChunkRecord header = StoredReplica.NO_HEADER;

        long flowSequence;

        Transfer(CheckpointReader reader, int term, int depth) {
            this.reader = reader;
            this.depth = depth;
            this.term = term;
        }
    }

    private final RaftReplica replica;
    private final RaftContext context;
    private final Consumer<Throwable> onFailure;
    private final Map<Endpoint, Transfer> transfers = new LinkedHashMap<>();

    /** The depth of the last durable checkpoint. A follower that was created after a split refuses an earlier snapshot. */
    private int durableDepth;

    CatchUpSender(RaftReplica replica, RaftContext context, Consumer<Throwable> onFailure) {
        this.replica = replica;
        this.context = context;
        this.onFailure = onFailure;
    }

    /** Returns null unless the replica leads {@code follower} in {@code term}. */
    private @Nullable FollowerState findFollower(Endpoint follower, int term) {
        LeaderState leader = replica.getRaftState().leaderState();
        return leader == null || replica.isStopped() || term != replica.getTerm()
                ? null
                : leader.getFollowerStateOrNull(follower);
    }

    private long getMillis() {
        return ((RaftNodeImpl) replica.getNode()).getClock().millis();
    }

    private boolean isLive(FollowerState follower) {
        return getMillis() - follower.responseTimestamp() < FOLLOWER_TIMEOUT_MILLIS;
    }

    /** Returns the lowest index after which a live follower needs the log. */
    long getLowestFollowerIndex() {
        LeaderState leader = replica.getRaftState().leaderState();
        return leader == null
                ? Long.MAX_VALUE
                : leader.getFollowerStates().values().stream()
                        .filter(this::isLive)
                        .mapToLong(follower -> follower.nextIndex() - 1)
                        .min()
                        .orElse(Long.MAX_VALUE);
    }

    /** MicroRaft steps back one entry per round trip. Every append beyond the end of the follower's log would fail too. */
    RaftEnvelope skipToEndOfFollowerLog(RaftEnvelope failure) {
        FollowerState follower = findFollower(Endpoint.of(failure.getSender()), failure.getTerm());
        if (follower == null
                || failure.getFlowControlSequence() == 0
                || failure.getLogIndex() != follower.nextIndex()) {
            return failure;
        }
        if (failure.getLogIndex() <= follower.matchIndex() + 1) {
            // The follower has caught up since it refused a heartbeat. MicroRaft would log an error.
            return failure.toBuilder().clearLogIndex().build();
        }
        long lowestFailingIndex = Math.max(failure.getSenderLastLogIndex(), follower.matchIndex()) + 2;
        follower.nextIndex(Math.min(follower.nextIndex(), lowestFailingIndex));
        return failure.toBuilder().setLogIndex(follower.nextIndex()).build();
    }

    /** Returns whether a follower whose log ends at {@code lastIndex} would apply writes to partitions that have moved. */
    boolean needsSnapshot(long lastIndex) {
        return lastIndex == 0 && getDepth() > 0;
    }

    private int getDepth() {
        return replica.getLog().getRecord().getDepth();
    }

    /** Sends what {@code target} needs next, in place of MicroRaft's message with the number {@code flowSequence}. */
    void sendNextMessage(Endpoint target, long flowSequence) {
        closeFinishedTransfers();
        FollowerState follower = findFollower(target, replica.getTerm());
        if (follower == null) {
            return;
        }
        long previousIndex = follower.nextIndex() - 1;
        if (!isLive(follower)) {
            sendHeartbeat(target, flowSequence);
        } else if (previousIndex >= replica.getLog().getStart().index() && !needsSnapshot(previousIndex)) {
            // Like MicroRaft, it sends no entries until the logs are known to match.
            boolean isMatched = previousIndex == 0 || follower.matchIndex() > 0;
            long lastIndex =
                    Math.min(replica.getLog().getLastIndex(), previousIndex + (isMatched ? MAX_APPEND_ENTRIES : 0));
            sendStoredEntries(target, previousIndex, lastIndex, flowSequence);
        } else {
            Transfer transfer = transfers.computeIfAbsent(target, this::startTransfer);
            transfer.flowSequence = flowSequence;
            announceSnapshot(target, transfer);
        }
    }

    private void sendHeartbeat(Endpoint target, long flowSequence) {
        sendAppend(
                target,
                RaftEnvelope.newBuilder()
                        .setLogIndex(replica.getLog().getLastIndex())
                        .setLogTerm(replica.getLastLogTerm()),
                flowSequence);
    }

    private void sendAppend(Endpoint target, RaftEnvelope.Builder append, long flowSequence) {
        send(
                target,
                append.setKind(RaftEnvelope.Kind.APPEND)
                        .setCommitIndex(replica.getRaftState().commitIndex()),
                flowSequence);
    }

    private void send(Endpoint target, RaftEnvelope.Builder envelope, long flowSequence) {
        replica.sendEnvelope(
                target,
                envelope.setSender(Endpoint.encode(replica.getEndpoint()))
                        .setTerm(replica.getTerm())
                        .setFlowControlSequence(flowSequence));
    }

    private void sendStoredEntries(Endpoint target, long previousIndex, long lastIndex, long flowSequence) {
        int term = replica.getTerm();
        LogPosition start = replica.getLog().getStart();
        // MicroRaft counts the leader's own copy toward a commit only after this task, which its own appends submit.
        ((RaftNodeImpl) replica.getNode())
                .submitLeaderFlushTask(replica.getRaftState().leaderState());
        replica.getLog()
                .runWhenDurable(
                        lastIndex,
                        () -> context.scheduler()
                                .onCompletion(
                                        CompletableFuture.supplyAsync(
                                                () -> readAppend(start, previousIndex, lastIndex),
                                                context.stateThreads()),
                                        append -> {
                                            // A leader overwrites none of its entries, so within one term the read
                                            // cannot have seen another log.
                                            if (append.isPresent() && findFollower(target, term) != null) {
                                                sendAppend(target, append.get(), flowSequence);
                                            }
                                        },
                                        onFailure));
    }

    /** Returns nothing if the log has been truncated meanwhile. */
    private Optional<RaftEnvelope.Builder> readAppend(LogPosition start, long previousIndex, long lastIndex) {
        boolean followsStart = previousIndex == start.index();
        long firstIndex = followsStart ? previousIndex + 1 : previousIndex;
        List<LogEntryRecord> entries = new ArrayList<>();
        AtomicLong sizeBytes = new AtomicLong();
        context.store()
                .scan(
                        RaftKeys.ofEntry(replica.getGroupId(), firstIndex),
                        RaftKeys.ofEntry(replica.getGroupId(), lastIndex + 1),
                        (_, value) -> {
                            entries.add(StorageException.parseOrThrow(LogEntryRecord.parser(), value));
                            return entries.getLast().getIndex() == previousIndex
                                    || sizeBytes.addAndGet(value.length) < RaftCodec.MAX_APPEND_BYTES;
                        });
        if (firstIndex <= lastIndex
                && (entries.isEmpty() || entries.getLast().getIndex() != firstIndex + entries.size() - 1)) {
            return Optional.empty();
        }
        int previousTerm = followsStart ? start.term() : entries.removeFirst().getTerm();
        return Optional.of(RaftEnvelope.newBuilder()
                .setLogIndex(previousIndex)
                .setLogTerm(previousTerm)
                .addAllEntries(entries));
    }

    private Transfer startTransfer(Endpoint target) {
        Transfer transfer = new Transfer(
                new CheckpointReader(context, replica.getLog().getRecord()), replica.getTerm(), durableDepth);
        runIfActive(target, transfer, transfer.reader.getHeader(), header -> {
            if (header.getIndex() == 0) {
                // This replica is still importing a snapshot itself.
                transfers.remove(target);
                transfer.reader.close();
            } else {
                LOG.info(
                        "group {}: sending {} chunks of the snapshot at index {} to {}",
                        replica.getGroupId(),
                        header.getChunkCount(),
                        header.getIndex(),
                        target);
                transfer.header = header;
                announceSnapshot(target, transfer);
            }
        });
        return transfer;
    }

    private void announceSnapshot(Endpoint target, Transfer transfer) {
        if (transfer.header.getIndex() == 0) {
            // Without the number, its answer does not prompt the next message.
            sendHeartbeat(target, 0);
        } else {
            send(
                    target,
                    RaftEnvelope.newBuilder()
                            .setKind(RaftEnvelope.Kind.INSTALL_SNAPSHOT)
                            .setSnapshot(transfer.header),
                    transfer.flowSequence);
        }
    }

    /** Answers a follower's {@code INSTALL_SNAPSHOT_RESPONSE}. */
    void sendRequestedChunk(RaftEnvelope request) {
        Endpoint target = Endpoint.of(request.getSender());
        FollowerState follower = findFollower(target, request.getTerm());
        Transfer transfer = transfers.get(target);
        if (follower == null || transfer == null) {
            return;
        }
        // The follower may be part of the leader's quorum. The number 0 leaves MicroRaft's backoff in place.
        follower.responseReceived(0, getMillis());
        if (request.getLogIndex() == transfer.header.getIndex()
                && request.getRequestedChunkIndex() < transfer.header.getChunkCount()
                && request.getFlowControlSequence() > transfer.flowSequence - MAX_CHUNKS_IN_FLIGHT) {
            runIfActive(
                    target,
                    transfer,
                    transfer.reader.readChunk(request.getRequestedChunkIndex()),
                    chunk -> send(
                            target,
                            RaftEnvelope.newBuilder()
                                    .setKind(RaftEnvelope.Kind.INSTALL_SNAPSHOT)
                                    .setSnapshot(chunk)
                                    .setHasSnapshotState(true),
                            request.getFlowControlSequence()));
        }
    }

    /** Ignores the result of {@code read} if the transfer has ended, which makes its reads fail. */
    private void runIfActive(
            Endpoint target,
            Transfer transfer,
            CompletableFuture<SnapshotChunkRecord> read,
            Consumer<SnapshotChunkRecord> action) {
        BooleanSupplier isActive =
                () -> transfer.equals(transfers.get(target)) && findFollower(target, transfer.term) != null;
        context.scheduler()
                .onCompletion(
                        read,
                        result -> {
                            if (isActive.getAsBoolean()) {
                                action.accept(result);
                            }
                        },
                        failure -> {
                            if (isActive.getAsBoolean()) {
                                onFailure.accept(failure);
                            }
                        });
    }

    /** Called after each checkpoint. */
    void recordCheckpoint() {
        int depth = getDepth();
        if (depth != durableDepth) {
            replica.getLog().runWhenDurable(() -> durableDepth = depth);
        }
    }

    /** Called periodically, and when the replica stops. */
    void closeFinishedTransfers() {
        transfers.entrySet().removeIf(entry -> {
            Transfer transfer = entry.getValue();
            FollowerState follower = findFollower(entry.getKey(), transfer.term);
            boolean isFinished = follower == null
                    || !isLive(follower)
                    || transfer.depth < durableDepth
                    || (transfer.header.getIndex() > 0 && follower.matchIndex() >= transfer.header.getIndex());
            if (isFinished) {
                transfer.reader.close();
            }
            return isFinished;
        });
    }
}
