package dev.packtable.cluster.metadata;

import static java.util.Objects.requireNonNull;

import dev.packtable.cluster.proto.HistoryPosition;
import dev.packtable.cluster.proto.TermsRecord;
import dev.packtable.cluster.storage.Batch;
import dev.packtable.cluster.storage.StorageException;
import dev.packtable.cluster.storage.StoreReader;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The versions at which a group's recent terms began. It tells whether a position is in the group's history. Thread-safe. */
final class TermHistory {
    /** Decides the outcome of a write, so every release must have the same value. */
    static final int MAX_TERM_COUNT = 256;

    static final int MAX_OLD_TERM_COUNT = 16_384;

    private final NavigableMap<Long, HistoryPosition> startsByVersion = new TreeMap<>();

    /** The terms just before those of {@link #startsByVersion}. Release 0.2.0 drops them when it reads a snapshot. */
    private final NavigableMap<Long, HistoryPosition> oldStartsByVersion = new TreeMap<>();

    TermHistory(List<HistoryPosition> termStarts) {
        termStarts.forEach(this::addTermStart);
    }

    static TermHistory readStored(StoreReader store, StateKeys keys) {
        byte[] stored = store.get(keys.ofTerms());
        return new TermHistory(
                stored == null
                        ? List.of()
                        : StorageException.parseOrThrow(TermsRecord.parser(), stored)
                                .getStartsList());
    }

    void putStored(Batch batch, StateKeys keys) {
        batch.put(
                keys.ofTerms(),
                TermsRecord.newBuilder().addAllStarts(getTermStarts()).build().toByteArray());
    }

    synchronized void addTermStart(HistoryPosition start) {
        startsByVersion.put(start.getVersion(), start);
        if (startsByVersion.size() > MAX_TERM_COUNT) {
            long oldestVersion = startsByVersion.firstKey();
            oldStartsByVersion.put(oldestVersion, requireNonNull(startsByVersion.remove(oldestVersion)));
        }
        if (oldStartsByVersion.size() > MAX_OLD_TERM_COUNT) {
            oldStartsByVersion.pollFirstEntry();
        }
    }

    synchronized Collection<HistoryPosition> getTermStarts() {
        return Stream.concat(oldStartsByVersion.values().stream(), startsByVersion.values().stream())
                .toList();
    }

    synchronized long getLastTermId() {
        return startsByVersion.isEmpty()
                ? 0
                : startsByVersion.sequencedValues().getLast().getTermId();
    }

    /** {@code position} must not exceed the current version. One in an old or dropped term is assumed to match. The terms of
     * store format 1 have no IDs, and precede all others. */
    synchronized boolean contains(HistoryPosition position) {
        Map.Entry<Long, HistoryPosition> start = startsByVersion.floorEntry(position.getVersion());
        return start == null
                ? position.getTermId() == 0 || startsByVersion.size() == MAX_TERM_COUNT
                : start.getValue().getTermId() == position.getTermId();
    }

    synchronized boolean conflictsWithOldTerm(HistoryPosition position) {
        Map.Entry<Long, HistoryPosition> start = oldStartsByVersion.floorEntry(position.getVersion());
        return start != null
                && position.getVersion() < startsByVersion.firstKey()
                && start.getValue().getTermId() != position.getTermId();
    }
}
