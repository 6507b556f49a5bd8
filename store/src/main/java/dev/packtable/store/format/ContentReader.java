package dev.packtable.store.format;

import dev.packtable.store.support.ScratchSpace;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Resolves delta chains, and keeps recent results as bases for later reads. Not thread-safe. */
public final class ContentReader {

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

    public ByteBuffer read(int key) {
        IntArrayList chainKeys = new IntArrayList();
        List<Payload> chainDeltas = new ArrayList<>();
        int nextKey = key;
        ByteBuffer content = findContent(nextKey);
        while (content == null) {
            DeltaSource.Entry entry = source.getEntry(nextKey);
            if (entry.baseKey() == DeltaSource.NO_BASE) {
                content = entry.payload().inflate(scratch);
                cacheContent(nextKey, content);
            } else {
                chainKeys.add(nextKey);
                chainDeltas.add(entry.payload());
                nextKey = entry.baseKey();
                content = findContent(nextKey);
            }
        }
        for (int i = chainKeys.size() - 1; i >= 0; i--) {
            content = Deltas.apply(content, chainDeltas.get(i).inflate(scratch), scratch);
            cacheContent(chainKeys.getInt(i), content);
        }
        return content;
    }

    /** Reads an object that is known to fit the heap. */
    public byte[] readBytes(int key) {
        return ScratchSpace.toArray(read(key));
    }

    private @Nullable ByteBuffer findContent(int key) {
        ByteBuffer content = recentContents.getAndMoveToLast(key);
        return content != null ? content : source.findContent(key);
    }

    private void cacheContent(int key, ByteBuffer content) {
        recentContents.put(key, content);
        cachedBytes += content.limit() + ENTRY_OVERHEAD_BYTES;
        while (recentContents.size() > (cachedBytes > scratch.getWorkerCacheBytes() ? 2 : maxCachedCount)) {
            cachedBytes -= recentContents.removeFirst().limit() + ENTRY_OVERHEAD_BYTES;
        }
    }
}
