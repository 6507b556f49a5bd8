package dev.packtable.frontend.api;

import dev.packtable.frontend.access.PushAuthorizer;
import dev.packtable.frontend.access.RepositoryAccess;
import dev.packtable.frontend.browse.CommitWriter;
import dev.packtable.frontend.browse.MergeConflictException;
import dev.packtable.store.RefResult;
import dev.packtable.store.Repository;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RequestCancellation;
import dev.packtable.store.RequestContext;
import dev.packtable.store.RequestCpu;
import dev.packtable.store.RequestMemory;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Runs the calls with {@code on_current_tip} in turn, per ref. Thread-safe. The oldest call of a ref is its leader, and publishes
 * the calls behind it in the same {@link CommitChain}. Those take only a success or an unknown outcome from it. After anything
 * else they stay queued, and later get their own answer as leaders. See journal/commits-on-current-tip.md.
 */
final class TipQueue {
    private static final Duration TIMEOUT = Duration.ofSeconds(15);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    /** Bounds the time for which other front ends wait for the ref. */
    private static final Duration MAX_BUILD_TIME = Duration.ofMillis(200);

    /** The log entries of a chain, of up to 4 KiB each, must fit one metadata write. */
    private static final int MAX_CHAIN_LENGTH = 128;

    private static final int MAX_PREFETCHED_PATHS_PER_CALL = 32;

    private record Key(RepositoryName name, String repositoryId, String refName) {}

    private static final class Waiter {
        final CommitCall call;

        /** Some of the files that the call probably changes. Other front ends may change their directories until its turn. */
        final List<String> likelyPaths;

        final long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();

        /** Completes with nothing when the call becomes the leader. */
        final CompletableFuture<Optional<CommitChain.Link>> turn = new CompletableFuture<>();

        /** Whether a leader may be publishing the call. Guarded by the queue. */
        boolean isClaimed;

        Waiter(CommitCall call, List<String> likelyPaths) {
            this.likelyPaths = likelyPaths;
            this.call = call;
        }

        boolean hasExpired() {
            return System.nanoTime() - deadlineNanos > 0;
        }
    }

    private final RepositoryAccess access;
    private final PushAuthorizer authorizer;
    private final MetadataTable metadata;
    private final Map<Key, SequencedSet<Waiter>> waitersByRef = new HashMap<>();

    TipQueue(RepositoryAccess access, PushAuthorizer authorizer, MetadataTable metadata, MeterRegistry metrics) {
        this.access = access;
        this.authorizer = authorizer;
        this.metadata = metadata;
        Gauge.builder("packtable.api.queued.commits", this, TipQueue::countWaiters)
                .description("Calls with on_current_tip that are running or wait for their turn")
                .register(metrics);
    }

    CommitChain.Link commitInTurn(CommitCall call) throws IOException, MergeConflictException {
        Repository repository =
                access.openReadable(call.api().grant(), call.api().getRepositoryName());
        CommitChain.checkWritable(call, repository);
        Key key = new Key(
                call.api().getRepositoryName(), repository.getId(), call.body().getRefName());
        List<String> likelyPaths = call.body() instanceof CommitRequests.MergeBody && hasWaiters(key)
                ? prefetchMerge(call)
                : call.edits().stream()
                        .limit(MAX_PREFETCHED_PATHS_PER_CALL)
                        .map(CommitWriter.FileEdit::path)
                        .toList();
        Waiter waiter = new Waiter(call, likelyPaths);
        if (!enqueue(key, waiter)) {
            RequestContext.startCommitWait();
            Optional<CommitChain.Link> link = RequestCpu.callWithoutCpuPermit(() -> awaitTurn(key, waiter));
            if (link.isPresent()) {
                RequestCancellation.recordCommit();
                return link.get();
            }
        }
        try {
            return leadChains(key, waiter);
        } finally {
            removeLeader(key);
        }
    }

    /** Merges into the stored tip, and returns only changed paths. The leader, which works serially, then finds the objects in the caches. */
    private List<String> prefetchMerge(CommitCall call) {
        try (var _ = RequestMemory.openScope()) {
            return new CommitChain(access, call).listMergedPaths(MAX_PREFETCHED_PATHS_PER_CALL);
        } catch (IOException | MergeConflictException | RuntimeException _) {
            // Only the result at the call's turn counts.
            return List.of();
        }
    }

