package dev.packtable.store.history;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import dev.packtable.store.DatedRef;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.RepositoryVersion;
import dev.packtable.store.RequestCancellation;
import dev.packtable.store.RequestMemory;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.refs.RefEntry;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.support.SharedCache;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Lists the refs that start with {@code prefix} by committer date. One scan of those refs and of their graph nodes selects the
 * next few thousand, so its memory does not depend on the number of refs. It reads no commit.
 */
record RefSorter(RepositoryState state, String prefix, boolean includesHidden) {
    /** The result of the first scan, which is cached, has this many refs. */
    private static final int CACHED_REF_COUNT = 4_096;

    private static final int BATCH_BYTES = 2 << 20;
    private static final int REF_OVERHEAD_BYTES = 200;

    List<DatedRef> listRefs(@Nullable DatedRef after, int limit) {
        List<DatedRef> newest = state.getLoader()
                .computeIfAbsent(
                        new NewestRefsKey(state.getVersion(), prefix, includesHidden),
                        () -> selectRefs(null, CACHED_REF_COUNT));
        int start = after == null ? 0 : Math.abs(Collections.binarySearch(newest, after, DatedRef.NEWEST_FIRST) + 1);
        return newest.size() < CACHED_REF_COUNT || start + limit <= newest.size()
                ? newest.subList(start, Math.min(newest.size(), start + limit))
                : selectRefs(after, limit);
    }

    private List<DatedRef> selectRefs(@Nullable DatedRef after, int limit) {
        RepositorySettings settings = state.getSettings();
        Iterator<RefEntry> refs = state.getRefs().list(prefix, "").iterator();
        Queue<DatedRef> selected = new PriorityQueue<>(DatedRef.NEWEST_FIRST.reversed());
        while (refs.hasNext()) {
            RequestCancellation.checkCancelled();
            List<RefEntry> batch = new ArrayList<>();
            int batchBytes = 0;
            while (batchBytes < BATCH_BYTES && refs.hasNext()) {
                RefEntry ref = refs.next();
                batchBytes += REF_OVERHEAD_BYTES + ref.name().length();
                if (includesHidden || !settings.isHidden(ref.name())) {
                    batch.add(ref);
                }
            }
            RequestMemory.reserveMemory(batchBytes);
            Int2LongMap times = state.getLoader().callRelocating(loader -> readCommitTimes(loader, batch));
            for (RefEntry ref : batch) {
                DatedRef dated = new DatedRef(ref.toRef(), times.get(getPeeledNumber(ref)));
                if ((after == null || DatedRef.NEWEST_FIRST.compare(dated, after) > 0)
                        && (selected.size() < limit || DatedRef.NEWEST_FIRST.compare(dated, selected.element()) < 0)) {
                    RequestMemory.reserveMemory(getSizeBytes(dated));
                    selected.add(dated);
                    if (selected.size() > limit) {
                        RequestMemory.releaseMemory(getSizeBytes(selected.remove()));
                    }
                }
            }
            RequestMemory.releaseMemory(batchBytes);
        }
        return selected.stream().sorted(DatedRef.NEWEST_FIRST).toList();
    }

    /** Returns the dates of the commits that {@code refs} peel to, by number. */
    private static Int2LongMap readCommitTimes(ObjectLoader loader, List<RefEntry> refs) {
        RoaringBitmap commits = new RoaringBitmap();
        RoaringBitmap tagged = new RoaringBitmap();
        for (RefEntry ref : refs) {
            NumberedObject target = ref.getTarget();
            if (target.type() == OBJ_COMMIT || target.type() == OBJ_TAG) {
                (target.type() == OBJ_COMMIT ? commits : tagged).add(getPeeledNumber(ref));
            }
        }
        commits.or(loader.filterByType(tagged, type -> type == OBJ_COMMIT));
        Int2LongMap times = new Int2LongOpenHashMap(commits.getCardinality());
        new Graph(loader).forEachNode(commits, node -> times.put(node.getNumber(), node.getCommitTime()));
        return times;
    }

    private static int getPeeledNumber(RefEntry ref) {
        return ref.record().getType() == OBJ_TAG
                ? ref.record().getPeeledNumber()
                : ref.record().getNumber();
    }

    private static int getSizeBytes(DatedRef dated) {
        return REF_OVERHEAD_BYTES + dated.ref().name().length();
    }

    private record NewestRefsKey(RepositoryVersion version, String prefix, boolean includesHidden)
            implements SharedCache.Key<List<DatedRef>> {
        @Override
        public int getSizeBytes(List<DatedRef> value) {
            return prefix.length()
                    + value.stream().mapToInt(RefSorter::getSizeBytes).sum();
        }
    }
}
