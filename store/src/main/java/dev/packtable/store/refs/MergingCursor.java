package dev.packtable.store.refs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.packtable.store.RawRef;
import dev.packtable.store.proto.StoredValue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Merges ref layers in name order, without allocating per row. Not thread-safe. For each name it yields the row of the first
 * layer that has one. A row costs one comparison while consecutive rows come from the same layer.
 */
final class MergingCursor {
    static final int BLOCK_ROW_COUNT = 64;

    private final byte[] prefix;

    /** The cursors that have a row left, sorted by its name. No two have the same name. */
    private final List<LayerCursor> cursors = new ArrayList<>();

    private boolean hasRow;

    /** Iterates over the names that start with {@code prefix} and sort after {@code after}. */
    MergingCursor(List<RefLayer> layersNewestFirst, String prefix, String after) {
        this.prefix = prefix.getBytes(ISO_8859_1);
        String start = after.compareTo(prefix) < 0 ? prefix : after + '\0';
        RefLayer.prefetchRanges(layersNewestFirst, prefix, start);
        for (int age = 0; age < layersNewestFirst.size(); age++) {
            if (!layersNewestFirst.get(age).mayOverlap(prefix, start)) {
                continue;
            }
            RefLayer.Cursor rows = layersNewestFirst.get(age).createCursor();
            if (rows.tryMoveTo(rows.seek(start)) && rows.hasPrefix(this.prefix)) {
                cursors.addFirst(new LayerCursor(layersNewestFirst.get(age), rows, age));
                sortFirstCursor();
            }
        }
    }

    /** Moves to the next row, and returns false if there is none. */
    boolean advance() {
        if (hasRow) {
            if (tryAdvance(cursors.getFirst())) {
                sortFirstCursor();
            } else {
                cursors.removeFirst();
            }
        }
        hasRow = !cursors.isEmpty();
        return hasRow;
    }

    /** Returns the current row, which is valid until the next {@link #advance}. */
    RefLayer.Cursor getRow() {
        return cursors.getFirst().rows;
    }

    /**
     * If the current row starts a block of a stored layer, and the next rows are the rest of that block, passes the block to
     * {@code visitor} and moves to its last row. Returns whether it did.
     */
    boolean tryVisitBlock(RawRef.BlockVisitor visitor) throws IOException {
        LayerCursor first = cursors.getFirst();
        int startRow = first.rows.getRowIndex();
        int lastRow = startRow + BLOCK_ROW_COUNT - 1;
        StoredValue source = first.layer.getSource();
        if (startRow % BLOCK_ROW_COUNT != 0 || source == null) {
            return false;
        }
        RefLayer.Cursor probe = first.getProbe();
        if (!probe.tryMoveTo(lastRow)
                || !probe.hasPrefix(prefix)
                || (cursors.size() > 1 && probe.compareName(cursors.get(1).rows) >= 0)) {
            return false;
        }
        visitor.visitBlock(new LayerBlock(new BlockKey(source, startRow), first.rows));
        return first.rows.tryMoveTo(lastRow);
    }

    /** Returns the remaining rows, deletions included. */
    Stream<RefEntry> toStream() {
        return StreamSupport.stream(
                new Spliterators.AbstractSpliterator<RefEntry>(Long.MAX_VALUE, Spliterator.ORDERED) {
                    @Override
                    public boolean tryAdvance(Consumer<? super RefEntry> action) {
                        if (advance()) {
                            action.accept(getRow().getEntry());
                        }
                        return hasRow;
                    }
                },
                false);
    }

    private boolean tryAdvance(LayerCursor cursor) {
        return cursor.rows.tryMoveToNext() && (prefix.length == 0 || cursor.rows.hasPrefix(prefix));
    }

    /** Moves the first cursor to its index. Of two cursors at the same name, the older one skips its row and moves on. */
    private void sortFirstCursor() {
        for (int index = 0; index + 1 < cursors.size(); index++) {
            LayerCursor moving = cursors.get(index);
            LayerCursor next = cursors.get(index + 1);
            int order = moving.rows.compareName(next.rows);
            if (order < 0) {
                return;
            }
            if (order > 0 || moving.age > next.age) {
                cursors.set(index, next);
                cursors.set(index + 1, moving);
            }
            if (order == 0 && !tryAdvance(cursors.get(index + 1))) {
                cursors.remove(index + 1);
                return;
            }
        }
    }

    private static final class LayerCursor {
        final RefLayer layer;
        final RefLayer.Cursor rows;
        final int age;
        private RefLayer.@Nullable Cursor probe;

        LayerCursor(RefLayer layer, RefLayer.Cursor rows, int age) {
            this.layer = layer;
            this.rows = rows;
            this.age = age;
        }

        /** Returns a cursor to look ahead with. Moving {@code rows} back would end its read-ahead. */
        RefLayer.Cursor getProbe() {
            if (probe == null) {
                probe = layer.createCursor();
            }
            return probe;
        }
    }

    private record BlockKey(StoredValue layer, int startRow) {}

    private record LayerBlock(BlockKey key, RefLayer.Cursor rows) implements RawRef.Block {
        @Override
        public Object getKey() {
            return key;
        }

        @Override
        public void scanRefs(RawRef.Visitor visitor) throws IOException {
            for (int row = key.startRow(); row < key.startRow() + BLOCK_ROW_COUNT; row++) {
                if (rows.tryMoveTo(row) && !rows.isDeletion()) {
                    visitor.visitRef(rows);
                }
            }
        }
    }
}
