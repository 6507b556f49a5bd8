package dev.packtable.store.maintenance;

import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.StoreRuntime;
import org.roaringbitmap.RoaringBitmap;

/**
 * Stops GC and the sweep in a pool whose refs reach an object that it does not hold. What looks like garbage there can be
 * what a repair needs. Thread-safe.
 */
final class ConsistencyCheck {
    static final String FAILURE_METRIC = "packtable.maintenance.inconsistent.pools";

    private final StoreRuntime runtime;

    private final RoaringBitmap initialObjects;

    ConsistencyCheck(StoreRuntime runtime, ObjectLoader loader) {
        this.runtime = runtime;
        initialObjects = loader.listLiveNumbers();
    }

    /** Throws {@link DanglingReferenceException} unless all that {@code member} reaches is live. */
    void checkMember(RepositoryState member) {
        ObjectLoader loader = member.getLoader();
        try {
            loader.checkLive(RoaringBitmap.andNot(member.getReachable(), initialObjects));
        } catch (DanglingReferenceException e) {
            runtime.getMetrics().counter(FAILURE_METRIC).increment();
            throw new DanglingReferenceException(
                    "repository " + member.getRecord().getName()
                            + " is inconsistent, so nothing is deleted from its pool until verify has repaired it: "
                            + e.getMessage());
        }
    }
}
