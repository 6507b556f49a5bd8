package dev.packtable.table;

import com.google.protobuf.ByteString;

/** A metadata cell and the version of the write that last put it. */
public record VersionedCell(ByteString key, ByteString value, long version) {}
