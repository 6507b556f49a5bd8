package dev.packtable.store.ingest;

import dev.packtable.store.MemoryUse;
import dev.packtable.store.RequestContext;
import dev.packtable.store.format.TreeCursor;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.pack.ColdPoolPrefetch;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.NumberAllocator;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolObjects;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.support.ScratchSpace;
import dev.packtable.store.support.SharedCache;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.eclipse.jgit.lib.ObjectId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does the storage work of a push that does not depend on its pack, while the client builds that pack. Thread-safe. See
 * journal/cold-pushes.md.
 */
final class PushPreparer {
    private static final Logger LOG = LoggerFactory.getLogger(PushPreparer.class);

    private static final int MAX_RUNNING_COUNT = 4;

    /** Covers one batch of chunks in flight. The content of a large tree is reserved separately. */
    private static final int RESERVED_BYTES = 8 << 20;

    private final StoreRuntime runtime;
    private final NumberAllocator numbers;
    private final Semaphore permits = new Semaphore(MAX_RUNNING_COUNT);

    PushPreparer(StoreRuntime runtime, NumberAllocator numbers) {
        this.runtime = runtime;
        this.numbers = numbers;
    }

    /** Returns at once. Does nothing if the repository was prepared before, or if a permit or memory is not free. */
    void startPreparation(RepositoryState state) {
        SharedCache cache = state.getPool().getCaches().derived();
        PreparedKey key = new PreparedKey(state.getId());
        if (state.getPool().getManifest().getSegments().isEmpty()
                || cache.getIfPresent(key) != null
                || !permits.tryAcquire()) {
            return;
        }
        runtime.startIoTask(() -> {
            try (var reservation = runtime.getMemory().createReservation(MemoryUse.DELTA_BASES)) {
                if (reservation.tryGrowTo(RESERVED_BYTES)) {
                    cache.put(key, true);
                    // The task outlives the request that started it, so it has a context of its own.
                    new RequestContext(runtime.getMemory(), RESERVED_BYTES, runtime::startCpuTask, () -> false)
                            .runRequest(() -> Parallel.runAll(
                                    runtime,
                                    () -> prefetchRepository(state),
                                    () -> numbers.reserveAhead(state.getPool())));
                }
            } catch (RuntimeException e) {
                // The push repeats each step that it needs, and reports the failure.
                LOG.debug("cannot prepare a push to {}", state.getId(), e);
            } finally {
                permits.release();
            }
        });
    }

    private static void prefetchRepository(RepositoryState state) {
        Pool pool = state.getPool();
        new ColdPoolPrefetch(state).runIfCold();
        pool.prefetchRecentPushes(state.getReachable());
        state.getRefs()
                .find(state.getSettings().getHeadTarget())
                .map(head -> new Graph(pool).getNode(head.getTarget().number()))
                .ifPresent(tip -> prefetchTopTrees(state, state.getCopies().toEntry(tip.getRoot())));
    }

    /** Every commit changes the root tree, and the chunks of its subtrees hold most other trees of the tip. */
    private static void prefetchTopTrees(RepositoryState state, int rootTree) {
        PoolObjects objects = new PoolObjects(state.getPool());
        objects.prefetch(List.of(rootTree));
        List<ObjectId> subtreeIds = new ArrayList<>();
        for (TreeCursor cursor = new TreeCursor(ScratchSpace.toArray(objects.readContent(rootTree)));
                cursor.hasEntry() && subtreeIds.size() < PoolObjects.MAX_PREFETCH_COUNT;
                cursor.advance()) {
            if (cursor.isTree()) {
                subtreeIds.add(cursor.getId());
            }
        }
        objects.prefetch(state.findReachable(subtreeIds).values().stream()
                .map(tree -> state.getCopies().toEntry(tree.number()))
                .sorted()
                .toList());
    }

    /** It is in the cache that holds the prefetched data, so both are evicted when the repository is idle. */
    private record PreparedKey(MemberId member) implements SharedCache.Key<Boolean> {
        @Override
        public int getSizeBytes(Boolean value) {
            return 0;
        }
    }
}
