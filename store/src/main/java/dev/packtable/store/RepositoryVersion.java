package dev.packtable.store;

/** Identifies one state of one repository's settings and refs, for use as a cache key. */
public record RepositoryVersion(long poolId, long repositoryId, long version) {}
