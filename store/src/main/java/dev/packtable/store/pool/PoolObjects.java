package dev.packtable.store.pool;

import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.segment.DataChunk;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.store.segment.ObjectLocation;
import dev.packtable.store.support.SharedCache;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the content and attributes of a pool's objects by number. Thread-safe. */
public record PoolObjects(Pool pool) implements DeltaSource {
    private static final int MAX_CACHED_CONTENT_BYTES = 128 << 10;
    private static final int MAX_PREFETCH_COUNT = 32;

    public ObjectInfo readInfo(int number) {
        ObjectLocation location = pool.locate(number);
        return ObjectInfo.parse(pool.getContext().chunks().read(location.chunk().index()), location.entry());
    }

    /** Reads one object through the shared cache. For many related objects, use {@link #createReader}. */
    public ByteBuffer readContent(int number) {
        ByteBuffer content = findContent(number);
        if (content == null) {
            content = createReader().read(number);
            if (content.remaining() <= MAX_CACHED_CONTENT_BYTES) {
                pool.getContext().derivedCache().put(new ContentKey(pool.getId(), number), content);
            }
        }
        return content;
    }

    /** Loads the chunks of a few objects in one batch, so that reading them does not wait for each in turn. */
    public void prefetch(List<Integer> numbers) {
        List<Integer> prefetched = numbers.subList(0, Math.min(numbers.size(), MAX_PREFETCH_COUNT));
        pool.loadSegments(prefetched.stream().map(pool::getSegmentOrThrow).toList());
        pool.getContext()
                .chunks()
                .readAll(prefetched.stream()
                        .map(number -> pool.locate(number).chunk())
                        .flatMap(chunk -> Stream.of(chunk.data(), chunk.index()))
                        .toList());
    }

    public ContentReader createReader() {
        return new ContentReader(this, pool.getContext().scratch());
    }

    @Override
    public Entry getEntry(int number) {
        return readEntry(pool.locate(number));
    }

    public Entry readEntry(ObjectLocation location) {
        StoreContext context = pool.getContext();
        DataChunk chunk = new DataChunk(context.chunks().read(location.chunk().data()));
        return new Entry(
                chunk.getBaseNumber(location.entry()),
                location.chunk().readPayload(chunk, location.entry(), context.chunks(), context.scratch()));
    }

    @Override
    public @Nullable ByteBuffer findContent(int number) {
        return pool.getContext().derivedCache().getIfPresent(new ContentKey(pool.getId(), number));
    }

    private record ContentKey(PoolId pool, int number) implements SharedCache.Key<ByteBuffer> {
        @Override
        public int getSizeBytes(ByteBuffer value) {
            return value.capacity();
        }
    }
}
