package dev.packtable.frontend.request;

import static dev.packtable.frontend.request.CoreYielder.ACTIVITY_WINDOW_NANOS;
import static dev.packtable.frontend.request.CoreYielder.MAX_CREDIT_NANOS;
import static dev.packtable.frontend.request.CoreYielder.YIELD_INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class CoreYielderTest {
    private long nowNanos;
    private long activityNanos = -ACTIVITY_WINDOW_NANOS;
    private long yieldDurationNanos;
    private int yieldCount;
    private final CoreYielder yielder = new CoreYielder(() -> nowNanos, () -> activityNanos, () -> {
        yieldCount++;
        nowNanos += yieldDurationNanos;
    });

    @Test
    void yieldsOncePerIntervalAndOnlyWithinActivityWindow() {
        computeFor(ACTIVITY_WINDOW_NANOS, false);
        assertThat(yieldCount).isZero();

        activityNanos = nowNanos;
        computeFor(3 * ACTIVITY_WINDOW_NANOS, false);

        assertThat(yieldCount).isEqualTo(ACTIVITY_WINDOW_NANOS / YIELD_INTERVAL_NANOS - 1);
    }

    @Test
    void slowYieldsTakeHalfOfTheElapsedTime() {
        yieldDurationNanos = 30 * YIELD_INTERVAL_NANOS;
        long computeNanos = 100 * MAX_CREDIT_NANOS;

        for (long i = 0; i < computeNanos; i += YIELD_INTERVAL_NANOS) {
            activityNanos = nowNanos;
            computeFor(YIELD_INTERVAL_NANOS, false);
        }

        assertThat(yieldCount * yieldDurationNanos).isBetween(computeNanos, computeNanos + 2 * MAX_CREDIT_NANOS);
    }

    @Test
    void dominantSubjectYieldsWithoutActivityOrCredit() {
        yieldDurationNanos = MAX_CREDIT_NANOS;

        computeFor(10 * YIELD_INTERVAL_NANOS, true);

        assertThat(yieldCount).isEqualTo(10);
    }

    private void computeFor(long durationNanos, boolean isDominant) {
        long stepNanos = YIELD_INTERVAL_NANOS / 4;
        for (long i = 0; i < durationNanos; i += stepNanos) {
            nowNanos += stepNanos;
            yielder.yieldIfDue(nowNanos, () -> isDominant);
        }
    }
}
