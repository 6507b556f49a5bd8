package dev.packtable.store.pool;

/** A pool and some more of its metadata cells, from one linearizable read. */
public record PoolRead(ObjectLoader loader, PoolCells cells) {}
