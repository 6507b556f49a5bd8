package dev.packtable.store.chunk;

/** How a read competes for the off-heap cache. */
public enum CachePriority {
    /** The read counts as a use, and its chunk can replace one that is used less often. */
    NORMAL,

    /** For a scan. The read does not count as a use, and its chunk takes only the space that {@link ScanAdmission} has freed. */
    LOW
}
