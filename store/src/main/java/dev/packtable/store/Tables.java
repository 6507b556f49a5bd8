package dev.packtable.store;

import dev.packtable.table.ContentTable;
import dev.packtable.table.MetadataTable;

/** The tables that hold a store. */
public record Tables(ContentTable chunks, ContentTable objectIndex, MetadataTable metadata) {
    /** Returns the same tables, whose calls count in {@link RequestContext#getStorageRoundTripCount}. */
    public Tables withRoundTripCounting() {
        return new Tables(
                RoundTripHandler.wrapTable(ContentTable.class, chunks),
                RoundTripHandler.wrapTable(ContentTable.class, objectIndex),
                RoundTripHandler.wrapTable(MetadataTable.class, metadata));
    }
}
