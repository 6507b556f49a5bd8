package dev.packtable.cluster.placement;

import java.util.Collection;
import java.util.function.Predicate;

/**
 * A summary of all nodes' reports. A tablet is degraded if it has fewer caught-up replicas than it should, and
 * zone-dependent if it has a {@linkplain ZoneTolerance#findCriticalZone critical zone}.
 */
public record ClusterHealth(
        int unreachableNodeCount,
        int partlyReachableNodeCount,
        int degradedTabletCount,
        int tabletsWithoutQuorumCount,
        int zoneDependentTabletCount) {
    public static ClusterHealth compute(TabletMap map, ClusterReports reports) {
        int expectedReplicaCount =
                Math.min(TabletMap.REPLICATION_FACTOR, map.getNodes().size());
        return new ClusterHealth(
                countMatches(map.getNodes(), node -> !reports.isReachable(node.getId())),
                (int) reports.listClients().stream()
                        .flatMap(client -> client.getUnreachableNodeIdsList().stream())
                        .filter(reports::isReachable)
                        .distinct()
                        .count(),
                countMatches(map.getTablets(), tablet -> reports.countCaughtUp(tablet) < expectedReplicaCount),
                countMatches(map.getTablets(), tablet -> !reports.hasQuorum(tablet)),
                countMatches(
                        map.getTablets(),
                        tablet ->
                                new ZoneTolerance(map).findCriticalZone(tablet).isPresent()));
    }

    private static <T> int countMatches(Collection<T> items, Predicate<T> predicate) {
        return (int) items.stream().filter(predicate).count();
    }
}
