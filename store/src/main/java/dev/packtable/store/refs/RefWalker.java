package dev.packtable.store.refs;

import dev.packtable.store.graph.Graph;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.RefSnapshot;
import dev.packtable.store.proto.StoredValue;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.roaringbitmap.RoaringBitmap;

/**
 * Computes what the refs of many members of a pool reach, and trusts no stored bitmap or count. Forks share their snapshot, so it visits
 * the refs of one only until the closure has all their targets. Not thread-safe.
 */
public final class RefWalker {
    /** Members are visited by age, so the forks of one snapshot are close together. */
    private static final int MAX_COVERED_SNAPSHOT_COUNT = 256;

    private final RoaringBitmap closure = new RoaringBitmap();

    /** The layers of shared snapshots, the least recently used first. */
    private final SequencedSet<List<StoredValue>> coveredSnapshots = new LinkedHashSet<>();

    public RoaringBitmap getClosure() {
        return closure;
    }

    public void walkRefs(RepositoryState member) {
        RefSnapshot shared = member.getRecord().getSharedRefs();
        ObjectLoader loader = member.getLoader();
        if (coveredSnapshots.contains(shared.getLayersList())) {
            RefSet ownRefs = RefSet.openLazily(
                    loader,
                    member.getRecord().toBuilder().clearSharedRefs().build(),
                    member.getCells().overlay());
            loader.runRelocating(current -> RefEntry.addReachable(new Graph(current), closure, ownRefs.listAll()));
        } else {
            member.walkRefs(closure);
            if (!new RefSet(RefLayer.readAll(loader, shared))
                    .listAll()
                    .allMatch(ref -> closure.contains(ref.getTarget().number()))) {
                return;
            }
        }
        coveredSnapshots.addLast(shared.getLayersList());
        if (coveredSnapshots.size() > MAX_COVERED_SNAPSHOT_COUNT) {
            coveredSnapshots.removeFirst();
        }
    }
}
