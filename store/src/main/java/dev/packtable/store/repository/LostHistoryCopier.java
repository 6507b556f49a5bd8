package dev.packtable.store.repository;

import dev.packtable.store.ObjectId;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.maintenance.HistoryRetention;
import dev.packtable.store.maintenance.RefLosses;
import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.store.refs.RefLog;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.table.DataLossException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the retained history of one detach, the newest first. Each round copies what is new. Not thread-safe. */
final class LostHistoryCopier {
    private static final Logger LOG = LoggerFactory.getLogger(LostHistoryCopier.class);

    private final HistoryRetention retention;
    private final StoreRuntime runtime;

    /** By the numbers of the source's pool. */
    private final RoaringBitmap copiedObjects = new RoaringBitmap();

    private long copiedSequence;

    LostHistoryCopier(HistoryRetention retention, StoreRuntime runtime) {
        this.retention = retention;
        this.runtime = runtime;
    }

    /** {@code refs} must have copied the refs of {@code source}. A detach is also a repair, so damaged history is skipped. */
    void copyLosses(RepositoryState source, RefCopier refs, int maxBatchSize) {
        try {
            if (!retention
                    .streamTargets(source, copiedSequence, maxBatchSize)
                    .allMatch(targets -> tryCopy(source, refs, targets))) {
                LOG.warn(
                        "the oldest retained history of {} does not fit the object numbers of its new pool",
                        source.getRecord().getName());
            }
        } catch (DataLossException | DanglingReferenceException e) {
            LOG.warn(
                    "the detach of {} omits damaged retained history: {}",
                    source.getRecord().getName(),
                    e.getMessage());
            refs.deleteTemporaryRefs();
        }
        copiedSequence = RefLog.getEndSequence(source);
    }

    /** Returns false if the copy would be so full that {@link PoolRenewer} soon moved it again. */
    private boolean tryCopy(RepositoryState source, RefCopier refs, List<RefLosses.Target> targets) {
        Map<ObjectId, NumberedObject> tips = new LinkedHashMap<>();
        for (RefLosses.Target target : targets) {
            int number = target.object().number();
            if (!copiedObjects.contains(number) && !source.getReachable().contains(number)) {
                tips.put(target.loss().id(), target.object());
            }
        }
        RoaringBitmap objects = HistoryRetention.computeLiveClosure(source, List.copyOf(tips.values()));
        tips.values().removeIf(tip -> !objects.contains(tip.number()));
        if (tips.isEmpty()) {
            return true;
        }
        if (RoaringBitmap.orCardinality(copiedObjects, objects)
                        + source.getReachable().getLongCardinality()
                > runtime.getThreshold(Threshold.POOL_NUMBER_COUNT) / 8 * 5L) {
            return false;
        }
        runtime.recordPath(RarePath.DETACH_COPIES_RETAINED_HISTORY);
        refs.copyUnreachable(tips);
        copiedObjects.or(objects);
        return true;
    }
}
