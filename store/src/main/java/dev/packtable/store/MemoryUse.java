package dev.packtable.store;

import java.util.Locale;

/** What heap is reserved for. Each use has a limit within the {@link MemoryPool}, so that none can exclude the others. */
public enum MemoryUse {
    /** Wants, haves, ref commands and request bodies. */
    REQUESTS,
    /** The parsed objects and the results of API calls. */
    QUERIES,
    /** The same for archives and large files, which last as long as their clients read. */
    DOWNLOADS,
    /** The plans, offsets and prefetched chunks of large packs, and the buffers of requests that wait for a client. */
    RESPONSES,
    /** The content of objects. */
    BUFFERS,
    /** Resolved delta bases, which only save time. */
    DELTA_BASES,
    /** What pushes, compaction, GC and detach track per object. */
    INGEST,
    /** The private caches of verification and salvage. */
    VERIFICATION;

    /** Returns the name in metrics. */
    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
