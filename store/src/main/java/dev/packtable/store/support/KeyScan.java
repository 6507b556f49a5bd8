package dev.packtable.store.support;

import dev.packtable.table.CellKey;
import dev.packtable.table.ContentTable;
import dev.packtable.table.KeyRange;
import java.util.List;
import java.util.stream.Stream;

/** Scans the keys of a content table. */
public final class KeyScan {
    private static final int PAGE_SIZE = 4096;

    private KeyScan() {}

    /** Returns the keys of {@code rows} in order. Each page is read when it is consumed. */
    public static Stream<List<CellKey>> readPages(ContentTable table, KeyRange rows) {
        return Stream.iterate(
                table.scanKeys(rows, null, PAGE_SIZE),
                keys -> !keys.isEmpty(),
                keys -> table.scanKeys(rows, keys.getLast(), PAGE_SIZE));
    }
}
