package dev.packtable.bench.scenario;

import dev.packtable.bench.host.PacktableHost;
import dev.packtable.bench.load.ClosedLoop;
import dev.packtable.bench.load.Measurement;
import dev.packtable.bench.load.OpenLoop;
import dev.packtable.bench.load.RequestStatistics;
import dev.packtable.bench.load.Target;
import dev.packtable.bench.report.Goal;
import dev.packtable.bench.report.Report;
import dev.packtable.bench.testbed.Testbed;
import dev.packtable.bench.workload.HostedRepository;
import dev.packtable.bench.workload.RequestKind;
import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Timing;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Twelve full clones at once through cold front ends, while the polls and pushes of the hosting mix go on. */
record CloneStormScenario(Testbed testbed) {
    private static final String LABEL = "clone storm: ";
    private static final double DEFAULT_UNITS_PER_SECOND = 8.3;
    private static final List<RequestKind> SMALL_REQUESTS = RequestKind.listUnitRequests().stream()
            .filter(kind -> kind == RequestKind.POLL || kind == RequestKind.PUSH)
            .toList();

    void measureCloneStorm() throws IOException {
        List<Target> targets = testbed.loadWarmTargets();
        testbed.runAlternately(targets, target -> {
            if (target.server() instanceof PacktableHost packtable) {
                packtable.clearFrontendCaches();
            }
            CompletableFuture<Boolean> clonesEnded = new CompletableFuture<>();
            Parallel.runAll(() -> offerSmallRequests(target, clonesEnded::isDone), () -> {
                try {
                    cloneConcurrently(target);
                } finally {
                    clonesEnded.complete(true);
                }
            });
        });
    }

    private void cloneConcurrently(Target target) throws IOException {
        List<HostedRepository> members = target.population().getBigPool().members();
        List<HostedRepository> forks = IntStream.range(0, OpenLoop.CLONES_PER_BURST)
                .mapToObj(i -> members.get(i % members.size()))
                .toList();
        Measurement clones = ClosedLoop.sendToEach(target, RequestKind.CLONE, forks, forks.size());
        Report report = testbed.getReport();
        report.addValue(LABEL + "time to last byte, ms", target.getName(), clones.getSeconds() * 1e3);
        report.addValue(
                LABEL + "latest first byte, ms",
                target.getName(),
                clones.getStatistics(RequestKind.CLONE).getFirstByteMillis(100));
        if (target.server() instanceof PacktableHost packtable) {
            report.addValue(
                    LABEL + "largest front-end peak RSS, MiB", target.getName(), packtable.readPeakFrontendMebibytes());
        }
    }

    /** Offers Poisson arrivals until {@code isFinished} holds. */
    private void offerSmallRequests(Target target, BooleanSupplier isFinished) throws IOException {
        List<Double> rates = testbed.getSettings().rates;
        double meanGapNanos =
                1e9 / SMALL_REQUESTS.size() / (rates.isEmpty() ? DEFAULT_UNITS_PER_SECOND : rates.getLast());
        RandomGenerator random = new SplittableRandom();
        Measurement requests = Measurement.measureLoad(target.server(), measurement -> {
            try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
                for (long nextNanos = System.nanoTime();
                        !isFinished.getAsBoolean();
                        nextNanos += (long) (random.nextExponential() * meanGapNanos)) {
                    Timing.sleepUntil(nextNanos);
                    long arrivalNanos = nextNanos;
                    RequestKind kind = ClosedLoop.pickUniformly(SMALL_REQUESTS).apply(random);
                    executor.execute(() -> measurement.executeRequest(
                            kind,
                            arrivalNanos,
                            () -> target.prepareRequest(kind).execute()));
                }
            }
        });
        reportLatency(target, requests, RequestKind.POLL, Goal.atMost(100));
        reportLatency(target, requests, RequestKind.PUSH, Goal.atMost(500));
        testbed.getReport().addValue(LABEL + "failed polls and pushes", Goal.atMost(0), target.getName(), (double)
                requests.getFailureCount());
    }

    private void reportLatency(Target target, Measurement requests, RequestKind kind, Goal goal) throws IOException {
        RequestStatistics statistics = requests.getStatistics(kind);
        Report report = testbed.getReport();
        report.addValue(LABEL + kind.getLabel() + " p99, ms", goal, target.getName(), statistics.getLatencyMillis(99));
        report.addValue(LABEL + kind.getLabel() + " samples", target.getName(), (double) statistics.getCount());
    }
}
