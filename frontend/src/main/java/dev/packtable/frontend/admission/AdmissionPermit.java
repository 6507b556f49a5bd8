package dev.packtable.frontend.admission;

import dev.packtable.frontend.admission.AdmissionController.KnownRepository;
import dev.packtable.frontend.request.ActiveRequest;
import dev.packtable.frontend.request.IoTask;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.store.MemoryPool;
import dev.packtable.store.MemoryUse;
import dev.packtable.store.Repository;
import dev.packtable.store.RequestCpu;
import dev.packtable.store.RequestMemory;
import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import org.apache.commons.io.output.CountingOutputStream;
import org.jspecify.annotations.Nullable;

/** What one request holds: at most one slot, and the memory of a large pack. Only the request's thread calls the public methods. */
public final class AdmissionPermit implements AutoCloseable {
    private final AdmissionController controller;
    private final ActiveRequest request;
    private final MemoryPool.Reservation responseMemory;
    private final LongSupplier queryBytesReader = RequestMemory.getQueryBytesReader();
    private final RateCharge rateCharge;
    private volatile DoubleSupplier sentFraction = () -> 1;
    private volatile ShareKey key;
    private volatile boolean hasRepository;
    private @Nullable KnownRepository knownRepository;
    private Workload currentWorkload = Workload.SMALL;
    private FairQueue.@Nullable Claim<AdmissionPermit> currentClaim;
    private @Nullable Runnable slotReleaser;

    AdmissionPermit(AdmissionController controller, ActiveRequest request, String subject, String target) {
        this.controller = controller;
        this.request = request;
        responseMemory = controller.createResponseReservation();
        rateCharge = new RateCharge(controller.getRateLimits(), subject);
        knownRepository = controller.findKnownRepository(target);
        // A repository whose pool is not known counts as a pool of its own, until recordRepository.
        key = new ShareKey(subject, knownRepository == null ? target.hashCode() : knownRepository.poolId(), target);
        request.getUsage().setSubject(subject);
        request.getUsage().setAccount(controller.getCpuShares().getAccount(subject, key.poolId()));
        request.setRepositoryListener(this::recordRepository);
        request.setCommitWaitListener(this::exchangePushSlot);
    }

    /**
     * Admits the first request of a git command, or an API call, that will need a slot of {@code workload}.
     *
     * @throws UnavailableException if the front end is overloaded
     * @throws ProblemException if the subject exceeds its rate limit
     */
    public void admitNewCommand(Workload workload) {
        rateCharge.chargeSubject(/* isContinuation= */ false);
        controller.getShedder().checkNewCommand(request, key, workload);
        if (workload == Workload.PUSH && isCrowdingOut()) {
            awaitPacedStart();
        }
    }

    private boolean isCrowdingOut() {
        return controller.getCpuShares().isContended() && request.getUsage().isSubjectDominant();
    }

    private void awaitPacedStart() {
        OptionalLong delayNanos = controller.getPushPacer().tryReserveStart(System.nanoTime());
        if (delayNanos.isEmpty()) {
            request.getUsage().chargeRefusal();
            throw controller.createRefusal(Workload.PUSH, key);
        }
        try {
            TimeUnit.NANOSECONDS.sleep(delayNanos.getAsLong());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new UnavailableException("the request was cancelled", e);
        }
        rateCharge.throwIfBlocked();
    }

    /** Exempts the request from rate limits. */
    public void waiveRateLimits() {
        rateCharge.waive();
    }

    /** Returns whether the request must read its repository even if it needs nothing of it, since that may have a rate limit. */
    public boolean mayHaveRepositoryLimit() {
        RateLimits limits = controller.getRateLimits();
        return knownRepository == null
                ? limits.hasRepositoryLimits()
                : limits.isLimited(RateLimits.Scope.REPOSITORY, knownRepository.id());
    }

    /**
     * Releases the current slot, and waits for one of {@code workload}.
     *
     * @throws UnavailableException if the queue is full, its timeout expires or the client disconnects
     * @throws ProblemException if the subject exceeds its rate limit
     */
    public void acquireSlot(Workload workload) {
        releaseSlot();
        // The sender can serve a forwarded request. The overdraft is for the requests that have no other front end.
        rateCharge.chargeSubject(/* isContinuation= */ !request.isForwarded());
        if (workload == Workload.DOWNLOAD) {
            RequestMemory.transferMemory(MemoryUse.DOWNLOADS);
        }
        awaitSlot(workload);
    }

