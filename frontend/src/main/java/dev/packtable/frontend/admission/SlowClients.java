package dev.packtable.frontend.admission;

import dev.packtable.frontend.request.ActiveRequest;
import dev.packtable.store.MemoryPool;
import dev.packtable.store.MemoryUse;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Takes slots and memory back from requests that wait for their clients, while others are queued. Thread-safe. */
final class SlowClients {
    /** A request that has been blocked on its client for this long gives its slot to a queued request. */
    private static final Duration SLOW_CLIENT_STALL = Duration.ofMillis(200);
    /** If every slow-client slot is taken too, it is disconnected after this long. */
    private static final Duration EVICTION_STALL = Duration.ofSeconds(5);

    /** An upload goes to the scratch disk, and holds far less heap than a response with its prefetched chunks. */
    private static final int UPLOADS_PER_SLOW_CLIENT_SLOT = 2;

    /** A pack that cannot be set aside is also disconnected if its client would need longer than this for the rest. */
    private static final Duration MAX_REMAINING_TIME = Duration.ofMinutes(5);

    /** The socket buffers and the stack of a request that is set aside. */
    private static final int MIN_SET_ASIDE_BYTES = 512 << 10;

    private final Counter evictions;
    private final MemoryPool memory;
    private final AtomicLong setAsideBytes = new AtomicLong();
    private final AtomicLong setAsideQueryBytes = new AtomicLong();
    private final AtomicInteger memoryWaiterCount = new AtomicInteger();
    private final Semaphore slowClientSlots;
    private final Semaphore slowUploadSlots;

    SlowClients(int slotCount, MemoryPool memory, MeterRegistry registry) {
        this.memory = memory;
        evictions = registry.counter("packtable.admission.evictions");
        slowClientSlots = new Semaphore(slotCount);
        slowUploadSlots = new Semaphore(UPLOADS_PER_SLOW_CLIENT_SLOT * slotCount);
    }

    /** Slow clients give way to a request that waits here, as they do to a queued one. */
    void awaitMemory(MemoryPool.Reservation reservation, long byteCount, long headroomBytes, Duration timeout) {
        memoryWaiterCount.incrementAndGet();
        try {
            reservation.awaitSize(byteCount, headroomBytes, timeout);
        } finally {
            memoryWaiterCount.decrementAndGet();
        }
    }

    void reclaimSlots(Workload workload, FairQueue<AdmissionPermit> queue) {
        int evictedCount = 0;
        for (FairQueue.Claim<AdmissionPermit> claim : queue.listRunning()) {
            AdmissionPermit permit = claim.getOwner();
            ActiveRequest request = permit.getRequest();
            int waiterCount = queue.getQueuedCount()
                    + (permit.getResponseMemory().getSizeBytes() > 0 ? memoryWaiterCount.get() : 0);
            Duration stall = request.getStallDuration();
            // A steady but slow client blocks often, and never for long.
            Duration totalStall = request.getTotalStallDuration();
            if (waiterCount <= evictedCount
                    || stall.isZero()
                    || totalStall.compareTo(SLOW_CLIENT_STALL) < 0
                    || trySetAside(workload, claim)) {
                continue;
            }
            if (stall.compareTo(EVICTION_STALL) >= 0
                    || (totalStall.compareTo(EVICTION_STALL) >= 0
                            && permit.estimateRemainingStall().compareTo(MAX_REMAINING_TIME) > 0)) {
                request.getConnection().disconnect();
                evictions.increment();
                evictedCount++;
            }
        }
    }

    /** Requests that are set aside get five eighths of the responses' memory, and a quarter of the queries'. */
    private boolean trySetAside(Workload workload, FairQueue.Claim<AdmissionPermit> claim) {
        boolean isUpload = workload == Workload.PUSH;
        Semaphore spareSlots = isUpload ? slowUploadSlots : slowClientSlots;
        MemoryPool.Reservation responseMemory = claim.getOwner().getResponseMemory();
        long byteCount = isUpload ? 0 : Math.max(MIN_SET_ASIDE_BYTES, responseMemory.getSizeBytes());
        long queryBytes = claim.getOwner().getQueryBytes();
        if (setAsideQueryBytes.get() + queryBytes > memory.getLayout().getLimitBytes(MemoryUse.QUERIES) / 4
                || setAsideBytes.get() + byteCount > responseMemory.getLimitBytes() / 8 * 5
                || !spareSlots.tryAcquire()) {
            return false;
        }
        setAsideBytes.addAndGet(byteCount);
        setAsideQueryBytes.addAndGet(queryBytes);
        claim.getOwner().replaceSlot(claim, () -> {
            setAsideBytes.addAndGet(-byteCount);
            setAsideQueryBytes.addAndGet(-queryBytes);
            spareSlots.release();
        });
        return true;
    }
}
