package dev.packtable.table;

/** A content cell. {@code value} is shared without a copy, so nobody may modify it. */
public record Cell(CellKey key, byte[] value) {}
