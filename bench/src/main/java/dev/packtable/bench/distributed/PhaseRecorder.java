package dev.packtable.bench.distributed;

import dev.packtable.bench.load.RequestStatistics;
import dev.packtable.bench.load.RequestThreads;
import dev.packtable.bench.result.PhaseResult;
import dev.packtable.bench.result.PhaseResult.Trace;
import dev.packtable.bench.workload.Request;
import dev.packtable.bench.workload.RequestKind;
import dev.packtable.testkit.process.Timing;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.DoubleAccumulator;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Sends the requests of one phase to random front ends, and records them. Thread-safe. */
final class PhaseRecorder {
    private static final int MAX_TRACES_PER_KIND = 500;
    private static final int MAX_FAILURE_MESSAGES = 20;
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(10);

    /** Keeps a writer whose front end is down from retrying in a tight loop. */
    private static final Duration CLOSED_LOOP_RETRY_DELAY = Duration.ofMillis(50);

    private final List<RequestRoute.Frontend> frontends;
    private final long originNanos;
    private final long endNanos;
    private final Semaphore inFlightPermits;
    private final Consumer<RuntimeException> wrongAnswers;
    private final Map<RequestKind, KindRecorder> kinds = new ConcurrentHashMap<>();
    private final Map<String, DoubleAccumulator> lastAnswerSecondsByFrontend = new ConcurrentHashMap<>();
    private final Map<String, Long> failureCountsByMessage = new ConcurrentHashMap<>();
    private final Histogram schedulingDelayMicros = new ConcurrentHistogram(2);
    private final LongAdder answeredInPhaseCount = new LongAdder();
    private final LongAdder droppedCount = new LongAdder();

    private static final class KindRecorder {
        final RequestStatistics statistics = new RequestStatistics();
        final LongAdder failureCount = new LongAdder();
        final List<DoubleAdder> stepMillisSums = Stream.generate(DoubleAdder::new)
                .limit(PhaseResult.Step.values().length)
                .toList();
        final Queue<Trace> slowest = new PriorityQueue<>(Comparator.comparingDouble(Trace::millis));
        volatile double minTracedMillis;

        synchronized void addTrace(Trace trace) {
            slowest.add(trace);
            if (slowest.size() > MAX_TRACES_PER_KIND) {
                minTracedMillis = slowest.remove().millis();
            }
        }
    }

    PhaseRecorder(
            List<RequestRoute.Frontend> frontends,
            long originNanos,
            long endNanos,
            Semaphore inFlightPermits,
            Consumer<RuntimeException> wrongAnswers) {
        this.frontends = frontends;
        this.originNanos = originNanos;
        this.endNanos = endNanos;
        this.inFlightPermits = inFlightPermits;
        this.wrongAnswers = wrongAnswers;
    }

    /** Sends {@code requests}, which are in order of dispatch. A slow answer delays no arrival. */
    void runOpenLoop(List<ScheduledRequest> requests) {
        try (RequestThreads threads = new RequestThreads()) {
            for (ScheduledRequest request : requests) {
                long startNanos = originNanos + request.offsetNanos();
                long dispatchNanos = originNanos + request.getDispatchOffsetNanos();
                Timing.sleepUntil(dispatchNanos);
                if (!inFlightPermits.tryAcquire()) {
                    droppedCount.increment();
                    continue;
                }
                threads.startRequest(request.kind(), () -> {
                    recordSchedulingDelay(dispatchNanos);
                    sendRequest(request.kind(), request.preparer(), startNanos, true);
                    inFlightPermits.release();
                });
            }
        }
    }

    /** Each of {@code clients} sends its next request when its last one has ended, until the phase ends. */
    void runClosedLoop(RequestKind kind, List<ScheduledRequest.Preparer> clients) {
        Timing.sleepUntil(originNanos);
        try (RequestThreads threads = new RequestThreads()) {
            for (ScheduledRequest.Preparer client : clients) {
                threads.startRequest(kind, () -> {
                    while (endNanos - System.nanoTime() > 0) {
                        if (!sendRequest(kind, client, System.nanoTime(), false)) {
                            Timing.sleep(CLOSED_LOOP_RETRY_DELAY);
                        }
                    }
                });
            }
            threads.startRequest(kind, () -> {
                for (long nanos = System.nanoTime(); endNanos - nanos > 0; nanos = System.nanoTime()) {
                    Timing.sleep(PROBE_INTERVAL);
                    recordSchedulingDelay(nanos + PROBE_INTERVAL.toNanos());
                }
            });
        }
    }

