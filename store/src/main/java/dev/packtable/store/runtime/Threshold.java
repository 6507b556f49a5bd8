package dev.packtable.store.runtime;

/** The sizes that select a code path. Any positive value gives right answers, and the simulation uses tiny ones. */
public enum Threshold {
    /** A push of more objects computes for too long to run on the caller's virtual thread. */
    INLINE_PUSH_OBJECT_COUNT(500),
    /** A repository whose objects differ more from its size checkpoint gets a new one. */
    SIZE_CHECKPOINT_OBJECT_COUNT(500),
    /** The spare object numbers in the first block that a front end reserves in a pool. */
    FIRST_NUMBER_BLOCK_SIZE(256),
    /** The object numbers of a pool. Unlike the other thresholds, it must be well above the objects of a repository. */
    POOL_NUMBER_COUNT(2_000_000_000),
    /** A single read of a larger object composes its deltas instead of applying each. */
    REPLAYED_OBJECT_BYTES(64 << 10),
    /** The intermediate results of a larger object's delta chain are not computed for later reads. */
    CACHED_BASE_BYTES(2 << 20),

    /** A larger array of a push or compaction is in a scratch file. */
    HEAP_ARRAY_BYTES(2 << 20),
    /** The graph nodes of a segment beyond this serialized size are kept serialized. */
    PARSED_NODE_BYTES(512 << 10),

    /** A larger ref log record is stored in chunks. */
    REF_LOG_CELL_BYTES(4 << 10),
    /** A push of more objects looks them up before it stores them, subject to {@link #EMPTY_LOOKUP_COUNT}. */
    OPTIMISTIC_PUSH_OBJECT_COUNT(64),
    /** After more consecutive lookups without a duplicate, the repository's pushes that fit a batch skip theirs. */
    EMPTY_LOOKUP_COUNT(3),
    /** A push of more objects may scan the pool's local indexes instead of looking each up. */
    INDEX_LOOKUP_OBJECT_COUNT(2048),
    /** A larger pushed segment is written on platform threads, and its numbers are not cached. */
    SMALL_SEGMENT_OBJECT_COUNT(1024),
    /** A push with a larger pack writes a segment of its own. */
    BATCHED_PUSH_BYTES(256 << 10),
    /** The lone pushes and batches that a process commits to one pool at once. Full and overdue batches can double that. */
    POOL_WRITER_COUNT(2),
    /** A batch of more pushes starts beside up to four times the pool's writers, unless its commits are paced. */
    WAITING_PUSH_COUNT(23),
    /** A batch has up to this many pushes. */
    BATCH_PUSH_COUNT(256),
    /** If more other processes push into a pool, each leaves an interval between its commits. */
    UNPACED_PROCESS_COUNT(3),
    /** A segment's record does not repeat a larger bitmap of its numbers. */
    RECORD_NUMBERS_BYTES(1 << 10),
    /** Workers search a pack of more objects for zlib streams ahead of its reader. */
    SERIAL_SCAN_OBJECT_COUNT(9_999),
    /** A push of more new objects is laid out for depth-1 clones. A smaller one's deltas suit the next fetches. */
    INCREMENTAL_PUSH_OBJECT_COUNT(9_999),
    /** The trailer of a pack of more objects is cached. */
    UNCACHED_TRAILER_OBJECT_COUNT(999),
    /** The trailer of a larger pack is shared with the other front ends. */
    UNSHARED_TRAILER_PACK_BYTES(8 << 20),
    /** A response of more objects keeps the offsets of only its delta bases, which costs an intersection of bitmaps. */
    UNFILTERED_OFFSET_COUNT(1000),
    /** The same for a thin pack, in which any entry with an offset can be the base of a new delta. */
    UNFILTERED_THIN_OFFSET_COUNT(32_768),
    /** A smaller clone gets no static pack, whose download costs a request and two processes of the client. */
    STATIC_PACK_BYTES(256 << 10),
    /** The static packs of a pool. */
    STATIC_PACK_COUNT(24),
    /** A response re-encodes objects in batches of up to about this size. */
    REENCODED_BATCH_BYTES(4 << 20),
    /** A response searches up to this many of the latest bases for each new delta. */
    DELTA_BASE_COUNT(16_384),
    /** More refs, in one push or in a repository's overlay, are stored as a layer. */
    OVERLAY_REF_COUNT(32),
    /** A process takes a lease before it merges more refs of an overlay outside its own series. */
    UNLEASED_MERGE_REF_COUNT(128),
    /** A fork first merges a larger overlay of branches and tags, so that it and later forks share those instead of copying them. */
    COPIED_REF_COUNT(4),
    /** Merges of a full overlay are this far apart. A push that takes less from its read to its commit does not retry for them. */
    OVERLAY_MERGE_INTERVAL_MILLIS(1000),
    /** With a larger overlay, a request first tries to prove an object reachable from a few refs. */
    UNWITNESSED_OVERLAY_REF_COUNT(4),
    /** A merge of the overlay absorbs no layer of more rows. Those are merged beside it. */
    SMALL_LAYER_ROW_COUNT(8192),
    /** A ref snapshot of more rows has reference counts, so that a deletion need not walk all refs. */
    UNCOUNTED_REF_COUNT(1024),
    /** The expected bits of reference counts that one merge flips. It decides when their base is rewritten. */
    MERGE_FLIP_COUNT(256),

