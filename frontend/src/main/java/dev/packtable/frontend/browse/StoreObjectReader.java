package dev.packtable.frontend.browse;

import com.google.protobuf.ByteString;
import dev.packtable.store.GitObject;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import dev.packtable.store.Repository;
import dev.packtable.store.RequestCancellation;
import dev.packtable.store.RequestMemory;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import org.eclipse.jgit.lib.Constants;
import org.jspecify.annotations.Nullable;

/** Reads the objects that some repositories reach, for one request. Holds no resources. Not thread-safe. */
final class StoreObjectReader {
    private static final int MAX_BATCH_SIZE = 25_000;
    private static final int MIN_KNOWN_OBJECT_LIMIT = 4_000;
    private static final int MIN_SLICE_SIZE = 16;
    private static final int MAX_SLICE_SIZE = 64;
    private static final int PREFERRED_SLICE_COUNT = 8;
    private static final int TREES_BEFORE_TIP_INDEX = 32;
    private static final long KNOWN_OBJECT_BYTES = 200;
    private static final long OBJECT_OVERHEAD_BYTES = 300;

    private final List<Repository> repositories;
    private final Map<ObjectId, GitObject> knownObjects = new HashMap<>();
    private final Map<ObjectId, GitObject> createdObjects = new LinkedHashMap<>();
    private int knownObjectLimit = MIN_KNOWN_OBJECT_LIMIT;
    private int reservedObjectCount;
    private long workingBytes;
    private boolean hasTipTrees;
    private @Nullable Workers workers;

    StoreObjectReader(List<Repository> repositories) {
        this.repositories = repositories;
    }

    ObjectFormat getObjectFormat() {
        return repositories.getFirst().getObjectFormat();
    }

    /** Looks up objects that are about to be opened, which saves a storage round trip for each. */
    void prefetchObjects(Stream<ObjectId> ids) {
        knownObjects.putAll(findObjects(reserveBatch(ids)));
    }

    /** Returns those of {@code ids} that need a lookup, and reserves memory for them. */
    private List<ObjectId> reserveBatch(Stream<ObjectId> ids) {
        if (knownObjects.size() > knownObjectLimit) {
            knownObjects.clear();
        }
        List<ObjectId> batch = ids.filter(id -> !knownObjects.containsKey(id)
                        && !createdObjects.containsKey(id)
                        && !id.equals(ObjectId.zeroId()))
                .limit(MAX_BATCH_SIZE)
                .distinct()
                .toList();
        // A large batch stays known while the caller makes smaller lookups.
        knownObjectLimit = Math.max(knownObjectLimit, batch.size() + MIN_KNOWN_OBJECT_LIMIT);
        int objectCount = knownObjects.size() + batch.size();
        if (objectCount > reservedObjectCount) {
            RequestMemory.reserveMemory(KNOWN_OBJECT_BYTES * (objectCount - reservedObjectCount));
            reservedObjectCount = objectCount;
        }
        return batch;
    }

    /** Without workers, {@link #preloadObjects} only looks objects up. */
    void setWorkers(Workers workers) {
        this.workers = workers;
    }

    /** Like {@link #prefetchObjects}, and also resolves their contents into the store's cache, in parallel. */
    void preloadObjects(Stream<ObjectId> ids) {
        List<ObjectId> batch = reserveBatch(ids);
        Workers parallel = workers;
        if (parallel == null || batch.size() <= MIN_SLICE_SIZE) {
            knownObjects.putAll(findObjects(batch));
            return;
        }
        Map<ObjectId, GitObject> found = new ConcurrentHashMap<>(batch.size());
        AtomicLong remainingBytes = new AtomicLong(parallel.bulkReader().getMaxPreloadBytes());
        int sliceSize = Math.clamp(Math.ceilDiv(batch.size(), PREFERRED_SLICE_COUNT), MIN_SLICE_SIZE, MAX_SLICE_SIZE);
        parallel.forEachSlice(batch, sliceSize, slice -> {
            Map<ObjectId, GitObject> objects = findObjects(slice);
            found.putAll(objects);
            List<GitObject> unresolved = objects.values().stream()
                    .filter(object -> !object.isResolved())
                    .toList();
            if (unresolved.isEmpty() || remainingBytes.get() <= 0) {
                return null;
            }
            parallel.loadObjects(unresolved);
            return () -> unresolved.stream()
                    .takeWhile(_ -> remainingBytes.get() > 0)
                    .forEach(object -> remainingBytes.addAndGet(-object.resolveContent()));
        });
        knownObjects.putAll(found);
    }

