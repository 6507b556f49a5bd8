package dev.packtable.cli.admin;

import dev.packtable.cli.launcher.LocalCluster;
import dev.packtable.cli.launcher.LocalNode;
import dev.packtable.cli.launcher.Role;
import dev.packtable.cli.support.CommandException;
import dev.packtable.cluster.TableClient;
import dev.packtable.cluster.client.RemovalRisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code packtable cluster}. */
@Command(
        name = "cluster",
        description = "Run a local cluster; inspect, shrink, upgrade or recover any cluster.",
        subcommands = {
            ClusterStartCommand.class,
            ClusterStatusCommand.class,
            RecoverTabletCommand.class,
            SalvageCommand.class
        })
public final class ClusterCommand {
    static final class DirectoryOption {
        @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The local cluster.")
        private Path directory;

        LocalCluster openCluster() throws IOException {
            return LocalCluster.open(directory);
        }
    }

    @Command(name = "stop", description = "Stop a local cluster. Its data stays.")
    void stopCluster(@Mixin DirectoryOption directory) throws IOException, InterruptedException {
        directory.openCluster().stop();
        System.out.println("The cluster is stopped.");
    }

    @Command(name = "start-node", description = "Restart a dead node of a local cluster, without waiting for it.")
    void startNode(@Mixin DirectoryOption directory, @Parameters(paramLabel = "NODE_ID") String nodeId)
            throws IOException, InterruptedException {
        LocalNode node = directory.openCluster().startNode(nodeId);
        System.out.println("Started " + node.id() + " with pid " + node.pid() + ".");
    }

    @Command(name = "add-node", description = "Add a storage node to a local cluster.")
    void addNode(
            @Mixin DirectoryOption directory,
            @Option(
                            names = "--zone",
                            paramLabel = "ZONE",
                            description = "Default: the next of zone-0, zone-1 and zone-2.")
                    @Nullable
                    String zone)
            throws IOException, InterruptedException {
        LocalNode node = directory.openCluster().addStorageNode(zone);
        System.out.println("Added " + node.id() + " at " + node.url() + ". Tablets move to it in the background.");
    }

    @Command(name = "remove-node", description = "Move all tablets off a storage node, alive or dead, and remove it.")
    void removeNode(
            @ArgGroup(multiplicity = "1") ClusterOptions cluster,
            @Parameters(paramLabel = "NODE_ID") String nodeId,
            @Option(
                            names = "--accept-data-loss",
                            description = "Do not wait for a dead node that may hold the last good copy of some data.")
                    boolean acceptsDataLoss,
            @Option(
                            names = "--accept-fewer-zones",
                            description = "Remove the last node of a zone, although another zone then holds a quorum.")
                    boolean acceptsFewerZones)
            throws IOException, InterruptedException {
        LocalCluster localCluster = cluster.findLocalCluster().orElse(null);
        if (localCluster != null
                && localCluster.readManifest().getNodeOrThrow(nodeId).role() != Role.STORAGE) {
            throw new CommandException(nodeId + " is not a storage node");
        }
        Set<RemovalRisk> acceptedRisks = EnumSet.noneOf(RemovalRisk.class);
        if (acceptsDataLoss) {
            acceptedRisks.add(RemovalRisk.DATA_LOSS);
        }
        if (acceptsFewerZones) {
            acceptedRisks.add(RemovalRisk.FEWER_ZONES);
        }
        try (TableClient client = cluster.connectClient()) {
            client.removeNode(nodeId, acceptedRisks);
        }
        if (localCluster != null) {
            localCluster.unregisterNode(nodeId);
        }
        System.out.println("Removed " + nodeId + ". Its data is no longer needed.");
    }

    @Command(
            name = "split-metadata",
            description = "Split the metadata tablets before their growth does. This cannot be undone.")
    void splitMetadata(
            @ArgGroup(multiplicity = "1") ClusterOptions cluster,
            @Parameters(paramLabel = "TABLET_COUNT") int tabletCount)
            throws IOException {
        try (TableClient client = cluster.connectClient()) {
            client.splitMetadata(tabletCount);
            System.out.println("The cluster has " + client.getMetadataTable().getTabletCount() + " metadata tablets.");
        }
    }

    @Command(
            name = "finalize-upgrade",
            description = "Raise the cluster version once every process is upgraded. This rules out a rollback.")
    void finalizeUpgrade(@ArgGroup(multiplicity = "1") ClusterOptions cluster) throws IOException {
        try (TableClient client = cluster.connectClient()) {
            int previousVersion = client.getMetadataTable().getClusterVersion();
            int version = client.finalizeUpgrade();
            System.out.println(
                    version == previousVersion
                            ? "The cluster version is already " + version + "."
                            : "Raised the cluster version from " + previousVersion + " to " + version + ".");
        }
    }
}
