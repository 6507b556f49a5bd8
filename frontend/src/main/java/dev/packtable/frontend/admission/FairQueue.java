package dev.packtable.frontend.admission;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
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
 * Slots, and a bounded queue for them, shared between subjects, pools and repositories. Thread-safe, and no method blocks.
 *
 * <p>Subjects are served round-robin, as are a subject's pools and its repositories in each. {@link ShareCounts} keeps any
 * of them from filling the slots or the queue.
 *
 * <p>A claim goes from queued to running to released, and can skip the first two. A running claim can be suspended and
 * resumed. While suspended it holds no slot, but still counts against the share of its pool.
 */
final class FairQueue<T> {
    private static final ShareCounts.Multiples SLOT_MULTIPLES = new ShareCounts.Multiples(2, 4, 8, 7);
    private static final ShareCounts.Multiples QUEUE_MULTIPLES = new ShareCounts.Multiples(1, 3, 7, 7);

    /** A queued or granted request for one slot. */
    static final class Claim<T> {
        private final T owner;
        private final long arrivalNanos;
        private final CountDownLatch decision = new CountDownLatch(1);
        private volatile ShareKey key;
        private volatile boolean isGranted;

        private Claim(ShareKey key, T owner, long arrivalNanos) {
            this.key = key;
            this.owner = owner;
            this.arrivalNanos = arrivalNanos;
        }

        T getOwner() {
            return owner;
        }

        ShareKey getKey() {
            return key;
        }

        /** Returns whether the slot was granted, as opposed to the claim being refused, released or still queued. */
        boolean awaitGrant(Duration timeout) throws InterruptedException {
            return decision.await(timeout.toNanos(), TimeUnit.NANOSECONDS) && isGranted;
        }
    }

    /** The queued claims of one subject in one pool, which has had some ever since {@code creationNanos}. */
    private static final class PoolQueue<T> {
        final LinkedHashMap<ShareKey, LinkedHashSet<Claim<T>>> repositories = new LinkedHashMap<>();
        final LinkedHashSet<Claim<T>> byArrival = new LinkedHashSet<>();
        final long creationNanos;

        PoolQueue(long creationNanos) {
            this.creationNanos = creationNanos;
        }
    }

    private final int slotCount;
    private final int maxQueuedCount;
    private final LongSupplier nanoClock;
    private final Set<Claim<T>> running = new LinkedHashSet<>();
    private final Set<Claim<T>> suspended = new LinkedHashSet<>();
    private final ShareCounts slotCounts = new ShareCounts(SLOT_MULTIPLES);
    private final ShareCounts queueCounts = new ShareCounts(QUEUE_MULTIPLES);
    private final LinkedHashMap<String, LinkedHashMap<Long, PoolQueue<T>>> queues = new LinkedHashMap<>();
    private int queuedCount;

    FairQueue(int slotCount, int maxQueuedCount, LongSupplier nanoClock) {
        this.slotCount = slotCount;
        this.maxQueuedCount = maxQueuedCount;
        this.nanoClock = nanoClock;
    }

    synchronized Claim<T> claimSlot(ShareKey key, T owner) {
        Claim<T> claim = new Claim<>(key, owner, nanoClock.getAsLong());
        // No queued claim can run, so a claim that can overtakes none with its own key.
        if (canRun(key)) {
            grant(claim);
        } else if (queueCounts.canAdd(key, maxQueuedCount - queuedCount)) {
            enqueue(claim);
        } else {
            claim.decision.countDown();
        }
        return claim;
    }

    /** Returns a granted claim, or null instead of queueing. */
    synchronized @Nullable Claim<T> tryClaimSlot(ShareKey key, T owner) {
        return canRun(key) ? claimSlot(key, owner) : null;
    }

    /** Counts a granted claim against {@code key} instead. If that has no room, releases the claim and returns false. */
    synchronized boolean tryChangeKey(Claim<T> claim, ShareKey key) {
        boolean canKeepSlot = removeGranted(claim) && canRun(key);
        if (canKeepSlot) {
            claim.key = key;
            grant(claim);
        }
        grantQueuedClaims();
        return canKeepSlot;
    }

    /** Frees the claim's slot, or removes it from the queue. Idempotent. */
    synchronized void release(Claim<T> claim) {
        if (removeGranted(claim)) {
            grantQueuedClaims();
        } else {
            dequeue(claim);
            claim.decision.countDown();
        }
    }

    /** Does nothing unless the claim is running. */
    synchronized void suspend(Claim<T> claim) {
        if (running.remove(claim)) {
            suspended.add(claim);
            slotCounts.addSubjectUnits(claim.key.subject(), -1);
            grantQueuedClaims();
        }
    }

    /** Takes a slot for a suspended claim, even if none is free. */
    synchronized void resume(Claim<T> claim) {
        if (suspended.remove(claim)) {
            running.add(claim);
            slotCounts.addSubjectUnits(claim.key.subject(), 1);
        }
    }