    /** Prepares to read {@code treeCount} trees, many of which are probably in the pool's current trees. */
    void prepareTreeReads(int treeCount) {
        if (workers != null && treeCount >= TREES_BEFORE_TIP_INDEX && !hasTipTrees) {
            hasTipTrees = true;
            workers.bulkReader().loadTipTreesWithoutBlobs();
        }
    }

    Optional<GitObject> findObject(ObjectId id) {
        prefetchObjects(Stream.of(id));
        return Optional.ofNullable(createdObjects.getOrDefault(id, knownObjects.get(id)));
    }

    /** Thread-safe. */
    Map<ObjectId, GitObject> findObjects(List<ObjectId> ids) {
        RequestCancellation.checkCancelled();
        Map<ObjectId, GitObject> found = new HashMap<>();
        for (Repository repository : repositories) {
            found.putAll(repository.findObjects(
                    ids.stream().filter(id -> !found.containsKey(id)).distinct().toList()));
        }
        return found;
    }

    /** Returns an object that a reachable object refers to. */
    GitObject getObject(ObjectId id) {
        return findObject(id)
                .orElseThrow(() -> new IllegalStateException("object " + id.name() + " is missing; run verify"));
    }

    /** Reads content that the caller needs only briefly. */
    byte[] readContent(GitObject object) {
        reserveWorkingMemory(2 * object.getSize());
        return readBytes(object);
    }

    /** Reads content that the caller keeps until the request ends. Its decoded text takes twice as much again. */
    byte[] readRetainedContent(ObjectId id, int expectedType) {
        GitObject object = getObject(id);
        if (object.getType() != expectedType) {
            throw new IllegalStateException("object " + id.name() + " is not a " + Constants.typeString(expectedType));
        }
        RequestMemory.reserveMemory(3 * object.getSize());
        return readBytes(object);
    }

    /** Reserves memory for one step of the request. Later steps use it again, so only the largest one counts. */
    void reserveWorkingMemory(long byteCount) {
        if (byteCount > workingBytes) {
            RequestMemory.reserveMemory(byteCount - workingBytes);
            workingBytes = byteCount;
        }
    }

    /** Releases what earlier steps have reserved, before the request waits. */
    void releaseWorkingMemory() {
        knownObjects.clear();
        RequestMemory.releaseMemory(workingBytes);
        workingBytes = 0;
    }

    /** Makes a new object readable within this request. Nothing is stored. */
    ObjectId createObject(int type, byte[] content) {
        RequestMemory.reserveMemory(content.length + OBJECT_OVERHEAD_BYTES);
        ObjectId id = getObjectFormat().computeId(type, content);
        createdObjects.put(id, new CreatedObject(type, ByteString.copyFrom(content)));
        return id;
    }

    /** Returns a pack of the created objects. A push drops those that its refs do not reach. */
    InputStream createPack() throws IOException {
        RequestMemory.reserveMemory(
                createdObjects.values().stream().mapToLong(GitObject::getSize).sum());
        try (ByteString.Output pack = ByteString.newOutput()) {
            WholeObjectPack.write(getObjectFormat(), createdObjects.values(), pack);
            return pack.toByteString().newInput();
        }
    }

    private static byte[] readBytes(GitObject object) {
        try (InputStream content = object.openStream()) {
            byte[] bytes = new byte[Math.toIntExact(object.getSize())];
            IOUtils.readFully(content, bytes);
            return bytes;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private record CreatedObject(int type, ByteString content) implements GitObject {
        @Override
        public int getType() {
            return type;
        }

        @Override
        public long getSize() {
            return content.size();
        }

        @Override
        public InputStream openStream() {
            return content.newInput();
        }
    }
}
