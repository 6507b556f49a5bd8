package dev.packtable.store.repository;

import static java.util.Objects.requireNonNull;

import dev.packtable.store.GitObject;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.Deltas;
import dev.packtable.store.format.Payload;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolObjects;
import dev.packtable.store.segment.DataChunk;
import dev.packtable.store.segment.ObjectLocation;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.util.io.ByteBufferInputStream;

/** One object of a lookup. Reading it prefetches the chunks of those that follow. Thread-safe. */
record StoredObject(PoolObjects objects, NumberedObject object, ReadAhead readAhead, int position)
        implements GitObject {
    /** A larger delta takes longer to inflate than a local index takes to read. */
    private static final int MAX_INFLATED_DELTA_BYTES = 64 << 10;

    static Map<ObjectId, GitObject> createAll(
            Pool pool, Collection<ObjectId> ids, Map<ObjectId, NumberedObject> reachable) {
        PoolObjects objects = new PoolObjects(pool);

        List<ObjectId> foundIds = ids.stream().filter(reachable::containsKey).toList();
        List<NumberedObject> foundObjects =
                foundIds.stream().map(id -> requireNonNull(reachable.get(id))).toList();
        ReadAhead readAhead = new ReadAhead(
                objects, foundObjects.stream().map(NumberedObject::number).toList());
        Map<ObjectId, GitObject> found = new HashMap<>();
        for (int i = 0; i < foundIds.size(); i++) {
            found.put(foundIds.get(i), new StoredObject(objects, foundObjects.get(i), readAhead, i));
        }
        return found;
    }

    @Override
    public int getType() {
        return object.type();
    }

    /** Prefers the data chunk, which callers read next anyway, to its local index. */
    @Override
    public long getSize() {
        ByteBuffer cachedContent = objects.findContent(object.number());
        if (cachedContent != null) {
            return cachedContent.remaining();
        }
        readAhead.prefetchFrom(position);

        return objects.pool().callRelocating(this::readSize);
    }

    private long readSize(Pool pool) {
        ObjectLocation location = pool.locate(object.number());
        DataChunk chunk = new DataChunk(pool.getChunks().read(location.chunk().data()));
        Payload payload = chunk.getPayload(location.entry());
        if (chunk.getBaseNumber(location.entry()) == DeltaSource.NO_BASE) {
            return payload.inflatedSize();
        }
        return payload.inflatedSize() <= MAX_INFLATED_DELTA_BYTES
                        && location.chunk().continuations().isEmpty()
                ? Deltas.getResultSize(payload.inflate(pool.getScratch()))
                : new PoolObjects(pool).readInfo(object.number()).size();
    }

    @Override
    public InputStream openStream() {
        readAhead.prefetchFrom(position);
        return new ByteBufferInputStream(objects.pool()
                .callRelocating(pool -> new PoolObjects(pool).readContent(object.number()))
                .duplicate());
    }
}
