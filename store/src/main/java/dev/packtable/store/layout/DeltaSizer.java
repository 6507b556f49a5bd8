package dev.packtable.store.layout;

import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.Deltas;
import dev.packtable.store.support.ScratchSpace;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.eclipse.jgit.internal.storage.pack.DeltaIndex;
import org.eclipse.jgit.util.io.CountingOutputStream;
import org.jspecify.annotations.Nullable;

/** Computes the sizes of deltas, and keeps the indexes of recent bases. Not thread-safe. */
final class DeltaSizer {
    static final int TOO_LARGE = Integer.MAX_VALUE;

    private static final int MAX_INDEX_COUNT = 32;
    private static final int MAX_INDEX_BYTES = 16 << 20;

    private final ContentReader reader;
    private final Int2ObjectLinkedOpenHashMap<DeltaIndex> indexes = new Int2ObjectLinkedOpenHashMap<>();
    private long indexBytes;

    DeltaSizer(ContentReader reader) {
        this.reader = reader;
    }

    /** Returns the size of the delta from {@code baseKey} to {@code entry}, or {@link #TOO_LARGE} above {@code maxBytes}. */
    int computeDeltaSize(int baseKey, int entry, int maxBytes) {
        DeltaIndex index = maxBytes > 0 ? findIndex(baseKey) : null;
        try (CountingOutputStream output = new CountingOutputStream(OutputStream.nullOutputStream())) {
            return index != null && index.encode(output, reader.readBytes(entry), maxBytes)
                    ? (int) output.getCount()
                    : TOO_LARGE;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private @Nullable DeltaIndex findIndex(int key) {
        DeltaIndex index = indexes.getAndMoveToLast(key);
        if (index == null) {
            ByteBuffer base = reader.read(key);
            if (base.remaining() > Deltas.MAX_ENCODABLE_BYTES) {
                return null;
            }
            index = new DeltaIndex(ScratchSpace.toArray(base));
            indexes.put(key, index);
            indexBytes += index.getIndexSize();
            while (indexes.size() > MAX_INDEX_COUNT || indexBytes > MAX_INDEX_BYTES) {
                indexBytes -= indexes.removeFirst().getIndexSize();
            }
        }
        return index;
    }
}
