package dev.packtable.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** Virtual time on one thread. A seed determines every event. */
final class Simulation {
    private record Event(long dueNanos, long sequence, Runnable task) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return dueNanos != other.dueNanos
                    ? Long.compare(dueNanos, other.dueNanos)
                    : Long.compare(sequence, other.sequence);
        }
    }

    final SplittableRandom random;
    private final Queue<Event> events = new PriorityQueue<>();
    private long nowNanos;
    private long eventCount;

    Simulation(long seed) {
        random = new SplittableRandom(seed);
    }

    long getNanoTime() {
        return nowNanos;
    }

    long getEventCount() {
        return eventCount;
    }

    <T> T pickRandom(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }

    /** Returns a latency around {@code typicalNanos} that is, with {@code outlierProbability}, up to a second. */
    long drawLatency(long typicalNanos, double outlierProbability) {
        return random.nextDouble() < outlierProbability
                ? random.nextLong(1_000_000_000)
                : random.nextLong(typicalNanos / 2, 2 * typicalNanos);
    }

    void schedule(long delayNanos, Runnable task) {
        events.add(new Event(nowNanos + delayNanos, eventCount++, task));
    }

    void runFor(Duration duration) {
        runWhile(() -> true, duration);
    }

    void runUntil(String description, BooleanSupplier condition) {
        runWhile(() -> !condition.getAsBoolean(), Duration.ofMinutes(3));
        assertThat(condition.getAsBoolean()).as(description).isTrue();
    }

    private void runWhile(BooleanSupplier condition, Duration limit) {
        long endNanos = nowNanos + limit.toNanos();
        while (condition.getAsBoolean()) {
            if (events.isEmpty() || events.peek().dueNanos() > endNanos) {
                nowNanos = endNanos;
                return;
            }
            Event event = events.remove();
            nowNanos = event.dueNanos();
            event.task().run();
        }
    }
}
