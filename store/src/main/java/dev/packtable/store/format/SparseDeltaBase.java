package dev.packtable.store.format;

import dev.packtable.store.RequestCancellation;
import dev.packtable.store.support.ScratchSpace;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.stream.LongStream;
import org.eclipse.jgit.internal.storage.pack.DeltaEncoder;
import org.jspecify.annotations.Nullable;

/**
 * A delta base that need not fit the heap. Not thread-safe. As in rsync, it indexes a bounded number of blocks, and finds them
 * with a rolling hash. A match is then extended in both directions, so only a common range of under two blocks can be missed.
 */
final class SparseDeltaBase implements DeltaBase {
    private static final int MAX_BLOCK_COUNT = 90_000;
    private static final int MIN_BLOCK_BYTES = 16;
    private static final int INSERT_BUFFER_BYTES = 64 * 127;
    private static final long HASH_FACTOR = 0x9e3779b97f4a7c15L;
    private static final int NOT_FOUND = -1;

    private final ByteBuffer base;
    private final int blockBytes;
    private final Long2IntMap offsetsByHash;

    /** The factor of a block's first byte in its hash. */
    private final long firstByteFactor;

    SparseDeltaBase(ByteBuffer content) {
        base = content.slice();
        blockBytes = Math.max(MIN_BLOCK_BYTES, Math.ceilDiv(base.limit(), MAX_BLOCK_COUNT));
        firstByteFactor = LongStream.range(1, blockBytes).reduce(1, (power, _) -> power * HASH_FACTOR);
        offsetsByHash = new Long2IntOpenHashMap(base.limit() / blockBytes);
        for (int offset = 0; offset + blockBytes <= base.limit(); offset += blockBytes) {
            offsetsByHash.putIfAbsent(hashBlock(base, offset), offset);
        }
    }

    @Override
    public long getRetainedBytes() {
        return base.limit() + 2L * (Long.BYTES + Integer.BYTES) * (base.limit() / blockBytes);
    }

    @Override
    public int computeDeltaSize(ByteBuffer result, int maxBytes) {
        return encode(result.slice(), maxBytes, OutputStream.nullOutputStream());
    }

    /** Computes the size first, because a buffer of {@code maxBytes} would be a scratch file. */
    @Override
    public @Nullable ByteBuffer createDelta(ByteBuffer result, int maxBytes, ScratchSpace scratch) {
        int deltaBytes = computeDeltaSize(result, maxBytes);
        if (deltaBytes == TOO_LARGE) {
            return null;
        }
        ByteBuffer delta = scratch.allocate(deltaBytes);
        encode(result.slice(), maxBytes, new OutputStream() {
            @Override
            public void write(int value) {
                delta.put((byte) value);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) {
                delta.put(bytes, offset, length);
            }
        });
        return delta.flip();
    }

    private int encode(ByteBuffer result, int maxBytes, OutputStream output) {
        try {
            DeltaEncoder encoder = new DeltaEncoder(output, base.limit(), result.limit(), maxBytes);
            Matcher matcher = new Matcher(result);
            byte[] buffer = new byte[INSERT_BUFFER_BYTES];
            for (int offset = 0; offset < result.limit(); ) {
                RequestCancellation.checkCancelled();
                Match match = matcher.findNext(offset, maxBytes - encoder.getSize());
                while (offset < match.resultOffset()) {
                    int length = Math.min(buffer.length, match.resultOffset() - offset);
                    result.get(offset, buffer, 0, length);
                    if (!encoder.insert(buffer, 0, length)) {
                        return TOO_LARGE;
                    }
                    offset += length;
                }
                if (!encoder.copy(match.baseOffset(), match.length())) {
                    return TOO_LARGE;
                }
                offset += match.length();
            }
            return encoder.getSize() <= maxBytes ? encoder.getSize() : TOO_LARGE;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private long hashBlock(ByteBuffer content, int offset) {
        long hash = 0;
        for (int i = offset; i < offset + blockBytes; i++) {
            hash = hash * HASH_FACTOR + content.get(i);
        }
        return hash;
    }

    private record Match(int baseOffset, int resultOffset, int length) {}

    /** One pass over a result. */
    private final class Matcher {
        private final ByteBuffer result;

        /** Crafted content could otherwise cost the comparison of a block at every offset. */
        private int remainingCollisionCount = MAX_BLOCK_COUNT;

        Matcher(ByteBuffer result) {
            this.result = result;
        }

        /** Returns the first match within about {@code maxDistance} of {@code start}, or an empty one at the result's end. */
        Match findNext(int start, int maxDistance) {
            int lastOffset = (int) Math.min(result.limit() - blockBytes, (long) start + maxDistance + blockBytes);
            long hash = start <= lastOffset ? hashBlock(result, start) : 0;
            for (int offset = start; offset <= lastOffset && remainingCollisionCount > 0; offset++) {
                int baseOffset = offsetsByHash.getOrDefault(hash, NOT_FOUND);
                if (baseOffset != NOT_FOUND) {
                    int length = countEqualBytes(baseOffset, offset);
                    if (length >= blockBytes) {
                        return extendBackward(new Match(baseOffset, offset, length), offset - start);
                    }
                    remainingCollisionCount--;
                }
                if (offset < lastOffset) {
                    hash = (hash - firstByteFactor * result.get(offset)) * HASH_FACTOR
                            + result.get(offset + blockBytes);
                }
            }
            return new Match(0, result.limit(), 0);
        }

        private int countEqualBytes(int baseOffset, int resultOffset) {
            int maxLength = Math.min(base.limit() - baseOffset, result.limit() - resultOffset);
            int mismatch = base.slice(baseOffset, maxLength).mismatch(result.slice(resultOffset, maxLength));
            return mismatch < 0 ? maxLength : mismatch;
        }

        private Match extendBackward(Match match, int maxCount) {
            int count = 0;
            while (count < Math.min(maxCount, match.baseOffset())
                    && base.get(match.baseOffset() - count - 1) == result.get(match.resultOffset() - count - 1)) {
                count++;
            }
            return new Match(match.baseOffset() - count, match.resultOffset() - count, match.length() + count);
        }
    }
}