    /** Must be called after the last request has ended. */
    PhaseResult createResult() {
        Map<RequestKind, PhaseResult.Kind> results = new EnumMap<>(RequestKind.class);
        kinds.forEach((kind, recorder) -> results.put(
                kind,
                new PhaseResult.Kind(
                        recorder.statistics.encodeStatistics(),
                        recorder.failureCount.sum(),
                        recorder.stepMillisSums.stream().map(DoubleAdder::sum).toList(),
                        List.copyOf(recorder.slowest))));
        return new PhaseResult(
                results,
                answeredInPhaseCount.sum(),
                droppedCount.sum(),
                schedulingDelayMicros.getValueAtPercentile(99) / 1e3,
                lastAnswerSecondsByFrontend.entrySet().stream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey, entry -> entry.getValue().get())),
                failureCountsByMessage);
    }

    private void recordSchedulingDelay(long dueNanos) {
        schedulingDelayMicros.recordValue((System.nanoTime() - dueNanos) / 1000);
    }

    /** Latency runs from {@code startNanos} if {@code isScheduled}, and otherwise from the end of the preparation. */
    private boolean sendRequest(
            RequestKind kind, ScheduledRequest.Preparer preparer, long startNanos, boolean isScheduled) {
        RequestRoute route =
                new RequestRoute(frontends.get(ThreadLocalRandom.current().nextInt(frontends.size())), kind);
        try {
            Request request = preparer.prepareRequest(route);
            if (request == null) {
                return true;
            }
            Timing.sleepUntil(startNanos);
            long arrivalNanos = isScheduled ? startNanos : System.nanoTime();
            Request.Transfer transfer = request.execute();
            recordSuccess(route, arrivalNanos, transfer);
            return true;
        } catch (IOException e) {
            recordFailure(route, e);
        } catch (RuntimeException e) {
            recordFailure(route, e);
            wrongAnswers.accept(e);
        }
        return false;
    }

    private void recordSuccess(RequestRoute route, long startNanos, Request.Transfer transfer) {
        long nowNanos = System.nanoTime();
        KindRecorder recorder = getRecorder(route);
        recorder.statistics.recordSuccess(startNanos, nowNanos, transfer);
        double[] stepMillis = route.getStepMillis(startNanos, nowNanos, transfer);
        for (int i = 0; i < stepMillis.length; i++) {
            recorder.stepMillisSums.get(i).add(stepMillis[i]);
        }
        // A clone's limit is on its first byte.
        double millis = ((route.getKind().isClone() ? transfer.firstByteNanos() : nowNanos) - startNanos) / 1e6;
        if (millis > recorder.minTracedMillis) {
            recorder.addTrace(new Trace(
                    millis,
                    route.getName(),
                    route.getRepository(),
                    (int) Duration.ofNanos(startNanos - originNanos).toSeconds(),
                    transfer.packBytes(),
                    Arrays.stream(stepMillis).boxed().toList()));
        }
        if (endNanos - nowNanos >= 0) {
            answeredInPhaseCount.increment();
        }
        lastAnswerSecondsByFrontend
                .computeIfAbsent(route.getName(), _ -> new DoubleAccumulator(Math::max, 0))
                .accumulate((nowNanos - originNanos) / 1e9);
    }

    private void recordFailure(RequestRoute route, Exception cause) {
        getRecorder(route).failureCount.increment();
        // Without its IDs and long numbers, one cause is one message.
        String message = route.getKind().getLabel() + ": "
                + cause.toString()
                        .replaceAll("[0-9a-f]{16,}|(?<!HTTP )\\b\\d+", "N")
                        .replaceAll("\\s+", " ");
        boolean isListed =
                failureCountsByMessage.size() < MAX_FAILURE_MESSAGES || failureCountsByMessage.containsKey(message);
        failureCountsByMessage.merge(isListed ? message : "other causes", 1L, Long::sum);
    }

    private KindRecorder getRecorder(RequestRoute route) {
        return kinds.computeIfAbsent(route.getKind(), _ -> new KindRecorder());
    }
}
