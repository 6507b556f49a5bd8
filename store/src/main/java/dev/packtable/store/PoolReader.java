package dev.packtable.store;

import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * Reads a whole pool, for backups. Thread-safe. Each call reads the current state. It does not isolate the members from
 * each other, so it is only for callers who may read every repository.
 */
public interface PoolReader {
    /**
     * A repository at one instant.
     *
     * @param key identifies it within the pool, whatever its name. Keys are positive, and sort by age.
     * @param fingerprint is equal for two instants only if the settings and refs are
     */
    record Member(long key, String fingerprint, Repository repository) {}

    /** Returns, in order, the first {@code limit} members whose key follows {@code afterKey}. An absent pool has none. */
    List<Member> listMembers(long afterKey, int limit);

    Optional<Member> findMember(long key);

    /**
     * Plans a thin pack of what {@code wants} reach and {@code haves} do not. No ref need reach them any more. Ignores a
     * have whose history GC has removed, and returns nothing if that has happened to a want.
     */
    Optional<PackResponse> planPoolPack(Collection<ObjectId> wants, Collection<ObjectId> haves);
}
