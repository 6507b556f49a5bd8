package dev.packtable.store.pool;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.packtable.store.chunk.ChunkRange;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.proto.SegmentHeader;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.segment.HeaderExtent;
import dev.packtable.store.segment.Segment;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.Search;
import dev.packtable.store.support.SharedCache;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Maps object numbers to the segments of one snapshot, and holds the headers that it has read. Thread-safe. */
final class SegmentMap {
    private final PoolId id;
    private final Manifest manifest;
    private final ChunkStore chunks;
    private final SharedCache cache;
    private final StoreRuntime runtime;
    private final Map<HeaderKey, Segment> loadedHeaders = new ConcurrentHashMap<>();
    private volatile List<HeaderKey> scheduledHeaders = List.of();

    SegmentMap(PoolSnapshot snapshot, ChunkStore chunks, SharedCache cache, StoreRuntime runtime) {
        this.runtime = runtime;
        id = snapshot.id();
        manifest = snapshot.manifest();
        this.chunks = chunks;
        this.cache = cache;
    }

    /** Splits {@code numbers} by the segment that serves them, the oldest segment first. */
    Map<SegmentEntry, RoaringBitmap> partition(RoaringBitmap numbers) {
        return partition(numbers, /* loadsAll= */ false);
    }

    /** Like {@link #partition(RoaringBitmap)}, and loads the headers of the result with the same round trip. */
    Map<SegmentEntry, RoaringBitmap> partitionAndLoad(RoaringBitmap numbers) {
        return partition(numbers, /* loadsAll= */ true);
    }

    private Map<SegmentEntry, RoaringBitmap> partition(RoaringBitmap numbers, boolean loadsAll) {
        RoaringBitmap remaining = numbers.clone();
        Map<SegmentEntry, RoaringBitmap> parts = removeDenseParts(remaining);
        List<SegmentEntry> sparse = manifest.getSparseSegments().stream()
                .filter(entry -> entry.mayHoldAny(entry.record().getIsSuperseding() ? numbers : remaining))
                .toList();
        // A superseded segment can have lost its header.
        boolean needsDense =
                loadsAll && sparse.stream().noneMatch(entry -> entry.record().getIsSuperseding());
        loadSegments(
                needsDense
                        ? Stream.concat(sparse.stream(), parts.keySet().stream())
                                .toList()
                        : sparse);
        List<RoaringBitmap> denseParts = List.copyOf(parts.values());
        for (SegmentEntry entry : sparse) {
            RoaringBitmap held = getSegment(entry).getNumbers();
            RoaringBitmap part = RoaringBitmap.and(remaining, held);
            remaining.andNot(part);
            if (entry.record().getIsSuperseding()) {
                for (RoaringBitmap densePart : denseParts) {
                    part.or(RoaringBitmap.and(densePart, held));
                    densePart.andNot(held);
                }
            }
            parts.put(entry, part);
        }
        if (!remaining.isEmpty()) {
            throw createMissingNumberError(remaining.first());
        }
        parts.values().removeIf(RoaringBitmap::isEmpty);
        if (loadsAll && !needsDense) {
            loadSegments(parts.keySet());
        }
        return parts;
    }

    /** Thousands of dense segments can wait for compaction, so they are searched instead of scanned. */
    private Map<SegmentEntry, RoaringBitmap> removeDenseParts(RoaringBitmap numbers) {
        Map<SegmentEntry, RoaringBitmap> parts = new TreeMap<>(SegmentEntry.OLDEST_FIRST);
        List<SegmentEntry> dense = manifest.getDenseSegments();
        for (long next = numbers.nextValue(0); next >= 0; ) {
            int index = findDenseIndex((int) next);
            if (index == dense.size()) {
                break;
            }
            SegmentEntry entry = dense.get(index);
            RoaringBitmap part = RoaringBitmap.and(numbers, getNumbers(entry));
            if (!part.isEmpty()) {
                parts.put(entry, part);
                numbers.andNot(part);
            }
            next = numbers.nextValue(entry.record().getMaxNumber() + 1);
        }
        return parts;
    }

