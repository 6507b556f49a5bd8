package dev.packtable.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.cluster.ClusterStatus;
import dev.packtable.cluster.ClusterStatus.TabletStatus;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

final class StatusTablesTest {
    @Test
    void tabletWithCriticalZoneIsAProblem() {
        assertThat(listProblems(null, null)).isEmpty();
        assertThat(listProblems("b", null, "a", "b"))
                .containsExactly(
                        "tablets that the loss of zone a would stop: 1",
                        "tablets that the loss of zone b would stop: 2");
    }

    private static List<String> listProblems(String... criticalZones) {
        List<TabletStatus> tablets = Arrays.stream(criticalZones)
                .map(zone -> new TabletStatus(1, "chunk", "", List.of("x", "y", "z"), List.of(), null, 3, 0, zone))
                .toList();
        return StatusTables.describeCluster(new ClusterStatus(1, "id", 4, List.of(), List.of(), tablets)).stream()
                .flatMap(table -> table.problems().stream())
                .toList();
    }
}
