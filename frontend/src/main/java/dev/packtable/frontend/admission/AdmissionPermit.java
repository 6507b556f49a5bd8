package dev.packtable.frontend.admission;

import dev.packtable.frontend.request.ActiveRequest;
import dev.packtable.frontend.request.IoTask;
import dev.packtable.store.MemoryPool;
import dev.packtable.store.MemoryUse;
import dev.packtable.store.RequestMemory;
import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import org.apache.commons.io.output.CountingOutputStream;
import org.jspecify.annotations.Nullable;

/** What one request holds: at most one slot, and the memory of a large pack. Only the request's thread calls the public methods. */
public final class AdmissionPermit implements AutoCloseable {
    private final AdmissionController controller;
    private final ActiveRequest request;
    private final String fairnessKey;
    private final MemoryPool.Reservation responseMemory;
    private final LongSupplier queryBytesReader = RequestMemory.getQueryBytesReader();
    private volatile DoubleSupplier sentFraction = () -> 1;
    private FairQueue.@Nullable Claim<AdmissionPermit> currentClaim;
    private @Nullable Runnable slotReleaser;

    AdmissionPermit(AdmissionController controller, ActiveRequest request, String fairnessKey) {
        this.controller = controller;
        this.request = request;
        this.fairnessKey = fairnessKey;
        responseMemory = controller.createResponseReservation();
    }

    /**
     * Releases the current slot, and waits for one of {@code workload}.
     *
     * @throws UnavailableException if the queue is full, its timeout expires or the client disconnects
     */
    public void acquireSlot(Workload workload) {
        releaseSlot();
        if (workload == Workload.DOWNLOAD) {
            RequestMemory.transferMemory(MemoryUse.DOWNLOADS);
        }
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
        throw controller.createRefusal(workload);
    }

    /** Exchanges the current slot for one of {@code workload}, if that needs no wait. */
    public synchronized boolean tryAcquireSlot(Workload workload) {
        FairQueue<AdmissionPermit> queue = controller.getQueue(workload);
        FairQueue.Claim<AdmissionPermit> claim = queue.tryClaimSlot(controller.resolveKey(fairnessKey), this);
        if (claim != null) {
            releaseSlot();
            currentClaim = claim;
            slotReleaser = () -> queue.release(claim);
        }
        return claim != null;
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

    /** Releases the slot and the memory. The permit can be used again. */
    @Override
    public void close() {
        releaseSlot();
        responseMemory.close();
        sentFraction = () -> 1;
        RequestMemory.releaseInputMemory();
    }

    /** Reserves the heap of a pack of {@code workload}, if that needs no wait. */
    public boolean tryReservePackMemory(Workload workload, long byteCount) {
        return responseMemory.tryGrowTo(limitPackBytes(byteCount), getHeadroomBytes(workload));
    }

    /** Waits for the heap of a pack of {@code workload}, and throws like {@link #acquireSlot}. */
    public void reservePackMemory(Workload workload, long byteCount) {
        controller.awaitMemory(
                responseMemory, limitPackBytes(byteCount), getHeadroomBytes(workload), workload.getQueueTimeout());
    }

    /** Lets a tiny heap serve one pack at a time. */
    private long limitPackBytes(long byteCount) {
        return Math.min(byteCount, responseMemory.getLimitBytes() / 2);
    }

    /** Clones leave an eighth to fetches. */
    private long getHeadroomBytes(Workload workload) {
        return workload == Workload.LARGE ? responseMemory.getLimitBytes() / 8 : 0;
    }

    /** Returns a stream to {@code output}, whose progress toward {@code expectedBytes} tells how slow the client is. */
    public OutputStream trackProgress(OutputStream output, long expectedBytes) {
        CountingOutputStream counter = new CountingOutputStream(output);
        sentFraction = () -> (counter.getByteCount() + 1.0) / expectedBytes;
        return counter;
    }

    /** Returns for how much longer the response would wait for its client, at the rate so far. */
    Duration estimateRemainingStall() {
        double remainingPerSentByte = Math.max(0, 1 / sentFraction.getAsDouble() - 1);
        return Duration.ofMillis((long) (request.getTotalStallDuration().toMillis() * remainingPerSentByte));
    }

    /** Runs a long {@code task} in a way that leaves CPU time to small requests. */
    public void runWithCpuPermit(IoTask task) throws IOException {
        controller.getCpuLimiter().runTask(task);
    }

    MemoryPool.Reservation getResponseMemory() {
        return responseMemory;
    }

    long getQueryBytes() {
        return queryBytesReader.getAsLong();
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
