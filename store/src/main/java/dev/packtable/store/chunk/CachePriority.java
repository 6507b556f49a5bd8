package dev.packtable.store.chunk;

/** How a read competes for the off-heap cache. */
public enum CachePriority {
    /** The read counts as a use, and its chunk can replace one that is used less often. */
    NORMAL,
    /** For a pack that exceeds the cache. The read does not count as a use, and its chunk takes only free space. */
    LOW
}
