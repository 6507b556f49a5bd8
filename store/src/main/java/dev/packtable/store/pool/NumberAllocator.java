package dev.packtable.store.pool;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.index.ObjectIndex;
import dev.packtable.store.support.Backoff;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.Condition;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.VersionedCell;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * Hands out object numbers, each at most once per pool. Thread-safe. It reserves them in growing blocks, so few pushes
 * pay for a metadata write.
 */
public final class NumberAllocator {
    /** No allocated number is this high. */
    public static final int MAX_NUMBER = 2_000_000_000;

    private static final int MIN_BLOCK_SIZE = 256;
    private static final int MAX_BLOCK_SIZE = 16_384;

    private static final int MAX_POOL_COUNT = 20_000;

    /** Covers the numbers that are reserved but have no index cell: unused blocks, and those of running pushes. */
    private static final int RECOVERY_GAP = 1 << 25;

    private final MetadataTable metadata;
    private final ObjectIndex index;
    private final Cache<PoolId, Block> blocks = Caffeine.newBuilder()
            .maximumSize(MAX_POOL_COUNT)
            .executor(Runnable::run)
            .build();

    NumberAllocator(MetadataTable metadata, ObjectIndex index) {
        this.metadata = metadata;
        this.index = index;
    }

    /** Returns the first of {@code count} consecutive numbers. */
    public int allocate(PoolId pool, int count) {
        Block block = blocks.get(pool, _ -> new Block());
        synchronized (block) {
            if (block.end - block.next < count) {
                int size = count + block.nextSize;
                block.next = reserveBlock(pool, size);
                block.end = block.next + size;
                block.nextSize = Math.min(MAX_BLOCK_SIZE, 2 * block.nextSize);
            }
            block.next += count;
            return block.next - count;
        }
    }

    private int reserveBlock(PoolId pool, int size) {
        ByteString key = PoolCell.NEXT_NUMBER.getKey();
        for (Backoff backoff = new Backoff("allocating object numbers"); ; backoff.awaitRetry()) {
            ReadResult read = metadata.read(pool.toBytes(), List.of(RangeQuery.ofKey(key)));
            VersionedCell cell =
                    read.findFirst(0).orElseThrow(() -> new UnavailableException("pool " + pool + " was deleted"));
            long start = cell.value().asReadOnlyByteBuffer().getLong();
            if (MetadataTable.getGeneration(cell.version()) != MetadataTable.getGeneration(read.version())) {
                // The table may have lost reservations whose numbers are still in index cells and caches.
                start = Math.max(start, findMaxIndexedNumber(pool)) + RECOVERY_GAP;
            }
            if (start + size > MAX_NUMBER) {
                throw new InvalidRequestException(
                        "pool " + pool + " has used its " + MAX_NUMBER + " object numbers; detach the repository");
            }
            Mutation update = new Mutation.Put(key, Codecs.encodeLongs(start + size));
            try {
                if (metadata.write(pool.toBytes(), List.of(Condition.requireUnchanged(cell)), List.of(update))
                        .isApplied()) {
                    return (int) start;
                }
            } catch (UnknownOutcomeException e) {
                // At worst the block is wasted. The push itself has certainly not been applied.
                throw new UnavailableException("cannot allocate object numbers", e);
            }
        }
    }

    private int findMaxIndexedNumber(PoolId pool) {
        RoaringBitmap numbers = index.scanNumbers(pool);
        return numbers.isEmpty() ? 0 : numbers.last();
    }

    private static final class Block {
        int next;
        int end;
        int nextSize = MIN_BLOCK_SIZE;
    }
}
