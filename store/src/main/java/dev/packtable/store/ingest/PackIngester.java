package dev.packtable.store.ingest;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.packtable.store.ProgressListener;
import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.PackHeader;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.maintenance.IndexRebuild;
import dev.packtable.store.pool.NumberAllocator;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.Backoff;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.segment.HeaderExtent;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.ObjectId;

/** Reads a client's pack into a spool, and resolves, hashes and checks its objects. Stores nothing. */
record PackIngester(
        StoreServices services,
        NumberAllocator numbers,
        SpooledPack pack,
        ThinBases bases,
        long maxPackBytes,
        PushDefects defects,
        UnaryOperator<RepositoryState> refresher,
        ProgressListener progress) {
    private static final Duration MAX_STATE_AGE = Duration.ofSeconds(1);
    private static final int MAX_PARENT_COUNT = 2;

    /** Reads what follows {@code header}, and returns the state in which the bases of a thin pack were found. */
    RepositoryState ingest(RepositoryState initialState, PackHeader header, InputStream input) throws IOException {
        long startNanos = pack.getRuntime().getMonotonicNanos();

        DeltaChildren deltas = PackScanner.scanEntries(header, input, pack, maxPackBytes);
        // A slow upload can outlast the segments that the state names.
        RepositoryState state = pack.getRuntime().getMonotonicNanos() - startNanos > MAX_STATE_AGE.toNanos()
                ? refresher.apply(initialState)
                : initialState;
        if (IndexRebuild.isDue(services.index(), state.getLoader())) {
            IndexRebuild.rebuildIndex(services, state.getLoader());
            state = refresher.apply(state);
        }
        defects.setState(state);
        DeltaResolver resolver = new DeltaResolver(services.hasher(), pack, deltas, defects, progress);
        resolver.resolveSelfContained();
        RepositoryState scannedState = state;
        return numbers.callWhileReserving(
                state.getId().pool(), pack.getEntryCount(), () -> resolveThinDeltas(scannedState, deltas, resolver));
    }

    private RepositoryState resolveThinDeltas(RepositoryState state, DeltaChildren deltas, DeltaResolver resolver) {
        Set<ObjectId> mergedIds = listParentsOfMerge();
        // A thin pack's base must be reachable from this repository. Being in the pool is not enough.
        BaseLookup lookup = new Backoff(pack.getRuntime(), "the push")
                .retryWhileStale(state, refresher, current -> findBases(current, deltas.listMissingBases(), mergedIds));
        pack.setPool(lookup.state().getLoader());
        defects.setState(lookup.state());
        bases.recordBases(lookup.state().getId().pool(), lookup.bases());
        resolver.resolveThin(lookup.state(), lookup.bases());
        return lookup.state();
    }

    /** Returns the parents outside of a small pack's resolved commits, if those are several. */
    private Set<ObjectId> listParentsOfMerge() {
        // A malformed commit cannot be parsed.
        defects.refuseNewDefects();
        Set<ObjectId> parentIds = new HashSet<>();
        if (!pack.getRuntime().exceeds(Threshold.INLINE_PUSH_OBJECT_COUNT, pack.getEntryCount())) {
            int[] commits = IntStream.range(0, pack.getEntryCount())
                    .filter(entry -> pack.getType(entry) == OBJ_COMMIT)
                    .toArray();
            ContentReader reader = pack.createReader();
            Arrays.stream(commits)
                    .forEach(commit -> PushedNode.listParentIds(reader.readBytes(commit))
                            .limit(MAX_PARENT_COUNT)
                            .forEach(parentIds::add));
            Arrays.stream(commits).mapToObj(pack::getId).forEach(parentIds::remove);
        }
        return parentIds.size() > 1 ? parentIds : Set.of();
    }

    private BaseLookup findBases(RepositoryState state, List<ObjectId> ids, Set<ObjectId> mergedIds) {
        Map<ObjectId, NumberedObject> bases = new HashMap<>();
        ObjectLoader loader = state.getLoader();
        List<Runnable> reads = new ArrayList<>(List.of(() -> bases.putAll(state.findReachable(ids))));
        // The trees that such a push replaces are not its delta bases, so they are found by ID, level by level.
        boolean needsTreeIndex = ids.isEmpty() || !mergedIds.isEmpty();
        reads.addFirst(needsTreeIndex ? loader::loadTreeIndex : loader::loadCachedTipIndex);
        if (!mergedIds.isEmpty()) {
            reads.add(() -> loadCommits(state, mergedIds));
        }
        state.startTransfer(needsTreeIndex ? HeaderExtent.PAGES : HeaderExtent.OUTLINE, reads.toArray(Runnable[]::new));
        return new BaseLookup(state, bases);
    }

    private static void loadCommits(RepositoryState state, Set<ObjectId> ids) {
        ObjectLoader loader = state.getLoader();
        ObjectLoader.ignoreDataLoss(() -> new Graph(loader)
                .getNodes(IntArrayList.toList(
                        loader
                                .findSomeNumbers(ids, number -> state.isReachable(number) && loader.isLive(number))
                                .values()
                                .stream()
                                .filter(object -> object.type() == OBJ_COMMIT)
                                .mapToInt(NumberedObject::number))));
    }

    private record BaseLookup(RepositoryState state, Map<ObjectId, NumberedObject> bases) {}
}
