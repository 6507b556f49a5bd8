package dev.packtable.store.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.chunk.PoolId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Storage is a queue with a capacity and a minimum latency, on a simulated clock. */
class PushBacklogTest {
    private static final PoolId POOL = new PoolId(1);
    private static final int TICK_MILLIS = 100;
    private static final int TICKS_PER_SECOND = 1000 / TICK_MILLIS;

    private record WaitingPush(PushBacklog.Permit permit, long startMillis) {}

    private long nowMillis;
    private final PushBacklog backlog =
            new PushBacklog(() -> Duration.ofMillis(nowMillis).toNanos());
    private final Deque<WaitingPush> waiting = new ArrayDeque<>();
    private long minLatencyMillis = TICK_MILLIS;
    private int servedCount;
    private int refusedCount;
    private long maxLatencyMillis;

    @ParameterizedTest
    @CsvSource({"30, 20", "110, 100", "3000, 2000", "3000, 1000"})
    void overloadHasABoundedQueueAndKeepsStorageBusy(int offeredPerSecond, int capacityPerSecond) {
        runOpenLoop(20, offeredPerSecond, capacityPerSecond);
        resetCounts();

        runOpenLoop(60, offeredPerSecond, capacityPerSecond);

        assertThat(servedCount).isEqualTo(60 * capacityPerSecond);
        assertThat(maxLatencyMillis).isLessThanOrEqualTo(1000 + TICK_MILLIS);
        assertThat(backlog.tryAdmitPush(new PoolId(2), () -> true)).isPresent();
    }

    @Test
    void refusalsEndWithTheOverload() {
        runOpenLoop(20, 300, 200);
        assertThat(refusedCount).isPositive();
        resetCounts();

        runOpenLoop(10, 100, 200);
        runOpenLoop(1, 2000, 200);

        assertThat(refusedCount).isZero();
    }

    /** A push takes about 8 round trips, here of 50 to 500 ms. */
    @ParameterizedTest
    @ValueSource(ints = {400, 1200, 4000})
    void distantStorageRefusesNothing(int latencyMillis) {
        minLatencyMillis = latencyMillis;

        runOpenLoop(60, 500, 1000);

        assertThat(refusedCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 1200, 2000, 4000})
    void distantStorageServesAHigherRateWithinItsCapacity(int latencyMillis) {
        minLatencyMillis = latencyMillis;
        runOpenLoop(20, 200, 1000);
        runOpenLoop(30, 400, 1000);
        resetCounts();

        runOpenLoop(60, 400, 1000);

        assertThat(servedCount).isEqualTo(60 * 400);
        assertThat(refusedCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 1200, 2000, 4000})
    void distantStorageRecoversFromAnOverload(int latencyMillis) {
        minLatencyMillis = latencyMillis;
        runOpenLoop(20, 200, 1000);
        runOpenLoop(60, 2000, 1000);
        assertThat(refusedCount).isPositive();
        runOpenLoop(30, 200, 1000);
        resetCounts();

        runOpenLoop(60, 200, 1000);

        assertThat(servedCount).isEqualTo(60 * 200);
        assertThat(refusedCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 8})
    void leaderElectionRefusesNothing(int stallSeconds) {
        runOpenLoop(5, 100, 200);
        runOpenLoop(stallSeconds, 100, 0);
        runOpenLoop(20, 100, 200);

        assertThat(refusedCount).isZero();
        assertThat(maxLatencyMillis).isGreaterThanOrEqualTo(1000L * stallSeconds);
    }

    @Test
    void closedLoopRefusesNothing() {
        for (int tick = 0; tick < 60 * TICKS_PER_SECOND; tick++) {
            runTick(512 - waiting.size(), 10);
        }

        assertThat(refusedCount).isZero();
        assertThat(maxLatencyMillis).isGreaterThan(5000);
    }

    @Test
    void pushesThatWaitForTheirClientsDoNotCount() {
        for (int second = 0; second < 30; second++) {
            for (int i = 0; i < 100; i++) {
                assertThat(backlog.tryAdmitPush(POOL, () -> false)).isPresent();
            }
            runOpenLoop(1, 10, 20);
        }

        assertThat(refusedCount).isZero();
    }

    private void runOpenLoop(int seconds, int offeredPerSecond, int capacityPerSecond) {
        for (int tick = 0; tick < seconds * TICKS_PER_SECOND; tick++) {
            runTick(offeredPerSecond / TICKS_PER_SECOND, capacityPerSecond / TICKS_PER_SECOND);
        }
    }

    private void runTick(int arrivalCount, int capacity) {
        for (int i = 0; i < arrivalCount; i++) {
            backlog.tryAdmitPush(POOL, () -> true)
                    .ifPresentOrElse(permit -> waiting.add(new WaitingPush(permit, nowMillis)), () -> refusedCount++);
        }
        nowMillis += TICK_MILLIS;
        for (int i = 0;
                i < capacity
                        && !waiting.isEmpty()
                        && nowMillis - waiting.getFirst().startMillis() >= minLatencyMillis;
                i++) {
            WaitingPush push = waiting.removeFirst();
            push.permit().close();
            servedCount++;
            maxLatencyMillis = Math.max(maxLatencyMillis, nowMillis - push.startMillis());
        }
    }

    private void resetCounts() {
        servedCount = 0;
        refusedCount = 0;
        maxLatencyMillis = 0;
    }
}
