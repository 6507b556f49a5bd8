package dev.packtable.frontend.admission;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.packtable.frontend.request.ActiveRequest;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.table.UnavailableException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.Semaphore;

/** The slots, queues and request memory of one front end. Thread-safe. */
public final class AdmissionController {
    /** A request that has been blocked on its client for this long gives its slot to a queued request. */
    private static final Duration SLOW_CLIENT_STALL = Duration.ofMillis(200);
    /** If every slow-client slot is taken too, it is disconnected after this long. */
    private static final Duration EVICTION_STALL = Duration.ofSeconds(5);

    /** A queue that lasts longer than a leader election and its backlog is overload, and waiting in it gains nothing. */
    private static final Duration MAX_BURST = Duration.ofSeconds(10);

    /** An upload goes to the scratch disk, and holds far less heap than a response with its prefetched chunks. */
    private static final int UPLOADS_PER_SLOW_CLIENT_SLOT = 32;

    private static final Duration OVERLOAD_QUEUE_TIMEOUT = Duration.ofMillis(250);
    private static final int MAX_REMEMBERED_POOL_COUNT = 4096;
    private static final String MEMORY_RESOURCE = "memory";

    /** The pool in which each repository was last found. A request is admitted before it reads its repository. */
    private final Cache<String, Long> poolIds = Caffeine.newBuilder()
            .maximumSize(MAX_REMEMBERED_POOL_COUNT)
            .executor(Runnable::run)
            .build();

    private final Map<Workload, FairQueue<AdmissionPermit>> queues = new EnumMap<>(Workload.class);
    private final MeterRegistry registry;
    private final Counter evictions;
    private final int requestMemoryBytes;
    private final Semaphore requestMemory;
    private final Semaphore slowClientSlots;
    private final Semaphore slowUploadSlots;

    public AdmissionController(AdmissionLimits limits, MeterRegistry registry) {
        this.registry = registry;
        evictions = registry.counter("packtable.admission.evictions");
        requestMemoryBytes = limits.requestMemoryBytes();
        requestMemory = new Semaphore(requestMemoryBytes);
        slowClientSlots = new Semaphore(limits.slowClientSlots());
        slowUploadSlots = new Semaphore(UPLOADS_PER_SLOW_CLIENT_SLOT * limits.slowClientSlots());
        registerRefusalCounter(MEMORY_RESOURCE);
        for (Workload workload : Workload.values()) {
            registerRefusalCounter(workload.getLabel());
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
        for (FairQueue<AdmissionPermit> queue : queues.values()) {
            if (queue.getQueuedCount() > 0) {
                queue.listQueued().stream()
                        .filter(claim ->
                                !claim.getOwner().getRequest().getConnection().isOpen())
                        .forEach(queue::release);
                reclaimFromSlowClients(queue);
            }
        }
    }

    /** Shortens the queues of small requests and pushes under overload. Call it a few times a second. */
    public void shedLoad() {
        getQueue(Workload.SMALL).shedStandingQueues(MAX_BURST, OVERLOAD_QUEUE_TIMEOUT);
        getQueue(Workload.PUSH).shedStandingQueues(MAX_BURST, OVERLOAD_QUEUE_TIMEOUT);
    }

    private void reclaimFromSlowClients(FairQueue<AdmissionPermit> queue) {
        boolean isUpload = queue.equals(getQueue(Workload.PUSH));
        Semaphore spareSlots = isUpload ? slowUploadSlots : slowClientSlots;
        int evictedCount = 0;
        for (FairQueue.Claim<AdmissionPermit> claim : queue.listRunning()) {
            ActiveRequest request = claim.getOwner().getRequest();
            Duration stall = request.getStallDuration();
            // A steady but slow upload blocks often, and never for long.
            Duration countedStall = isUpload && !stall.isZero() ? request.getTotalStallDuration() : stall;
            if (queue.getQueuedCount() <= evictedCount || countedStall.compareTo(SLOW_CLIENT_STALL) < 0) {
                continue;
            }
            if (spareSlots.tryAcquire()) {
                claim.getOwner().replaceSlot(claim, spareSlots::release);
            } else if (stall.compareTo(EVICTION_STALL) >= 0) {
                request.getConnection().disconnect();
                evictions.increment();
                evictedCount++;
            }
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

    void reserveMemory(int reservedBytes, int additionalBytes) {
        if (additionalBytes > requestMemoryBytes - reservedBytes) {
            throw new ProblemException(
                    Problem.CONTENT_TOO_LARGE,
                    "the request exceeds this front end's limit of " + requestMemoryBytes + " bytes of request memory");
        }
        if (!requestMemory.tryAcquire(additionalBytes)) {
            throw createRefusal(MEMORY_RESOURCE, "request memory is exhausted");
        }
    }

    void releaseMemory(int byteCount) {
        requestMemory.release(byteCount);
    }

    UnavailableException createRefusal(String resource, String reason) {
        registerRefusalCounter(resource).increment();
        return new UnavailableException("the server is overloaded (" + reason + ")");
    }

    /** Idempotent. A counter that is exported from the start lets a rate query see its first increment. */
    private Counter registerRefusalCounter(String resource) {
        return registry.counter("packtable.admission.refusals", "resource", resource);
    }
}
