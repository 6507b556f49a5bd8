package dev.packtable.frontend.browse;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import com.google.protobuf.ByteString;
import dev.packtable.store.GitObject;
import dev.packtable.store.Repository;
import dev.packtable.store.RequestCancellation;
import dev.packtable.store.RequestMemory;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.eclipse.jgit.errors.IncorrectObjectTypeException;
import org.eclipse.jgit.errors.MissingObjectException;
import org.eclipse.jgit.internal.storage.pack.PackWriter;
import org.eclipse.jgit.lib.AbbreviatedObjectId;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.NullProgressMonitor;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.ObjectLoader;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.ObjectStream;
import org.eclipse.jgit.revwalk.RevWalk;
import org.eclipse.jgit.storage.pack.PackConfig;

/** Presents the objects that some repositories reach to JGit, for one request. Holds no resources. Not thread-safe. */
final class StoreObjectReader extends ObjectReader {
    private static final int MAX_BATCH_SIZE = 25_000;
    private static final int MIN_KNOWN_OBJECT_LIMIT = 4_000;
    private static final long KNOWN_OBJECT_BYTES = 200;
    private static final long OBJECT_OVERHEAD_BYTES = 300;

    private final List<Repository> repositories;
    private final Map<ObjectId, GitObject> knownObjects = new HashMap<>();
    private final Map<ObjectId, GitObject> createdObjects = new LinkedHashMap<>();
    private int knownObjectLimit = MIN_KNOWN_OBJECT_LIMIT;
    private int reservedObjectCount;
    private long workingBytes;

    StoreObjectReader(List<Repository> repositories) {
        this.repositories = repositories;
    }

    /** Looks up objects that are about to be opened, which saves a storage round trip for each. */
    void prefetchObjects(Stream<ObjectId> ids) {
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
        knownObjects.putAll(findObjects(batch));
    }

    Optional<GitObject> findObject(ObjectId id) {
        prefetchObjects(Stream.of(id));
        return Optional.ofNullable(createdObjects.getOrDefault(id, knownObjects.get(id)));
    }

    /** Passes plain IDs, because the store's caches would keep a JGit subclass and all that it refers to. */
    Map<ObjectId, GitObject> findObjects(List<ObjectId> ids) {
        RequestCancellation.checkCancelled();
        Map<ObjectId, GitObject> found = new HashMap<>();
        for (Repository repository : repositories) {
            found.putAll(repository.findObjects(ids.stream()
                    .filter(id -> !found.containsKey(id))
                    .map(ObjectId::copy)
                    .distinct()
                    .toList()));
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
        return new Loader(object).getCachedBytes();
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
        ObjectId id = new ObjectInserter.Formatter().idFor(type, content);
        createdObjects.put(id, new CreatedObject(type, ByteString.copyFrom(content)));
        return id;
    }

    /** Returns a pack of the created objects. A push drops those that its refs do not reach. */
    InputStream createPack() throws IOException {
        RequestMemory.reserveMemory(
                createdObjects.values().stream().mapToLong(GitObject::getSize).sum());
        PackConfig config = new PackConfig();
        config.setDeltaCompress(false);
        try (PackWriter writer = new PackWriter(config, this);
                RevWalk walk = new RevWalk(this);
                ByteString.Output pack = ByteString.newOutput()) {
            writer.preparePack(createdObjects.entrySet().stream()
                    .map(object ->
                            walk.lookupAny(object.getKey(), object.getValue().getType()))
                    .iterator());
            writer.writePack(NullProgressMonitor.INSTANCE, NullProgressMonitor.INSTANCE, pack);
            return pack.toByteString().newInput();
        }
    }

    @Override
    public ObjectLoader open(AnyObjectId id, int typeHint) throws IOException {
        GitObject object = findObject(id.copy()).orElseThrow(() -> new MissingObjectException(id.copy(), "object"));
        if (typeHint != OBJ_ANY && typeHint != object.getType()) {
            throw new IncorrectObjectTypeException(id.copy(), typeHint);
        }
        if (object.getType() != OBJ_BLOB) {
            // JGit keeps the bytes until the request ends, and their decoded text takes twice as much.
            RequestMemory.reserveMemory(3 * object.getSize());
        }
        return new Loader(object);
    }

    @Override
    public ObjectReader newReader() {
        return new StoreObjectReader(repositories);
    }

    @Override
    public Collection<ObjectId> resolve(AbbreviatedObjectId id) {
        return id.isComplete() ? List.of(id.toObjectId()) : List.of();
    }

    @Override
    public Set<ObjectId> getShallowCommits() {
        return Set.of();
    }

    @Override
    public void close() {}

    private static final class Loader extends ObjectLoader {
        private final GitObject object;

        Loader(GitObject object) {
            this.object = object;
        }

        @Override
        public int getType() {
            return object.getType();
        }

        @Override
        public long getSize() {
            return object.getSize();
        }

        @Override
        public boolean isLarge() {
            return false;
        }

        @Override
        public byte[] getCachedBytes() {

            try (InputStream content = object.openStream()) {
                return content.readAllBytes();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public ObjectStream openStream() {
            return new ObjectStream.Filter(getType(), getSize(), object.openStream());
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
