package dev.packtable.bench.load;

import dev.packtable.bench.workload.Request;
import dev.packtable.bench.workload.RequestKind;
import dev.packtable.testkit.process.Timing;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The hosting mix with open-loop arrivals: a slow server delays no arrival, and latency runs from the schedule. */
public final class OpenLoop {
    public static final int CLONES_PER_BURST = 12;

    /** A quarter of the full clones arrive in bursts, and every run of 12 units has at least one burst. */
    public static final int CLONES_PER_BURST_INTERVAL = 4 * CLONES_PER_BURST;

    /** A push builds its pack this long before its arrival. */
    public static final Duration PREPARATION_TIME = Duration.ofMillis(20);

    public record Arrival(long offsetNanos, RequestKind kind) {}

    private OpenLoop() {}

    /** Offers {@code unitsPerSecond} for {@code duration}, or longer if one burst needs that, and waits for the answers. */
    public static MixResult offerMix(Target target, double unitsPerSecond, Duration duration) throws IOException {
        int unitCount = Math.max(CLONES_PER_BURST, (int) Math.ceil(unitsPerSecond * duration.toMillis() / 1e3));
        List<Arrival> arrivals =
                scheduleArrivals(unitCount, (long) (unitCount / unitsPerSecond * 1e9), new SplittableRandom());
        Measurement.Load load = measurement -> {
            long originNanos = System.nanoTime() + PREPARATION_TIME.toNanos();
            try (RequestThreads threads = new RequestThreads()) {
                for (Arrival arrival : arrivals) {
                    long startNanos = originNanos + arrival.offsetNanos();
                    Timing.sleepUntil(startNanos - PREPARATION_TIME.toNanos());
                    threads.startRequest(
                            arrival.kind(), () -> sendRequest(measurement, target, arrival.kind(), startNanos));
                }
            }
        };
        return new MixResult(
                target.getName(), unitsPerSecond, unitCount, Measurement.measureLoad(target.server(), load));
    }

    /** Uniformly random times for a fixed count are a Poisson process, given that count. */
    public static List<Arrival> scheduleArrivals(int unitCount, long durationNanos, RandomGenerator random) {
        List<Arrival> arrivals = new ArrayList<>();
        int burstCount = unitCount < CLONES_PER_BURST ? 0 : Math.max(1, unitCount / CLONES_PER_BURST_INTERVAL);
        for (int burst = 0; burst < burstCount; burst++) {
            arrivals.addAll(Collections.nCopies(
                    CLONES_PER_BURST,
                    new Arrival((long) ((burst + 0.5) / burstCount * durationNanos), RequestKind.CLONE)));
        }
        for (RequestKind kind : RequestKind.values()) {
            int count = unitCount * kind.getCountPerUnit()
                    - (kind == RequestKind.CLONE ? burstCount * CLONES_PER_BURST : 0);
            random.longs(count, 0, durationNanos).forEach(offset -> arrivals.add(new Arrival(offset, kind)));
        }
        arrivals.sort(Comparator.comparingLong(Arrival::offsetNanos));
        return arrivals;
    }

    private static void sendRequest(Measurement measurement, Target target, RequestKind kind, long startNanos) {
        measurement.executeRequest(kind, startNanos, () -> {
            Request request = target.prepareRequest(kind);
            Timing.sleepUntil(startNanos);
            return request.execute();
        });
    }
}
