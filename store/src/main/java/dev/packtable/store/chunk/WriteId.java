package dev.packtable.store.chunk;

import com.google.protobuf.ByteString;
import dev.packtable.store.support.Codecs;
import java.nio.ByteBuffer;

/**
 * Identifies the content cells that one writer stores and then publishes together: a segment, a ref snapshot or a ref
 * log page. It is part of each cell's key, so keys are never reused and the sweep can find a cell's pool.
 *
 * @param startVersion a version of the pool's metadata that the writer read before it stored anything
 */
public record WriteId(PoolId pool, long startVersion, long nonce) {

    public static WriteId parse(ByteString bytes) {
        ByteBuffer input = bytes.asReadOnlyByteBuffer();
        return new WriteId(new PoolId(input.getLong()), input.getLong(), input.getLong());
    }

    public ByteString toBytes() {
        return Codecs.encodeLongs(pool.value(), startVersion, nonce);
    }
}