    /** Returns whether {@link #getSegment} needs no read. */
    boolean isLoaded(SegmentEntry entry) {
        return isLoaded(entry, HeaderExtent.ALL);
    }

    /** Returns whether {@link #getHeader} needs no read. */
    boolean isLoaded(SegmentEntry entry, HeaderExtent extent) {
        HeaderKey key = HeaderKey.of(entry, extent);
        return (key.extent() != HeaderExtent.ALL && isLoaded(entry, key.getNextExtent()))
                || loadedHeaders.containsKey(key)
                || cache.contains(key);
    }

    /** Returns the largest extent of the header that needs no read, if that includes {@code extent}. */
    @Nullable
    Segment findHeader(SegmentEntry entry, HeaderExtent extent) {
        HeaderKey key = HeaderKey.of(entry, extent);
        Segment header = key.extent() == HeaderExtent.ALL ? null : findHeader(entry, key.getNextExtent());
        if (header == null) {
            header = loadedHeaders.get(key);
        }
        if (header == null) {
            header = cache.getIfPresent(key);
            if (header != null) {
                loadedHeaders.put(key, header);
            }
        }
        return header;
    }

    /** Returns at least {@code extent} of the header. */
    Segment getHeader(SegmentEntry entry, HeaderExtent extent) {
        Segment header = findHeader(entry, extent);
        if (header == null) {
            loadHeaders(List.of(HeaderKey.of(entry, extent)));
        }
        return header != null ? header : requireNonNull(findHeader(entry, extent));
    }

    Segment getSegment(SegmentEntry entry) {
        return getHeader(entry, HeaderExtent.ALL);
    }

    /** Reads the headers of {@code entries} in one batch, so that {@link #getSegment} does not wait for each. */
    void loadSegments(Collection<SegmentEntry> entries) {
        loadHeaders(entries.stream()
                .map(entry -> new HeaderKey(entry, HeaderExtent.ALL))
                .toList());
    }

    /** Returns for each of {@code entries} a header that {@linkplain Segment#hasPages lists its pages}, with at most one round trip. */
    List<Segment> loadPageDirectories(List<SegmentEntry> entries) {
        Map<SegmentEntry, Segment> headers = new HashMap<>();
        List<HeaderKey> missing = new ArrayList<>();
        entries.stream().distinct().forEach(entry -> {
            Segment header = findHeader(entry, HeaderExtent.OUTLINE);
            if (header != null && header.hasPages()) {
                headers.put(entry, header);
            } else {
                // The blobs that trail the header of a batch are mostly those of other clients.
                missing.add(HeaderKey.of(entry, entry.record().getIsBatch() ? HeaderExtent.OUTLINE : HeaderExtent.ALL));
            }
        });
        loadHeaders(missing);
        missing.forEach(key -> headers.put(key.entry(), getHeader(key.entry(), key.extent())));
        return entries.stream().map(entry -> requireNonNull(headers.get(entry))).toList();
    }

    /** Sets the headers of {@link #loadScheduled}. A thread that misses one of them waits for that batch, instead of reading more. */
    void scheduleHeaders(List<HeaderKey> keys) {
        scheduledHeaders = keys;
    }

    /** The request may not need these headers, so their loss is no failure. */
    void loadScheduled() {
        List<HeaderKey> keys = scheduledHeaders;
        if (!keys.isEmpty()) {
            ObjectLoader.ignoreDataLoss(() -> loadHeaders(keys));
            scheduledHeaders = List.of();
        }
    }

