package dev.packtable.cluster;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.client.AdminClient;
import dev.packtable.cluster.placement.ClusterReports;
import dev.packtable.cluster.placement.ClusterVersions;
import dev.packtable.cluster.placement.ContentKeys;
import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.placement.ZoneTolerance;
import dev.packtable.cluster.proto.NodeRecord;
import dev.packtable.cluster.proto.NodeReport;
import dev.packtable.cluster.proto.ReplicaReport;
import dev.packtable.cluster.proto.Software;
import dev.packtable.table.VersionRange;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The nodes and tablets of a cluster, as the nodes that answered describe them. Sizes are estimates. */
public record ClusterStatus(
        long epoch,
        String clusterId,
        int clusterVersion,
        List<NodeStatus> nodes,
        List<FrontendStatus> frontends,
        List<TabletStatus> tablets) {
    /** What a process runs. */
    public record Build(String release, VersionRange clusterVersions) {
        static Build fromSoftware(Software software) {
            return new Build(software.getRelease(), ClusterVersions.getSupportedRange(software));
        }
    }

    /** A front end that has contacted a storage node in the last 10 s. */
    public record FrontendStatus(String name, String zone, Build build) {}

    /**
     * {@code state} is {@code active}, {@code draining} or {@code dead}. An unreachable node has no {@code build}.
     * {@code slowness} is {@code disk} or {@code response} for a node that is much slower than its peers. {@code unreachableFrom} names
     * the front ends that cannot reach a node that is otherwise reachable.
     */
    public record NodeStatus(
            Member member,
            String state,
            boolean reachable,
            boolean ready,
            @Nullable String slowness,
            List<String> unreachableFrom,
            int replicaCount,
            int leaderCount,
            long storedBytes,
            long freeDiskBytes,
            int catchingUpCount,
            @Nullable Build build) {}

    /**
     * {@code movingTo} is the replicas after the current move, or empty. Only Raft groups have a {@code leader}. The loss of
     * {@code criticalZone} would stop the tablet.
     */
    public record TabletStatus(
            long id,
            String table,
            String startRowHex,
            List<String> replicas,
            List<String> movingTo,
            @Nullable String leader,
            int healthyReplicaCount,
            long storedBytes,
            @Nullable String criticalZone) {}

    static ClusterStatus fromSnapshot(AdminClient.ClusterSnapshot snapshot) {
        return new ClusterStatus(
                snapshot.map().getEpoch(),
                HexFormat.of().toHexDigits(snapshot.map().getClusterId()),
                snapshot.map().getClusterVersion(),
                snapshot.map().getNodes().stream()
                        .map(node -> describeNode(node, snapshot))
                        .toList(),
                snapshot.reports().listClients().stream()
                        .map(client -> new FrontendStatus(
                                client.getName(), client.getZone(), Build.fromSoftware(client.getSoftware())))
                        .toList(),
                snapshot.map().getTablets().stream()
                        .map(tablet -> describeTablet(tablet, snapshot))
                        .toList());
    }

    private static NodeStatus describeNode(NodeRecord node, AdminClient.ClusterSnapshot snapshot) {
        NodeReport report = snapshot.reports().getNodeReport(node.getId());
        return new NodeStatus(
                Member.fromRecord(node),
                node.getState().name().toLowerCase(Locale.ROOT),
                snapshot.reports().isReachable(node.getId()),
                report.getReady(),
                switch (report.getSlowness()) {
                    case SLOW_DISK -> "disk";
                    case SLOW_RESPONSE -> "response";
                    case NOT_SLOW, UNRECOGNIZED -> null;
                },
                snapshot.reports().listClientsCutOffFrom(node.getId()),
                snapshot.map().getHostedTablets(node.getId()).size(),
                countLeaders(report),
                sumStoredBytes(report),
                report.getFreeDiskBytes(),
                countCatchingUp(report),
                report.hasSoftware() ? Build.fromSoftware(report.getSoftware()) : null);
    }

    static int countLeaders(NodeReport report) {
        return (int) report.getReplicasList().stream()
                .filter(ReplicaReport::getLeader)
                .count();
    }

    static int countCatchingUp(NodeReport report) {
        return (int) report.getReplicasList().stream()
                .filter(replica -> !replica.getCaughtUp())
                .count();
    }

    static long sumStoredBytes(NodeReport report) {
        return report.getReplicasList().stream()
                .mapToLong(ReplicaReport::getStoredBytes)
                .sum();
    }

    private static TabletStatus describeTablet(Tablet tablet, AdminClient.ClusterSnapshot snapshot) {
        ClusterReports reports = snapshot.reports();
        return new TabletStatus(
                tablet.getId(),
                tablet.getTableName(),
                formatRow(tablet.getStartKey()),
                List.copyOf(tablet.getReplicas()),
                List.copyOf(tablet.getRecord().getNextReplicasList()),
                reports.findLeaderId(tablet).orElse(null),
                reports.countCaughtUp(tablet),
                reports.getStoredBytes(tablet),
                new ZoneTolerance(snapshot.map()).findCriticalZone(tablet).orElse(null));
    }

    /** Returns an empty string for the start or end of a table. */
    static String formatRow(ByteString boundaryKey) {
        return boundaryKey.size() <= 1
                ? ""
                : HexFormat.of().formatHex(ContentKeys.decode(boundaryKey).row().toByteArray());
    }
}
