package dev.packtable.store;

import java.util.List;

/**
 * The pools that consecutive events have changed, and the cursor that follows those.
 *
 * @param hasMore false only if every change from before the read precedes {@code nextCursor}, whatever the faults
 */
public record PoolChangePage(List<Change> changes, String nextCursor, boolean hasMore) {
    /** A detach is two changes with {@code isMove}: one of the pool that the repository has left, and one of its new pool. {@code memberKey} is for {@link PoolReader#findMember}. */
    public record Change(long poolId, long memberKey, String repositoryId, boolean isMove) {}
}
