package dev.packtable.store;

import java.util.List;

/** How a fetch moves the client's shallow boundary. */
public sealed interface Deepen {
    /** The boundary stays where it is. */
    record None() implements Deepen {}

    /**
     * Keeps {@code depth} commits from each want or, if {@code isRelative}, adds that many beyond the boundary. A depth
     * of {@link Integer#MAX_VALUE} removes the boundary.
     */
    record ByDepth(int depth, boolean isRelative) implements Deepen {}

    /** Keeps the commits made at or after {@code sinceEpochSeconds} (0 for all) that no excluded ID reaches. */
    record ByRevisions(long sinceEpochSeconds, List<ObjectId> excludedIds) implements Deepen {}
}
