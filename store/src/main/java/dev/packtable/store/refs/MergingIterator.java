package dev.packtable.store.refs;

import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Merges ref layers in name order. For each name it returns the entry of the first layer that has one. */
final class MergingIterator implements Iterator<RefEntry> {
    private final List<RefLayer> layers;
    private final List<RefLayer.Cursor> cursors;
    private final String prefix;
    private final int[] rows;
    private final @Nullable String[] names;

    /** Iterates over the names that start with {@code prefix} and sort after {@code after}. */
    MergingIterator(List<RefLayer> layers, String prefix, String after) {
        this.layers = layers;
        this.prefix = prefix;
        cursors = layers.stream().map(RefLayer::createCursor).toList();
        rows = new int[layers.size()];
        names = new String[layers.size()];
        String start = after.compareTo(prefix) < 0 ? prefix : after + '\0';
        for (int i = 0; i < rows.length; i++) {
            moveTo(i, cursors.get(i).seek(start));
        }
    }

    Stream<RefEntry> toStream() {
        return StreamSupport.stream(Spliterators.spliteratorUnknownSize(this, Spliterator.ORDERED), false);
    }

    @Override
    public boolean hasNext() {
        for (String name : names) {
            if (name != null) {
                return true;
            }
        }
        return false;
    }

    @Override
    public RefEntry next() {
        String nextName = null;
        int source = 0;
        for (int i = 0; i < names.length; i++) {
            String name = names[i];
            if (name != null && (nextName == null || name.compareTo(nextName) < 0)) {
                nextName = name;
                source = i;
            }
        }
        if (nextName == null) {
            throw new NoSuchElementException();
        }
        RefEntry entry = new RefEntry(nextName, cursors.get(source).getRecord(rows[source]));
        for (int i = source; i < names.length; i++) {
            if (nextName.equals(names[i])) {
                moveTo(i, rows[i] + 1);
            }
        }
        return entry;
    }

    private void moveTo(int layerIndex, int row) {
        RefLayer layer = layers.get(layerIndex);
        String name = row < layer.getSize() ? cursors.get(layerIndex).getName(row) : null;
        rows[layerIndex] = row;
        names[layerIndex] = name != null && name.startsWith(prefix) ? name : null;
    }
}
