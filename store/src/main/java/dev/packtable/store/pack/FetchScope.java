package dev.packtable.store.pack;

import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.refs.ReplacedTips;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.table.DataLossException;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The objects that a Git fetch may name: what the refs and the {@link ReplacedTips} of a repository reach. Thread-safe. */
public final class FetchScope {
    private final RepositoryState state;
    private final ReplacedTips replacedTips;
    private volatile @Nullable RoaringBitmap replacedObjects;

    public FetchScope(RepositoryState state, Duration gracePeriod) {
        this.state = state;
        replacedTips = new ReplacedTips(state, gracePeriod);
    }

    RepositoryState getState() {
        return state;
    }

    /** Returns the objects among {@code ids} that are in this scope. Reads replaced tips only if the refs miss an ID. */
    Map<ObjectId, NumberedObject> findObjects(Collection<ObjectId> ids) {
        Pool pool = state.getPool();
        Map<ObjectId, NumberedObject> found = pool.getIndex().find(pool.getId(), ids, this::containsNumber);
        if (!found.keySet().containsAll(ids)) {
            // The request's duration must not show whether a sibling fork has the unknown ID.
            state.getReachable();
            getReplacedObjects();
        }
        return found;
    }

    private boolean containsNumber(int number) {
        return state.getReachable().contains(number) || getReplacedObjects().contains(number);
    }

    private RoaringBitmap getReplacedObjects() {
        RoaringBitmap result = replacedObjects;
        if (result == null) {
            try {
                result = replacedTips.getReachable();
            } catch (DataLossException | DanglingReferenceException _) {
                // A ref may have been deleted because its history is damaged. Fetches of the other refs must succeed.
                result = new RoaringBitmap();
            }
            replacedObjects = result;
        }
        return result;
    }
}
