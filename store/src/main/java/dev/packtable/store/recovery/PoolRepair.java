package dev.packtable.store.recovery;

import static dev.packtable.store.maintenance.LostData.tryRead;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.MaintenanceReport;
import dev.packtable.store.MaintenanceTask;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.maintenance.PoolMaintenance;
import dev.packtable.store.maintenance.PoolMembers;
import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.store.refs.RefEntry;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.Backoff;
import dev.packtable.table.DataLossException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs {@link MaintenanceTask#VERIFY}: every repair that loses nothing. Not thread-safe. One instance makes one pass. Each
 * repair is a conditional write, so an interrupted pass can be repeated.
 */
final class PoolRepair {
    private static final Logger LOG = LoggerFactory.getLogger(PoolRepair.class);

    private final PoolMaintenance maintenance;
    private final UncachedServices uncachedServices;
    private final PoolMembers members;
    private final Verifier verifier;
    private final BiConsumer<RepositoryState, ProgressListener> detacher;
    private final ProgressListener progress;
    private final Set<RepositoryName> repairedNames = new LinkedHashSet<>();
    private final List<RepositoryName> affectedNames = new ArrayList<>();
    private final RefRepair refRepair;

    /** {@code detacher} moves a member into a pool of its own. After a recovery, the name in its record may not lead to it. */
    PoolRepair(
            PoolMaintenance maintenance,
            BiConsumer<RepositoryState, ProgressListener> detacher,
            ProgressListener progress) {
        this.maintenance = maintenance;
        this.detacher = detacher;
        this.progress = progress;
        uncachedServices = UncachedServices.open(maintenance);
        var services = uncachedServices.services();
        refRepair = new RefRepair(services, repairedNames::add);
        members = new PoolMembers(services, maintenance.poolId());
        verifier = new Verifier(services, maintenance.poolId(), progress);
    }

    /** Runs GC and compaction first, if requested. It skips them in a pool that stays inconsistent. */
    MaintenanceReport runTasks(boolean shouldCollect, boolean shouldCompact) {
        try (uncachedServices) {
            return runPass(shouldCollect, shouldCompact);
        }
    }

    private MaintenanceReport runPass(boolean shouldCollect, boolean shouldCompact) {
        boolean isDeferred = (shouldCollect || shouldCompact) && !repairRefs();
        long removedCount = isDeferred ? 0 : maintenance.runOnRequest(shouldCollect, shouldCompact, progress);
        new Backoff(maintenance.runtime(), "verify").runWhileStale(verifier::verifyPool);
        members.forEachRetrying(this::verifyMember);
        boolean hasDuplicates = !verifier.getDuplicates().isEmpty();
        if (hasDuplicates) {
            members.forEach(this::detachIfDuplicated);
        }
        if ((isDeferred || hasDuplicates) && affectedNames.isEmpty()) {
            removedCount +=
                    maintenance.runOnRequest(shouldCollect || hasDuplicates, shouldCompact && isDeferred, progress);
        }
        return new MaintenanceReport(
                removedCount,
                verifier.getVerified().getCardinality(),
                verifier.getRepairedCopyCount(),
                verifier.getLostObjectCount(),
                verifier.listLostIds(),
                List.copyOf(affectedNames),
                List.copyOf(repairedNames),
                verifier.listUnverifiedNodeIds());
    }

    /** Precedes GC and compaction, which drop dead objects that a repair needs. Returns whether all refs resolve. */
    private boolean repairRefs() {
        List<RepositoryName> inconsistentNames = new ArrayList<>();
        members.forEach(member -> {
            if (!refRepair.isConsistent(refRepair.repairMember(member))) {
                inconsistentNames.add(member.getSettings().name());
            }
        });
        return inconsistentNames.isEmpty();
    }

    private void verifyMember(RepositoryState initialMember) {
        RepositoryState member = refRepair.repairMember(initialMember);
        if (tryRepairByDetach(member)) {
            return;
        }
        List<RefEntry> danglingRefs =
                tryRead(() -> refRepair.listDanglingRefs(member)).orElse(List.of());
        if (!verifier.verifyMember(member, danglingRefs)) {
            affectedNames.add(member.getSettings().name());
        }
    }

    /** Returns whether {@code member} had wrong numbers in its graph data, and is now in a new pool. */
    private boolean tryRepairByDetach(RepositoryState member) {
        if (verifier.hasLostChunks() || refRepair.isConsistent(member) || !refRepair.isHistoryStored(member)) {
            return false;
        }
        RepositoryName name = member.getSettings().name();
        try {
            detacher.accept(member.refresh(), progress);
        } catch (DataLossException | DanglingReferenceException | InvalidRequestException e) {
            LOG.error("cannot repair {} by a detach: {}", name, e.getMessage());
            return false;
        }
        repairedNames.add(name);
        return true;
    }

    /** Graph data is immutable and names objects by number, so only a copy in a new pool can merge two numbers. */
    private void detachIfDuplicated(RepositoryState member) {
        RepositoryName name = member.getSettings().name();
        if (!affectedNames.contains(name) && !verifier.getDuplicates().tryRetain(member.getReachable())) {
            detacher.accept(member.refresh(), progress);
            repairedNames.add(name);
        }
    }
}