    /** A larger page of the ref log is full. */
    REF_LOG_PAGE_BYTES(128 << 10),
    /** An index of the ref log lists one more page than this. */
    REF_LOG_INDEX_PAGE_COUNT(63),
    /** The issue time of a grant and the release of a name come from two clocks, and are ordered only if this far apart. */
    CLOCK_MARGIN_SECONDS(5 * 60),
    /** The history of a name that was given up longer ago expires. */
    NAME_HISTORY_SECONDS(30 * 24 * 3600),
    /** An instance uses its hints of object formats for this long after it has read their epoch. */
    FORMAT_EPOCH_MILLIS(1000),
    /** The cells of the names' history that the sweep reads at once. */
    NAME_HISTORY_PAGE_SIZE(1000),
    /** The progress of a repository that was deleted longer ago expires from the event feed. */
    EVENT_PROGRESS_SECONDS(30 * 24 * 3600),
    /** The cells of the event feed that the sweep reads at once. */
    EVENT_EXPIRY_PAGE_SIZE(512),
    /** The bytes of events up to which a repository shares an append to the feed with others. */
    SHARED_APPEND_BYTES(16 << 10),
    /** The parts of a sweep that front ends claim separately; at most 256. */
    SWEEP_SLICE_COUNT(16),
    /** The sweep collects this many chunks that are in no segment before it looks for their other references. */
    SWEEP_BATCH_SIZE(50_000),
    /** The object index of a larger pool is scanned once per sweep, and not once per slice with garbage. */
    SWEPT_INDEX_OBJECT_COUNT(100_000),
    /** The cells of each kind that a search for a pool's references reads at once. */
    REFERENCE_PAGE_SIZE(1000),
    /** The entries of the GC queue that a front end claims at once. */
    QUEUE_CLAIM_SIZE(16),
    /** The timers that a front end claims at once. */
    TIMER_CLAIM_SIZE(128),
    /** The windows of a retention period. The losses of one window expire together. */
    RETENTION_BUCKET_COUNT(32),
    /** The old IDs of a ref log that GC or a detach looks up at once. */
    RETENTION_BATCH_SIZE(16_384),
    /** A bitmap of more retained objects is stored in a chunk. */
    INLINE_BUCKET_OBJECT_COUNT(64),
    /** The repositories that maintenance reads at one instant. */
    MEMBER_PAGE_SIZE(128),
    /** If the key range of such a page has more cells of one kind, each member is read by queries of its own. */
    MEMBER_SPAN_CELL_COUNT(4096),
    /** Pushes into a pool of more segments are delayed. */
    UNTHROTTLED_SEGMENT_COUNT(4096),
    /** A segment embeds this many bytes of chunks in its header. */
    INLINE_CHUNK_BYTES(64 << 10),
    /** The first chunk of a segment without a directory takes no blob beyond this size, so that its trees can be read without them. */
    LEADING_CHUNK_BYTES(4 << 10),
    /** A segment of more objects has an entry directory, and embeds no data. */
    EMBEDDED_OBJECT_COUNT(512),
    /** The same for a compacted segment, which many more requests read in part. */
    EMBEDDED_COMPACTED_OBJECT_COUNT(64),
    /** The directory of a larger segment lists only its tip tree. */
    FULLY_LISTED_OBJECT_COUNT(65_536),
    /** A directory lists up to this many objects. */
    DIRECTORY_ROW_COUNT(131_072),
    /** The rows of a directory that are read and verified together. */
    DIRECTORY_PAGE_ROW_COUNT(32),
    /** A slice of a data chunk ends with the first delta tree that gives it this size. */
    SLICE_BYTES(1 << 10),
    /** A batch of more objects reads whole chunks. */
    SLICED_BATCH_OBJECT_COUNT(64),
    /** The same limit for the external delta bases of a push or compaction. A push with more reads them on demand. */
    SLICED_BASE_COUNT(1024),
    /** A process reads a whole chunk once it has read ranges of it in more round trips. */
    RANGE_READ_COUNT(4),
    /** A push reads the local indexes of the tip tree up to this size, 27,000 objects. More cost more than the round trips that they save. */
    PUSH_TIP_INDEX_BYTES(1 << 20),
    /** A walk of whole trees reads the local indexes of the tip tree up to this size, and as many bytes of its trees. */
    WALK_TIP_INDEX_BYTES(64 << 20),
    /** The header of a larger segment lists no chain bases, which take about 3 bytes per object. */
    CHAIN_BASE_OBJECT_COUNT(16_384),
    /** A larger value or payload is split into chunks. */
    CHUNK_BYTES(256 << 10),
    /** A compaction points to a larger chunk of its inputs, if it would write the same bytes. */
    REWRITTEN_CHUNK_BYTES(128 << 10),
    /** This many small segments are due for a compaction. */
    COMPACTION_INPUT_COUNT(32),
    /** Recent pushes of more bytes are due for a delta search, if they are a large fraction of their pool. */
    UNSEARCHED_PUSH_BYTES(64 << 10),
    /** If the small pushes of the last second have more bytes, a delta search could not keep up, so a compaction only copies. */
    SEARCHED_INFLOW_BYTES(4 << 20),
    /** A compaction of more objects keeps their stored deltas. */
    DELTA_SEARCH_OBJECT_COUNT(500_000),
    /** A larger compaction takes the major lease. The limit is lower for one that searches for deltas. */
    MINOR_COMPACTION_BYTES(32 << 20);

    private final int defaultValue;

    Threshold(int defaultValue) {
        this.defaultValue = defaultValue;
    }

    public int getDefaultValue() {
        return defaultValue;
    }
}
