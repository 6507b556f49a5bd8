package dev.packtable.store.refs;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.support.BitmapCacheKey;
import dev.packtable.table.DataLossException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * A few refs whose history probably has the objects that a request needs. Thread-safe. They prove an object reachable at a cost
 * that does not depend on the other refs, and so not on their rate of change.
 */
final class WitnessRefs {
    private final ObjectLoader loader;
    private final List<NumberedObject> tips;
    private final boolean isCached;
    private volatile @Nullable RoaringBitmap closure;

    /** If {@code isCached}, the history of a single tip is shared with other requests. */
    WitnessRefs(ObjectLoader loader, List<RefEntry> refs, boolean isCached) {
        this.loader = loader;
        this.isCached = isCached;
        tips = refs.stream()
                .map(RefEntry::getTarget)
                .filter(target -> target.type() == OBJ_COMMIT)
                .toList();
    }

    boolean isTip(int number) {
        return tips.contains(new NumberedObject(number, OBJ_COMMIT));
    }

    /** Returns what the tips reach, or nothing if that needs lost data. The caller must not modify the bitmap. */
    RoaringBitmap getClosure() {
        RoaringBitmap result = closure;
        if (result == null) {
            Supplier<RoaringBitmap> walk =
                    () -> loader.callRelocating(current -> new Graph(current).computeReachable(tips));
            try {
                result = isCached && tips.size() == 1
                        ? loader.computeIfAbsent(
                                new ClosureKey(
                                        loader.getPoolId(), tips.getFirst().number()),
                                walk)
                        : walk.get();
            } catch (DataLossException | DanglingReferenceException _) {
                // The request may not need this history.
                result = new RoaringBitmap();
            }
            closure = result;
        }
        return result;
    }

    private record ClosureKey(PoolId pool, int tipNumber) implements BitmapCacheKey {}
}
