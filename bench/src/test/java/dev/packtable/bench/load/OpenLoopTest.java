package dev.packtable.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.bench.workload.RequestKind;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OpenLoopTest {
    @ParameterizedTest
    @CsvSource({"12, 1", "100, 2", "1000, 20"})
    void scheduleHasTheMixProportionsAndBursts(long unitCount, int burstCount) {
        List<OpenLoop.Arrival> arrivals = OpenLoop.scheduleArrivals((int) unitCount, 1L << 40, new SplittableRandom(1));

        assertThat(arrivals).extracting(OpenLoop.Arrival::offsetNanos).isSorted();
        assertThat(arrivals.stream().collect(Collectors.groupingBy(OpenLoop.Arrival::kind, Collectors.counting())))
                .isEqualTo(Map.of(
                        RequestKind.CLONE,
                        unitCount,
                        RequestKind.PUSH,
                        7 * unitCount,
                        RequestKind.DEPTH_ONE,
                        10 * unitCount,
                        RequestKind.FETCH,
                        25 * unitCount,
                        RequestKind.POLL,
                        70 * unitCount));
        assertThat(arrivals.stream()
                        .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
                        .values())
                .filteredOn(count -> count >= OpenLoop.CLONES_PER_BURST)
                .hasSize(burstCount);
    }
}
