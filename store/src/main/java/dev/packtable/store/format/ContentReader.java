package dev.packtable.store.format;

import dev.packtable.store.RequestMemory;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.ScratchSpace;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Resolves delta chains, and keeps recent results as bases for later reads. Not thread-safe. */
public final class ContentReader {

    private static final int MAX_HELD_DELTA_BYTES = 1 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 100;
    private static final int DEPTH_FIRST_CACHED_COUNT = 512;

    private final DeltaSource source;
    private final ScratchSpace scratch;
    private final int maxCachedCount;
    private final Int2ObjectLinkedOpenHashMap<ByteBuffer> recentContents = new Int2ObjectLinkedOpenHashMap<>();
    private long cachedBytes;

    public ContentReader(DeltaSource source, ScratchSpace scratch) {
        this(source, scratch, Integer.MAX_VALUE);
    }

    private ContentReader(DeltaSource source, ScratchSpace scratch, int maxCachedCount) {
        this.source = source;
        this.scratch = scratch;
        this.maxCachedCount = maxCachedCount;
    }

    /** Returns a reader for keys in depth-first order of their chains. It keeps few results, so few are promoted. */
    public static ContentReader createDepthFirst(DeltaSource source, ScratchSpace scratch) {
        return new ContentReader(source, scratch, DEPTH_FIRST_CACHED_COUNT);
    }

    /** Returns a reader for one object. It keeps no intermediate result. */
    public static ContentReader createSingleUse(DeltaSource source, ScratchSpace scratch) {
        return new ContentReader(source, scratch, 0);
    }

    public ByteBuffer read(int key) {
        IntArrayList chainKeys = new IntArrayList();
        List<Payload> firstDeltas = new ArrayList<>();
        long chainBytes = 0;
        int nextKey = key;
        ByteBuffer content = findContent(nextKey);
        while (content == null) {
            DeltaSource.Entry entry = source.getEntry(nextKey);
            if (entry.baseKey() == DeltaSource.NO_BASE) {
                content = entry.payload().inflate(scratch);
                cacheContent(nextKey, content);
            } else {
                chainKeys.add(nextKey);
                chainBytes += entry.payload().deflated().remaining();
                if (chainBytes <= MAX_HELD_DELTA_BYTES) {
                    firstDeltas.add(entry.payload());
                }
                nextKey = entry.baseKey();
                if (nextKey == chainKeys.getInt(chainKeys.size() / 2)) {
                    throw new IllegalStateException("the delta chain of entry " + key + " has a cycle");
                }
                content = findContent(nextKey);
            }
        }
        IntFunction<ByteBuffer> deltas = i -> (i < firstDeltas.size()
                        ? firstDeltas.get(i)
                        : source.getEntry(chainKeys.getInt(i)).payload())
                .inflate(scratch);
        if (chainKeys.size() > 1 && skipsIntermediates(content.remaining())) {
            content = composeDeltas(content, chainKeys.size(), deltas);
            cacheContent(key, content);
            return content;
        }
        for (int i = chainKeys.size() - 1; i >= 0; i--) {
            content = Deltas.apply(content, deltas.apply(i), scratch);
            cacheContent(chainKeys.getInt(i), content);
        }
        return content;
    }

    private boolean skipsIntermediates(int objectSize) {
        return scratch.getRuntime()
                .exceeds(
                        maxCachedCount == 0 ? Threshold.REPLAYED_OBJECT_BYTES : Threshold.CACHED_BASE_BYTES,
                        objectSize);
    }

    /** Applies the deltas from index {@code count - 1} down to 0. */
    private ByteBuffer composeDeltas(ByteBuffer base, int count, IntFunction<ByteBuffer> deltas) {
        PieceTable object = PieceTable.of(base);
        long heldBytes = 0;
        for (int i = count - 1; i >= 0; i--) {
            if (heldBytes > MAX_HELD_DELTA_BYTES) {
                object = PieceTable.of(object.toBuffer(scratch));
                heldBytes = 0;
            }
            ByteBuffer delta = deltas.apply(i);
            heldBytes += delta.remaining();
            object = object.apply(delta, scratch);
        }
        return object.toBuffer(scratch);
    }

    /** Reads an object that is known to fit the heap. */
    public byte[] readBytes(int key) {
        return ScratchSpace.toArray(read(key));
    }

    private @Nullable ByteBuffer findContent(int key) {
        ByteBuffer content = recentContents.getAndMoveToLast(key);
        return content != null ? content : source.findContent(key);
    }

    private boolean hasCacheMemory() {
        return cachedBytes <= scratch.getWorkerCacheBytes() && RequestMemory.tryReserveCache(cachedBytes);
    }

    private void cacheContent(int key, ByteBuffer content) {
        if (maxCachedCount == 0) {
            return;
        }
        source.offerContent(key, content);
        recentContents.put(key, content);
        cachedBytes += content.limit() + ENTRY_OVERHEAD_BYTES;
        while (recentContents.size() > (hasCacheMemory() ? maxCachedCount : 2)) {
            cachedBytes -= recentContents.removeFirst().limit() + ENTRY_OVERHEAD_BYTES;
        }
    }
}
