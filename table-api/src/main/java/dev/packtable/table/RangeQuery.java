package dev.packtable.table;

import com.google.protobuf.ByteString;

/** Selects the first {@code limit} cells of {@code range} whose version is higher than {@code afterVersion}. */
public record RangeQuery(KeyRange range, long afterVersion, int limit) {
    public static RangeQuery ofKey(ByteString key) {
        return new RangeQuery(KeyRange.ofKey(key), 0, 1);
    }

    public static RangeQuery ofRange(KeyRange range) {
        return ofChanges(range, 0);
    }

    /** Selects the cells put after {@code afterVersion}. Deleted cells are not reported. */
    public static RangeQuery ofChanges(KeyRange range, long afterVersion) {
        return new RangeQuery(range, afterVersion, Integer.MAX_VALUE);
    }
}
