package dev.packtable.frontend.browse;

import dev.packtable.store.BulkReader;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import dev.packtable.store.TreeCursor;
import dev.packtable.store.TreeEntry;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.eclipse.jgit.lib.FileMode;

/** A tree's content, with access to its entries by index. Immutable. It has no object per entry. */
final class ParsedTree {
    /** The most heap that parsing takes per byte of content. */
    static final int HEAP_BYTES_PER_CONTENT_BYTE = 3;

    private static final int OVERHEAD_BYTES = 100;
    private static final int MODE_COLUMN = 0;
    private static final int NAME_START_COLUMN = 1;
    private static final int NAME_END_COLUMN = 2;
    private static final int COLUMN_COUNT = 3;

    record Key(ObjectId id) implements BulkReader.CacheKey<ParsedTree> {
        @Override
        public int getSizeBytes(ParsedTree value) {
            return value.getSizeBytes();
        }
    }

    private final byte[] content;
    private final ObjectFormat format;
    private final int[] rows;

    private ParsedTree(byte[] content, ObjectFormat format, int[] rows) {
        this.content = content;
        this.format = format;
        this.rows = rows;
    }

    static ParsedTree parse(byte[] content, ObjectFormat format) {
        IntArrayList rows = new IntArrayList();
        for (TreeCursor cursor = new TreeCursor(content, format); cursor.hasEntry(); cursor.advance()) {
            rows.add(cursor.getEntry().mode());
            rows.add(cursor.getNameStart());
            rows.add(cursor.getNameEnd());
        }
        return new ParsedTree(content, format, rows.toIntArray());
    }

    /** Returns a tree with only {@code entry}, or with none if that is absent. {@code name} can have any bytes. */
    static ParsedTree ofEntry(byte[] name, TreeEntry entry) {
        byte[] content = new byte[name.length + 1 + entry.id().getLength()];
        System.arraycopy(name, 0, content, 0, name.length);
        entry.id().copyRawTo(content, name.length + 1);
        return new ParsedTree(
                content,
                entry.id().getFormat(),
                entry.isAbsent() ? new int[0] : new int[] {entry.mode(), 0, name.length});
    }

    int getEntryCount() {
        return rows.length / COLUMN_COUNT;
    }

    int getSizeBytes() {
        return OVERHEAD_BYTES + content.length + Integer.BYTES * rows.length;
    }

    boolean isTree(int index) {
        return getMode(index) == FileMode.TYPE_TREE;
    }

    TreeEntry getEntry(int index) {
        return new TreeEntry(getMode(index), getId(index));
    }

    ObjectId getId(int index) {
        return format.readId(content, getNameEnd(index) + 1);
    }

    /** The caller must not modify the array. */
    byte[] getContent() {
        return content;
    }

    int getNameStart(int index) {
        return rows[COLUMN_COUNT * index + NAME_START_COLUMN];
    }

    int getNameEnd(int index) {
        return rows[COLUMN_COUNT * index + NAME_END_COLUMN];
    }

    private int getMode(int index) {
        return rows[COLUMN_COUNT * index + MODE_COLUMN];
    }
}
