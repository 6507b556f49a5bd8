package dev.packtable.store.pack;

import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.table.DataLossException;
import dev.packtable.table.UnavailableException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Reads in one round trip what a fetch would discover one read at a time, on a front end that holds nothing of the pool:
 * the segment headers, the refs and the stored bitmaps. See journal/cold-fetches.md.
 */
public record ColdPoolPrefetch(RepositoryState state) {
    /** Applies to the oldest segments, which are the largest, and again to the newest. */
    private static final int MAX_HEADER_COUNT = 32;

    /** Like {@link RepositoryState#findReachable}. If the pool is cold, the prefetch runs beside the lookup. */
    public Map<ObjectId, NumberedObject> findReachable(Collection<ObjectId> ids) {
        Pool pool = state.getPool();
        List<SegmentEntry> segments = pool.getManifest().getSegments();
        if (segments.isEmpty() || segments.stream().anyMatch(pool.getCaches().derived()::contains)) {
            return state.findReachable(ids);
        }
        Map<ObjectId, NumberedObject> found = new HashMap<>();
        Parallel.runAll(
                pool.getRuntime(),
                () -> found.putAll(pool.getIndex()
                        .find(pool.getId(), ids, number -> state.getReachable().contains(number))),
                state::getRefs,
                ignoreReadFailure(
                        () -> pool.readBitmap(state.getRecord().getSharedRefs().getReachable())),
                ignoreReadFailure(
                        () -> pool.readBitmap(state.getRecord().getPrivateRefs().getReachable())),
                ignoreReadFailure(pool::getDead),
                ignoreReadFailure(() -> pool.loadSegments(Stream.of(segments, segments.reversed())
                        .flatMap(ordered -> ordered.stream().limit(MAX_HEADER_COUNT))
                        .distinct()
                        .toList())));
        if (!ids.isEmpty()) {
            state.getRemovedObjects().completeLookup(ids, found);
        }
        return found;
    }

    public void runIfCold() {
        findReachable(List.of());
    }

    private static Runnable ignoreReadFailure(Runnable read) {
        return () -> {
            try {
                read.run();
            } catch (DataLossException | UnavailableException _) {
                // The request may not need this data. If it does, its own read fails.
            }
        };
    }
}
