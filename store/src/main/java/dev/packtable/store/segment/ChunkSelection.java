package dev.packtable.store.segment;

import java.util.BitSet;

/** Some entries of one data chunk. */
public record ChunkSelection(ChunkFiles chunk, BitSet entries) {}
