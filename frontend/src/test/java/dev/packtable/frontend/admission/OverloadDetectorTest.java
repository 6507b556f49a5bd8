package dev.packtable.frontend.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class OverloadDetectorTest {
    private static final String OVERLOAD = "0:20 70:120 140:220 210:320 280:420";

    private final OverloadDetector detector = new OverloadDetector();

    /** Each interval is its longest delay in milliseconds, and its backlog. */
    @ParameterizedTest
    @CsvSource({
        "arrivals above capacity, " + OVERLOAD + ", true",
        "one burst, 0:0 90:1000 190:900 290:800 390:700 490:600 590:500 690:400 790:300, false",
        "leader election, 0:100 0:200 0:300 0:400 0:500 0:600 600:650 600:600 500:500 400:400 300:300, false",
        "clients in a closed loop, 0:0 90:256 190:256 290:256 390:256 400:256 400:256, false",
        "pause of the process, 0:20 0:20 0:20 900:900 850:800 750:700 650:600, false",
        "few slow requests, 300:1 400:5 500:9 600:13 700:17 800:21, false",
        "growing number of idle connections, 1:100 1:300 2:500 1:700 3:900 1:1100, false"
    })
    void distinguishesOverloadFromOtherDelays(String scenario, String intervals, boolean expected) {
        assertThat(runIntervals(intervals)).as(scenario).isEqualTo(expected);
    }

    @Test
    void staysOverloadedWhileSheddingHoldsTheTargetDelay() {
        runIntervals(OVERLOAD);
        runIntervals(
                "70:100 10:80 ".repeat(50) + "70:100" + " 10:20".repeat(OverloadDetector.RECOVERY_INTERVAL_COUNT - 1));
        assertThat(detector.isOverloaded()).isTrue();

        runIntervals("10:20");

        assertThat(detector.isOverloaded()).isFalse();
    }

    /** Returns whether any interval ended in overload. */
    private boolean runIntervals(String intervals) {
        boolean wasOverloaded = false;
        for (String interval : intervals.split(" ", -1)) {
            String[] fields = interval.split(":", -1);
            detector.recordDelay(TimeUnit.MILLISECONDS.toNanos(Long.parseLong(fields[0])));
            detector.endInterval(Integer.parseInt(fields[1]));
            wasOverloaded |= detector.isOverloaded();
        }
        return wasOverloaded;
    }
}