    /** Exchanges the current slot for one of {@code workload}, if that needs no wait. */
    public synchronized boolean tryAcquireSlot(Workload workload) {
        FairQueue.Claim<AdmissionPermit> claim = controller.getQueue(workload).tryClaimSlot(key, this);
        if (claim != null) {
            releaseSlot();
            setClaim(workload, claim);
        }
        return claim != null;
    }

    /** Waits for a slot of {@code workload} if this request gave up its own while it waited for its client. */
    public void restoreSlot(Workload workload) {
        if (!hasClaim()) {
            acquireSlot(workload);
        }
    }

    private synchronized void exchangePushSlot() {
        if (currentClaim != null && currentWorkload == Workload.PUSH) {
            var _ = tryAcquireSlot(Workload.COMMIT);
        }
    }

    private synchronized boolean hasClaim() {
        return currentClaim != null;
    }

    private void awaitSlot(Workload workload) {
        long startNanos = System.nanoTime();
        FairQueue.Claim<AdmissionPermit> claim = controller.getQueue(workload).claimSlot(key, this);
        setClaim(workload, claim);
        try {
            if (claim.awaitGrant(workload.getQueueTimeout())
                    && request.getConnection().isOpen()) {
                controller.recordSlotWait(workload, System.nanoTime() - startNanos);
                return;
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        releaseSlot();
        if (!request.getConnection().isOpen()) {
            throw new UnavailableException("the client disconnected while queued");
        }
        rateCharge.throwIfBlocked();
        throw controller.createRefusal(workload, key);
    }

    private synchronized void setClaim(Workload workload, FairQueue.Claim<AdmissionPermit> claim) {
        FairQueue<AdmissionPermit> queue = controller.getQueue(workload);
        currentWorkload = workload;
        currentClaim = claim;
        slotReleaser = () -> queue.release(claim);
    }

    /** Applies the rate limit of the request's repository and the share of its pool, which can mean queueing again. */
    private void recordRepository(Repository repository) {
        if (!repository.getSettings().name().value().equals(key.repository())) {
            return;
        }
        KnownRepository found =
                new KnownRepository(repository.getId(), repository.getVersion().poolId());
        if (!found.equals(knownRepository)) {
            knownRepository = found;
            controller.recordKnownRepository(key.repository(), found);
        }
        hasRepository = true;
        rateCharge.chargeRepository(found.id());
        if (found.poolId() != key.poolId() && !tryChangePool(found.poolId())) {
            RequestCpu.callWithoutCpuPermit(() -> {
                awaitSlot(currentWorkload);
                return true;
            });
        }
    }

    /** Returns false if the request has lost its slot, because the pool already has its share. */
    private synchronized boolean tryChangePool(long poolId) {
        key = new ShareKey(key.subject(), poolId, key.repository());
        request.getUsage().setAccount(controller.getCpuShares().getAccount(key.subject(), poolId));
        return currentClaim == null || controller.getQueue(currentWorkload).tryChangeKey(currentClaim, key);
    }

    public synchronized void releaseSlot() {
        if (slotReleaser != null) {
            slotReleaser.run();
        }
        slotReleaser = null;
        currentClaim = null;
    }

    /** Releases the slot and the memory. The permit can be used again, for the next command of a connection. */
    @Override
    public void close() {
        if ((currentWorkload == Workload.PUSH || currentWorkload == Workload.COMMIT) && isCrowdingOut()) {
            controller.getPushPacer().recordCost(request.measureCpuNanos());
        }
        releaseSlot();
        responseMemory.close();
        sentFraction = () -> 1;
        hasRepository = false;
        rateCharge.reset();
        RequestMemory.releaseInputMemory();
    }

    /** Reserves the heap of a pack of {@code workload}, if that needs no wait. */
    public boolean tryReservePackMemory(Workload workload, long byteCount) {
        return responseMemory.tryGrowTo(limitPackBytes(byteCount), getHeadroomBytes(workload));
    }

    /** Waits for the heap of a pack of {@code workload}, and throws like {@link #acquireSlot}. */
    public void reservePackMemory(Workload workload, long byteCount) {
        controller
                .getSlowClients()
                .awaitMemory(
                        responseMemory,
                        limitPackBytes(byteCount),
                        getHeadroomBytes(workload),
                        workload.getQueueTimeout());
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
        request.getUsage().expectBytes(expectedBytes);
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
        controller.getCpuLimiter().runTask(request.getUsage(), task);
    }

    MemoryPool.Reservation getResponseMemory() {
        return responseMemory;
    }

    /** Returns whether a queued request should leave the queue. */
    boolean isCancelled() {
        return !request.getConnection().isOpen() || rateCharge.isBlocked();
    }

    boolean hasRepository() {
        return hasRepository;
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
