package dev.packtable.frontend.admission;

import dev.packtable.frontend.request.ActiveRequest;
import dev.packtable.table.UnavailableException;
import org.jspecify.annotations.Nullable;

/** What one request holds: at most one slot, and request memory. Only the request's thread calls the public methods. */
public final class AdmissionPermit implements AutoCloseable {
    private final AdmissionController controller;
    private final ActiveRequest request;
    private final String fairnessKey;
    private FairQueue.@Nullable Claim<AdmissionPermit> currentClaim;
    private @Nullable Runnable slotReleaser;
    private int reservedBytes;

    AdmissionPermit(AdmissionController controller, ActiveRequest request, String fairnessKey) {
        this.controller = controller;
        this.request = request;
        this.fairnessKey = fairnessKey;
    }

    /**
     * Releases the current slot, and waits for one of {@code workload}.
     *
     * @throws UnavailableException if the queue is full, its timeout expires or the client disconnects
     */
    public void acquireSlot(Workload workload) {
        releaseSlot();
        FairQueue<AdmissionPermit> queue = controller.getQueue(workload);
        FairQueue.Claim<AdmissionPermit> claim = queue.claimSlot(controller.resolveKey(fairnessKey), this);
        synchronized (this) {
            currentClaim = claim;
            slotReleaser = () -> queue.release(claim);
        }
        try {
            if (claim.awaitGrant(workload.getQueueTimeout())
                    && request.getConnection().isOpen()) {
                return;
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        releaseSlot();
        if (!request.getConnection().isOpen()) {
            throw new UnavailableException("the client disconnected while queued");
        }
        throw controller.createRefusal(workload.getLabel(), "too many " + workload.getLabel() + " requests");
    }

    /** Waits for a slot of {@code workload} if this request gave up its own while it waited for its client. */
    public void restoreSlot(Workload workload) {
        if (!hasClaim()) {
            acquireSlot(workload);
        }
    }

    private synchronized boolean hasClaim() {
        return currentClaim != null;
    }

    /** Counts the later claims of this request's repository, from any request, against the share of {@code poolId}. */
    public void recordPool(long poolId) {
        controller.recordPool(fairnessKey, poolId);
    }

    public synchronized void releaseSlot() {
        if (slotReleaser != null) {
            slotReleaser.run();
        }
        slotReleaser = null;
        currentClaim = null;
    }

    /** Accounts for {@code byteCount} more bytes on the heap, or throws if there is no room for them. */
    public void reserveMemory(int byteCount) {
        controller.reserveMemory(reservedBytes, byteCount);
        reservedBytes += byteCount;
    }

    /** Releases the slot and the memory. The permit can be used again. */
    @Override
    public void close() {
        releaseSlot();
        controller.releaseMemory(reservedBytes);
        reservedBytes = 0;
    }

    ActiveRequest getRequest() {
        return request;
    }

    /** Exchanges the slot of {@code claim} for another, which is released at once if {@code claim} already was. */
    synchronized void replaceSlot(FairQueue.Claim<AdmissionPermit> claim, Runnable newSlotReleaser) {
        if (claim.equals(currentClaim)) {
            releaseSlot();
            slotReleaser = newSlotReleaser;
        } else {
            newSlotReleaser.run();
        }
    }
}
