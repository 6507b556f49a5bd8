package dev.packtable.bench.load;

import dev.packtable.bench.workload.HostedRepository;
import dev.packtable.bench.workload.Request;
import dev.packtable.bench.workload.RequestKind;
import dev.packtable.testkit.process.Parallel;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Load from a fixed number of clients, each of which sends its next request when the last one has ended. */
public final class ClosedLoop {
    private ClosedLoop() {}

    /** Sends one request to each of {@code repositories}. */
    public static Measurement sendToEach(
            Target target, RequestKind kind, List<HostedRepository> repositories, int clientCount) throws IOException {
        return Measurement.measureLoad(
                        target.server(),
                        measurement -> Parallel.forEachIndex(
                                clientCount,
                                repositories.size(),
                                index -> sendRequest(measurement, target, kind, repositories.get(index))))
                .requireNoFailure();
    }

    /** Sends requests of kinds drawn from {@code kinds} until {@code duration} has passed. */
    public static Measurement sendForDuration(
            Target target,
            List<RequestKind> kinds,
            Function<RandomGenerator, HostedRepository> repositories,
            int clientCount,
            Duration duration)
            throws IOException {
        return Measurement.measureLoad(target.server(), measurement -> {
            long deadlineNanos = System.nanoTime() + duration.toNanos();
            Parallel.forEachIndex(clientCount, clientCount, _ -> {
                RandomGenerator random = ThreadLocalRandom.current();
                while (deadlineNanos - System.nanoTime() > 0) {
                    sendRequest(measurement, target, pickUniformly(kinds).apply(random), repositories.apply(random));
                }
            });
        });
    }

    public static <T> Function<RandomGenerator, T> pickUniformly(List<T> elements) {
        return random -> elements.get(random.nextInt(elements.size()));
    }

    private static void sendRequest(
            Measurement measurement, Target target, RequestKind kind, HostedRepository repository) throws IOException {
        Request request = target.prepareRequest(kind, repository);
        measurement.executeRequest(kind, System.nanoTime(), request);
    }
}
