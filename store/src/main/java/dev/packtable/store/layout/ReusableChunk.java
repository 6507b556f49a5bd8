package dev.packtable.store.layout;

/**
 * The entries from {@code start} to before {@code end} of a compaction's pack, which are one whole stored chunk. Written alone and
 * unchanged, they give the same chunk, which then need not be stored again.
 */
public record ReusableChunk(int start, int end) {}
