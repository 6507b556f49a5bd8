package dev.packtable.frontend.admission;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.packtable.frontend.request.ActiveRequest;
import dev.packtable.frontend.request.CpuLimiter;
import dev.packtable.store.MemoryPool;
import dev.packtable.store.MemoryUse;
import dev.packtable.table.UnavailableException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** The slots, queues and request memory of one front end. Thread-safe. */
public final class AdmissionController {
    /** A request that has been blocked on its client for this long gives its slot to a queued request. */
    private static final Duration SLOW_CLIENT_STALL = Duration.ofMillis(200);
    /** If every slow-client slot is taken too, it is disconnected after this long. */
    private static final Duration EVICTION_STALL = Duration.ofSeconds(5);

    /** A queue that lasts longer than a leader election and its backlog is overload, and waiting in it gains nothing. */
    private static final Duration MAX_BURST = Duration.ofSeconds(10);

    /** An upload goes to the scratch disk, and holds far less heap than a response with its prefetched chunks. */
    private static final int UPLOADS_PER_SLOW_CLIENT_SLOT = 2;

    /** A pack that cannot be set aside is also disconnected if its client would need longer than this for the rest. */
    private static final Duration MAX_REMAINING_TIME = Duration.ofMinutes(5);

    /** The socket buffers and the stack of a request that is set aside. */
    private static final int MIN_SET_ASIDE_BYTES = 512 << 10;

    private static final Duration OVERLOAD_QUEUE_TIMEOUT = Duration.ofMillis(250);
    private static final int MAX_REMEMBERED_POOL_COUNT = 4096;
    private static final String REFUSAL_METRIC = "packtable.admission.refusals";

    /** The pool in which each repository was last found. A request is admitted before it reads its repository. */
    private final Cache<String, Long> poolIds = Caffeine.newBuilder()
            .maximumSize(MAX_REMEMBERED_POOL_COUNT)
            .executor(Runnable::run)
            .build();

    private final Map<Workload, FairQueue<AdmissionPermit>> queues = new EnumMap<>(Workload.class);
    private final Map<Workload, LongAdder> refusalCounts = new EnumMap<>(Workload.class);
    private final CpuLimiter cpuLimiter = new CpuLimiter(Runtime.getRuntime().availableProcessors());
    private final Counter evictions;
    private final MemoryPool memory;
    private final AtomicLong setAsideBytes = new AtomicLong();
    private final AtomicLong setAsideQueryBytes = new AtomicLong();
    private final AtomicInteger memoryWaiterCount = new AtomicInteger();

    private final Semaphore slowClientSlots;
    private final Semaphore slowUploadSlots;

    public AdmissionController(AdmissionLimits limits, MemoryPool memory, MeterRegistry registry) {
        this.memory = memory;
        evictions = registry.counter("packtable.admission.evictions");
        registry.gauge("packtable.admission.cpu.permits", cpuLimiter, CpuLimiter::getLimit);
        registry.gauge("packtable.admission.cpu.waiting", cpuLimiter, CpuLimiter::getWaitingCount);
        slowClientSlots = new Semaphore(limits.slowClientSlots());
        slowUploadSlots = new Semaphore(UPLOADS_PER_SLOW_CLIENT_SLOT * limits.slowClientSlots());
        registry.more().counter(REFUSAL_METRIC, Tags.of("resource", "memory"), memory, MemoryPool::getRefusalCount);
        for (Workload workload : Workload.values()) {
            LongAdder refusalCount = new LongAdder();
            refusalCounts.put(workload, refusalCount);
            registry.more().counter(REFUSAL_METRIC, Tags.of("resource", workload.getLabel()), refusalCount);
            FairQueue<AdmissionPermit> queue = limits.createQueue(workload);
            queues.put(workload, queue);
            Tags tags = Tags.of("workload", workload.getLabel());
            registry.gauge("packtable.admission.running", tags, queue, FairQueue::getRunningCount);
            registry.gauge("packtable.admission.queued", tags, queue, FairQueue::getQueuedCount);
        }
    }

    /** Returns a permit that holds nothing yet. Requests with the same {@code fairnessKey} have one share together. */
    public AdmissionPermit createPermit(ActiveRequest request, String fairnessKey) {
        return new AdmissionPermit(this, request, fairnessKey);
    }

    /** Takes capacity back from slow and disconnected clients where requests are queued. Call it a few times a second. */
    public void reclaimSlots() {
        queues.forEach((workload, queue) -> {
            queue.listQueued().stream()
                    .filter(claim ->
                            !claim.getOwner().getRequest().getConnection().isOpen())
                    .forEach(queue::release);
            reclaimFromSlowClients(workload, queue);
        });
    }

    /** Shortens the queues of the requests that a client repeats, under overload. Call it a few times a second. */
    public void shedLoad() {
        Duration maxBurst = cpuLimiter.isSaturated() ? OVERLOAD_QUEUE_TIMEOUT.multipliedBy(2) : MAX_BURST;
        getQueue(Workload.SMALL).shedStandingQueues(maxBurst, OVERLOAD_QUEUE_TIMEOUT);
        getQueue(Workload.PUSH).shedStandingQueues(maxBurst, OVERLOAD_QUEUE_TIMEOUT);
        getQueue(Workload.BROWSE).shedStandingQueues(MAX_BURST, OVERLOAD_QUEUE_TIMEOUT);
    }

    private void reclaimFromSlowClients(Workload workload, FairQueue<AdmissionPermit> queue) {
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

    public MemoryPool.Reservation createQueryReservation() {
        return memory.createReservation(MemoryUse.QUERIES);
    }

    MemoryPool.Reservation createResponseReservation() {
        return memory.createReservation(MemoryUse.RESPONSES);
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

    /** A repository whose pool is not known counts as a pool of its own. */
    FairQueue.Key resolveKey(String fairnessKey) {
        Long poolId = poolIds.getIfPresent(fairnessKey);
        return new FairQueue.Key(poolId == null ? fairnessKey.hashCode() : poolId.longValue(), fairnessKey);
    }

    void recordPool(String fairnessKey, long poolId) {
        poolIds.put(fairnessKey, poolId);
    }

    FairQueue<AdmissionPermit> getQueue(Workload workload) {
        return requireNonNull(queues.get(workload));
    }

    CpuLimiter getCpuLimiter() {
        return cpuLimiter;
    }

    UnavailableException createRefusal(Workload workload) {
        requireNonNull(refusalCounts.get(workload)).increment();
        return new UnavailableException("the server is overloaded (too many " + workload.getLabel() + " requests)");
    }
}
