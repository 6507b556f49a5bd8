package dev.packtable.frontend.admission;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * How many units of a resource each subject, pool and repository holds. Not thread-safe.
 *
 * <p>The limits are dynamic thresholds, as in a switch's shared buffer: a holder may take one more unit while it has fewer
 * than a multiple of the free units. So some units always stay free for others, and a large holder shrinks as they take
 * them.
 */
final class ShareCounts {
    /**
     * The multiples of the free units. Alone, a holder with the multiple {@code n} gets {@code n / (n + 1)} of all units.
     * {@code repository} and {@code subjectInPool} apply to each subject separately.
     */
    record Multiples(int repository, int subjectInPool, int subject, int pool) {}

    private record SubjectInPool(String subject, long poolId) {}

    private final Multiples multiples;
    private final Map<ShareKey, Integer> byRepository = new HashMap<>();
    private final Map<SubjectInPool, Integer> bySubjectInPool = new HashMap<>();
    private final Map<String, Integer> bySubject = new HashMap<>();
    private final Map<Long, Integer> byPool = new HashMap<>();

    ShareCounts(Multiples multiples) {
        this.multiples = multiples;
    }

    void addUnits(ShareKey key, int count) {
        addCount(byRepository, key, count);
        addCount(bySubjectInPool, new SubjectInPool(key.subject(), key.poolId()), count);
        addCount(byPool, key.poolId(), count);
        addSubjectUnits(key.subject(), count);
    }

    /** Changes only the total of {@code subject} over all pools. */
    void addSubjectUnits(String subject, int count) {
        addCount(bySubject, subject, count);
    }

    boolean canAdd(ShareKey key, int freeCount) {
        return canSubjectAdd(key.subject(), freeCount)
                && canAddInPool(key.subject(), key.poolId(), freeCount)
                && byRepository.getOrDefault(key, 0) < multiples.repository() * freeCount;
    }

    boolean canSubjectAdd(String subject, int freeCount) {
        return bySubject.getOrDefault(subject, 0) < multiples.subject() * freeCount;
    }

    boolean canPoolAdd(long poolId, int freeCount) {
        return byPool.getOrDefault(poolId, 0) < multiples.pool() * freeCount;
    }

    boolean canAddInPool(String subject, long poolId, int freeCount) {
        return canPoolAdd(poolId, freeCount)
                && bySubjectInPool.getOrDefault(new SubjectInPool(subject, poolId), 0)
                        < multiples.subjectInPool() * freeCount;
    }

    /** Returns a view of the pools that hold a unit. */
    Set<Long> getPoolIds() {
        return byPool.keySet();
    }

    private static <K> void addCount(Map<K, Integer> counts, K key, int count) {
        counts.merge(key, count, (old, added) -> old + added == 0 ? null : old + added);
    }
}