    /** Refuses the claims that have waited for {@code maxWait}, where a subject's queue in a pool has outlasted {@code maxBurst}. */
    synchronized void shedStandingQueues(Duration maxBurst, Duration maxWait) {
        long nowNanos = nanoClock.getAsLong();
        streamPoolQueues()
                .filter(pool -> nowNanos - pool.creationNanos >= maxBurst.toNanos())
                .flatMap(pool -> pool.byArrival.stream())
                .filter(claim -> nowNanos - claim.arrivalNanos >= maxWait.toNanos())
                .toList()
                .forEach(this::release);
    }

    /** Returns the longest wait so far of the claims that the subject of {@code key} has queued in its pool. */
    synchronized long getQueueDelayNanos(ShareKey key) {
        PoolQueue<T> pool = findPoolQueue(key);
        return pool == null ? 0 : nanoClock.getAsLong() - pool.byArrival.getFirst().arrivalNanos;
    }

    /** Returns the oldest grant first. */
    synchronized List<Claim<T>> listRunning() {
        return List.copyOf(running);
    }

    synchronized List<Claim<T>> listSuspended() {
        return List.copyOf(suspended);
    }

    synchronized List<Claim<T>> listQueued() {
        return streamPoolQueues().flatMap(pool -> pool.byArrival.stream()).toList();
    }

    synchronized int getRunningCount() {
        return running.size();
    }

    synchronized int getSuspendedCount() {
        return suspended.size();
    }

    synchronized int getQueuedCount() {
        return queuedCount;
    }

    private boolean canRun(ShareKey key) {
        return slotCounts.canAdd(key, slotCount - running.size());
    }

    private void grantQueuedClaims() {
        for (Claim<T> claim = findNextClaim(); claim != null; claim = findNextClaim()) {
            ShareKey key = claim.key;
            LinkedHashMap<Long, PoolQueue<T>> pools = requireNonNull(queues.get(key.subject()));
            PoolQueue<T> pool = requireNonNull(pools.get(key.poolId()));
            queues.putLast(key.subject(), pools);
            pools.putLast(key.poolId(), pool);
            pool.repositories.putLast(key, requireNonNull(pool.repositories.get(key)));
            dequeue(claim);
            grant(claim);
        }
    }

    private @Nullable Claim<T> findNextClaim() {
        int freeCount = slotCount - running.size();
        // The last test spares a scan of many subjects that all wait for one pool.
        if (queuedCount == 0
                || freeCount <= 0
                || queueCounts.getPoolIds().stream().noneMatch(poolId -> slotCounts.canPoolAdd(poolId, freeCount))) {
            return null;
        }
        return queues.entrySet().stream()
                .filter(subject -> slotCounts.canSubjectAdd(subject.getKey(), freeCount))
                .flatMap(subject -> subject.getValue().entrySet().stream()
                        .filter(pool -> slotCounts.canAddInPool(subject.getKey(), pool.getKey(), freeCount)))
                .flatMap(pool -> pool.getValue().repositories.entrySet().stream())
                .filter(repository -> canRun(repository.getKey()))
                .map(repository -> repository.getValue().getFirst())
                .findFirst()
                .orElse(null);
    }

    private void grant(Claim<T> claim) {
        running.add(claim);
        slotCounts.addUnits(claim.key, 1);
        claim.isGranted = true;
        claim.decision.countDown();
    }

    private boolean removeGranted(Claim<T> claim) {
        resume(claim);
        boolean wasGranted = running.remove(claim);
        if (wasGranted) {
            slotCounts.addUnits(claim.key, -1);
        }
        return wasGranted;
    }

    private void enqueue(Claim<T> claim) {
        PoolQueue<T> pool = queues.computeIfAbsent(claim.key.subject(), _ -> new LinkedHashMap<>())
                .computeIfAbsent(claim.key.poolId(), _ -> new PoolQueue<>(claim.arrivalNanos));
        pool.repositories.computeIfAbsent(claim.key, _ -> new LinkedHashSet<>()).add(claim);
        pool.byArrival.add(claim);
        queueCounts.addUnits(claim.key, 1);
        queuedCount++;
    }

    private void dequeue(Claim<T> claim) {
        ShareKey key = claim.key;
        PoolQueue<T> pool = findPoolQueue(key);
        if (pool == null || !pool.byArrival.remove(claim)) {
            return;
        }
        queueCounts.addUnits(key, -1);
        queuedCount--;
        Set<Claim<T>> claims = requireNonNull(pool.repositories.get(key));
        claims.remove(claim);
        if (claims.isEmpty()) {
            pool.repositories.remove(key);
        }
        Map<Long, PoolQueue<T>> pools = requireNonNull(queues.get(key.subject()));
        if (pool.byArrival.isEmpty()) {
            pools.remove(key.poolId());
        }
        if (pools.isEmpty()) {
            queues.remove(key.subject());
        }
    }

    private @Nullable PoolQueue<T> findPoolQueue(ShareKey key) {
        Map<Long, PoolQueue<T>> pools = queues.get(key.subject());
        return pools == null ? null : pools.get(key.poolId());
    }

    private Stream<PoolQueue<T>> streamPoolQueues() {
        return queues.values().stream().flatMap(pools -> pools.values().stream());
    }
}
