package dev.packtable.store.pack;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectId;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.segment.HeaderExtent;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.roaringbitmap.RoaringBitmap;

/** The objects that a request names and the repository reaches. Any other ID is unknown. Immutable. */
final class RequestedObjects {
    /** Scanning this many refs costs less than one index lookup. */
    private static final int SCANNED_REFS_PER_WANT = 32;

    private final Map<ObjectId, NumberedObject> objects = new HashMap<>();

    /** Looks for wants among the refs first, so that a clone of many refs needs no index lookup. */
    RequestedObjects(
            RepositoryState state, Collection<ObjectId> wants, Collection<ObjectId> otherIds, HeaderExtent extent) {
        state.startTransfer(extent, () -> objects.putAll(state.findReachable(otherIds)));
        if (!wants.isEmpty()) {
            objects.putAll(state.findRefTargets(wants, (long) SCANNED_REFS_PER_WANT * wants.size()));
        }
        Set<ObjectId> unresolved = new HashSet<>(wants);
        unresolved.removeAll(objects.keySet());
        objects.putAll(state.findReachable(unresolved));
    }

    List<NumberedObject> findAll(Collection<ObjectId> ids) {
        return ids.stream().filter(objects::containsKey).map(this::getOrThrow).toList();
    }

    RoaringBitmap findCommits(Collection<ObjectId> ids) {
        return filterCommits(findAll(ids));
    }

    NumberedObject getOrThrow(ObjectId id) {
        NumberedObject object = objects.get(id);
        if (object == null) {
            throw new InvalidRequestException("not our ref " + id.name());
        }
        return object;
    }

    static RoaringBitmap filterCommits(List<NumberedObject> objects) {
        return RoaringBitmap.bitmapOf(objects.stream()
                .filter(object -> object.type() == OBJ_COMMIT)
                .mapToInt(NumberedObject::number)
                .sorted()
                .toArray());
    }
}
