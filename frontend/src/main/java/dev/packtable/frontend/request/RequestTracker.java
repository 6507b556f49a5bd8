package dev.packtable.frontend.request;

import dev.packtable.store.MemoryPool;
import dev.packtable.store.RequestContext;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;
import org.slf4j.event.Level;

/** Counts, times and logs the requests of all transports. Thread-safe. */
public final class RequestTracker {
    public static final String TIMER_NAME = "packtable.requests";

    private static final String REQUEST_ID_KEY = "request_id";

    private static final Logger LOG = LoggerFactory.getLogger(RequestTracker.class);
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cntrl}");
    private static final Duration[] LATENCY_BUCKETS = IntStream.of(
                    1, 2, 5, 10, 20, 50, 100, 200, 500, 1_000, 2_000, 5_000, 20_000, 60_000, 600_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private record TimerKey(String kind, int status) {}

    /** The admission slots of their requests bound the number of these threads. */
    private static final Executor PLATFORM_THREADS = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("request-worker-", 0).factory());

    private final MemoryPool memory;
    private final long maxRequestBytes;
    private final MeterRegistry registry;
    private final Map<TimerKey, Timer> timers = new ConcurrentHashMap<>();
    private final AtomicInteger activeCount = new AtomicInteger();

    public RequestTracker(MeterRegistry registry, MemoryPool memory, long maxRequestBytes) {
        this.memory = memory;
        this.maxRequestBytes = maxRequestBytes;
        this.registry = registry;
        registry.gauge("packtable.requests.active", activeCount);
    }

    /** Runs {@code handler} in a {@link RequestContext}. {@code target} names the request in logs. */
    public void trackRequest(ActiveRequest request, String target, Runnable handler) {
        long startNanos = System.nanoTime();
        activeCount.incrementAndGet();
        try (var _ = MDC.putCloseable(REQUEST_ID_KEY, request.getId())) {
            new RequestContext(
                            memory,
                            maxRequestBytes,
                            task -> startPlatformThread(request, task),
                            () -> !request.getConnection().isOpen())
                    .runRequest(handler);
            long elapsedNanos = System.nanoTime() - startNanos;
            timers.computeIfAbsent(new TimerKey(request.getKind(), request.getStatus()), this::registerTimer)
                    .record(elapsedNanos, TimeUnit.NANOSECONDS);
            logRequest(request, target, elapsedNanos);
        } finally {
            activeCount.decrementAndGet();
        }
    }

    public int getActiveCount() {
        return activeCount.get();
    }

    private static void startPlatformThread(ActiveRequest request, Runnable task) {
        PLATFORM_THREADS.execute(() -> {
            try (var _ = MDC.putCloseable(REQUEST_ID_KEY, request.getId())) {
                task.run();
            }
        });
    }

    private Timer registerTimer(TimerKey key) {
        return Timer.builder(TIMER_NAME)
                .tags("kind", key.kind(), "status", Integer.toString(key.status()))
                .serviceLevelObjectives(LATENCY_BUCKETS)
                .register(registry);
    }

    private static void logRequest(ActiveRequest request, String target, long elapsedNanos) {
        int status = request.getStatus();
        Level level = status < Problem.BAD_REQUEST || status == Problem.UNAUTHORIZED ? Level.DEBUG : Level.INFO;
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
