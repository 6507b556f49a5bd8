package dev.packtable.store.pack;

import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.table.UnavailableException;
import java.util.function.Function;

/**
 * Locates the objects of a running response again, once maintenance has replaced the chunks that it was planned with. A
 * response therefore pins no stored data, however long it takes.
 */
final class Relocation {
    private Relocation() {}

    /** Plans the objects that {@code output} lacks, or throws {@code failure} if maintenance cannot have caused it. */
    static PackPlan planRemainder(
            StoreRuntime runtime, PackPlan plan, PackOutput output, UnavailableException failure) {
        if (!output.isAtEntryBoundary()) {
            throw failure;
        }
        return locateAgain(
                runtime, plan.getLoader(), failure, current -> plan.planSubset(current, output.listUnwritten()));
    }

    /** Applies {@code locator} to the current state of {@code loader}, or throws {@code failure} if nothing was replaced. */
    static <T> T locateAgain(
            StoreRuntime runtime,
            ObjectLoader loader,
            UnavailableException failure,
            Function<ObjectLoader, T> locator) {
        ObjectLoader current = loader.findSuccessor().orElseThrow(() -> failure);
        countRelocation(runtime);
        return current.callAsSuccessor(locator);
    }

    static void countRelocation(StoreRuntime runtime) {
        runtime.getMetrics().counter("packtable.fetch.relocations").increment();
    }
}
