package dev.packtable.store.pool;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.proto.SegmentHeader;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.segment.Segment;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.Search;
import dev.packtable.store.support.SharedCache;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Maps object numbers to the segments of one snapshot, and holds the headers that it has read. Thread-safe. */
final class SegmentMap {
    private final PoolId id;
    private final Manifest manifest;
    private final ChunkStore chunks;
    private final SharedCache cache;
    private final Map<SegmentEntry, Segment> loadedSegments = new ConcurrentHashMap<>();

    SegmentMap(PoolSnapshot snapshot, ChunkStore chunks, SharedCache cache) {
        id = snapshot.id();
        manifest = snapshot.manifest();
        this.chunks = chunks;
        this.cache = cache;
    }

    /** Splits {@code numbers} by the segment that serves them, the oldest segment first. */
    Map<SegmentEntry, RoaringBitmap> partition(RoaringBitmap numbers) {
        Map<SegmentEntry, RoaringBitmap> parts = new TreeMap<>(SegmentEntry.OLDEST_FIRST);
        RoaringBitmap remaining = numbers.clone();
        Predicate<SegmentEntry> mayOverlap = entry -> remaining.intersects(
                entry.record().getMinNumber(), entry.record().getMaxNumber() + 1L);
        loadSegments(manifest.getSparseSegments().stream().filter(mayOverlap).toList());
        Consumer<SegmentEntry> movePart = entry -> {
            RoaringBitmap part = RoaringBitmap.and(remaining, getNumbers(entry));
            if (!part.isEmpty()) {
                parts.put(entry, part);
                remaining.andNot(part);
            }
        };
        for (SegmentEntry entry : manifest.getSparseSegments()) {
            if (mayOverlap.test(entry)) {
                movePart.accept(entry);
            }
        }
        // Thousands of dense segments can wait for compaction, so they are searched instead of scanned.
        while (!remaining.isEmpty()) {
            SegmentEntry entry = findDenseSegment(remaining.first());
            if (entry == null) {
                throw createMissingNumberError(remaining.first());
            }
            movePart.accept(entry);
        }
        return parts;
    }

    /** Returns whether {@link #getSegment} needs no read. */
    boolean isLoaded(SegmentEntry entry) {
        return loadedSegments.containsKey(entry) || cache.contains(entry);
    }

    Segment getSegment(SegmentEntry entry) {
        if (!loadedSegments.containsKey(entry)) {
            loadSegments(List.of(entry));
        }
        return requireNonNull(loadedSegments.get(entry));
    }

    /** Reads the headers of {@code entries} in one batch, so that {@link #getSegment} does not wait for each. */
    void loadSegments(Collection<SegmentEntry> entries) {
        List<SegmentEntry> missing = entries.stream()
                .filter(entry -> !loadedSegments.containsKey(entry))
                .toList();
        if (missing.isEmpty()) {
            return;
        }
        List<Segment> segments = cache.getAll(missing, this::readSegments);
        for (int i = 0; i < missing.size(); i++) {
            loadedSegments.putIfAbsent(missing.get(i), segments.get(i));
        }
    }

    SegmentEntry getSegmentOrThrow(int number) {
        SegmentEntry entry = findSegment(number);
        if (entry == null) {
            throw createMissingNumberError(number);
        }
        return entry;
    }

    @Nullable
    SegmentEntry findSegment(int number) {
        for (SegmentEntry entry : manifest.getSparseSegments()) {
            if (entry.isInRange(number) && getSegment(entry).getNumbers().contains(number)) {
                return entry;
            }
        }
        return findDenseSegment(number);
    }

    private @Nullable SegmentEntry findDenseSegment(int number) {
        List<SegmentEntry> dense = manifest.getDenseSegments();
        int index = Search.findFirst(dense.size(), i -> dense.get(i).record().getMaxNumber() >= number);
        return index < dense.size() && dense.get(index).isInRange(number) ? dense.get(index) : null;
    }

    RoaringBitmap getNumbers(SegmentEntry entry) {
        return entry.isDense()
                ? RoaringBitmap.bitmapOfRange(
                        entry.record().getMinNumber(), entry.record().getMaxNumber() + 1L)
                : getSegment(entry).getNumbers();
    }

    Map<SegmentEntry, RoaringBitmap> partitionAndLoad(RoaringBitmap numbers) {
        Map<SegmentEntry, RoaringBitmap> parts = partition(numbers);
        loadSegments(parts.keySet());
        return parts;
    }

    private List<Segment> readSegments(List<SegmentEntry> entries) {
        List<StoredValue> pointers =
                entries.stream().map(entry -> entry.record().getHeader()).toList();
        List<ByteString> headers = chunks.readValues(pointers);
        return IntStream.range(0, entries.size())
                .mapToObj(i -> new Segment(
                        chunks, pointers.get(i), Codecs.parseRecord(SegmentHeader.parser(), headers.get(i))))
                .toList();
    }

    private DanglingReferenceException createMissingNumberError(int number) {
        return new DanglingReferenceException("no segment of pool " + id + " holds object number " + number);
    }
}
