package dev.packtable.cli.node;

import dev.packtable.cli.config.ByteSize;
import dev.packtable.cluster.ClusterStatus;
import dev.packtable.cluster.ClusterStatus.NodeStatus;
import dev.packtable.cluster.ClusterStatus.TabletStatus;
import dev.packtable.frontend.StatusTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Renders a cluster's status as text, for the status page and for {@code cluster status}. */
public final class StatusTables {
    private StatusTables() {}

    static List<StatusTable> describeCluster(ClusterStatus status) {
        return List.of(
                new StatusTable(
                        "Cluster",
                        List.of("ID", "Cluster version"),
                        List.of(List.of(status.clusterId(), String.valueOf(status.clusterVersion()))),
                        listProblems(status)),
                describeNodes(status),
                describeRepairBacklog(status),
                describeFrontends(status),
                describeTablets("Tablets", status.tablets().stream()));
    }

    private static List<String> listProblems(ClusterStatus status) {
        List<String> problems = new ArrayList<>();
        long withoutQuorumCount = status.tablets().stream()
                .filter(tablet ->
                        tablet.healthyReplicaCount() <= tablet.replicas().size() / 2)
                .count();
        long degradedCount = status.tablets().stream()
                .filter(tablet ->
                        tablet.healthyReplicaCount() < tablet.replicas().size())
                .count();
        List<String> unreadyIds = status.nodes().stream()
                .filter(node -> !node.ready())
                .map(node -> node.member().id())
                .toList();
        if (withoutQuorumCount > 0) {
            problems.add("tablets without a quorum: " + withoutQuorumCount);
        }
        if (degradedCount > 0) {
            problems.add("degraded tablets: " + degradedCount);
        }
        if (!unreadyIds.isEmpty()) {
            problems.add("storage nodes that are down or not ready: " + String.join(", ", unreadyIds));
        }
        for (NodeStatus node : status.nodes()) {
            if (node.slowness() != null) {
                problems.add("storage node " + node.member().id() + " has a slow " + node.slowness());
            }
            if (!node.unreachableFrom().isEmpty()) {
                problems.add("front ends that cannot reach storage node "
                        + node.member().id() + ": " + String.join(", ", node.unreachableFrom()));
            }
        }
        problems.addAll(listZoneProblems(status));
        return problems;
    }

    /** Returns one line for each zone whose loss would stop tablets. */
    public static List<String> listZoneProblems(ClusterStatus status) {
        Map<String, Integer> tabletCountsByZone = new TreeMap<>();
        for (TabletStatus tablet : status.tablets()) {
            if (tablet.criticalZone() != null) {
                tabletCountsByZone.merge(tablet.criticalZone(), 1, Integer::sum);
            }
        }
        return tabletCountsByZone.entrySet().stream()
                .map(entry -> "tablets that the loss of zone " + entry.getKey() + " would stop: " + entry.getValue())
                .toList();
    }

    public static StatusTable describeNodes(ClusterStatus status) {
        return new StatusTable(
                "Storage nodes",
                List.of(
                        "Node",
                        "Zone",
                        "Address",
                        "State",
                        "Health",
                        "Replicas",
                        "Catching up",
                        "Leaders",
                        "Stored",
                        "Free disk",
                        "Release",
                        "Cluster versions"),
                status.nodes().stream().map(StatusTables::describeNode).toList());
    }

    public static StatusTable describeFrontends(ClusterStatus status) {
        return new StatusTable(
                "Front ends",
                List.of("Front end", "Zone", "Release", "Cluster versions"),
                status.frontends().stream()
                        .map(frontend -> List.of(
                                frontend.name(),
                                frontend.zone(),
                                frontend.build().release(),
                                frontend.build().clusterVersions().toString()))
                        .toList());
    }

    /** Lists the tablets that lack a healthy replica or are moving. */
    public static StatusTable describeRepairBacklog(ClusterStatus status) {
        return describeTablets(
                "Repair backlog",
                status.tablets().stream()
                        .filter(tablet ->
                                tablet.healthyReplicaCount() < tablet.replicas().size()
                                        || !tablet.movingTo().isEmpty()));
    }

    private static List<String> describeNode(NodeStatus node) {
        String readiness = (node.ready() ? "ready" : "not ready")
                + (node.slowness() == null ? "" : ", slow " + node.slowness())
                + (node.unreachableFrom().isEmpty() ? "" : ", partly reachable");
        return List.of(
                node.member().id(),
                node.member().zone(),
                node.member().address().toString(),
                node.state(),
                node.reachable() ? readiness : "unreachable",
                String.valueOf(node.replicaCount()),
                String.valueOf(node.catchingUpCount()),
                String.valueOf(node.leaderCount()),
                new ByteSize(node.storedBytes()).toString(),
                new ByteSize(node.freeDiskBytes()).toString(),
                node.build() == null ? "" : node.build().release(),
                node.build() == null ? "" : node.build().clusterVersions().toString());
    }

    private static StatusTable describeTablets(String title, Stream<TabletStatus> tablets) {
        return new StatusTable(
                title,
                List.of(
                        "Tablet",
                        "Table",
                        "Start row",
                        "Replicas",
                        "Healthy",
                        "Leader",
                        "Moving to",
                        "Stored",
                        "Critical zone"),
                tablets.map(StatusTables::describeTablet).toList());
    }

    private static List<String> describeTablet(TabletStatus tablet) {
        return List.of(
                String.valueOf(tablet.id()),
                tablet.table(),
                tablet.startRowHex(),
                String.join(",", tablet.replicas()),
                String.valueOf(tablet.healthyReplicaCount()),
                Objects.toString(tablet.leader(), ""),
                String.join(",", tablet.movingTo()),
                new ByteSize(tablet.storedBytes()).toString(),
                Objects.toString(tablet.criticalZone(), ""));
    }
}
