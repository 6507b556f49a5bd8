package dev.packtable.cluster.node;

import dev.packtable.cluster.placement.ClusterVersions;
import dev.packtable.cluster.placement.MapEditor;
import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.proto.Pong;
import dev.packtable.cluster.proto.Software;
import dev.packtable.cluster.rpc.Reply;
import java.util.HashMap;
import java.util.Map;

/**
 * Raises a cluster version that this build does not support to the lowest one that it does, on the leader of the placement
 * group. That is one write of the tablet map, since every later version reads the data of the earlier ones.
 *
 * <p>A front end of release 0.2.0 must not see the newer formats. Storage nodes of release 0.3.0 and older serve it, so the
 * write waits until none of them answers. A node that is down does not delay it, and is refused if it returns with 0.2.0.
 */
final class VersionMigration {
    /** By node ID, the lowest cluster version that the node served at its last ping. */
    private final Map<String, Integer> minServedVersions = new HashMap<>();

    void recordPingReply(String nodeId, Reply reply) {
        Pong pong = reply.response().getPong();
        if (!reply.isOk()) {
            minServedVersions.put(nodeId, reply.isUnsupportedRelease() ? 0 : Integer.MAX_VALUE);
        } else if (pong.hasReport()) {
            minServedVersions.put(nodeId, pong.getReport().getSoftware().getMinClusterVersion());
        }
    }

    /** Forgets the replies, which only a leader keeps current. */
    void clear() {
        minServedVersions.clear();
    }

    void raiseVersionIfReady(MapEditor editor, String ownNodeId, Software software) {
        TabletMap map = editor.getBase();
        int version = software.getMinClusterVersion();
        if (!ClusterVersions.isSupported(map.getRecord(), software)
                && map.getNodes().stream()
                        .allMatch(node -> node.getId().equals(ownNodeId)
                                || minServedVersions.getOrDefault(node.getId(), 0) >= version)) {
            editor.raiseClusterVersion(version);
        }
    }
}
