package dev.packtable.bench.distributed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.bench.workload.RequestKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class PlansTest {
    @Test
    void fleetHasFiveLargePoolsAndSmallRepositories() {
        List<FleetPlan.Member> ranking = new FleetPlan(parseJob("--repositories 40003"), 1).getRanking();

        assertThat(ranking.stream().map(FleetPlan.Member::formatName).distinct())
                .hasSize(40_003);
        assertThat(ranking.stream()
                        .collect(Collectors.groupingBy(FleetPlan.Member::poolIndex, Collectors.counting()))
                        .values()
                        .stream()
                        .collect(Collectors.groupingBy(size -> size, Collectors.counting())))
                .isEqualTo(Map.of(7601L, 3L, 7600L, 2L, 1L, 2000L));
    }

    @Test
    void allProcessesOfAFleetRunComputeTheSameArrivals() {
        Job job = parseJob("--drivers 3 --agents 4 --phases a:60:2");
        FleetPlan plan = new FleetPlan(job, 1);
        List<FleetPlan.Arrival> arrivals = plan.listArrivals(0);

        assertThat(arrivals)
                .hasSize(100 * 113)
                .isEqualTo(new FleetPlan(job, 1).listArrivals(0))
                .isNotEqualTo(new FleetPlan(job, 2).listArrivals(0));
        assertThat(arrivals.stream().filter(plan::isSentByAgent).map(FleetPlan.Arrival::agentIndex))
                .hasSize(100 * 11)
                .containsOnly(0, 1, 2, 3);
        assertThat(arrivals.stream().map(arrival -> plan.getDriverIndex(arrival.rank())))
                .containsOnly(0, 1, 2);
        assertThat(arrivals.stream()
                        .filter(arrival -> plan.getRanking().get(arrival.rank()).poolIndex() == 0))
                .hasSizeGreaterThan(arrivals.size() / 2);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "7, 4"})
    void clientsOfTheBusyRepositoryAddUpToItsRates(int driverCount, int agentCount) {
        Job job = parseJob("--workload busy --phases a:4:0.5 --drivers " + driverCount + " --agents " + agentCount);
        List<BusyPlan.Arrival> arrivals = IntStream.range(0, driverCount)
                .mapToObj(index -> new BusyPlan(job, index, 1))
                .flatMap(plan -> plan.listArrivals(0).stream())
                .collect(Collectors.toCollection(ArrayList::new));
        for (int index = 0; index < agentCount; index++) {
            arrivals.addAll(new BusyPlan(job, 0, 1).listAgentArrivals(0, index));
        }

        assertThat(arrivals.stream().collect(Collectors.groupingBy(BusyPlan.Arrival::kind, Collectors.counting())))
                .isEqualTo(Map.of(
                        RequestKind.CREATE_BRANCH, 120L,
                        RequestKind.PUSH, 300L,
                        RequestKind.FORCE_PUSH, 60L,
                        RequestKind.DELETE_BRANCH, 120L,
                        RequestKind.DEFAULT_BRANCH_PUSH, 20L,
                        RequestKind.FETCH, 4200L,
                        RequestKind.SHALLOW_UPDATE, 1320L,
                        RequestKind.BLOB, 450L,
                        RequestKind.DEPTH_ONE, 30L,
                        RequestKind.POLL, 10_000L));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "--drivers 0",
                "--agents 1 --workload writers",
                "--repositories 4",
                "--polls -1",
                "--phases a:0:1"
            })
    void optionOutOfRangeIsNamed(String arguments) {
        assertThatThrownBy(() -> parseJob(arguments))
                .hasMessageContaining(arguments.split(" ", 2)[0]);
    }

    private static Job parseJob(String arguments) {
        Job job = new Job();
        new CommandLine(job).setCaseInsensitiveEnumValuesAllowed(true).parseArgs(arguments.split(" ", -1));
        job.checkOptions();
        return job;
    }
}
