package dev.packtable.store.pack;

import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.proto.RepositoryRecord;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.table.DataLossException;
import dev.packtable.table.UnavailableException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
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
        Map<ObjectId, NumberedObject> found = new HashMap<>();
        runBeside(() -> found.putAll(pool.getIndex()
                .find(pool.getId(), ids, number -> state.getReachable().contains(number))));
        return found;
    }

    /** Runs {@code lookup}. If the pool is cold, the prefetch runs beside it. */
    void runBeside(Runnable lookup) {
        runBeside(state.getPool(), state.getRecord(), lookup, state::getRefs);
    }

    /** Runs {@code task}, and prefetches beside it if {@code pool} is cold. {@code pool} may be stale: only immutable data is cached. */
    public static <T> T callBeside(Pool pool, RepositoryRecord record, Collection<ObjectId> ids, Supplier<T> task) {
        List<T> results = new ArrayList<>();
        runBeside(
                pool,
                record,
                () -> results.add(task.get()),
                ignoreReadFailure(() -> pool.getIndex().prefetchNumbers(pool.getId(), ids)));
        return results.getFirst();
    }

    private static void runBeside(Pool pool, RepositoryRecord record, Runnable lookup, Runnable otherPrefetch) {
        List<SegmentEntry> segments = pool.getManifest().getSegments();
        if (segments.isEmpty() || segments.stream().anyMatch(pool.getCaches().derived()::contains)) {
            lookup.run();
            return;
        }

        Parallel.runAll(
                pool.getRuntime(),
                lookup,
                otherPrefetch,
                ignoreReadFailure(() -> pool.readBitmap(record.getSharedRefs().getReachable())),
                ignoreReadFailure(() -> pool.readBitmap(record.getPrivateRefs().getReachable())),
                ignoreReadFailure(pool::getDead),
                ignoreReadFailure(() -> pool.loadSegments(Stream.of(segments, segments.reversed())
                        .flatMap(ordered -> ordered.stream().limit(MAX_HEADER_COUNT))
                        .distinct()
                        .toList())));
    }

    public void runIfCold() {
        runBeside(() -> {});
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
