package dev.packtable.store.pool;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import com.google.protobuf.ByteString;
import dev.packtable.store.StaleSnapshotException;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.chunk.ChunkWriter;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.chunk.StoreCaches;
import dev.packtable.store.chunk.WriteId;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.index.ObjectIndex;
import dev.packtable.store.proto.EpochRecord;
import dev.packtable.store.proto.SegmentHeader;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.segment.ChunkSelection;
import dev.packtable.store.segment.ObjectLocation;
import dev.packtable.store.segment.Segment;
import dev.packtable.store.support.BitmapCacheKey;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.ScratchSpace;
import dev.packtable.store.support.Search;
import dev.packtable.table.DataLossException;
import dev.packtable.table.Mutation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the objects of a pool by number, as of one manifest. Thread-safe. It serves every member's objects: the caller
 * decides what a repository may see.
 */
public final class Pool {
    private static final int MAX_PREFETCHED_HEADER_COUNT = 64;

    private final Pools pools;
    private final PoolId id;
    private final Manifest manifest;
    private final boolean isSuccessor;
    private final Map<SegmentEntry, Segment> loadedSegments = new ConcurrentHashMap<>();
    private volatile @Nullable RoaringBitmap dead;

    /** The newest state that {@link #callRelocating} has read. */
    private volatile @Nullable Pool successor;

    Pool(Pools pools, PoolId id, Manifest manifest) {
        this(pools, id, manifest, /* isSuccessor= */ false);
    }

    private Pool(Pools pools, PoolId id, Manifest manifest, boolean isSuccessor) {
        this.isSuccessor = isSuccessor;
        this.pools = pools;
        this.id = id;
        this.manifest = manifest;
    }

    /** Returns the cells of a new, empty pool. */
    public static List<Mutation> listInitialCells() {
        EpochRecord epoch = EpochRecord.newBuilder()
                .setFormatVersion(Manifest.FORMAT_VERSION)
                .build();
        return List.of(PoolCell.EPOCH.createPut(epoch), PoolCell.NEXT_NUMBER.createPut(0L));
    }

    public Pools getPools() {
        return pools;
    }

    public StoreRuntime getRuntime() {
        return pools.runtime;
    }

    public PoolMetadata getMetadata() {
        return pools.metadata;
    }

    public ChunkStore getChunks() {
        return pools.chunks;
    }

    public ObjectIndex getIndex() {
        return pools.index;
    }

    public StoreCaches getCaches() {
        return pools.caches;
    }

    public ScratchSpace getScratch() {
        return pools.scratch;
    }

    public ObjectHasher getHasher() {
        return pools.hasher;
    }

    public PoolId getId() {
        return id;
    }

    public Manifest getManifest() {
        return manifest;
    }

    /** Reads the current state of this pool. */
    public Pool refresh() {
        return pools.readOrThrow(id).pool();
    }

    /**
     * Applies {@code reader} to this state, or to a newer one once maintenance has deleted a chunk of this one. Its result
     * must depend only on object numbers, which never change, and not on the segments that hold them.
     */
    public <T> T callRelocating(Function<Pool, T> reader) {
        while (true) {
            Pool newer = successor;
            try {
                return newer == null ? reader.apply(this) : newer.callAsSuccessor(reader);
            } catch (StaleSnapshotException e) {
                successor = requireNonNullElse(newer, this).findSuccessor().orElseThrow(() -> e);
            }
        }
    }

    /** Like {@link #callRelocating}, without a result. */
    public void runRelocating(Consumer<Pool> reader) {
        callRelocating(pool -> {
            reader.accept(pool);
            return pool;
        });
    }

    /** Returns the current state if it has replaced a segment or the dead bitmap of this one. */
    public Optional<Pool> findSuccessor() {
        return Optional.of(refresh())
                .filter(current -> !Set.copyOf(current.manifest.getSegments()).containsAll(manifest.getSegments())
                        || !current.hasSameDead(this))
                .map(current -> new Pool(pools, id, current.manifest, /* isSuccessor= */ true));
    }

    /** Returns whether this is a result of {@link #findSuccessor}. */
    public boolean isSuccessor() {
        return isSuccessor;
    }

