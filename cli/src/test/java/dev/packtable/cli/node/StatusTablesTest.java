package dev.packtable.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.cluster.Address;
import dev.packtable.cluster.ClusterStatus;
import dev.packtable.cluster.ClusterStatus.NodeStatus;
import dev.packtable.cluster.ClusterStatus.TabletStatus;
import dev.packtable.cluster.Member;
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

    @Test
    void slowOrPartlyReachableNodeIsAProblem() {
        Member member = new Member("x", "a", new Address("localhost", 1));
        NodeStatus node =
                new NodeStatus(member, "active", true, true, "disk", List.of("web-1", "web-2"), 1, 0, 0, 0, 0, null);
        ClusterStatus status = new ClusterStatus(1, "id", 4, List.of(node), List.of(), List.of());
        assertThat(StatusTables.describeCluster(status).getFirst().problems())
                .containsExactly(
                        "storage node x has a slow disk", "front ends that cannot reach storage node x: web-1, web-2");
        assertThat(StatusTables.describeNodes(status).rows().getFirst()).contains("ready, slow disk, partly reachable");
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