    /** Like {@link #loadSegments}, for any extents. */
    void loadHeaders(Collection<HeaderKey> keys) {
        List<HeaderKey> missing = keys.stream()
                .filter(key -> findHeader(key.entry(), key.extent()) == null)
                .map(key -> chunks.allowsRanges() ? key : new HeaderKey(key.entry(), HeaderExtent.ALL))
                .distinct()
                .toList();
        if (missing.isEmpty()) {
            return;
        }
        List<Segment> headers = cache.getAll(missing, this::readHeaders);
        for (int i = 0; i < missing.size(); i++) {
            loadedHeaders.putIfAbsent(missing.get(i), headers.get(i));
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
        List<SegmentEntry> dense = manifest.getDenseSegments();
        int index = findDenseIndex(number);
        SegmentEntry denseEntry = index < dense.size() && dense.get(index).mayHold(number) ? dense.get(index) : null;
        for (SegmentEntry entry : manifest.getSparseSegments()) {
            if (entry.mayHold(number)
                    && (denseEntry == null || entry.record().getIsSuperseding())
                    && (entry.listedNumbers() != null
                            || getHeader(entry, HeaderExtent.OUTLINE, HeaderExtent.ALL)
                                    .getNumbers()
                                    .contains(number))) {
                return entry;
            }
        }
        return denseEntry;
    }

    /** Returns the segments that can hold {@code number}, without a read. It ignores that a dense one can be superseded. */
    List<SegmentEntry> listCandidates(int number) {
        List<SegmentEntry> dense = manifest.getDenseSegments();
        int index = findDenseIndex(number);
        return index < dense.size() && dense.get(index).mayHold(number)
                ? List.of(dense.get(index))
                : manifest.getSparseSegments().stream()
                        .filter(entry -> entry.mayHold(number))
                        .toList();
    }

    /** Returns the header if {@code minExtent} of it is loaded, and otherwise reads {@code readExtent}. */
    private Segment getHeader(SegmentEntry entry, HeaderExtent minExtent, HeaderExtent readExtent) {
        Segment header = findHeader(entry, minExtent);
        if (header == null) {
            loadScheduled();
            header = findHeader(entry, minExtent);
        }
        return header != null ? header : getHeader(entry, readExtent);
    }

    /** Returns the index of the first dense segment that does not end before {@code number}. */
    private int findDenseIndex(int number) {
        List<SegmentEntry> dense = manifest.getDenseSegments();
        return Search.findFirst(dense.size(), i -> dense.get(i).record().getMaxNumber() >= number);
    }

    RoaringBitmap getNumbers(SegmentEntry entry) {
        return entry.isDense()
                ? RoaringBitmap.bitmapOfRange(
                        entry.record().getMinNumber(), entry.record().getMaxNumber() + 1L)
                : requireNonNullElseGet(
                        entry.listedNumbers(), () -> getSegment(entry).getNumbers());
    }

    private List<Segment> readHeaders(List<HeaderKey> keys) {
        Map<HeaderKey, ChunkRange> ranges = new LinkedHashMap<>();
        if (chunks.allowsRanges()) {
            keys.forEach(
                    key -> key.extent().findRange(key.entry().record()).ifPresent(range -> ranges.put(key, range)));
        }
        List<HeaderKey> others =
                keys.stream().filter(key -> !ranges.containsKey(key)).toList();
        Map<HeaderKey, ByteString> contents = new ConcurrentHashMap<>();
        List<Runnable> reads = new ArrayList<>();
        if (!ranges.isEmpty()) {
            reads.add(() -> {
                Iterator<byte[]> values =
                        chunks.readRanges(List.copyOf(ranges.values())).iterator();
                ranges.keySet().forEach(key -> contents.put(key, UnsafeByteOperations.unsafeWrap(values.next())));
            });
        }
        if (!others.isEmpty()) {
            reads.add(() -> {
                Iterator<ByteString> values = chunks.readValues(others.stream()
                                .map(key -> key.entry().record().getHeader())
                                .toList())
                        .iterator();
                others.forEach(key -> contents.put(key, values.next()));
            });
        }
        Parallel.runAll(runtime, reads.toArray(Runnable[]::new));
        return keys.stream()
                .map(key -> new Segment(
                        chunks,
                        key.entry().record().getHeader(),
                        Codecs.parseRecord(SegmentHeader.parser(), requireNonNull(contents.get(key)))))
                .toList();
    }

    private DanglingReferenceException createMissingNumberError(int number) {
        return new DanglingReferenceException("no segment of pool " + id + " holds object number " + number);
    }
}
