package dev.packtable.table;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.NavigableMap;

/** The keys from {@code start}, inclusive, to {@code end}, exclusive. An empty {@code end} means no upper bound. */
public record KeyRange(ByteString start, ByteString end) {
    public static final Comparator<ByteString> KEY_ORDER = ByteString.unsignedLexicographicalComparator();
    public static final KeyRange ALL = new KeyRange(ByteString.EMPTY, ByteString.EMPTY);

    private static final ByteString ZERO_BYTE = ByteString.copyFrom(new byte[1]);

    public static KeyRange ofKey(ByteString key) {
        return new KeyRange(key, key.concat(ZERO_BYTE));
    }

    public static KeyRange ofPrefix(ByteString prefix) {
        int length = prefix.size();
        while (length > 0 && prefix.byteAt(length - 1) == (byte) 0xff) {
            length--;
        }
        byte[] end = prefix.substring(0, length).toByteArray();
        if (length > 0) {
            end[length - 1]++;
        }
        return new KeyRange(prefix, ByteString.copyFrom(end));
    }

    /** Returns the part of this range that follows {@code key}, which must be in the range. */
    public KeyRange startAfter(ByteString key) {
        return new KeyRange(key.concat(ZERO_BYTE), end);
    }

    /** Returns whether this is a result of {@link #ofKey}. */
    public boolean isSingleKey() {
        return end.size() == start.size() + 1 && end.byteAt(start.size()) == 0 && end.startsWith(start);
    }

    public boolean contains(ByteString key) {
        return KEY_ORDER.compare(start, key) <= 0 && (end.isEmpty() || KEY_ORDER.compare(key, end) < 0);
    }

    /** Returns a view of this range of {@code map}, which must be sorted by {@link #KEY_ORDER}. */
    public <V> NavigableMap<ByteString, V> selectFrom(NavigableMap<ByteString, V> map) {
        return end.isEmpty() ? map.tailMap(start, true) : map.subMap(start, true, end, false);
    }
}
