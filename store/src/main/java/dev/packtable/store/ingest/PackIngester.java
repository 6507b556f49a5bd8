package dev.packtable.store.ingest;

import dev.packtable.store.ProgressListener;
import dev.packtable.store.format.PackHeader;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.maintenance.IndexRebuild;
import dev.packtable.store.refs.RepositoryState;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;

/** Reads a client's pack into a spool, and resolves, hashes and checks its objects. Stores nothing. */
record PackIngester(SpooledPack pack, long maxPackBytes, PushDefects defects, ProgressListener progress) {
    private static final Duration MAX_STATE_AGE = Duration.ofSeconds(1);

    /** Reads what follows {@code header}, and returns the state in which the bases of a thin pack were found. */
    RepositoryState ingest(RepositoryState initialState, PackHeader header, InputStream input) throws IOException {
        long startNanos = pack.getRuntime().getMonotonicNanos();

        DeltaChildren deltas = PackScanner.scanEntries(header, input, pack, maxPackBytes);
        // A slow upload can outlast the segments that the state names.
        RepositoryState state = pack.getRuntime().getMonotonicNanos() - startNanos > MAX_STATE_AGE.toNanos()
                ? initialState.refresh()
                : initialState;
        if (IndexRebuild.isDue(state.getPool())) {
            IndexRebuild.rebuildIndex(state.getPool());
            state = state.refresh();
        }
        pack.setPool(state.getPool());
        defects.setState(state);
        new DeltaResolver(state, pack, deltas, defects, progress).resolveAll();
        return state;
    }
}
