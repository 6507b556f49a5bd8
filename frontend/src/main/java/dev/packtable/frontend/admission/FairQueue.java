package dev.packtable.frontend.admission;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Slots, and a bounded queue for them, shared between pools and between the repositories of a pool. Thread-safe, and no
 * method blocks.
 *
 * <p>Pools are served round-robin, as are the repositories of a pool, and each repository's claims in order of arrival.
 * The last quarter of the slots goes only to repositories that hold none, and the last eighth only to pools that hold
 * none. The queue is divided likewise, so neither one repository nor one pool fills the slots or the queue.
 */
final class FairQueue<T> {
    /** Whose share a claim counts against. */
    record Key(long poolId, String repository) {}

    /** A queued or granted request for one slot. */
    static final class Claim<T> {
        private final Key key;
        private final T owner;
        private final long arrivalNanos;
        private final CountDownLatch decision = new CountDownLatch(1);
        private volatile boolean isGranted;

        private Claim(Key key, T owner, long arrivalNanos) {
            this.key = key;
            this.owner = owner;
            this.arrivalNanos = arrivalNanos;
        }

        T getOwner() {
            return owner;
        }

        /** Returns whether the slot was granted, as opposed to the claim being refused, released or still queued. */
        boolean awaitGrant(Duration timeout) throws InterruptedException {
            return decision.await(timeout.toNanos(), TimeUnit.NANOSECONDS) && isGranted;
        }
    }

    /** The queued claims of one pool, which has had some ever since {@code creationNanos}. */
    private static final class PoolQueue<T> {
        final LinkedHashMap<Key, LinkedHashSet<Claim<T>>> repositories = new LinkedHashMap<>();
        final long creationNanos;
        int claimCount;

        PoolQueue(long creationNanos) {
            this.creationNanos = creationNanos;
        }

        Stream<Claim<T>> streamClaims() {
            return repositories.values().stream().flatMap(Set::stream);
        }
    }

    private final int slotCount;
    private final int maxQueuedCount;
    private final LongSupplier nanoClock;
    private final Set<Claim<T>> running = new LinkedHashSet<>();
    private final Map<Key, Integer> runningByRepository = new HashMap<>();
    private final Map<Long, Integer> runningByPool = new HashMap<>();
    private final LinkedHashMap<Long, PoolQueue<T>> queues = new LinkedHashMap<>();
    private int queuedCount;

    FairQueue(int slotCount, int maxQueuedCount, LongSupplier nanoClock) {
        this.slotCount = slotCount;
        this.maxQueuedCount = maxQueuedCount;
        this.nanoClock = nanoClock;
    }

    synchronized Claim<T> claimSlot(Key key, T owner) {
        Claim<T> claim = new Claim<>(key, owner, nanoClock.getAsLong());
        // No queued claim can run, so a claim that can overtakes none of its own repository.
        if (canRun(key)) {
            grant(claim);
        } else if (canQueue(key)) {
            enqueue(claim);
        } else {
            claim.decision.countDown();
        }
        return claim;
    }

    /** Returns a granted claim, or null instead of queueing. */
    synchronized @Nullable Claim<T> tryClaimSlot(Key key, T owner) {
        return canRun(key) ? claimSlot(key, owner) : null;
    }

    /** Frees the claim's slot, or removes it from the queue. Idempotent. */
    synchronized void release(Claim<T> claim) {
        if (running.remove(claim)) {
            decrementCount(runningByRepository, claim.key);
            decrementCount(runningByPool, claim.key.poolId());
            grantQueuedClaims();
        } else {
            dequeue(claim);
            claim.decision.countDown();
        }
    }