    /** Applies {@code reader}, whose object numbers are from an older state, to this one. */
    public <T> T callAsSuccessor(Function<Pool, T> reader) {
        try {
            return reader.apply(this);
        } catch (DanglingReferenceException e) {
            throw new StaleSnapshotException("the request outlasted the grace period of history that was deleted", e);
        }
    }

    /** Returns a new write, whose cells can be published until the write floor passes this manifest's version. */
    public WriteId createWriteId() {
        return new WriteId(id, manifest.getVersion(), getRuntime().getRandom().nextLong());
    }

    public ChunkWriter createChunkWriter() {
        return getChunks().createWriter(createWriteId());
    }

    /** Stores {@code content} durably under a new write. */
    public StoredValue writeValue(ByteString content) {
        ChunkWriter writer = createChunkWriter();
        StoredValue value = writer.writeValue(content);
        writer.flush();
        return value;
    }

    /** Returns the objects that GC has removed. Some are still stored. The caller must not modify the bitmap. */
    public RoaringBitmap getDead() {
        RoaringBitmap result = dead;
        if (result == null) {
            result = readBitmap(manifest.getEpoch().getDead());
            dead = result;
        }
        return result;
    }

    boolean hasSameDead(Pool other) {
        return manifest.getEpoch().getDead().equals(other.manifest.getEpoch().getDead());
    }

    /** Returns whether a segment holds {@code number}, even as a dead object. */
    public boolean isStored(int number) {
        return findSegment(number) != null;
    }

    public boolean isLive(int number) {
        return isStored(number) && !getDead().contains(number);
    }

    /** Throws {@link DanglingReferenceException} unless each of {@code numbers} is live. */
    public void checkLive(RoaringBitmap numbers) {
        partition(numbers);
        if (RoaringBitmap.intersects(numbers, getDead())) {
            throw new DanglingReferenceException("GC has removed object number "
                    + RoaringBitmap.and(numbers, getDead()).first() + " from pool " + id);
        }
    }

    /** Returns the error for an object that is live in this manifest, but has no index cell. */
    public RuntimeException createIndexMissError(ObjectId objectId) {
        checkIndexCellsRetained(_ -> true);
        return new DanglingReferenceException(
                "the object index of pool " + id + " lacks " + objectId.name() + "; run verify");
    }

    /**
     * Throws {@link StaleSnapshotException} if the sweep may have deleted the index cell of a live object for which {@code
     * isVisible} holds, because GC has since removed that object or the pool was deleted.
     */
    public void checkIndexCellsRetained(IntPredicate isVisible) {
        if (RoaringBitmap.andNot(refresh().getDead(), getDead()).stream().anyMatch(isVisible)) {
            throw new StaleSnapshotException("GC removed objects of the pool during the request");
        }
    }

    /** Reads a stored bitmap, which the caller must not modify. */
    public RoaringBitmap readBitmap(StoredValue value) {
        return value.getPartsCount() == 0
                ? new RoaringBitmap()
                : getCaches()
                        .derived()
                        .get(
                                new BitmapKey(value),
                                () -> Codecs.decodeBitmap(getChunks().readValue(value)));
    }

    public ObjectLocation locate(int number) {
        return getSegment(getSegmentOrThrow(number)).locate(number);
    }

    /** Returns the entries of {@code numbers}, the oldest segment first, and in stored order within each. */
    public List<ChunkSelection> selectEntries(RoaringBitmap numbers) {
        return selectEntriesBySegment(numbers).values().stream()
                .flatMap(List::stream)
                .toList();
    }

    public SequencedMap<SegmentEntry, List<ChunkSelection>> selectEntriesBySegment(RoaringBitmap numbers) {
        SequencedMap<SegmentEntry, List<ChunkSelection>> selections = new LinkedHashMap<>();
        Map<SegmentEntry, RoaringBitmap> parts = partitionAndLoad(numbers);
        List<ChunkAddress> locatorPages = new ArrayList<>();
        parts.forEach((entry, part) -> locatorPages.addAll(getSegment(entry).listPrefetchableLocatorPages(part)));
        getChunks().readAll(locatorPages);
        parts.forEach((entry, part) -> selections.put(entry, getSegment(entry).selectEntries(part)));
        return selections;
    }

