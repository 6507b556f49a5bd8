package dev.packtable.cluster.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BulkTrafficDetectorTest {
    private static final long MILLISECOND = 1_000_000;

    @ParameterizedTest
    @CsvSource({"50000, false", "200000, true"})
    void detectsHighRateUntilItEnds(int bytesPerMillisecond, boolean expected) {
        BulkTrafficDetector detector = new BulkTrafficDetector(0);
        for (int millis = 0; millis < 1000; millis++) {
            detector.recordBytes(bytesPerMillisecond, millis * MILLISECOND);
        }
        assertThat(detector.isBulk(1000 * MILLISECOND)).isEqualTo(expected);
        assertThat(detector.isBulk(2000 * MILLISECOND)).isFalse();
    }
}
