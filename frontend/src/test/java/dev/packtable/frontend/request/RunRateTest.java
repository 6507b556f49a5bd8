package dev.packtable.frontend.request;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class RunRateTest {
    private final RunRate rate = new RunRate(0);

    @Test
    void eachWindowHasABoundedNumberOfRunsAtALowRate() {
        assertThat(countLowRateRuns(0)).isEqualTo(RunRate.MAX_LOW_RUN_COUNT);
        assertThat(countLowRateRuns(RunRate.WINDOW_NANOS - 1)).isZero();
        assertThat(countLowRateRuns(RunRate.WINDOW_NANOS)).isEqualTo(RunRate.MAX_LOW_RUN_COUNT);
    }

    private long countLowRateRuns(long nowNanos) {
        return IntStream.range(0, 1000).filter(_ -> rate.recordRun(nowNanos)).count();
    }
}
