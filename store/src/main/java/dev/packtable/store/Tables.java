package dev.packtable.store;

import dev.packtable.table.ContentTable;
import dev.packtable.table.MetadataTable;

/** The tables that hold a store. */
public record Tables(ContentTable chunks, ContentTable objectIndex, MetadataTable metadata) {}
