package dev.packtable.store.pool;

import dev.packtable.store.segment.HeaderExtent;
import dev.packtable.store.segment.Segment;
import dev.packtable.store.support.SharedCache;

/** Names an extent of a segment's header that can be read by itself. */
record HeaderKey(SegmentEntry entry, HeaderExtent extent) implements SharedCache.Key<Segment> {
    static HeaderKey of(SegmentEntry entry, HeaderExtent minExtent) {
        return new HeaderKey(entry, minExtent.roundUp(entry.record()));
    }

    HeaderExtent getNextExtent() {
        return extent == HeaderExtent.TIP_NODES ? HeaderExtent.OUTLINE : HeaderExtent.ALL;
    }

    @Override
    public int getSizeBytes(Segment value) {
        return value.getHeapBytes();
    }
}
