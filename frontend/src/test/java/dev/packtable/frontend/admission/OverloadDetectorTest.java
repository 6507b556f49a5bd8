package dev.packtable.frontend.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class OverloadDetectorTest {
    private static final String OVERLOAD = "0:20 70:120 140:220 210:320 280:420 350:520 420:620 490:720 560:820";

    private final OverloadDetector detector = new OverloadDetector();

    /** Each interval is its longest delay in milliseconds, and its backlog. */
    @ParameterizedTest
    @CsvSource({
        "arrivals above capacity, " + OVERLOAD + ", true",
        "one burst, 0:0 90:1000 190:900 290:800 390:700 490:600 590:500 690:400 790:300, false",
        "leader election, 0:100 0:200 0:300 0:400 0:500 0:600 600:650 600:600 500:500 400:400 300:300, false",
        "clients in a closed loop, 0:0 90:256 190:256 290:256 390:256 400:256 400:256, false",
        "closed loop that moves between front ends, 90:200 300:256 500:400 600:300 500:250 600:330 700:420 800:500, false",
        "closed loop that starts slowly, 70:100 140:200 210:300 280:400 350:500 420:512 490:512 560:512 630:512, false",
        "script beside a slow front end, 70:10 200:20 400:40 600:60 800:80 900:100 1000:128 1200:160, false",
        "short excess, 70:120 140:220 210:320 280:420 350:520 420:620 490:560 460:500 400:420, false",
        "gaps between the starts, 70:120 0:220 210:320 0:420 0:520 420:620 0:720 560:820, true",
        "pause of the process, 0:20 0:20 0:20 900:900 850:800 750:700 650:600, false",
        "few slow requests, 300:1 400:5 500:9 600:13 700:17 800:21, false",
        "growing number of idle connections, 1:100 1:300 2:500 1:700 3:900 1:1100, false"
    })
    void distinguishesOverloadFromOtherDelays(String scenario, String intervals, boolean expected) {
        assertThat(runIntervals(intervals)).as(scenario).isEqualTo(expected);
    }

    @Test
    void findsASmallExcessOfArrivals() {
        assertThat(runIntervals(IntStream.rangeClosed(1, 60)
                        .mapToObj(i -> 10 * i + ":" + (20 + 10 * i))
                        .collect(Collectors.joining(" "))))
                .isTrue();
    }

    @Test
    void findsOverloadThatStartsBesideAClosedLoop() {
        assertThat(runIntervals("800:512 ".repeat(1_000).strip())).isFalse();
        assertThat(runIntervals("800:600 850:700 900:800")).isTrue();
    }

    @Test
    void endsOverloadIfRefusedClientsReturnAtOnce() {
        runIntervals(OVERLOAD);
        runIntervals("307:805 510:530 465:770 450:760 660:670 641:690 481:650 523:730");

        assertThat(runIntervals("500:810 900:820 1500:790 ".repeat(100).strip()))
                .isFalse();
    }

    @Test
    void openLoopWhoseBacklogDoesNotShrinkIsNotRetractedAgainSoon() {
        String shedding =
                "300:800 ".repeat(OverloadDetector.SHRINK_INTERVAL_COUNT).strip();
        runIntervals(OVERLOAD + " " + shedding);
        assertThat(detector.isOverloaded()).isFalse();

        runIntervals("400:1000 500:1300 600:1600 700:1900 800:2200 900:2500");
        runIntervals("300:2500 ".repeat(80).strip());

        assertThat(detector.isOverloaded()).isTrue();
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
