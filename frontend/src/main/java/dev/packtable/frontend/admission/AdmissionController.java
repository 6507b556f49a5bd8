package dev.packtable.frontend.admission;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.packtable.frontend.request.ActiveRequest;
import dev.packtable.frontend.request.CoreYielder;
import dev.packtable.frontend.request.CpuLimiter;
import dev.packtable.frontend.request.CpuShares;
import dev.packtable.store.MemoryPool;
import dev.packtable.store.MemoryUse;
import dev.packtable.table.UnavailableException;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** The slots, queues and request memory of one front end. Thread-safe. */
public final class AdmissionController {
    /** How often {@link #runControlLoop} must run. */
    public static final Duration CONTROL_INTERVAL = Duration.ofMillis(100);

    static final String REFUSAL_METRIC = "packtable.admission.refusals";

    /** What a name referred to when a request last read it. It is only a hint, for requests that have read nothing yet. */
    record KnownRepository(String id, long poolId) {}

    private final Cache<String, KnownRepository> knownRepositories;
    private final Map<Workload, FairQueue<AdmissionPermit>> queues = new EnumMap<>(Workload.class);
    private final Map<Workload, StorageStalls> stalls = new EnumMap<>(Workload.class);
    private final Map<Workload, LongAdder> refusalCounts = new EnumMap<>(Workload.class);
    private final CpuLimiter cpuLimiter = new CpuLimiter(Runtime.getRuntime().availableProcessors());
    private final CpuShares cpuShares = new CpuShares();
    private final PushPacer pushPacer = new PushPacer(Runtime.getRuntime().availableProcessors(), System.nanoTime());
    private final MemoryPool memory;
    private final RateLimits rateLimits;
    private final SlowClients slowClients;
    private final LoadShedder shedder;
    private boolean isIdle;

    public AdmissionController(
            AdmissionLimits limits, MemoryPool memory, RateLimits rateLimits, MeterRegistry registry) {
        this.memory = memory;
        this.rateLimits = rateLimits;
        knownRepositories = Caffeine.newBuilder()
                .maximumSize(4L * limits.maxQueuedRequests())
                .executor(Runnable::run)
                .build();
        slowClients = new SlowClients(limits.slowClientSlots(), memory, registry);
        shedder = new LoadShedder(queues, registry);
        registry.gauge("packtable.admission.cpu.permits", cpuLimiter, CpuLimiter::getLimit);
        registry.gauge("packtable.admission.cpu.waiting", cpuLimiter, CpuLimiter::getWaitingCount);
        registry.more().counter(REFUSAL_METRIC, Tags.of("resource", "memory"), memory, MemoryPool::getRefusalCount);
        for (Workload workload : Workload.values()) {
            LongAdder refusalCount = new LongAdder();
            refusalCounts.put(workload, refusalCount);
            registry.more().counter(REFUSAL_METRIC, Tags.of("resource", workload.getLabel()), refusalCount);
            FairQueue<AdmissionPermit> queue = limits.createQueue(workload);
            queues.put(workload, queue);
            stalls.put(workload, new StorageStalls(queue, limits.getMaxSuspendedWeight(workload)));
            Tags tags = Tags.of("workload", workload.getLabel());
            registry.gauge("packtable.admission.running", tags, queue, FairQueue::getRunningCount);
            registry.gauge("packtable.admission.queued", tags, queue, FairQueue::getQueuedCount);
            registry.gauge("packtable.admission.suspended", tags, queue, FairQueue::getSuspendedCount);
        }
    }

    /**
     * Returns a permit that holds nothing yet.
     *
     * @param target the name of the request's repository, or else of its endpoint
     */
    public AdmissionPermit createPermit(ActiveRequest request, String subject, String target) {
        return new AdmissionPermit(this, request, subject, target);
    }

    public LoadShedder getShedder() {
        return shedder;
    }

    /**
     * Takes slots back from slow clients and stalled storage, and refuses the queued requests that should not wait on.
     *
     * @param backlog the number of open connections, or of requests in progress if that is higher
     */
    public void runControlLoop(int backlog) {
        cpuShares.decayCounters();
        CoreYielder.setContended(cpuShares.isContended());
        // Without clients, one more pass clears what the last ones left behind.
        boolean wasIdle = isIdle;
        isIdle = backlog == 0 && !shedder.isOverloaded();
        if (wasIdle && isIdle) {
            shedder.endInterval(backlog);
            return;
        }
        queues.forEach((workload, queue) -> {
            queue.listQueued().stream()
                    .filter(claim -> claim.getOwner().isCancelled())
                    .forEach(queue::release);
            getStalls(workload).suspendStalledClaims();
            slowClients.reclaimSlots(workload, queue);
        });
        shedder.endInterval(backlog);
        shedder.shedQueuedRequests();
    }

    public MemoryPool.Reservation createQueryReservation() {
        return memory.createReservation(MemoryUse.QUERIES);
    }

    MemoryPool.Reservation createResponseReservation() {
        return memory.createReservation(MemoryUse.RESPONSES);
    }

    @Nullable
    KnownRepository findKnownRepository(String name) {
        return knownRepositories.getIfPresent(name);
    }

    void recordKnownRepository(String name, KnownRepository repository) {
        knownRepositories.put(name, repository);
    }

    /** A wait behind stalled requests is no sign of overload, and ends with the leader election. */
    void recordSlotWait(Workload workload, long waitNanos) {
        if (!getStalls(workload).hasStalls()) {
            shedder.recordSlotWait(workload, waitNanos);
        }
    }

    FairQueue<AdmissionPermit> getQueue(Workload workload) {
        return requireNonNull(queues.get(workload));
    }

    CpuLimiter getCpuLimiter() {
        return cpuLimiter;
    }

    PushPacer getPushPacer() {
        return pushPacer;
    }

    CpuShares getCpuShares() {
        return cpuShares;
    }

    RateLimits getRateLimits() {
        return rateLimits;
    }

    SlowClients getSlowClients() {
        return slowClients;
    }

    UnavailableException createRefusal(Workload workload, ShareKey key) {
        requireNonNull(refusalCounts.get(workload)).increment();
        String storageCause = getStalls(workload).describeCause(key.poolId());
        return new UnavailableException(
                storageCause.isEmpty()
                        ? "the server is overloaded (too many " + workload.getLabel() + " requests)"
                        : storageCause);
    }

    private StorageStalls getStalls(Workload workload) {
        return requireNonNull(stalls.get(workload));
    }
}
