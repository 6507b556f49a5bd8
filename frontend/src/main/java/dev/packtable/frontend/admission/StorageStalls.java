package dev.packtable.frontend.admission;

import java.util.HashMap;
import java.util.Map;

/**
 * Takes the slots of one workload back from requests whose storage does not answer, so that they are free for other
 * tablets' requests. One thread calls {@link #suspendStalledClaims}, and any thread the other methods.
 */
final class StorageStalls {
    /** A request holds little before it has read its repository, and that is where it meets a failed metadata tablet. */
    static final int STALL_INTERVALS_BEFORE_OPEN = 1;

    static final int STALL_INTERVALS_AFTER_OPEN = 5;

    /** A request that has read its repository counts as this many, since it may hold a plan or a small pack. */
    private static final int WEIGHT_AFTER_OPEN = 16;

    private final FairQueue<AdmissionPermit> queue;
    private final int maxSuspendedWeight;
    private volatile Map<Long, Integer> stalledCountsByPool = Map.of();
    private volatile int stalledRunningCount;

    StorageStalls(FairQueue<AdmissionPermit> queue, int maxSuspendedWeight) {
        this.queue = queue;
        this.maxSuspendedWeight = maxSuspendedWeight;
    }

    /** Call it every 100 ms. */
    void suspendStalledClaims() {
        Map<Long, Integer> countsByPool = new HashMap<>();
        int suspendedWeight = 0;
        for (FairQueue.Claim<AdmissionPermit> claim : queue.listSuspended()) {
            if (claim.getOwner().getRequest().sampleStorageStall() == 0) {
                queue.resume(claim);
            } else {
                suspendedWeight += getWeight(claim);
                countsByPool.merge(claim.getKey().poolId(), 1, Integer::sum);
            }
        }
        int runningCount = 0;
        for (FairQueue.Claim<AdmissionPermit> claim : queue.listRunning()) {
            AdmissionPermit permit = claim.getOwner();
            int minIntervalCount = permit.hasRepository() ? STALL_INTERVALS_AFTER_OPEN : STALL_INTERVALS_BEFORE_OPEN;
            if (permit.getRequest().sampleStorageStall() < minIntervalCount) {
                continue;
            }
            countsByPool.merge(claim.getKey().poolId(), 1, Integer::sum);
            if (suspendedWeight + getWeight(claim) <= maxSuspendedWeight) {
                suspendedWeight += getWeight(claim);
                queue.suspend(claim);
            } else {
                runningCount++;
            }
        }
        stalledCountsByPool = countsByPool;
        stalledRunningCount = runningCount;
    }

    boolean hasStalls() {
        return !stalledCountsByPool.isEmpty();
    }

    /** Returns why a request of {@code poolId} got no slot, or an empty string if storage is not the cause. */
    String describeCause(long poolId) {
        int poolCount = stalledCountsByPool.getOrDefault(poolId, 0);
        int runningCount = stalledRunningCount;
        if (2 * poolCount > queue.getRunningCount()) {
            return "storage has not answered " + poolCount + " earlier requests for this repository's pool";
        }
        return 2 * runningCount > queue.getRunningCount()
                ? "storage has not answered " + runningCount + " earlier requests, which hold this front end's slots"
                : "";
    }

    private static int getWeight(FairQueue.Claim<AdmissionPermit> claim) {
        return claim.getOwner().hasRepository() ? WEIGHT_AFTER_OPEN : 1;
    }
}
