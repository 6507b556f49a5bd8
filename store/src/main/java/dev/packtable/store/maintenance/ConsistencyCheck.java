package dev.packtable.store.maintenance;

import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.refs.RepositoryState;
import org.roaringbitmap.RoaringBitmap;

/**
 * Stops GC and the sweep in a pool whose refs reach an object that it does not hold. What looks like garbage there can be
 * what a repair needs. Thread-safe.
 */
final class ConsistencyCheck {
    static final String FAILURE_METRIC = "packtable.maintenance.inconsistent.pools";

    private final RoaringBitmap initialObjects;

    ConsistencyCheck(Pool pool) {
        initialObjects = pool.listLiveNumbers();
    }

    /** Throws {@link DanglingReferenceException} unless all that {@code member} reaches is live. */
    void checkMember(RepositoryState member) {
        Pool pool = member.getPool();
        try {
            pool.checkLive(RoaringBitmap.andNot(member.getReachable(), initialObjects));
        } catch (DanglingReferenceException e) {
            pool.getRuntime().getMetrics().counter(FAILURE_METRIC).increment();
            throw new DanglingReferenceException(
                    "repository " + member.getRecord().getName()
                            + " is inconsistent, so nothing is deleted from its pool until verify has repaired it: "
                            + e.getMessage());
        }
    }
}
