package dev.packtable.store.pack;

import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.segment.ChunkSelection;
import dev.packtable.store.segment.DataChunk;
import dev.packtable.store.segment.Segment;
import dev.packtable.store.support.BitmapCacheKey;
import dev.packtable.table.DataLossException;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the objects that are the base of a delta in another chunk. A response keeps the offsets of only these, because
 * those of 8 million objects would take 64 MB.
 */
record CrossChunkBases(StoreRuntime runtime, ChunkStore chunkStore, ObjectLoader loader) {
    /** Up to this many objects, keeping every offset costs less than scanning a segment. */
    private static final int MAX_UNSCANNED_COUNT = 500_000;

    private static final int SCAN_BATCH_SIZE = 16;

    /** Returns a subset of {@code selected} that has each of its objects that is such a base in {@code segments}. */
    RoaringBitmap findAmong(RoaringBitmap selected, Collection<SegmentEntry> segments) {
        if (!runtime.exceeds(Threshold.UNFILTERED_OFFSET_COUNT, selected.getCardinality())) {
            return selected;
        }
        // A union's cost grows with the size of bases, so each list is first intersected with selected.
        RoaringBitmap bases = new RoaringBitmap();
        for (SegmentEntry entry : segments) {
            Segment segment = loader.getSegment(entry);
            RoaringBitmap listed = segment.getCrossChunkBases();
            if (listed != null) {
                bases.or(RoaringBitmap.and(listed, selected));
            } else if (selected.getCardinality() <= MAX_UNSCANNED_COUNT) {
                return selected;
            } else {
                bases.or(RoaringBitmap.and(
                        loader.computeIfAbsent(new ScanKey(entry), () -> scanSegment(segment)), selected));
            }
        }
        return bases;
    }

    /** Computes what the header of a segment that release 0.1.0 wrote does not list. */
    RoaringBitmap scanSegment(Segment segment) {
        List<ChunkSelection> chunks = segment.selectEntries(segment.getNumbers());
        RoaringBitmap bases = new RoaringBitmap();
        Parallel.forEachBatch(runtime, chunks.size(), SCAN_BATCH_SIZE, (start, end) -> {
            for (ChunkSelection selection : chunks.subList(start, end)) {
                int[] numbers = scanChunk(selection.chunk().data());
                synchronized (bases) {
                    bases.add(numbers);
                }
            }
        });
        return bases;
    }

    private int[] scanChunk(ChunkAddress address) {
        try {
            DataChunk chunk =
                    new DataChunk(chunkStore.readOnce(List.of(address)).getFirst());
            return IntStream.range(0, chunk.getEntryCount())
                    .filter(entry -> chunk.getLocalBase(entry) < 0)
                    .map(chunk::getBaseNumber)
                    .filter(base -> base != DeltaSource.NO_BASE)
                    .toArray();
        } catch (DataLossException _) {
            // The loss fails only the responses that need an entry of this chunk.
            return new int[0];
        }
    }

    private record ScanKey(SegmentEntry segment) implements BitmapCacheKey {}
}
