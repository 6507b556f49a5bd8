package dev.packtable.frontend.admission;

import static java.util.Objects.requireNonNull;

import dev.packtable.frontend.request.ActiveRequest;
import dev.packtable.frontend.request.RequestScheduler;
import dev.packtable.table.UnavailableException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * Refuses work while the front end is overloaded. Thread-safe. See journal/load-shedding.md.
 *
 * <p>One git command is several requests, so a refusal wastes least at the first. Later requests, and connections before
 * their TLS handshake, are refused only if that does not suffice.
 */
public final class LoadShedder {
    /** The workloads whose requests are short, so that a long wait means overload. */
    private static final List<Workload> SHORT_WORKLOADS = List.of(Workload.SMALL, Workload.PUSH);

    /** A queue that lasts longer than a leader election and its backlog is overload, and waiting in it gains nothing. */
    private static final Duration MAX_BURST = Duration.ofSeconds(10);

    /** Clients in a closed loop keep a queue too, and would only retry. So without overload, a lasting queue may be this long. */
    private static final Duration LASTING_QUEUE_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration OVERLOAD_QUEUE_TIMEOUT = Duration.ofMillis(250);
    private static final long MAX_ACCEPT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(350);

    /** git reports a closed connection without a reason. Fewer can all get their handshakes, and then a 503. */
    static final int MIN_SHED_CONNECTION_COUNT = 64;

    /** A command with no share of the CPU time is refused at this multiple of the target delay. */
    private static final int MAX_DELAY_MULTIPLE = 5;

    /** A JVM that is still loading and compiling its code soon catches up by itself, so its first arrivals only queue. */
    static final int COLD_ARRIVAL_COUNT = 4_000;

    /** If refusing alone takes all CPU time, the delay never falls. Some commands must still be served then. */
    private static final int LATE_COMMANDS_PER_ADMISSION = 16;

    private final AtomicLong lateCommandCount = new AtomicLong();
    private final LongAdder arrivalCount = new LongAdder();
    private final OverloadDetector detector = new OverloadDetector();
    private final Map<Workload, FairQueue<AdmissionPermit>> queues;
    private final Counter commandRefusals;
    private final Counter connectionRefusals;

    LoadShedder(Map<Workload, FairQueue<AdmissionPermit>> queues, MeterRegistry registry) {
        this.queues = queues;
        commandRefusals = registry.counter(AdmissionController.REFUSAL_METRIC, "resource", "overload");
        connectionRefusals = registry.counter(AdmissionController.REFUSAL_METRIC, "resource", "connection");
        registry.gauge("packtable.admission.overloaded", detector, current -> current.isOverloaded() ? 1 : 0);
    }

    public boolean isOverloaded() {
        return detector.isOverloaded();
    }

    /** Returns whether to serve a new connection that has waited {@code delayNanos}, with {@code queuedCount} others of its address behind it. */
    public boolean admitConnection(long delayNanos, int queuedCount) {
        arrivalCount.increment();
        detector.recordDelay(delayNanos);
        boolean isAdmitted = delayNanos < MAX_ACCEPT_DELAY_NANOS
                || queuedCount < MIN_SHED_CONNECTION_COUNT
                || !detector.isOverloaded();
        if (!isAdmitted) {
            connectionRefusals.increment();
        }
        return isAdmitted;
    }

    /** Throws if a command that starts with {@code request}, and needs a slot of {@code workload}, would wait too long. */
    void checkNewCommand(ActiveRequest request, ShareKey key, Workload workload) {
        long delayNanos = request.getStartDelayNanos();
        arrivalCount.increment();
        detector.recordDelay(delayNanos);
        if (!detector.isOverloaded() || request.getUsage().isSubjectCrowdedOut()) {
            return;
        }
        double share = request.getUsage().getCpuShare();
        // The run queue delays a request in proportion to its share, since that sets its priority.
        delayNanos += (long) (share * RequestScheduler.getQueueDelayNanos());
        if (SHORT_WORKLOADS.contains(workload)) {
            delayNanos += getQueue(workload).getQueueDelayNanos(key);
        }
        if (delayNanos > OverloadDetector.TARGET_DELAY_NANOS * (1 + (MAX_DELAY_MULTIPLE - 1) * (1 - share))) {
            detector.recordDelay(delayNanos);
            if (lateCommandCount.incrementAndGet() % LATE_COMMANDS_PER_ADMISSION == 0
                    && !request.getUsage().isSubjectDominant()) {
                return;
            }
            request.getUsage().chargeRefusal();
            commandRefusals.increment();
            throw new UnavailableException(
                    "the server is overloaded (requests are queued for " + delayNanos / 1_000_000 + " ms)");
        }
    }

    void recordSlotWait(Workload workload, long waitNanos) {
        if (SHORT_WORKLOADS.contains(workload)) {
            detector.recordDelay(waitNanos);
        }
    }

    /** Updates the overload state. */
    void endInterval(int backlog) {
        detector.recordDelay(RequestScheduler.getQueueDelayNanos());
        if (arrivalCount.sum() >= COLD_ARRIVAL_COUNT) {
            detector.endInterval(backlog);
        }
    }

    /** Shortens the queues of the requests that a client repeats. */
    void shedQueuedRequests() {
        for (Workload workload : SHORT_WORKLOADS) {
            if (detector.isOverloaded()) {
                getQueue(workload).shedStandingQueues(Duration.ZERO, OVERLOAD_QUEUE_TIMEOUT);
            } else {
                getQueue(workload).shedStandingQueues(MAX_BURST, LASTING_QUEUE_TIMEOUT);
            }
        }
        getQueue(Workload.BROWSE).shedStandingQueues(MAX_BURST, OVERLOAD_QUEUE_TIMEOUT);
    }

    private FairQueue<AdmissionPermit> getQueue(Workload workload) {
        return requireNonNull(queues.get(workload));
    }
}
