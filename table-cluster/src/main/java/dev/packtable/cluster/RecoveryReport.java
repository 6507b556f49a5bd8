package dev.packtable.cluster;

import dev.packtable.cluster.client.AdminClient;
import dev.packtable.cluster.placement.ClusterReports;
import dev.packtable.cluster.placement.Tablet;
import java.util.List;

/**
 * The result of {@link TableClient#recoverTablets}.
 *
 * @param possibleLoss a sentence for the operator that says which acknowledged writes may be gone
 */
public record RecoveryReport(
        long tabletId, String table, String survivor, List<String> abandonedReplicas, String possibleLoss) {
    static RecoveryReport fromRecovery(AdminClient.Recovery recovery) {
        Tablet tablet = recovery.tablet();
        List<String> abandoned = tablet.getHostsExcept(recovery.survivorId());
        String scope = tablet.isContent()
                ? "in rows from '%s' to '%s'"
                        .formatted(
                                ClusterStatus.formatRow(tablet.getStartKey()),
                                ClusterStatus.formatRow(tablet.getEndKey()))
                : "after log index " + recovery.survivorReport().getLastLogIndex();
        String possibleLoss = ClusterReports.isIntact(recovery.survivorReport())
                ? "Writes %s that only %s acknowledged are lost.".formatted(scope, String.join(" and ", abandoned))
                : "The survivor had not caught up, so any write %s may be lost.".formatted(scope);
        if (recovery.survivorReport().getDiverged()) {
            possibleLoss = "The survivor has the writes that the other replicas had lost. Any write that they accepted"
                    + " afterward is lost.";
        } else if (recovery.survivorReport().getHalted()) {
            possibleLoss = "The tablet had halted because acknowledged writes were missing. They stay lost.";
        } else if (recovery.lossless()) {
            possibleLoss = "No acknowledged write is lost, since the tablet lost only one zone during a move.";
        }
        return new RecoveryReport(
                tablet.getId(), tablet.getTableName(), recovery.survivorId(), abandoned, possibleLoss);
    }
}
