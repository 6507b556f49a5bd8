package dev.packtable.cluster.metadata;

import dev.packtable.cluster.proto.HistoryPosition;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The versions at which a group's recent terms began. It tells whether a position is in the group's history. Not thread-safe. */
final class TermHistory {
    static final int MAX_TERM_COUNT = 256;

    private final NavigableMap<Long, HistoryPosition> startsByVersion = new TreeMap<>();

    void addTermStart(HistoryPosition start) {
        startsByVersion.put(start.getVersion(), start);
        if (startsByVersion.size() > MAX_TERM_COUNT) {
            startsByVersion.pollFirstEntry();
        }
    }

    Collection<HistoryPosition> getTermStarts() {
        return startsByVersion.values();
    }

    long getLastTermId() {
        return startsByVersion.isEmpty()
                ? 0
                : startsByVersion.sequencedValues().getLast().getTermId();
    }

    /** {@code position} must not exceed the current version. One in a dropped term is assumed to match. The terms of
     * store format 1 have no IDs, and precede all others. */
    boolean contains(HistoryPosition position) {
        Map.Entry<Long, HistoryPosition> start = startsByVersion.floorEntry(position.getVersion());
        return start == null
                ? position.getTermId() == 0 || startsByVersion.size() == MAX_TERM_COUNT
                : start.getValue().getTermId() == position.getTermId();
    }
}
