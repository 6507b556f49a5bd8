package dev.packtable.bench.load;

import dev.packtable.bench.host.GitServer;
import dev.packtable.bench.usage.ProcessUsage;
import dev.packtable.bench.workload.Request;
import dev.packtable.bench.workload.RequestKind;
import dev.packtable.testkit.client.WrongAnswerException;
import dev.packtable.testkit.process.Timing;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The requests of one timed run, and the CPU time that servers and clients used during it. */
public final class Measurement {
    private static final int MAX_ERROR_EXAMPLES = 5;

    public interface Load {
        void generateLoad(Measurement measurement) throws IOException;
    }

    private final Map<RequestKind, RequestStatistics> statistics = new ConcurrentHashMap<>();
    private final AtomicLong failureCount = new AtomicLong();
    private final Set<String> errorExamples = ConcurrentHashMap.newKeySet();
    private volatile @Nullable RuntimeException wrongAnswer;
    private double seconds;
    private Map<Long, Double> cpuSecondsByPid = Map.of();
    private double clientCpuSeconds;

    private Measurement() {}

    /** Runs {@code load}, and throws the first wrong answer, if any, after it has ended. */
    public static Measurement measureLoad(GitServer server, Load load) throws IOException {
        Measurement measurement = new Measurement();
        Map<Long, Double> serverStart = ProcessUsage.readCpuSeconds(server.getProcessIds());
        double clientStart = readClientCpuSeconds();
        measurement.seconds = Timing.measureSeconds(() -> load.generateLoad(measurement));
        measurement.clientCpuSeconds = readClientCpuSeconds() - clientStart;
        measurement.cpuSecondsByPid = ProcessUsage.readCpuSecondsSince(serverStart, server.getProcessIds());
        RuntimeException wrongAnswer = measurement.wrongAnswer;
        if (wrongAnswer != null) {
            throw (WrongAnswerException)
                    new WrongAnswerException(server.getName() + ": " + wrongAnswer.getMessage()).initCause(wrongAnswer);
        }
        return measurement;
    }

    /** Executes {@code request}, and records its latency from {@code startNanos}. Thread-safe. */
    public void executeRequest(RequestKind kind, long startNanos, Request request) {
        try {
            Request.Transfer transfer = request.execute();
            getStatistics(kind).recordSuccess(startNanos, System.nanoTime(), transfer);
        } catch (IOException | RuntimeException e) {
            recordFailure(kind, e);
        }
    }

    void recordFailure(RequestKind kind, Exception cause) {
        if (cause instanceof RuntimeException unexpected && wrongAnswer == null) {
            wrongAnswer = unexpected;
        }
        failureCount.incrementAndGet();
        if (errorExamples.size() < MAX_ERROR_EXAMPLES) {
            errorExamples.add(kind.getLabel() + ": " + cause);
        }
    }

    /** Returns this measurement, or throws if a request was refused or failed. */
    public Measurement requireNoFailure() throws IOException {
        if (getFailureCount() > 0) {
            throw new IOException(getFailureCount() + " requests failed, such as " + errorExamples);
        }
        return this;
    }

    public RequestStatistics getStatistics(RequestKind kind) {
        return statistics.computeIfAbsent(kind, _ -> new RequestStatistics());
    }

    public long getSuccessCount() {
        return statistics.values().stream()
                .mapToLong(RequestStatistics::getCount)
                .sum();
    }

    public long getFailureCount() {
        return failureCount.get();
    }

    public Set<String> getErrorExamples() {
        return Set.copyOf(errorExamples);
    }

    public double getSeconds() {
        return seconds;
    }

    public double getServerCpuSeconds() {
        return cpuSecondsByPid.values().stream()
                .mapToDouble(Double::doubleValue)
                .sum();
    }

    /** Returns the CPU time of each server process that was alive at the end. */
    public Map<Long, Double> getCpuSecondsByPid() {
        return cpuSecondsByPid;
    }

    public double getClientCpuSeconds() {
        return clientCpuSeconds;
    }

    public double getCpuMillisPerRequest() {
        return getServerCpuSeconds() * 1e3 / getSuccessCount();
    }

    private static double readClientCpuSeconds() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
    }
}
