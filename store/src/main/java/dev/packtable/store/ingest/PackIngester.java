package dev.packtable.store.ingest;

import dev.packtable.store.ObjectId;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.format.PackHeader;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.maintenance.IndexRebuild;
import dev.packtable.store.pool.NumberAllocator;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.Backoff;
import dev.packtable.store.segment.HeaderExtent;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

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
        // A malformed object cannot be analyzed.
        defects.refuseNewDefects();
        List<ObjectId> ids = deltas.listMissingBases();
        PushPrefetch prefetch = ids.isEmpty() || state.isBusy() ? PushPrefetch.NONE : PushPrefetch.analyzePack(pack);
        // A thin pack's base must be reachable from this repository. Being in the pool is not enough.
        BaseLookup lookup = new Backoff(pack.getRuntime(), "the push")
                .retryWhileStale(state, refresher, current -> findBases(current, ids, prefetch));
        pack.setPool(lookup.state().getLoader());
        defects.setState(lookup.state());
        bases.recordBases(lookup.state().getId().pool(), lookup.bases());
        prefetch.runBeside(
                pack.getRuntime(), lookup.state(), () -> resolver.resolveThin(lookup.state(), lookup.bases()));
        return lookup.state();
    }

    private static BaseLookup findBases(RepositoryState state, List<ObjectId> ids, PushPrefetch prefetch) {
        Map<ObjectId, NumberedObject> bases = new HashMap<>();

        state.startTransfer(
                ids.isEmpty() || prefetch.needsTrees() ? HeaderExtent.PAGES : HeaderExtent.OUTLINE,
                () -> loadIndex(state, ids),
                () -> bases.putAll(state.findReachable(ids)));
        return new BaseLookup(state, bases);
    }

    /** The newest segments of a busy repository hold the objects of other writers. Its pushes load the index once they miss a tree. */
    private static void loadIndex(RepositoryState state, List<ObjectId> baseIds) {
        if (state.isBusy()) {
            return;
        }
        if (baseIds.isEmpty()) {
            // All the trees that the push replaces are found by ID.
            state.getLoader().loadTreeIndex();
        } else {
            state.getLoader().loadTipIndexIfWarm();
        }
    }

    private record BaseLookup(RepositoryState state, Map<ObjectId, NumberedObject> bases) {}
}
