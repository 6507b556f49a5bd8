package dev.packtable.cluster.repair;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.content.CellStore;
import dev.packtable.cluster.placement.ContentKeys;
import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.proto.KeyList;
import dev.packtable.cluster.runtime.Batches;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.runtime.Scheduler;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores the values whose files were missing or truncated when the node started. Their keys are still stored, so the
 * replicas stay in read quorums, but they have not caught up until every peer has answered for each such value.
 */
public final class LostValueRepair {
    private static final Logger LOG = LoggerFactory.getLogger(LostValueRepair.class);
    private static final int PAGE_KEYS = 4096;

    private final CellCopier copier;
    private final Scheduler scheduler;
    private final CellStore cells;
    private boolean finished;
    private boolean running;
    private boolean mustRetry;

    /** Reads the location of every value. No value may have been appended since the node started. */
    public LostValueRepair(CellCopier copier) {
        this.copier = copier;
        scheduler = copier.scheduler;
        cells = copier.replicas.getCells();
        long lostCount = cells.sealFilesOfLostValues();
        if (lostCount > 0) {
            LOG.warn("{} values are in missing or truncated files; copying them from peers", lostCount);
        }
        finished = lostCount == 0;
    }

    public boolean isFinished() {
        return finished;
    }

    /** Requests each lost value from the peers, unless the last such pass is running or has just failed. */
    public void startPass() {
        if (finished || running || !copier.replicas.getView().registered()) {
            return;
        }
        running = true;
        mustRetry = false;
        scheduler.onCompletion(
                Batches.runSequentially(
                        copier.replicas.getView().getContentTablets(),
                        scheduler,
                        tablet -> restorePages(tablet, tablet.getStartKey())),
                _ -> finishPass(!mustRetry),
                _ -> finishPass(false));
    }

    private void finishPass(boolean succeeded) {
        finished = succeeded;
        scheduler.schedule(CellCopier.RETRY_DELAY, () -> running = false);
    }

    private CompletableFuture<Done> restorePages(Tablet tablet, ByteString startKey) {
        return CompletableFuture.supplyAsync(
                        () -> cells.listLostValues(startKey, tablet.getEndKey(), PAGE_KEYS), copier.workers)
                .thenComposeAsync(
                        keys -> Batches.runSequentially(
                                        tablet.getHostsExcept(copier.nodeId),
                                        scheduler,
                                        peerId -> copyValues(keys, peerId))
                                .thenCompose(_ -> keys.getKeysCount() < PAGE_KEYS
                                        ? Done.asFuture()
                                        : restorePages(
                                                tablet,
                                                ContentKeys.getSuccessor(
                                                        keys.getKeysList().getLast()))),
                        scheduler);
    }

    private CompletableFuture<Done> copyValues(KeyList keys, String peerId) {
        return copier.copySelected(keys, cells::isValueLost, peerId)
                .handleAsync(
                        (deferredKeys, failure) -> {
                            if (failure != null || !deferredKeys.isEmpty()) {
                                LOG.debug("copying lost values from node {} will be retried", peerId, failure);
                                mustRetry = true;
                            }
                            return Done.DONE;
                        },
                        scheduler);
    }
}
