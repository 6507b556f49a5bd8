package dev.packtable.store.repository;

import com.google.protobuf.UnsafeByteOperations;
import dev.packtable.store.GitObject;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.PoolObjects;
import dev.packtable.store.refs.RepositoryState;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.eclipse.jgit.lib.ObjectId;

/** An object whose first read prefetches the chunks of its whole batch. Thread-safe. */
record StoredObject(PoolObjects objects, NumberedObject object, Batch batch) implements GitObject {
    /** The numbers of consecutive objects of one lookup. */
    record Batch(List<Integer> numbers, AtomicBoolean isPrefetched) {
        Batch() {
            this(new ArrayList<>(), new AtomicBoolean());
        }
    }

    static Map<ObjectId, GitObject> findAll(RepositoryState state, Collection<ObjectId> ids) {
        PoolObjects objects = new PoolObjects(state.getPool());
        Map<ObjectId, NumberedObject> reachable = state.findReachable(ids);
        Map<ObjectId, GitObject> found = new HashMap<>();
        Batch batch = new Batch();
        for (ObjectId id : ids) {
            NumberedObject object = reachable.get(id);
            if (object != null) {
                if (batch.numbers().size() == PoolObjects.MAX_PREFETCH_COUNT) {
                    batch = new Batch();
                }
                batch.numbers().add(object.number());
                found.put(id, new StoredObject(objects, object, batch));
            }
        }
        return found;
    }

    @Override
    public int getType() {
        return object.type();
    }

    @Override
    public long getSize() {
        prefetchBatch();
        return objects.readInfo(object.number()).size();
    }

    @Override
    public InputStream openStream() {
        prefetchBatch();
        return UnsafeByteOperations.unsafeWrap(objects.readContent(object.number()))
                .newInput();
    }

    private void prefetchBatch() {
        if (!batch.isPrefetched().getAndSet(true)) {
            objects.prefetch(batch.numbers());
        }
    }
}
