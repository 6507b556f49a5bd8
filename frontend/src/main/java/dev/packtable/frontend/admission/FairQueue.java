package dev.packtable.frontend.admission;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Slots, and a bounded queue for them, shared between keys. Thread-safe, and no method blocks.
 *
 * <p>Keys are served round-robin, and each key's claims in order of arrival. The last quarter of the slots goes only to
 * keys that hold none, and a key may queue only as many claims as the queue has room left. One key therefore fills
 * neither the slots nor the queue.
 */
final class FairQueue<T> {
    /** A queued or granted request for one slot. */
    static final class Claim<T> {
        private final String key;
        private final T owner;
        private final CountDownLatch decision = new CountDownLatch(1);
        private volatile boolean isGranted;

        private Claim(String key, T owner) {
            this.key = key;
            this.owner = owner;
        }

        T getOwner() {
            return owner;
        }

        /** Returns whether the slot was granted, as opposed to the claim being refused, released or still queued. */
        boolean awaitGrant(Duration timeout) throws InterruptedException {
            return decision.await(timeout.toNanos(), TimeUnit.NANOSECONDS) && isGranted;
        }
    }

    private final int slotCount;
    private final int maxQueuedCount;
    private final Set<Claim<T>> running = new HashSet<>();
    private final Map<String, Integer> runningCounts = new HashMap<>();
    private final LinkedHashMap<String, LinkedHashSet<Claim<T>>> queues = new LinkedHashMap<>();
    private int queuedCount;

    FairQueue(int slotCount, int maxQueuedCount) {
        this.slotCount = slotCount;
        this.maxQueuedCount = maxQueuedCount;
    }

    synchronized Claim<T> claimSlot(String key, T owner) {
        Claim<T> claim = new Claim<>(key, owner);
        Set<Claim<T>> queue = queues.get(key);
        if (queue == null && canRun(key)) {
            grant(claim);
        } else if ((queue == null ? 0 : queue.size()) < maxQueuedCount - queuedCount) {
            queues.computeIfAbsent(key, _ -> new LinkedHashSet<>()).add(claim);
            queuedCount++;
        } else {
            claim.decision.countDown();
        }
        return claim;
    }

    /** Frees the claim's slot, or removes it from the queue. Idempotent. */
    synchronized void release(Claim<T> claim) {
        if (running.remove(claim)) {
            runningCounts.computeIfPresent(claim.key, (_, count) -> count == 1 ? null : count - 1);
            grantQueuedClaims();
        } else {
            dequeue(claim);
            claim.decision.countDown();
        }
    }

    synchronized List<Claim<T>> listRunning() {
        return List.copyOf(running);
    }

    synchronized List<Claim<T>> listQueued() {
        return queues.values().stream().flatMap(Set::stream).toList();
    }

    synchronized int getRunningCount() {
        return running.size();
    }

    synchronized int getQueuedCount() {
        return queuedCount;
    }

    private boolean canRun(String key) {
        return slotCount - running.size() > (runningCounts.containsKey(key) ? slotCount / 4 : 0);
    }

    private void grantQueuedClaims() {
        for (Claim<T> claim = findNextClaim(); claim != null; claim = findNextClaim()) {
            queues.putLast(claim.key, requireNonNull(queues.get(claim.key)));
            dequeue(claim);
            grant(claim);
        }
    }

    /** Skips only keys that hold a slot, so the cost does not grow with the queue. */
    private @Nullable Claim<T> findNextClaim() {
        if (running.size() < slotCount) {
            for (var entry : queues.entrySet()) {
                if (canRun(entry.getKey())) {
                    return entry.getValue().getFirst();
                }
            }
        }
        return null;
    }

    private void grant(Claim<T> claim) {
        running.add(claim);
        runningCounts.merge(claim.key, 1, Integer::sum);
        claim.isGranted = true;
        claim.decision.countDown();
    }

    private void dequeue(Claim<T> claim) {
        Set<Claim<T>> queue = queues.get(claim.key);
        if (queue != null && queue.remove(claim)) {
            queuedCount--;
            if (queue.isEmpty()) {
                queues.remove(claim.key);
            }
        }
    }
}
