package dev.packtable.bench.result;

import dev.packtable.bench.load.RequestStatistics;
import dev.packtable.bench.workload.RequestKind;
import java.util.List;
import java.util.Map;

/**
 * The requests that one client process sent in one phase.
 *
 * @param answeredInPhaseCount the successful requests that ended before the phase did
 * @param droppedCount the arrivals that the client did not send, because it had too many requests in flight
 * @param schedulingDelayMillis the 99th percentile of the time by which the client's own threads started late
 * @param lastAnswerSecondsByFrontend counted from the start of the phase
 */
public record PhaseResult(
        Map<RequestKind, Kind> kinds,
        long answeredInPhaseCount,
        long droppedCount,
        double schedulingDelayMillis,
        Map<String, Double> lastAnswerSecondsByFrontend,
        Map<String, Long> failureCountsByMessage) {
    /** The consecutive parts of a request's latency. */
    public enum Step {
        CLIENT("in the client"),
        CONNECT("connect"),
        LIST_REFS("list refs"),
        SERVER("to first byte or status"),
        TRANSFER("transfer");

        final String label;

        Step(String label) {
            this.label = label;
        }
    }

    /**
     * The requests of one kind.
     *
     * @param stepMillisSums by {@link Step}, over the successful requests
     */
    public record Kind(
            RequestStatistics.Encoded statistics,
            long failureCount,
            List<Double> stepMillisSums,
            List<Trace> slowest) {}

    /**
     * One successful request.
     *
     * @param second of the phase, at which it arrived
     * @param stepMillis by {@link Step}
     */
    public record Trace(
            double millis, String frontend, String repository, int second, long packBytes, List<Double> stepMillis) {}
}
