package dev.packtable.store.layout;

import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.DeltaBase;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;

/** Computes the sizes of deltas, and keeps the indexes of recent bases. Not thread-safe. */
final class DeltaSizer {

    private static final int MAX_INDEX_COUNT = 32;
    private static final int MAX_INDEX_BYTES = 16 << 20;

    private final ContentReader reader;
    private final Int2ObjectLinkedOpenHashMap<DeltaBase> indexes = new Int2ObjectLinkedOpenHashMap<>();
    private long indexBytes;

    DeltaSizer(ContentReader reader) {
        this.reader = reader;
    }

    /** Returns the size of the delta from {@code baseKey} to {@code entry}, or {@link DeltaBase#TOO_LARGE} above {@code maxBytes}. */
    int computeDeltaSize(int baseKey, int entry, int maxBytes) {
        return maxBytes > 0 ? getIndex(baseKey).computeDeltaSize(reader.read(entry), maxBytes) : DeltaBase.TOO_LARGE;
    }

    private DeltaBase getIndex(int key) {
        DeltaBase index = indexes.getAndMoveToLast(key);
        if (index == null) {
            index = DeltaBase.of(reader.read(key));
            indexes.put(key, index);
            indexBytes += index.getRetainedBytes();
            while (indexes.size() > MAX_INDEX_COUNT || indexBytes > MAX_INDEX_BYTES) {
                indexBytes -= indexes.removeFirst().getRetainedBytes();
            }
        }
        return index;
    }
}
