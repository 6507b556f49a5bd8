package dev.packtable.store.chunk;

import com.google.protobuf.ByteString;
import dev.packtable.store.support.Codecs;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Identifies an object pool. Random, and never reused. */
public record PoolId(long value) {
    private static final SecureRandom RANDOM = new SecureRandom();

    public static PoolId createRandom() {
        return new PoolId(createNonce());
    }

    /** Returns a random value that no other process will choose. */
    public static long createNonce() {
        return RANDOM.nextLong();
    }

    /** Returns the pool's metadata partition, which is also the prefix of its object-index rows. */
    public ByteString toBytes() {
        return Codecs.encodeLongs(value);
    }

    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(value);
    }
}