    public RoaringBitmap filterByType(RoaringBitmap numbers, IntPredicate isSelected) {
        RoaringBitmap selected = new RoaringBitmap();
        partitionAndLoad(numbers)
                .forEach((entry, part) -> selected.or(getSegment(entry).filterByType(part, isSelected)));
        return selected;
    }

    /** Returns the commits and tags among {@code numbers}, which are the objects that have graph nodes. */
    public RoaringBitmap filterGraphObjects(RoaringBitmap numbers) {
        return filterByType(numbers, type -> type == OBJ_COMMIT || type == OBJ_TAG);
    }

    /** Returns the numbers of all objects that {@code entries} store, dead ones included. */
    public RoaringBitmap listNumbers(List<SegmentEntry> entries) {
        RoaringBitmap numbers = new RoaringBitmap();
        entries.forEach(entry -> numbers.or(getNumbers(entry)));
        return numbers;
    }

    public RoaringBitmap listLiveNumbers() {
        return RoaringBitmap.andNot(listNumbers(manifest.getSegments()), getDead());
    }

    /** Splits {@code numbers} by the segment that serves them, the oldest segment first. */
    private Map<SegmentEntry, RoaringBitmap> partition(RoaringBitmap numbers) {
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
    public boolean isLoaded(SegmentEntry entry) {
        return loadedSegments.containsKey(entry) || getCaches().derived().contains(entry);
    }

    public Segment getSegment(SegmentEntry entry) {
        if (!loadedSegments.containsKey(entry)) {
            loadSegments(List.of(entry));
        }
        return requireNonNull(loadedSegments.get(entry));
    }

    /** Reads the headers of {@code entries} in one batch, so that {@link #getSegment} does not wait for each. */
    public void loadSegments(Collection<SegmentEntry> entries) {
        List<SegmentEntry> missing = entries.stream()
                .filter(entry -> !loadedSegments.containsKey(entry))
                .toList();
        if (missing.isEmpty()) {
            return;
        }
        List<Segment> segments = getCaches().derived().getAll(missing, this::readSegments);
        for (int i = 0; i < missing.size(); i++) {
            loadedSegments.putIfAbsent(missing.get(i), segments.get(i));
        }
    }

    /**
     * Reads in one batch the headers of the newest pushes that {@code reachable} includes. A delta chain would otherwise
     * find them one at a time.
     */
    public void prefetchRecentPushes(RoaringBitmap reachable) {
        try {
            loadSegments(manifest.getSegments().reversed().stream()
                    .limit(MAX_PREFETCHED_HEADER_COUNT)
                    .filter(entry -> reachable.contains(entry.record().getMaxNumber()) && !isLoaded(entry))
                    .toList());
        } catch (DataLossException _) {
            // The request may not need the lost header. If it does, its own read fails.
        }
    }

    public SegmentEntry getSegmentOrThrow(int number) {
        SegmentEntry entry = findSegment(number);
        if (entry == null) {
            throw createMissingNumberError(number);
        }
        return entry;
    }

    private @Nullable SegmentEntry findSegment(int number) {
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

    private RoaringBitmap getNumbers(SegmentEntry entry) {
        return entry.isDense()
                ? RoaringBitmap.bitmapOfRange(
                        entry.record().getMinNumber(), entry.record().getMaxNumber() + 1L)
                : getSegment(entry).getNumbers();
    }

    private Map<SegmentEntry, RoaringBitmap> partitionAndLoad(RoaringBitmap numbers) {
        Map<SegmentEntry, RoaringBitmap> parts = partition(numbers);
        loadSegments(parts.keySet());
        return parts;
    }

    private List<Segment> readSegments(List<SegmentEntry> entries) {
        List<StoredValue> pointers =
                entries.stream().map(entry -> entry.record().getHeader()).toList();
        List<ByteString> headers = getChunks().readValues(pointers);
        return IntStream.range(0, entries.size())
                .mapToObj(i -> new Segment(
                        getChunks(), pointers.get(i), Codecs.parseRecord(SegmentHeader.parser(), headers.get(i))))
                .toList();
    }

    private DanglingReferenceException createMissingNumberError(int number) {
        return new DanglingReferenceException("no segment of pool " + id + " holds object number " + number);
    }

    private record BitmapKey(StoredValue value) implements BitmapCacheKey {}
}
