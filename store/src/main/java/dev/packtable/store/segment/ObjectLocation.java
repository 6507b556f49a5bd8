package dev.packtable.store.segment;

/** Where an object is stored, and its type. */
public record ObjectLocation(ChunkFiles chunk, int entry, int type) {}
