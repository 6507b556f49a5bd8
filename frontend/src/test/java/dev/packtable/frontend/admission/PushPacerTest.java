package dev.packtable.frontend.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PushPacerTest {
    @ParameterizedTest
    @CsvSource({"2, 500", "32, 500", "2, 5000", "2, 60000000"})
    void admitsPushesForItsShareOfTheCoresUpToMaxDelay(int coreCount, long costMicros) {
        PushPacer pacer = new PushPacer(coreCount, 0);
        long costNanos = TimeUnit.MICROSECONDS.toNanos(costMicros);
        for (int i = 0; i < 1_000; i++) {
            pacer.recordCost(costNanos);
        }

        long admittedCount = 0;
        while (pacer.tryReserveStart(0).isPresent()) {
            admittedCount++;
        }

        assertThat((double) admittedCount * Math.min(costNanos, PushPacer.MAX_COST_NANOS))
                .isCloseTo(PushPacer.MAX_CPU_SHARE * coreCount * PushPacer.MAX_DELAY_NANOS, withinPercentage(2));
        // An idle period earns no burst.
        assertThat(pacer.tryReserveStart(2 * PushPacer.MAX_DELAY_NANOS)).hasValue(0);
        assertThat(pacer.tryReserveStart(2 * PushPacer.MAX_DELAY_NANOS).orElseThrow())
                .isPositive();
    }
}