    /** Refuses the claims that have waited for {@code maxWait}, in each pool whose queue has outlasted {@code maxBurst}. */
    synchronized void shedStandingQueues(Duration maxBurst, Duration maxWait) {
        long nowNanos = nanoClock.getAsLong();
        queues.values().stream()
                .filter(pool -> nowNanos - pool.creationNanos >= maxBurst.toNanos())
                .flatMap(PoolQueue::streamClaims)
                .filter(claim -> nowNanos - claim.arrivalNanos >= maxWait.toNanos())
                .toList()
                .forEach(this::release);
    }

    /** Returns the oldest grant first. */
    synchronized List<Claim<T>> listRunning() {
        return List.copyOf(running);
    }

    synchronized List<Claim<T>> listQueued() {
        return queues.values().stream().flatMap(PoolQueue::streamClaims).toList();
    }

    synchronized int getRunningCount() {
        return running.size();
    }

    synchronized int getQueuedCount() {
        return queuedCount;
    }

    private boolean canPoolRun(long poolId) {
        return slotCount - running.size() > (runningByPool.containsKey(poolId) ? slotCount / 8 : 0);
    }

    private boolean canRun(Key key) {
        return runningByRepository.containsKey(key)
                ? slotCount - running.size() > slotCount / 4
                : canPoolRun(key.poolId());
    }

    /** Alone, a repository can fill half of the queue, and a pool three quarters. */
    private boolean canQueue(Key key) {
        int freeCount = maxQueuedCount - queuedCount;
        PoolQueue<T> pool = queues.get(key.poolId());
        Set<Claim<T>> claims = pool == null ? null : pool.repositories.get(key);
        return (claims == null ? 0 : claims.size()) < freeCount && (pool == null || pool.claimCount < 3 * freeCount);
    }

    private void grantQueuedClaims() {
        for (Claim<T> claim = findNextClaim(); claim != null; claim = findNextClaim()) {
            PoolQueue<T> pool = requireNonNull(queues.get(claim.key.poolId()));
            queues.putLast(claim.key.poolId(), pool);
            pool.repositories.putLast(claim.key, requireNonNull(pool.repositories.get(claim.key)));
            dequeue(claim);
            grant(claim);
        }
    }

    /** Skips only pools and repositories that hold a slot, so the cost does not grow with the queue. */
    private @Nullable Claim<T> findNextClaim() {
        if (queuedCount == 0 || running.size() == slotCount) {
            return null;
        }
        return queues.entrySet().stream()
                .filter(pool -> canPoolRun(pool.getKey()))
                .flatMap(pool -> pool.getValue().repositories.entrySet().stream())
                .filter(repository -> canRun(repository.getKey()))
                .map(repository -> repository.getValue().getFirst())
                .findFirst()
                .orElse(null);
    }

    private void grant(Claim<T> claim) {
        running.add(claim);
        runningByRepository.merge(claim.key, 1, Integer::sum);
        runningByPool.merge(claim.key.poolId(), 1, Integer::sum);
        claim.isGranted = true;
        claim.decision.countDown();
    }

    private void enqueue(Claim<T> claim) {
        PoolQueue<T> pool = queues.computeIfAbsent(claim.key.poolId(), _ -> new PoolQueue<>(claim.arrivalNanos));
        pool.repositories.computeIfAbsent(claim.key, _ -> new LinkedHashSet<>()).add(claim);
        pool.claimCount++;
        queuedCount++;
    }

    private void dequeue(Claim<T> claim) {
        PoolQueue<T> pool = queues.get(claim.key.poolId());
        if (pool == null) {
            return;
        }
        Set<Claim<T>> claims = pool.repositories.get(claim.key);
        if (claims != null && claims.remove(claim)) {
            queuedCount--;
            if (--pool.claimCount == 0) {
                queues.remove(claim.key.poolId());
            } else if (claims.isEmpty()) {
                pool.repositories.remove(claim.key);
            }
        }
    }

    private static <K> void decrementCount(Map<K, Integer> counts, K key) {
        counts.computeIfPresent(key, (_, count) -> count == 1 ? null : count - 1);
    }
}
