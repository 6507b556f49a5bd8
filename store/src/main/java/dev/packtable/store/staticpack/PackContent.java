package dev.packtable.store.staticpack;

import dev.packtable.store.ObjectId;
import dev.packtable.store.pool.SegmentEntry;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * The objects of a static pack that is yet to be built.
 *
 * @param tips commits among {@code objects} that together reach all of them
 * @param segments those that hold {@code objects}
 * @param estimatedBytes the stored size of {@code objects}
 */
record PackContent(RoaringBitmap objects, List<ObjectId> tips, List<SegmentEntry> segments, long estimatedBytes) {}
