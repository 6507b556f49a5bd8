package dev.packtable.store.pool;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.support.Codecs;
import java.nio.ByteBuffer;

/** Identifies a repository for as long as it is a member of {@code pool}. Members sort by age. */
public record MemberId(PoolId pool, long member) {
    private static final int RANDOM_BITS = 20;
    private static final long MAX_ORDINARY_LAG_MILLIS = 1_000;
    private static final long MAX_SPREAD_MILLIS = 1L << 30;

    /** Two calls in one millisecond can return the same ID, so the write that adds a member must require it absent. */
    public MemberId createSibling(StoreRuntime runtime) {
        long nowMillis = runtime.getEpochMillis();
        long lagMillis = getEpochMillis() - nowMillis;
        // Even with a wrong clock, a fork sorts after its parent. If all forks shared one millisecond until the clock
        // caught
        // up, one could repeat the ID of a deleted one.
        long spreadMillis = lagMillis > MAX_ORDINARY_LAG_MILLIS
                ? runtime.getRandom().nextLong(Math.min(lagMillis, MAX_SPREAD_MILLIS))
                : 0;
        return create(pool, Math.max(nowMillis, getEpochMillis() + 1) + spreadMillis, runtime);
    }

    /** Returns the first member of a new pool. */
    public static MemberId createFirst(StoreRuntime runtime) {
        return create(PoolId.createRandom(runtime.getRandom()), runtime.getEpochMillis(), runtime);
    }

    private static MemberId create(PoolId pool, long epochMillis, StoreRuntime runtime) {
        return new MemberId(
                pool, (epochMillis << RANDOM_BITS) | runtime.getRandom().nextInt(1 << RANDOM_BITS));
    }

    public static MemberId parse(ByteString bytes) {
        ByteBuffer input = bytes.asReadOnlyByteBuffer();
        return new MemberId(new PoolId(input.getLong()), input.getLong());
    }

    public long getEpochMillis() {
        return member >>> RANDOM_BITS;
    }

    public ByteString toBytes() {
        return Codecs.encodeLongs(pool.value(), member);
    }

    /** Returns the tag by which compaction keeps this repository's objects together. */
    public int getLayoutGroup() {
        return Long.hashCode(member);
    }
}
