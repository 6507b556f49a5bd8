package dev.packtable.store.refs;

import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.RefSnapshot;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.support.SharedCache;
import dev.packtable.table.DataLossException;
import dev.packtable.table.MetadataTable;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.roaringbitmap.RoaringBitmap;

/**
 * The reference counts of the shared or the private refs at {@code cells}, with the overlay applied. Immutable. A process derives
 * them from those of the last version that it saw, so it counts each push once, and copies no bitmap of the whole pool.
 */
record CurrentCounts(RepositoryCells cells, ReferenceCounts counts) {
    /** Counting more commits takes longer than computing the reachable bitmap from spans. */
    private static final int MAX_COUNTED_NODE_COUNT = 16_384;

    /** Returns an exact test of what one namespace of {@code state} reaches, unless its counts cannot give one quickly. */
    static Optional<IntPredicate> findReachability(StoreServices services, RepositoryState state, boolean isShared) {
        RefSnapshot snapshot =
                isShared ? state.getRecord().getSharedRefs() : state.getRecord().getPrivateRefs();
        try {
            if (snapshot.hasCountBits()) {
                return findCounts(services, state, snapshot, isShared)
                        .map(current -> number -> current.counts.isReachable(number));
            }
            if (!listChangedNames(state.listUnmergedOverlay(), isShared).isEmpty()) {
                return Optional.empty();
            }
            RoaringBitmap reachable = ReferenceCounts.readReachable(state.getLoader(), snapshot);
            return Optional.of(reachable::contains);
        } catch (DataLossException | DanglingReferenceException _) {
            // The computation of the bitmap needs less data, and reports its own failure.
            return Optional.empty();
        }
    }

    private static Optional<CurrentCounts> findCounts(
            StoreServices services, RepositoryState state, RefSnapshot snapshot, boolean isShared) {
        Key key = new Key(state.getId(), isShared);
        RepositoryCells cells = state.getCells();
        CurrentCounts known = services.caches().derived().getIfPresent(key);
        Optional<ReferenceCounts> counts;
        if (known != null && known.precedes(cells)) {
            OverlayRefs earlier = known.cells.overlay();
            List<String> names = listChangedNames(state.listOverlay(earlier.getMaxVersion()), isShared);
            if (names.isEmpty()) {
                return Optional.of(known);
            }
            services.runtime().recordPath(RarePath.REFERENCE_COUNTS_FOLLOW_OVERLAY);
            counts = applyChanges(state, known.counts.copy(), earlier, names);
        } else {
            counts = applyChanges(
                    state,
                    ReferenceCounts.read(state.getLoader(), snapshot),
                    OverlayRefs.EMPTY,
                    listChangedNames(state.listUnmergedOverlay(), isShared));
        }
        Optional<CurrentCounts> result = counts.map(applied -> new CurrentCounts(cells, applied));
        result.ifPresent(
                current -> services.caches().derived().putIfNewer(key, current, value -> value.cells.readVersion()));
        return result;
    }

    /** Changes {@code counts} from the values that {@code names} have under {@code oldOverlay} to those in {@code state}. */
    private static Optional<ReferenceCounts> applyChanges(
            RepositoryState state, ReferenceCounts counts, OverlayRefs oldOverlay, List<String> names) {
        List<NumberedObject> oldTargets = listTargets(state.getRefs().withOverlay(oldOverlay), names);
        List<NumberedObject> newTargets = listTargets(state.getRefs(), names);
        ObjectLoader loader = state.getLoader();
        // GC may have removed the graph data of an old target.
        if (oldTargets.stream().anyMatch(target -> loader.getDead().contains(target.number()))) {
            return Optional.empty();
        }
        return ReferenceCounter.tryReplaceRefs(
                        new Graph(loader), counts, oldTargets, newTargets, MAX_COUNTED_NODE_COUNT)
                ? Optional.of(counts)
                : Optional.empty();
    }

    /** Returns whether {@code other} differs only by later puts of overlay cells. */
    private boolean precedes(RepositoryCells other) {
        return cells.recordCell().version() == other.recordCell().version()
                && cells.overlay().getMaxVersion() <= other.overlay().getMaxVersion()
                && MetadataTable.getGeneration(cells.readVersion()) == MetadataTable.getGeneration(other.readVersion());
    }

    private static List<String> listChangedNames(List<RefEntry> changes, boolean isShared) {
        return changes.stream()
                .map(RefEntry::name)
                .filter(name -> RefNames.isBranchOrTag(name) == isShared)
                .toList();
    }

    private static List<NumberedObject> listTargets(RefSet refs, List<String> names) {
        return names.stream()
                .flatMap(name -> refs.find(name).stream())
                .map(RefEntry::getTarget)
                .toList();
    }

    private record Key(MemberId id, boolean isShared) implements SharedCache.Key<CurrentCounts> {
        @Override
        public int getSizeBytes(CurrentCounts value) {
            return value.cells.getHeapBytes() + value.counts.getHeapBytes();
        }
    }
}
