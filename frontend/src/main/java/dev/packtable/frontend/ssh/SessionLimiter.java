package dev.packtable.frontend.ssh;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Limits a set of SSH connections. Thread-safe. When the set is full, a new connection replaces the oldest of the holder
 * that has the most, so no holder can keep the others out.
 */
final class SessionLimiter<S> {
    private final int maxCount;
    private final Map<Object, LinkedHashSet<S>> sessionsByHolder = new HashMap<>();
    private final Map<S, Object> holders = new HashMap<>();

    SessionLimiter(int maxCount) {
        this.maxCount = maxCount;
    }

    /**
     * Adds {@code session}, and returns the one to close if the set is full. If the holder with the most has none that
     * {@code isReplaceable}, that is its newest session, or {@code session} itself if {@code holder} has as many.
     */
    synchronized Optional<S> add(Object holder, S session, Predicate<S> isReplaceable) {
        holders.put(session, holder);
        LinkedHashSet<S> ownSet = sessionsByHolder.computeIfAbsent(holder, _ -> new LinkedHashSet<>());
        ownSet.add(session);
        if (holders.size() <= maxCount) {
            return Optional.empty();
        }
        LinkedHashSet<S> largestSet = Collections.max(sessionsByHolder.values(), Comparator.comparingInt(Set::size));
        S evicted = largestSet.stream()
                .filter(isReplaceable)
                .findFirst()
                .orElse(largestSet.size() > ownSet.size() ? largestSet.getLast() : session);
        remove(evicted);
        return Optional.of(evicted);
    }

    synchronized void remove(S session) {
        Object holder = holders.remove(session);
        if (holder != null) {
            sessionsByHolder.computeIfPresent(
                    holder, (_, sessions) -> sessions.remove(session) && sessions.isEmpty() ? null : sessions);
        }
    }
}
