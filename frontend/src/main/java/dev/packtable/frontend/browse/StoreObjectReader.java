package dev.packtable.frontend.browse;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.packtable.store.GitObject;
import dev.packtable.store.Repository;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.eclipse.jgit.errors.IncorrectObjectTypeException;
import org.eclipse.jgit.errors.MissingObjectException;
import org.eclipse.jgit.lib.AbbreviatedObjectId;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectLoader;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.ObjectStream;

/** Presents a {@link Repository} to JGit. Holds no resources. Not thread-safe. */
final class StoreObjectReader extends ObjectReader {
    private final Repository repository;
    private final IntConsumer memoryReserver;
    private final Map<ObjectId, GitObject> knownObjects = new HashMap<>();

    StoreObjectReader(Repository repository, IntConsumer memoryReserver) {
        this.repository = repository;
        this.memoryReserver = memoryReserver;
    }

    /** Looks up objects that are about to be opened, which saves a storage round trip for each. */
    void prefetchObjects(Stream<ObjectId> ids) {
        knownObjects.putAll(findObjects(ids.filter(id -> !knownObjects.containsKey(id) && !id.equals(ObjectId.zeroId()))
                .toList()));
    }

    Optional<GitObject> findObject(ObjectId id) {
        prefetchObjects(Stream.of(id));
        return Optional.ofNullable(knownObjects.get(id));
    }

    /** Passes plain IDs, because the store's caches would keep a JGit subclass and all that it refers to. */
    Map<ObjectId, GitObject> findObjects(List<ObjectId> ids) {
        return repository.findObjects(
                ids.stream().map(ObjectId::copy).distinct().toList());
    }

    void reserveMemory(int byteCount) {
        memoryReserver.accept(byteCount);
    }

    @Override
    public ObjectLoader open(AnyObjectId id, int typeHint) throws IOException {
        GitObject object = findObject(id.copy()).orElseThrow(() -> new MissingObjectException(id.copy(), "object"));
        if (typeHint != OBJ_ANY && typeHint != object.getType()) {
            throw new IncorrectObjectTypeException(id.copy(), typeHint);
        }
        if (object.getType() != OBJ_BLOB) {
            // JGit keeps the bytes until the request ends, and their decoded text takes twice as much.
            reserveMemory(Math.clamp(3 * object.getSize(), 0, Integer.MAX_VALUE));
        }
        return new Loader(object);
    }

    @Override
    public ObjectReader newReader() {
        return new StoreObjectReader(repository, memoryReserver);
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
}
