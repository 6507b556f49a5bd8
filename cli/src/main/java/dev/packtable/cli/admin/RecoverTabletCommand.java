package dev.packtable.cli.admin;

import dev.packtable.cli.support.CommandException;
import dev.packtable.cluster.ClusterStatus;
import dev.packtable.cluster.RecoveryReport;
import dev.packtable.cluster.TableClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code packtable cluster recover-tablet}. Nothing else ever abandons a tablet's quorum. */
@Command(
        name = "recover-tablet",
        description = "Rebuild tablets from their last replica, when the other two are lost for good.")
final class RecoverTabletCommand implements Callable<Integer> {
    @ArgGroup(multiplicity = "1")
    private ClusterOptions cluster;

    @Parameters(paramLabel = "TABLET_ID", description = "Default: every tablet without a quorum.")
    private List<Long> requestedIds = new ArrayList<>();

    @Mixin
    private SalvageOptions salvage;

    @Option(
            names = "--defer-salvage",
            description = "Change no ref, so that lost objects can be pushed from a backup first.")
    private boolean isSalvageDeferred;

    @Override
    public Integer call() throws IOException {
        try (TableClient client = cluster.connectClient()) {
            List<Long> tabletIds = requestedIds.isEmpty() ? listTabletsWithoutQuorum(client.getStatus()) : requestedIds;
            if (tabletIds.isEmpty()) {
                throw new CommandException("every tablet has a quorum, so there is nothing to recover");
            }
            salvage.requireConsent("recovering tablets " + tabletIds
                    + " abandons their other replicas, and can lose acknowledged pushes");
            for (long tabletId : tabletIds) {
                RecoveryReport report = client.recoverTablet(tabletId);
                System.out.printf(
                        "Recovered tablet %d (%s) from %s. %s%n",
                        tabletId, report.table(), report.survivor(), report.possibleLoss());
            }
            System.out.println(
                    "Recovered tablets have one replica until you add storage nodes and remove the lost ones.");
            // Salvage reads every tablet.
            List<Long> remainingIds = listTabletsWithoutQuorum(client.getStatus());
            if (!isSalvageDeferred && tabletIds.containsAll(remainingIds)) {
                salvage.salvagePools(cluster.readSettings(), client, List.of());
                return 0;
            }
            System.out.println(
                    isSalvageDeferred
                            ? "Refs may have unreadable history until you run 'packtable cluster salvage'."
                            : "Refs may have unreadable history until you also recover tablets " + remainingIds + ".");
            return 0;
        }
    }

    private static List<Long> listTabletsWithoutQuorum(ClusterStatus status) {
        return status.tablets().stream()
                .filter(tablet ->
                        tablet.healthyReplicaCount() <= tablet.replicas().size() / 2)
                .map(ClusterStatus.TabletStatus::id)
                .sorted()
                .toList();
    }
}
