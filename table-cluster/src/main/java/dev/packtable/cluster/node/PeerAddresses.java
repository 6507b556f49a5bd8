package dev.packtable.cluster.node;

import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.proto.NodeRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The address at which this node dials each peer. Only the placement group can change an address in the tablet map, so
 * its members must find each other without the map when they have moved. The handshake rejects any other node at an address.
 */
final class PeerAddresses {
    private final Supplier<TabletMap> mapSupplier;
    private final TabletMap initialMap;
    private final Map<String, NodeRecord> advertisedAddresses = new HashMap<>();
    private final Map<String, NodeRecord> relayedAddresses = new HashMap<>();

    /** Has no entry for a peer that is dialed at its address in the tablet map. */
    private final Map<String, NodeRecord> selectedAddresses = new ConcurrentHashMap<>();

    PeerAddresses(Supplier<TabletMap> mapSupplier, TabletMap initialMap) {
        this.mapSupplier = mapSupplier;
        this.initialMap = initialMap;
    }

    /** Returns null for a node that is not in the tablet map. Thread-safe, unlike the other methods. */
    @Nullable
    NodeRecord findAddress(String nodeId) {
        NodeRecord selected = selectedAddresses.get(nodeId);
        return selected != null ? selected : mapSupplier.get().findNode(nodeId);
    }

    void recordAdvertisedAddress(NodeRecord node) {
        advertisedAddresses.put(node.getId(), node);
    }

    void recordRelayedAddress(NodeRecord node) {
        relayedAddresses.put(node.getId(), node);
    }

    /** Returns the advertised addresses that differ from the tablet map, and drops the others before they can become stale. */
    List<NodeRecord> listUnregisteredAddresses() {
        advertisedAddresses.values().removeIf(advertised -> {
            NodeRecord registered = mapSupplier.get().findNode(advertised.getId());
            return registered != null && toAddress(registered).equals(toAddress(advertised));
        });
        return List.copyOf(advertisedAddresses.values());
    }

    /** Cycles through the peer's address in the tablet map, its last ping, another node's reply and the initial members. */
    void selectNextAddress(String nodeId) {
        NodeRecord current = findAddress(nodeId);
        if (current == null) {
            return;
        }
        List<NodeRecord> candidates = Stream.of(
                        mapSupplier.get().findNode(nodeId),
                        advertisedAddresses.get(nodeId),
                        relayedAddresses.get(nodeId),
                        initialMap.findNode(nodeId))
                .filter(Objects::nonNull)
                .map(PeerAddresses::toAddress)
                .distinct()
                .toList();
        int nextIndex = (candidates.indexOf(toAddress(current)) + 1) % candidates.size();
        if (nextIndex == 0) {
            selectedAddresses.remove(nodeId);
        } else {
            selectedAddresses.put(nodeId, candidates.get(nextIndex));
        }
    }

    private static NodeRecord toAddress(NodeRecord node) {
        return NodeRecord.newBuilder()
                .setId(node.getId())
                .setHost(node.getHost())
                .setPort(node.getPort())
                .build();
    }
}
