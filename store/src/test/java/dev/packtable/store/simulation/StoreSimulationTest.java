package dev.packtable.store.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/** Runs the store under seeded schedules and faults. docs/simulation.md describes the system properties. */
class StoreSimulationTest {
    private static final int DEFAULT_SEED_COUNT = 1000;
    private static final int MIN_SEED_COUNT_FOR_COVERAGE = 500;
    private static final int MAX_FAILURE_COUNT = Integer.getInteger("simulation.maxFailures", 5);

    private final LogCapture logCapture = LogCapture.install();

    @TempDir
    Path directory;

    @AfterEach
    void restoreLog() {
        logCapture.close();
    }

    @Test
    void invariantsHoldForEachSeed() {
        String[] bounds = System.getProperty("simulation.seeds", "1.." + DEFAULT_SEED_COUNT)
                .split("\\.\\.", 2);
        long firstSeed = Long.parseLong(bounds[0]);
        long lastSeed = Long.parseLong(bounds[bounds.length - 1]);
        AtomicLong nextSeed = new AtomicLong(firstSeed);
        Map<Long, Throwable> failures = new ConcurrentSkipListMap<>();
        Coverage totalCoverage = new Coverage();
        IntStream.range(0, Runtime.getRuntime().availableProcessors())
                .parallel()
                .forEach(_ -> {
                    Coverage coverage = new Coverage();
                    for (long seed = nextSeed.getAndIncrement();
                            seed <= lastSeed && failures.size() < MAX_FAILURE_COUNT;
                            seed = nextSeed.getAndIncrement()) {
                        Optional<Throwable> failure =
                                runSeed(seed, firstSeed == lastSeed ? System.out::println : null, coverage);
                        if (failure.isPresent()) {
                            System.out.println("seed " + seed + " failed: " + failure.get());
                            failures.put(seed, failure.get());
                        }
                    }
                    totalCoverage.addAll(coverage);
                });
        if (!failures.isEmpty()) {
            throw new AssertionError(
                    "the seeds " + failures.keySet() + " failed; replay one with -Dsimulation.seeds=SEED",
                    failures.values().iterator().next());
        }
        System.out.println(totalCoverage.formatReport());
        if (lastSeed - firstSeed + 1 >= MIN_SEED_COUNT_FOR_COVERAGE) {
            assertThat(totalCoverage.listMissing())
                    .as("paths that no seed reached")
                    .isEmpty();
        }
    }

    @Test
    void seedReplaysExactly() {
        Set<List<String>> distinctTraces = new HashSet<>();
        for (long seed = 1; seed <= 10; seed++) {
            List<String> trace = recordTrace(seed);
            assertIterableEquals(trace, recordTrace(seed), "traces of seed " + seed);
            assertThat(distinctTraces.add(trace)).isTrue();
        }
    }

    @Test
    void loggedErrorFailsTheRun() throws InterruptedException {
        RuntimeException cause = new IllegalStateException("internal error");
        Optional<Throwable> failure = new Scheduler(null)
                .runToCompletion(() -> LoggerFactory.getLogger(getClass()).error("task failed", cause));
        assertThat(failure.orElseThrow()).hasMessageContaining("task failed").hasSuppressedException(cause);
    }

    private List<String> recordTrace(long seed) {
        List<String> lines = new ArrayList<>();
        var _ = runSeed(seed, lines::add, new Coverage());
        return lines;
    }

    private Optional<Throwable> runSeed(long seed, @Nullable Consumer<String> trace, Coverage coverage) {
        try {
            return new Simulation(seed, directory, trace, coverage).findFailure();
        } catch (InterruptedException e) {
            throw new IllegalStateException("interrupted in seed " + seed, e);
        }
    }
}
