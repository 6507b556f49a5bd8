package dev.packtable.cluster.raft;

import dev.packtable.cluster.proto.Request;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.cluster.rpc.RpcException;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Raft's read-index protocol. A leader may answer a read once a majority has confirmed, after the read arrived, that it
 * knows no higher term. Reads that arrive during a round share the next one, which starts when that round ends or is
 * late. A distant follower or a lost packet therefore delays only one round.
 *
 * <p>MicroRaft's own version travels on appends, so it waits for the followers' fsync. This one touches no disk, and
 * asks only as many followers as it needs unless one is slow.
 */
final class LeadershipCheck {
    private static final Duration HEDGE_DELAY = Duration.ofMillis(5);
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final RaftReplica replica;
    private final Scheduler scheduler;
    private final RaftNetwork network;
    private CompletableFuture<Done> nextRound = new CompletableFuture<>();
    private int waitingReadCount;
    private boolean roundRunning;
    private @Nullable Endpoint fastestFollower;

    LeadershipCheck(RaftReplica replica, Scheduler scheduler, RaftNetwork network) {
        this.replica = replica;
        this.scheduler = scheduler;
        this.network = network;
    }

    /** Completes once the replica's state is known to hold every write that was acknowledged before this call. */
    CompletableFuture<Done> confirm() {

        waitingReadCount++;
        if (!roundRunning) {
            roundRunning = true;
            scheduler.execute(this::startRound);
        }
        return nextRound;
    }

    private void startRound() {
        roundRunning = waitingReadCount > 0;
        if (roundRunning) {
            Round round = new Round(nextRound);
            nextRound = new CompletableFuture<>();
            waitingReadCount = 0;
            round.start();
        }
    }

    private final class Round {
        private final CompletableFuture<Done> result;
        private final int term = replica.getTerm();
        private final Deque<Endpoint> remainingFollowers = new ArrayDeque<>(replica.getVoters());
        private int missingCount = remainingFollowers.size() / 2 + 1;
        private int outstandingCount;
        private boolean nextRoundAllowed;
        private Scheduler.Timer hedgeTimer = Scheduler.Timer.NONE;

        Round(CompletableFuture<Done> result) {
            this.result = result;
        }

        void start() {
            if (!replica.isEstablishedLeader()
                    || !remainingFollowers.remove(replica.getEndpoint())
                    || --missingCount == 0) {
                finish();
                return;
            }
            if (fastestFollower != null && remainingFollowers.remove(fastestFollower)) {
                remainingFollowers.addFirst(fastestFollower);
            }
            requestConfirmations(missingCount);
            hedgeTimer = scheduler.schedule(HEDGE_DELAY, () -> {
                requestConfirmations(remainingFollowers.size());
                allowNextRound();
            });
        }

        private void allowNextRound() {
            if (!nextRoundAllowed) {
                nextRoundAllowed = true;
                startRound();
            }
        }

        private void requestConfirmations(int count) {
            for (int index = 0; index < count; index++) {
                Endpoint follower = remainingFollowers.remove();
                Request request = replica.createConfirmRequest(follower, term);
                outstandingCount++;
                scheduler.onSuccess(
                        network.call(follower.nodeId(), request, TIMEOUT), reply -> handleReply(follower, reply));
            }
        }

        private void handleReply(Endpoint follower, Reply reply) {
            if (result.isDone()) {
                return;
            }
            outstandingCount--;
            if (reply.isOk()) {
                missingCount--;
                fastestFollower = follower;
            } else {
                requestConfirmations(remainingFollowers.size());
            }
            if (missingCount == 0 || outstandingCount == 0) {
                finish();
            }
        }

        private void finish() {
            hedgeTimer.cancel();
            if (missingCount == 0) {
                result.complete(Done.DONE);
            } else {
                result.completeExceptionally(RpcException.ofRefusal("no majority confirmed the leader"));
            }
            allowNextRound();
        }
    }
}
