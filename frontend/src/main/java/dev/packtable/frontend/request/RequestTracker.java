package dev.packtable.frontend.request;

import dev.packtable.store.MemoryPool;
import dev.packtable.store.RequestContext;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Counts, times and logs the requests of all transports. Thread-safe. */
public final class RequestTracker {
    public static final String TIMER_NAME = "packtable.requests";

    private static final Logger LOG = LoggerFactory.getLogger(RequestTracker.class);
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cntrl}");
    private static final Duration[] LATENCY_BUCKETS = IntStream.of(
                    1, 2, 5, 10, 20, 50, 100, 200, 500, 1_000, 2_000, 5_000, 20_000, 60_000, 600_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private record TimerKey(String kind, int status) {}

    private final MemoryPool memory;
    private final long maxRequestBytes;
    private final MeterRegistry registry;
    private final RequestUsage.Listener usageListener;
    private final boolean hasAccessLog;
    private final Map<TimerKey, Timer> timers = new ConcurrentHashMap<>();
    private final Set<ActiveRequest> activeRequests = ConcurrentHashMap.newKeySet();

    public RequestTracker(
            MeterRegistry registry,
            MemoryPool memory,
            long maxRequestBytes,
            RequestUsage.Listener usageListener,
            boolean hasAccessLog) {
        RequestScheduler.startCarriers();
        this.memory = memory;
        this.maxRequestBytes = maxRequestBytes;
        this.registry = registry;
        this.usageListener = usageListener;
        this.hasAccessLog = hasAccessLog;
        registry.gauge("packtable.requests.active", activeRequests, Set::size);
    }

    /** Runs {@code handler} in a {@link RequestContext}, on the request's main thread. {@code target} names the request in logs. */
    public void trackRequest(ActiveRequest request, String target, Runnable handler) {
        RequestContext context = new RequestContext(
                memory,
                maxRequestBytes,
                request.getExecutor(),
                () -> !request.getConnection().isOpen());
        request.setContext(context);
        activeRequests.add(request);
        try {
            request.runAsCurrent(() -> {
                context.runRequest(handler);
                recordEnd(request, target, context.getStorageRoundTripCount());
            });
        } finally {
            activeRequests.remove(request);
            request.getUsage().clearAccount();
        }
    }

    public int getActiveCount() {
        return activeRequests.size();
    }

    /** Charges the CPU time so far of long computations to their subjects and pools. */
    public void chargeLongTasks() {
        RequestExecutor.chargePlatformTasks();
    }

    /** Passes the usage so far of the requests in progress to the listener. */
    public void reportActiveUsage() {
        activeRequests.forEach(request -> request.getUsage().reportIncrement(usageListener, 0, 0));
    }

    private void recordEnd(ActiveRequest request, String target, int roundTripCount) {
        long elapsedNanos = System.nanoTime() - request.getArrivalNanos();
        int status = request.getStatus();
        timers.computeIfAbsent(new TimerKey(request.getKind(), status), this::registerTimer)
                .record(elapsedNanos, TimeUnit.NANOSECONDS);
        request.getExecutor().chargeMainThread();
        request.getUsage().reportIncrement(usageListener, 1, Problem.isRetryable(status) ? 1 : 0);
        if (status < Problem.BAD_REQUEST) {
            request.getUsage().recordSuccess();
        }
        if (hasAccessLog && !request.getUsage().isExempt()) {
            AccessLog.writeLine(request, elapsedNanos, roundTripCount);
        } else {
            logRequest(request, target, elapsedNanos);
        }
    }

    private Timer registerTimer(TimerKey key) {
        return Timer.builder(TIMER_NAME)
                .tags("kind", key.kind(), "status", Integer.toString(key.status()))
                .serviceLevelObjectives(LATENCY_BUCKETS)
                .register(registry);
    }

    private static void logRequest(ActiveRequest request, String target, long elapsedNanos) {
        int status = request.getStatus();
        Level level = status < Problem.BAD_REQUEST || status == Problem.UNAUTHORIZED || request.isReportedElsewhere()
                ? Level.DEBUG
                : Level.INFO;
        if (LOG.isEnabledForLevel(level)) {
            String text = CONTROL_CHARACTER
                    .matcher(target + " " + request.getDetail())
                    .replaceAll("?");
            LOG.atLevel(level)
                    .log(
                            "kind={} status={} duration_ms={} {}",
                            request.getKind(),
                            status,
                            elapsedNanos / 1_000_000,
                            text);
        }
    }
}
