package dev.packtable.store.repository;

import static java.util.Objects.requireNonNull;

import dev.packtable.store.GitObject;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RepositoryVersion;
import dev.packtable.store.StaleSnapshotException;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.index.ObjectIndex;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.refs.RefEntry;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.support.BitmapCacheKey;
import java.io.InputStream;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.roaringbitmap.RoaringBitmap;

/**
 * Reads by ID the objects that {@code state} reaches. If the repository has been detached since, and its former pool no longer
 * stores them, it reads their copies in the new pool. Thread-safe.
 */
record ObjectFinder(RepositoryState state, NameRegistry names) {
    Map<ObjectId, GitObject> findObjects(Collection<ObjectId> ids) {
        try {
            Map<ObjectId, GitObject> found = openObjects(state.getLoader(), ids, state.findReachable(ids));
            found.replaceAll((id, object) -> new MovableObject(this, id, object));
            return found;
        } catch (StaleSnapshotException e) {
            return findCopies(ids, e);
        }
    }

    /** Returns those of {@code ids} that {@code numbers} has. They are loaded in the order of {@code ids}. */
    static Map<ObjectId, GitObject> openObjects(
            ObjectLoader loader, Collection<ObjectId> ids, Map<ObjectId, NumberedObject> numbers) {
        List<ObjectId> foundIds = ids.stream().filter(numbers::containsKey).toList();
        List<GitObject> objects = loader.openObjects(
                foundIds.stream().map(id -> requireNonNull(numbers.get(id))).toList());
        Map<ObjectId, GitObject> found = new HashMap<>();
        for (int i = 0; i < foundIds.size(); i++) {
            found.put(foundIds.get(i), objects.get(i));
        }
        return found;
    }

    /** Throws {@code failure} unless the repository has moved, and still reaches all that {@code state} does. */
    private Map<ObjectId, GitObject> findCopies(Collection<ObjectId> ids, StaleSnapshotException failure) {
        try {
            RepositoryState current = names.refreshState(state);
            PoolId pool = current.getId().pool();
            if (!pool.equals(state.getId().pool())) {
                RoaringBitmap reachable = current.getLoader()
                        .computeIfAbsent(new ReachableKey(state.getVersion(), pool), () -> computeReachableIn(current));
                if (current.getReachable().contains(reachable)) {
                    Map<ObjectId, NumberedObject> found = new HashMap<>(current.findReachable(ids));
                    found.values().removeIf(object -> !reachable.contains(object.number()));
                    return openObjects(current.getLoader(), ids, found);
                }
            }
        } catch (StaleSnapshotException e) {
            failure.addSuppressed(e);
        }
        throw failure;
    }

    /** Returns what the refs of {@code state} reach, by the numbers of the pool of {@code current}. */
    private RoaringBitmap computeReachableIn(RepositoryState current) {
        RoaringBitmap reachable = new RoaringBitmap();
        Graph graph = new Graph(current.getLoader());
        state.getRefs()
                .listAll()
                .map(RefEntry::getId)
                .gather(Gatherers.windowFixed(ObjectIndex.BATCH_SIZE))
                .forEach(tipIds -> {
                    Map<ObjectId, NumberedObject> tips = current.findReachable(tipIds);
                    if (!tips.keySet().containsAll(tipIds)) {
                        throw new StaleSnapshotException("a ref has lost history during the request");
                    }
                    graph.addReachable(reachable, tips.values());
                });
        return reachable;
    }

    private record MovableObject(ObjectFinder finder, ObjectId id, GitObject original) implements GitObject {
        @Override
        public int getType() {
            return original.getType();
        }

        @Override
        public long getSize() {
            return read(GitObject::getSize);
        }

        @Override
        public InputStream openStream() {
            return read(GitObject::openStream);
        }

        @Override
        public boolean isResolved() {
            return original.isResolved();
        }

        @Override
        public void loadBatch() {
            try {
                original.loadBatch();
            } catch (StaleSnapshotException _) {
                // Each read finds the copy of its object.
            }
        }

        @Override
        public long resolveContent() {
            return read(GitObject::resolveContent);
        }

        private <T> T read(Function<GitObject, T> reader) {
            try {
                return reader.apply(original);
            } catch (StaleSnapshotException e) {
                return reader.apply(
                        requireNonNull(finder.findCopies(List.of(id), e).get(id)));
            }
        }
    }

    private record ReachableKey(RepositoryVersion version, PoolId pool) implements BitmapCacheKey {}
}
