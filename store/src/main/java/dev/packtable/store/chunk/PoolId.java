package dev.packtable.store.chunk;

import com.google.protobuf.ByteString;
import dev.packtable.store.support.Codecs;
import java.util.HexFormat;
import java.util.random.RandomGenerator;

/** Identifies an object pool. Random, and never reused. */
public record PoolId(long value) {
    public static PoolId createRandom(RandomGenerator random) {
        return new PoolId(random.nextLong());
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
