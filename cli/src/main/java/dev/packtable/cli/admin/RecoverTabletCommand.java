package dev.packtable.cli.admin;

import dev.packtable.cli.support.CommandException;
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
        description = "Rebuild tablets from their last replica, when the other two are lost permanently.")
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
            List<Long> tabletIds = requestedIds.isEmpty() ? client.listTabletsWithoutQuorum() : requestedIds;
            if (tabletIds.isEmpty()) {
                throw new CommandException("every tablet has a quorum, so there is nothing to recover");
            }
            salvage.requireConsent("recovering tablets " + tabletIds
                    + " abandons their other replicas, and can lose acknowledged pushes");
            boolean isSalvaged = false;
            try {
                client.recoverTablets(tabletIds, RecoverTabletCommand::printReport);
                System.out.println(
                        "Recovered tablets have one replica until you add storage nodes and remove the lost ones.");
                List<Long> remainingIds = client.listTabletsWithoutQuorum();
                if (!tabletIds.containsAll(remainingIds)) {
                    System.out.println("Salvage reads every tablet, and " + remainingIds + " still have no quorum.");
                } else if (!isSalvageDeferred) {
                    salvage.salvagePools(cluster.readSettings(), client, List.of());
                    isSalvaged = true;
                }
            } finally {
                if (!isSalvaged) {
                    System.out.println(
                            "After a recovery, refs may have unreadable history until you run 'packtable cluster salvage'.");
                }
            }
        }
        return 0;
    }

    private static void printReport(RecoveryReport report) {
        System.out.printf(
                "Recovered tablet %d (%s) from %s. %s%n",
                report.tabletId(), report.table(), report.survivor(), report.possibleLoss());
    }
}
