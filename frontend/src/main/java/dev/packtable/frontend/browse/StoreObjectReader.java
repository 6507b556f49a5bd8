package dev.packtable.frontend.browse;

import dev.packtable.store.GitObject;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.Repository;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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
    /** The limit for an object that JGit parses in memory. Blobs are streamed, and have none. */
    private static final int MAX_PARSED_BYTES = 16 << 20;

    private final Repository repository;

    StoreObjectReader(Repository repository) {
        this.repository = repository;
    }

    Optional<GitObject> findObject(AnyObjectId id) {
        return repository.findObject(id.copy());
    }

    @Override
    public ObjectLoader open(AnyObjectId id, int typeHint) throws IOException {
        GitObject object = findObject(id).orElseThrow(() -> new MissingObjectException(id.copy(), "object"));
        if (typeHint != OBJ_ANY && typeHint != object.getType()) {
            throw new IncorrectObjectTypeException(id.copy(), typeHint);
        }
        return new Loader(object);
    }

    @Override
    public ObjectReader newReader() {
        return new StoreObjectReader(repository);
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
            if (getSize() > MAX_PARSED_BYTES) {
                throw new InvalidRequestException(
                        "the read API does not parse an object of over " + MAX_PARSED_BYTES + " bytes");
            }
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
