package dev.packtable.cluster.placement;

import static dev.packtable.cluster.placement.TabletMap.REPLICATION_FACTOR;
import static java.util.Objects.requireNonNull;

import dev.packtable.cluster.proto.NodeRecord;
import dev.packtable.cluster.proto.NodeState;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides whether the tablets of {@code map} keep their quorums if one zone is lost. That takes one zone per replica. */
public record ZoneTolerance(TabletMap map) {
    /**
     * Returns a zone without which {@code tablet} has no quorum. Returns nothing in a cluster that has never had a zone for
     * each replica, since it has not given up any tolerance.
     */
    public Optional<String> findCriticalZone(Tablet tablet) {
        return tablet.getHosts().stream()
                .map(this::getZone)
                .filter(zone -> !tablet.isWriteQuorum(listHostsOutside(tablet, zone)))
                .findFirst()
                .filter(_ -> hasHadEnoughZones());
    }

    /** Throws {@link IllegalArgumentException} if the removal of {@code nodeId} would give one zone a quorum. */
    public void checkRemoval(String nodeId) {
        NodeRecord node = map.findNode(nodeId);
        if (node == null || map.isRemovalRequested(nodeId)) {
            return;
        }
        Set<String> currentZones =
                collectZones(map.getNodes().stream().filter(other -> !map.isRemovalRequested(other.getId())));
        // A dead node receives no replicas, so it does not keep its zone in use.
        Set<String> remainingZones = collectZones(
                map.getNodes().stream().filter(other -> other.getState() == NodeState.ACTIVE && !other.equals(node)));
        if (currentZones.size() >= REPLICATION_FACTOR
                && remainingZones.size() < REPLICATION_FACTOR
                && !remainingZones.contains(node.getZone())) {
            throw new IllegalArgumentException(
                    ("removing node '%s' would leave zone '%s' without an active node, and the loss of one other zone"
                                    + " would then stop tablets; add a node first in that zone,"
                                    + " or pass --accept-fewer-zones")
                            .formatted(nodeId, node.getZone()));
        }
    }

    /** The records of removed nodes count. The map's flag also covers a node that has registered another zone. */
    boolean hasHadEnoughZones() {
        return map.getRecord().getHasHadEnoughZones()
                || collectZones(map.getRecord().getNodesList().stream()).size() >= REPLICATION_FACTOR;
    }

    private List<String> listHostsOutside(Tablet tablet, String zone) {
        return tablet.getHosts().stream()
                .filter(host -> !getZone(host).equals(zone))
                .toList();
    }

    private String getZone(String nodeId) {
        return requireNonNull(map.findNode(nodeId)).getZone();
    }

    private static Set<String> collectZones(Stream<NodeRecord> nodes) {
        return nodes.map(NodeRecord::getZone).collect(Collectors.toSet());
    }
}
