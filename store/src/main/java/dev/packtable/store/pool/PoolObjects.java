package dev.packtable.store.pool;

import static java.util.Objects.requireNonNull;

import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.segment.ChunkSelection;
import dev.packtable.store.segment.DataChunk;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.store.segment.ObjectLocation;
import dev.packtable.store.support.SharedCache;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Reads the content and attributes of a pool's objects by number. Thread-safe. */
public record PoolObjects(Pool pool) implements DeltaSource {
    public static final int MAX_PREFETCH_COUNT = 32;

    private static final int LOCATE_BATCH_SIZE = 256;
    private static final int MAX_CACHED_CONTENT_BYTES = 128 << 10;

    public ObjectInfo readInfo(int number) {
        ObjectLocation location = pool.locate(number);
        return ObjectInfo.parse(pool.getChunks().read(location.chunk().index()), location.entry());
    }

    public List<ObjectInfo> readInfos(ChunkSelection selection) {
        byte[] localIndex = pool.getChunks().read(selection.chunk().index());
        return selection.entries().stream()
                .mapToObj(entry -> ObjectInfo.parse(localIndex, entry))
                .toList();
    }

    /** Returns the attributes of {@code numbers} by number. Reads each local index once, in batches. */
    public Int2ObjectMap<ObjectInfo> readInfos(RoaringBitmap numbers) {
        Map<ChunkAddress, IntList> entriesByIndex = new HashMap<>();
        numbers.stream()
                .boxed()
                .gather(Gatherers.windowFixed(LOCATE_BATCH_SIZE))
                .flatMap(batch -> locateAll(batch).stream())
                .forEach(location -> entriesByIndex
                        .computeIfAbsent(location.chunk().index(), _ -> new IntArrayList())
                        .add(location.entry()));
        Int2ObjectMap<ObjectInfo> infos = new Int2ObjectOpenHashMap<>();
        entriesByIndex.keySet().stream()
                .gather(Gatherers.windowFixed(MAX_PREFETCH_COUNT))
                .forEach(addresses -> {
                    List<byte[]> localIndexes = pool.getChunks().readAll(addresses);
                    for (int i = 0; i < addresses.size(); i++) {
                        for (int entry : requireNonNull(entriesByIndex.get(addresses.get(i)))) {
                            ObjectInfo info = ObjectInfo.parse(localIndexes.get(i), entry);
                            infos.put(info.number(), info);
                        }
                    }
                });
        return infos;
    }

    /** Reads one object through the shared cache. For many related objects, use {@link #createReader}. */
    public ByteBuffer readContent(int number) {
        ByteBuffer content = findContent(number);
        if (content == null) {
            content = ContentReader.createSingleUse(this, pool.getScratch()).read(number);
            if (content.remaining() <= MAX_CACHED_CONTENT_BYTES) {
                pool.getCaches().content().put(new ContentKey(pool.getId(), number), content);
            }
        }
        return content;
    }

    /**
     * Loads a bounded number of the chunks of {@code numbers} and of their delta bases in batches, so that
     * reading them does not wait for each chunk in turn.
     */
    public void prefetch(List<Integer> numbers) {
        new DeltaChainPrefetch(this, numbers).loadChains(numbers);
    }

    /** Like {@link #prefetch}, for a caller that does not need {@link #readInfo}. */
    public void prefetchContent(List<Integer> numbers) {
        new DeltaChainPrefetch(this, List.of()).loadChains(numbers);
    }

    public ContentReader createReader() {
        return new ContentReader(this, pool.getScratch());
    }

    @Override
    public Entry getEntry(int number) {
        return readEntry(pool.locate(number));
    }

    public Entry readEntry(ObjectLocation location) {

        DataChunk chunk = new DataChunk(pool.getChunks().read(location.chunk().data()));
        return new Entry(
                chunk.getBaseNumber(location.entry()),
                location.chunk().readPayload(chunk, location.entry(), pool.getChunks(), pool.getScratch()));
    }

    @Override
    public @Nullable ByteBuffer findContent(int number) {
        return pool.getCaches().content().getIfPresent(new ContentKey(pool.getId(), number));
    }

    private List<ObjectLocation> locateAll(List<Integer> numbers) {
        List<SegmentEntry> segments =
                numbers.stream().map(pool::getSegmentOrThrow).toList();
        pool.loadSegments(segments);
        List<ChunkAddress> locatorPages = IntStream.range(0, numbers.size())
                .mapToObj(i -> pool.getSegment(segments.get(i)).getLocatorPage(numbers.get(i)))
                .distinct()
                .toList();
        pool.getChunks().readAll(locatorPages);
        return numbers.stream().map(pool::locate).toList();
    }

    private record ContentKey(PoolId pool, int number) implements SharedCache.Key<ByteBuffer> {
        @Override
        public int getSizeBytes(ByteBuffer value) {
            return value.capacity();
        }
    }
}
