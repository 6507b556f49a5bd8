package dev.packtable.store.ingest;

import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.SharedCache;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Decides whether a push skips the lookup of its objects. Reads nothing. The push's index write finds every duplicate too, so a wrong
 * prediction costs only that attempt. See journal/push-reads.md.
 */
record DuplicatePredictor(RepositoryState state, SpooledPack pack) {
    /** Holds for a small pack, and for a medium one if the repository's last lookups in this process found no duplicate. */
    boolean isLikelyAllNew() {
        if (isMedium()
                && pack.getRuntime()
                        .exceeds(
                                Threshold.EMPTY_LOOKUP_COUNT,
                                getEmptyLookupCount().get())) {
            pack.getRuntime().recordPath(RarePath.PUSH_PREDICTED_ALL_NEW);
        } else if (!isSmall()) {
            return false;
        }
        return IntStream.range(0, pack.getEntryCount())
                .noneMatch(entry -> state.getLoader().isNumberCached(pack.getId(entry)));
    }

    /** Returns {@code match}, the result of a lookup of the pack's objects. */
    PoolMatch recordLookup(PoolMatch match) {
        if (isMedium()) {
            getEmptyLookupCount().updateAndGet(count -> match.duplicates().isEmpty() ? count + 1 : 0);
        }
        return match;
    }

    private boolean isSmall() {
        return !pack.getRuntime().exceeds(Threshold.OPTIMISTIC_PUSH_OBJECT_COUNT, pack.getEntryCount());
    }

    /** These limits bound the writes of a discarded attempt. */
    private boolean isMedium() {
        StoreRuntime runtime = pack.getRuntime();
        return !isSmall()
                && !runtime.exceeds(Threshold.SMALL_SEGMENT_OBJECT_COUNT, pack.getEntryCount())
                && !runtime.exceeds(
                        Threshold.BATCHED_PUSH_BYTES, pack.getSpool().getSize());
    }

    private AtomicInteger getEmptyLookupCount() {
        return state.getLoader().computeIfAbsent(new EmptyLookupCountKey(state.getId()), AtomicInteger::new);
    }

    /** The consecutive lookups of medium packs that found no duplicate. */
    private record EmptyLookupCountKey(MemberId id) implements SharedCache.Key<AtomicInteger> {
        @Override
        public int getSizeBytes(AtomicInteger value) {
            return 0;
        }
    }
}
