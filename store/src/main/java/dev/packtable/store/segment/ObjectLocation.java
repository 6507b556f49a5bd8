package dev.packtable.store.segment;

/** Where an object is stored, and its type. */
public record ObjectLocation(DataChunkAddress chunk, int entry, int type) {}
