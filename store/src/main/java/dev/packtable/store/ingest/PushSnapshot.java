package dev.packtable.store.ingest;

import dev.packtable.store.ObjectId;
import dev.packtable.store.PushPolicy;
import dev.packtable.store.RepositoryNotFoundException;
import dev.packtable.store.StaleSnapshotException;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.refs.RepositoryState;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * What one attempt of a push knows of its pool, from one linearizable read.
 *
 * @param state the repository that the push updates
 * @param source another member, whose objects the push may rely on too
 * @param restored the retained objects that the push may rely on too, which {@link #refresh} does not keep
 */
record PushSnapshot(RepositoryState state, @Nullable RepositoryState source, RoaringBitmap restored) {
    PushSnapshot(RepositoryState state, @Nullable RepositoryState source) {
        this(state, source, new RoaringBitmap());
    }

    PushSnapshot withRestored(RoaringBitmap objects) {
        return new PushSnapshot(state, source, objects);
    }

    ObjectLoader getLoader() {
        return state.getLoader();
    }

    /** Returns whether the push may rely on an object without sending it. */
    boolean isReachable(int number) {
        return restored.contains(number) || state.isReachable(number) || (source != null && source.isReachable(number));
    }

    Map<ObjectId, NumberedObject> findReachable(Collection<ObjectId> ids) {
        // In a repository that verify has yet to repair, a number can be reachable without being live.

        return getLoader()
                .findNumbers(ids, number -> isReachable(number) && getLoader().isLive(number));
    }

    /** {@code refresher} reads one repository in whichever pool it is now, and throws if it has lost its name. */
    PushSnapshot refresh(UnaryOperator<RepositoryState> refresher, PushPolicy policy) {
        if (source == null) {
            return new PushSnapshot(refresher.apply(state), null);
        }
        List<RepositoryState> members =
                state.readMembers(List.of(state.getId().member(), source.getId().member()));
        try {
            RepositoryState currentSource = source.selectCurrent(members);
            // The client may have been allowed to read the source only because it was public.
            if (source.getRecord().getIsPublic()
                    && !currentSource.getRecord().getIsPublic()
                    && !policy.canReadPrivateSource()) {
                throw new RepositoryNotFoundException(source.getSettings().name());
            }
            return new PushSnapshot(state.selectCurrent(members), currentSource);
        } catch (StaleSnapshotException e) {
            // After a detach of either repository, a new request gets this error too.
            refresher.apply(state).checkSamePool(refresher.apply(source));
            throw e;
        }
    }
}