    private Optional<CommitChain.Link> awaitTurn(Key key, Waiter waiter) {
        boolean isInterrupted = false;
        while (true) {
            try {
                return waiter.turn.get(POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
            } catch (ExecutionException e) {
                throw new UnknownOutcomeException(String.valueOf(e.getCause()), e.getCause());
            } catch (InterruptedException | TimeoutException e) {
                isInterrupted |= e instanceof InterruptedException;
                if ((isInterrupted || waiter.hasExpired()) && tryRemoveFollower(key, waiter)) {
                    throw createTimeoutError();
                }
            }
        }
    }

    /**
     * A chain that is refused is halved, until the leader's own answer is known. That needs a chain without candidates, since one
     * that fails to join leaves its objects on the leader's memory account.
     */
    private CommitChain.Link leadChains(Key key, Waiter leader) throws IOException, MergeConflictException {
        // A callback must be able to read the old ID of each update, so that has to be published.
        int maxLength = authorizer.hasCallback() || !metadata.isEnabled(ClusterVersion.V4) ? 1 : MAX_CHAIN_LENGTH;
        try (RefLock lock = new RefLock(metadata, key.repositoryId(), key.refName())) {
            for (boolean hasLostRace = false; ; ) {
                lock.acquire(hasLostRace);
                // A call that changes nothing is answered from the read, which must start after its arrival.
                List<Waiter> candidates = claimFollowers(key, leader, maxLength - 1);
                try (var _ = RequestMemory.openScope()) {
                    CommitChain chain = new CommitChain(access, leader.call);
                    List<Waiter> followers = appendFollowers(chain, candidates);
                    RefResult result = pushChain(key, chain, followers, candidates.isEmpty());
                    if (result.equals(RefResult.OUTDATED)) {
                        hasLostRace = true;
                    } else if (result instanceof RefResult.Updated || candidates.isEmpty()) {
                        chain.requireUpdated(result);
                        return chain.getLinks().getFirst();
                    } else {
                        maxLength = Math.max(1, (1 + followers.size()) / 2);
                    }
                }
                releaseClaims(key);
                if (leader.hasExpired()) {
                    throw createTimeoutError();
                }
            }
        }
    }

    /** Returns the first of {@code candidates}, which are now in {@code chain}. */
    private static List<Waiter> appendFollowers(CommitChain chain, List<Waiter> candidates) {
        long startNanos = System.nanoTime();
        if (candidates.size() > 1) {
            chain.prefetchDirectories(candidates.stream()
                    .flatMap(candidate -> candidate.likelyPaths.stream())
                    .toList());
        }
        List<Waiter> followers = new ArrayList<>();
        for (Waiter candidate : candidates) {
            if (System.nanoTime() - startNanos > MAX_BUILD_TIME.toNanos() || !chain.tryAppend(candidate.call)) {
                break;
            }
            followers.add(candidate);
        }
        return followers;
    }

    /** Completes {@code followers} unless {@code chain} was certainly not published. */
    private RefResult pushChain(Key key, CommitChain chain, List<Waiter> followers, boolean isLeaderAlone)
            throws IOException {
        RefResult result;
        try {
            result = chain.push(authorizer);
        } catch (IOException | RuntimeException | Error e) {
            if (e instanceof UnknownOutcomeException || e instanceof Error || RequestCancellation.hasCommitted()) {
                removeFollowers(key, followers);
                followers.forEach(follower -> follower.turn.completeExceptionally(e));
                throw e;
            }
            if (isLeaderAlone) {
                throw e;
            }
            return new RefResult.Rejected(e.toString());
        }

        if (result instanceof RefResult.Updated) {
            removeFollowers(key, followers);
            for (int i = 0; i < followers.size(); i++) {
                followers.get(i).turn.complete(Optional.of(chain.getLinks().get(i + 1)));
            }
        }
        return result;
    }

    private static UnavailableException createTimeoutError() {
        return new UnavailableException("other updates kept the ref busy for over " + TIMEOUT.toSeconds() + " s");
    }

    private synchronized boolean hasWaiters(Key key) {
        return waitersByRef.containsKey(key);
    }

    /** Returns whether {@code waiter} is the leader. */
    private synchronized boolean enqueue(Key key, Waiter waiter) {
        SequencedSet<Waiter> waiters = getWaiters(key);
        waiters.add(waiter);
        return waiters.size() == 1;
    }

    private synchronized List<Waiter> claimFollowers(Key key, Waiter leader, int maxCount) {
        List<Waiter> claimed = getWaiters(key).stream()
                .skip(1)
                .filter(waiter -> leader.call.isChainableWith(waiter.call))
                .limit(maxCount)
                .toList();
        claimed.forEach(waiter -> waiter.isClaimed = true);
        return claimed;
    }

    private synchronized void releaseClaims(Key key) {
        getWaiters(key).forEach(waiter -> waiter.isClaimed = false);
    }

    private synchronized void removeFollowers(Key key, List<Waiter> followers) {
        followers.forEach(getWaiters(key)::remove);
    }

    private synchronized boolean tryRemoveFollower(Key key, Waiter waiter) {
        return !waiter.isClaimed && !waiter.turn.isDone() && getWaiters(key).remove(waiter);
    }

    private synchronized void removeLeader(Key key) {
        SequencedSet<Waiter> waiters = getWaiters(key);
        waiters.removeFirst();
        releaseClaims(key);
        if (waiters.isEmpty()) {
            waitersByRef.remove(key);
        } else {
            waiters.getFirst().turn.complete(Optional.empty());
        }
    }

    private synchronized int countWaiters() {
        return waitersByRef.values().stream().mapToInt(SequencedSet::size).sum();
    }

    private SequencedSet<Waiter> getWaiters(Key key) {
        return waitersByRef.computeIfAbsent(key, _ -> new LinkedHashSet<>());
    }
}
