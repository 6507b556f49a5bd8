package dev.packtable.store;

/** The size of a pool's live segments on one replica. */
public record PoolStatistics(String id, long storedBytes, long chunkCount, long objectCount, int segmentCount) {}
