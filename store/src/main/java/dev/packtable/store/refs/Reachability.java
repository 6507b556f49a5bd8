package dev.packtable.store.refs;

import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.runtime.RarePath;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Tests exactly whether one state of a repository reaches an object. Thread-safe. In a moving repository few requests share a version,
 * so this avoids the bitmap of that version. It tries {@link WitnessRefs} first, and then {@link CurrentCounts}.
 */
final class Reachability {
    private final StoreServices services;
    private final RepositoryState state;

    /** Empty if the bitmap answers. */
    private final List<WitnessRefs> witnesses;

    private volatile @Nullable IntPredicate exactTest;

    /** The default branch is a witness beside {@code witnessNames}. */
    Reachability(StoreServices services, RepositoryState state, List<String> witnessNames, boolean avoidsBitmap) {
        this.services = services;
        this.state = state;
        witnesses = avoidsBitmap
                ? List.of(
                        findWitnesses(state, List.of(state.getSettings().getHeadTarget()), /* isCached= */ true),
                        findWitnesses(state, witnessNames, /* isCached= */ false))
                : List.of();
    }

    boolean contains(int number) {
        return witnesses.isEmpty()
                ? state.getReachable().contains(number)
                : isReachedByWitness(number) || getExactTest().test(number);
    }

    boolean isProbablyNeeded(int number) {
        return witnesses.isEmpty() ? contains(number) : isReachedByWitness(number);
    }

    boolean hasMoreObjectsThan(int objectCount) {
        return witnesses.stream().anyMatch(refs -> refs.getClosure().cardinalityExceeds(objectCount))
                || state.getReachable().cardinalityExceeds(objectCount);
    }

    private boolean isReachedByWitness(int number) {
        boolean isReached = witnesses.stream().anyMatch(refs -> refs.isTip(number))
                || witnesses.stream().anyMatch(refs -> refs.getClosure().contains(number));
        if (isReached) {
            services.runtime().recordPath(RarePath.REACHABILITY_PROVED_BY_WITNESS);
        }
        return isReached;
    }

    private IntPredicate getExactTest() {
        IntPredicate result = exactTest;
        if (result == null) {
            result = CurrentCounts.findReachability(services, state, /* isShared= */ true)
                    .flatMap(shared -> CurrentCounts.findReachability(services, state, /* isShared= */ false)
                            .map(shared::or))
                    .orElse(number -> state.getReachable().contains(number));
            exactTest = result;
        }
        return result;
    }

    private static WitnessRefs findWitnesses(RepositoryState state, List<String> names, boolean isCached) {
        return new WitnessRefs(
                state.getLoader(),
                names.stream()
                        .flatMap(name -> state.getRefsLazily().find(name).stream())
                        .toList(),
                isCached);
    }
}
