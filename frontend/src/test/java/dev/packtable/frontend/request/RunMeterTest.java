package dev.packtable.frontend.request;

import static dev.packtable.frontend.request.RunMeter.MAX_SHORT_RUN_NANOS;
import static dev.packtable.frontend.request.RunMeter.MAX_UNMEASURED_RUN_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class RunMeterTest {
    private long nowNanos;
    private long cpuNanos;
    private int readCount;
    private final RunMeter meter = new RunMeter(() -> nowNanos, () -> {
        readCount++;
        return cpuNanos;
    });

    @Test
    void shortRunsSeldomReadTheCpuClock() {
        readCount = 0;

        for (int i = 0; i < 10 * (MAX_UNMEASURED_RUN_COUNT + 1); i++) {
            assertThat(measureRun(MAX_SHORT_RUN_NANOS, 0)).isEqualTo(MAX_SHORT_RUN_NANOS);
        }

        assertThat(readCount).isEqualTo(10);
    }

    @Test
    void preemptedRunIsChargedNeitherItsWaitNorEarlierRuns() {
        measureRun(MAX_SHORT_RUN_NANOS, 0);

        assertThat(measureRun(1_000, 100 * MAX_SHORT_RUN_NANOS)).isEqualTo(1_000);
    }

    @Test
    void runIsChargedAtMostItsElapsedTime() {
        cpuNanos += 100 * MAX_SHORT_RUN_NANOS;

        assertThat(measureRun(2 * MAX_SHORT_RUN_NANOS, 0)).isEqualTo(2 * MAX_SHORT_RUN_NANOS);
    }

    private long measureRun(long computeNanos, long preemptedNanos) {
        nowNanos += 1_000_000_000;
        meter.startRun();
        cpuNanos += computeNanos;
        nowNanos += computeNanos + preemptedNanos;
        return meter.measureRunNanos();
    }
}
