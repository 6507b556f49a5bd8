package dev.packtable.store.pool;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.Nonces;
import java.nio.ByteBuffer;

/** Identifies a repository for as long as it is a member of {@code pool}. Members sort by age. */
public record RepositoryId(PoolId pool, long member) {
    private static final int RANDOM_BITS = 20;

    /** Two calls in one millisecond can return the same ID, so the write that adds a member must require it absent. */
    public static RepositoryId createRandom(PoolId pool) {
        return new RepositoryId(
                pool,
                (System.currentTimeMillis() << RANDOM_BITS) | (Nonces.createNonce() >>> (Long.SIZE - RANDOM_BITS)));
    }

    public static RepositoryId parse(ByteString bytes) {
        ByteBuffer input = bytes.asReadOnlyByteBuffer();
        return new RepositoryId(new PoolId(input.getLong()), input.getLong());
    }

    public ByteString toBytes() {
        return Codecs.encodeLongs(pool.value(), member);
    }

    /** Returns the tag by which compaction keeps this repository's objects together. */
    public int getLayoutGroup() {
        return Long.hashCode(member);
    }
}
