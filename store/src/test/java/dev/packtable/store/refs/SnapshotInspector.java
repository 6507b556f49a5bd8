package dev.packtable.store.refs;

import dev.packtable.store.graph.Graph;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.RefSnapshot;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Checks the stored form of a repository's ref snapshots. */
public final class SnapshotInspector {
    private SnapshotInspector() {}

    /** Returns whether each stored reference count equals one that is computed from the layers, where GC still allows that. */
    public static boolean hasExactCounts(RepositoryState state) {
        return Stream.of(state.getRecord().getSharedRefs(), state.getRecord().getPrivateRefs())
                .filter(RefSnapshot::hasCountBits)
                .allMatch(snapshot -> hasExactCounts(state.getLoader(), snapshot));
    }

    private static boolean hasExactCounts(ObjectLoader loader, RefSnapshot snapshot) {
        ReferenceCounts stored = ReferenceCounts.read(loader, snapshot);
        RoaringBitmap reachable = stored.listReachable();
        if (RoaringBitmap.intersects(reachable, loader.getDead())) {
            return true;
        }
        ReferenceCounts expected = RefNamespace.computeCounts(new Graph(loader), RefLayer.readAll(loader, snapshot));
        return reachable.equals(expected.listReachable())
                && reachable.stream().allMatch(number -> stored.getCount(number) == expected.getCount(number));
    }
}
