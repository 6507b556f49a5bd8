package dev.packtable.store.pool;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import com.google.protobuf.ByteString;
import dev.packtable.store.AbbreviatedObjectId;
import dev.packtable.store.GitObject;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import dev.packtable.store.StaleSnapshotException;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkRangeReader;
import dev.packtable.store.chunk.PagedValue;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.segment.ChunkSelection;
import dev.packtable.store.segment.DataChunk;
import dev.packtable.store.segment.GraphPage;
import dev.packtable.store.segment.HeaderExtent;
import dev.packtable.store.segment.LocalIndexTable;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.store.segment.ObjectLocation;
import dev.packtable.store.segment.Segment;
import dev.packtable.store.support.BitmapCacheKey;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.SharedCache;
import dev.packtable.table.DataLossException;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Reads the objects of one {@link PoolSnapshot} through the store's caches. Thread-safe. It serves every member's objects:
 * the caller decides what a repository may see.
 *
 * <p>A method that takes a collection costs the same round trips as for one element. So a caller collects all that it
 * needs, and calls {@link #loadContents}, {@link #loadSegments} or {@link #forEachObject} before it reads single objects.
 *
 * <p>Contents and graph nodes depend only on object numbers, so their reads continue in a newer snapshot once maintenance has
 * deleted the chunks of this one. Locations do not: see {@link #callRelocating}.
 */
public final class ObjectLoader implements DeltaSource {
    /** The number of objects or chunks that a long scan loads at once. */
    public static final int BATCH_SIZE = 32;

    static final int MAX_CACHED_CONTENT_BYTES = 128 << 10;

    private static final int LOCATE_BATCH_SIZE = 256;
    private static final int MAX_RECENT_HEADER_COUNT = 64;
    private static final int MAX_RETAINED_TIP_INDEX_BYTES = 1 << 20;

    /** The tables of larger local indexes would not stay in their cache. */
    private static final int CACHE_BYTES_PER_TIP_INDEX_BYTE = 8;

    /** The tables of recent segments take 2% of their cache. With four times that, a busy pool keeps evicting them. */
    private static final int CACHE_BYTES_PER_RECENT_INDEX_BYTE = 256;

    private final StoreServices services;
    private final PoolSnapshot snapshot;
    private final SegmentMap segments;
    private final EntryReader entries;
    private final InitialHeaders initialHeaders;
    private final boolean isSuccessor;
    private volatile @Nullable RoaringBitmap dead;

    private volatile TipIndex tips = TipIndex.EMPTY;
    private volatile boolean hasTreeIndex;

    /** Whether the process had the oldest header before this request read any. */
    private volatile boolean isWarm;

    /** A walk finds its next levels in the same chunks, so slices would only add round trips. */
    private volatile boolean isWalkingTrees;

    /** The loader of the newest snapshot that {@link #callRelocating} has read. */
    private volatile @Nullable ObjectLoader successor;

    public ObjectLoader(StoreServices services, PoolSnapshot snapshot) {
        this(services, snapshot, /* isSuccessor= */ false);
    }

    private ObjectLoader(StoreServices services, PoolSnapshot snapshot, boolean isSuccessor) {
        this.services = services;
        this.snapshot = snapshot;
        this.isSuccessor = isSuccessor;
        segments = new SegmentMap(snapshot, services.chunks(), services.caches().derived(), services.runtime());
        entries = new EntryReader(
                segments,
                services.chunks(),
                new ChunkRangeReader(services.chunks(), services.caches().bulk(), services.runtime()),
                () -> tips);
        initialHeaders = new InitialHeaders(snapshot.manifest(), segments);
    }

    public PoolSnapshot getSnapshot() {
        return snapshot;
    }

    public PoolId getPoolId() {
        return snapshot.id();
    }

    public ObjectFormat getObjectFormat() {
        return snapshot.getObjectFormat();
    }

    public Manifest getManifest() {
        return snapshot.manifest();
    }

    /** Returns a loader of the pool's current snapshot. Throws {@link StaleSnapshotException} if the pool was deleted. */
    public ObjectLoader refresh() {
        return services.readPoolOrThrow(getPoolId()).loader();
    }

    /** Like {@link #refresh}, but returns nothing if the pool was deleted. */
    Optional<ObjectLoader> tryRefresh() {
        return services.readPool(getPoolId()).map(PoolRead::loader);
    }

    /**
     * Applies {@code reader} to this loader, or to a newer one once maintenance has deleted a chunk of this one. Its result
     * must depend only on object numbers, which never change, and not on the segments that hold them.
     */
    public <T> T callRelocating(Function<ObjectLoader, T> reader) {
        while (true) {
            ObjectLoader newer = successor;
            try {
                return newer == null ? reader.apply(this) : newer.callAsSuccessor(reader);
            } catch (StaleSnapshotException e) {
                successor = requireNonNullElse(newer, this).findSuccessor().orElseThrow(() -> e);
            }
        }
    }

    /** Like {@link #callRelocating}, without a result. */
    public void runRelocating(Consumer<ObjectLoader> reader) {
        callRelocating(current -> {
            reader.accept(current);
            return current;
        });
    }

    /** Returns a loader of the current snapshot if that has replaced a segment or the dead bitmap of this one. */
    public Optional<ObjectLoader> findSuccessor() {
        return Optional.of(refresh().snapshot)
                .filter(current -> current.replacesDataOf(snapshot))
                .map(current -> new ObjectLoader(services, current, /* isSuccessor= */ true));
    }

    /** Returns whether this is a result of {@link #findSuccessor}. */
    public boolean isSuccessor() {
        return isSuccessor;
    }

    /** Applies {@code reader}, whose object numbers are from an older snapshot, to this loader. */
    public <T> T callAsSuccessor(Function<ObjectLoader, T> reader) {
        try {
            return reader.apply(this);
        } catch (DanglingReferenceException e) {
            throw new StaleSnapshotException("the request outlasted the grace period of history that was deleted", e);
        }
    }

    /** Returns the objects that GC has removed. Some are still stored. The caller must not modify the bitmap. */
    public RoaringBitmap getDead() {
        RoaringBitmap result = dead;
        if (result == null) {
            result = readBitmap(getManifest().getControl().getDead());
            dead = result;
        }
        return result;
    }

    /** Returns whether a segment holds {@code number}, even as a dead object. */
    public boolean isStored(int number) {
        return segments.findSegment(number) != null;
    }

    public boolean isLive(int number) {
        return isStored(number) && !getDead().contains(number);
    }

    /** Throws {@link DanglingReferenceException} unless each of {@code numbers} is live. */
    public void checkLive(RoaringBitmap numbers) {
        segments.partition(numbers);
        if (RoaringBitmap.intersects(numbers, getDead())) {
            throw new DanglingReferenceException("GC has removed object number "
                    + RoaringBitmap.and(numbers, getDead()).first() + " from pool " + getPoolId());
        }
    }

    /** Returns the error for an object that is live in this manifest, but has no index cell. */
    public RuntimeException createIndexMissError(ObjectId objectId) {
        checkIndexCellsRetained(_ -> true);
        return new DanglingReferenceException(
                "the object index of pool " + getPoolId() + " lacks " + objectId.name() + "; run verify");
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
                : services.caches()
                        .derived()
                        .get(
                                new BitmapKey(value),
                                () -> Codecs.decodeBitmap(services.chunks().readValue(value)));
    }

    public ObjectLocation locate(int number) {
        SegmentEntry entry = getSegmentOrThrow(number);
        LocalIndexTable table = tips.findTable(entry, number);
        return table != null
                ? getSegment(entry).locate(number, table)
                : getSegment(entry).locate(number);
    }

    /** Returns the page that {@link #locate} reads for {@code number}, if it needs one. */
    private Optional<ChunkAddress> findLocatorPage(int number) {
        SegmentEntry entry = getSegmentOrThrow(number);
        return tips.findTable(entry, number) != null
                ? Optional.empty()
                : Optional.of(getSegment(entry).getLocatorPage(number));
    }

    /** Returns the entries of {@code numbers}, the oldest segment first, and in stored order within each. */
    public List<ChunkSelection> selectEntries(RoaringBitmap numbers) {
        return selectEntriesBySegment(numbers).values().stream()
                .flatMap(List::stream)
                .toList();
    }

    public SequencedMap<SegmentEntry, List<ChunkSelection>> selectEntriesBySegment(RoaringBitmap numbers) {
        Map<SegmentEntry, RoaringBitmap> parts = segments.partitionAndLoad(numbers);
        Map<SegmentEntry, LocalIndexTable> tables = tips.selectTables(parts);
        List<ChunkAddress> locatorPages = new ArrayList<>();
        parts.forEach((entry, part) -> {
            LocalIndexTable table = tables.get(entry);
            locatorPages.addAll(getSegment(entry)
                    .listPrefetchableLocatorPages(
                            table != null ? RoaringBitmap.andNot(part, table.getNumbers()) : part));
        });
        readChunks(locatorPages);
        SequencedMap<SegmentEntry, List<ChunkSelection>> selections = new LinkedHashMap<>();
        parts.forEach((entry, part) -> {
            LocalIndexTable table = tables.get(entry);
            selections.put(
                    entry,
                    table == null
                            ? getSegment(entry).selectEntries(part)
                            : getSegment(entry).selectEntries(part, table));
        });
        return selections;
    }

    public RoaringBitmap filterByType(RoaringBitmap numbers, IntPredicate isSelected) {
        RoaringBitmap selected = new RoaringBitmap();
        segments.partitionAndLoad(numbers)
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
        entries.forEach(entry -> numbers.or(segments.getNumbers(entry)));
        return numbers;
    }

    /** Returns the writes that have stored the chunks of the live segments. */
    public Set<ByteString> listWriteIds() {
        Set<ByteString> writeIds = new HashSet<>();
        for (SegmentEntry entry : getManifest().getSegments()) {
            writeIds.add(entry.getWriteId());
            if (entry.record().getHasReusedChunks()) {
                ignoreDataLoss(() -> getSegment(entry).listAllKeys().forEach(key -> writeIds.add(key.column())));
            }
        }
        return writeIds;
    }

    public RoaringBitmap listLiveNumbers() {
        return RoaringBitmap.andNot(listNumbers(getManifest().getSegments()), getDead());
    }

    /** Reads the headers of {@code entries} in one batch, so that {@link #getSegment} does not wait for each. */
    public void loadSegments(Collection<SegmentEntry> entries) {
        segments.loadSegments(entries);
    }

    /**
     * Reads in one batch the headers of the newest pushes for whose objects {@code isReachable} holds. A delta chain or walk would otherwise
     * find them one at a time.
     */
    public void loadRecentSegments(IntPredicate isReachable, HeaderExtent extent) {
        ignoreDataLoss(() -> segments.loadHeaders(getManifest().getSegments().reversed().stream()
                .limit(MAX_RECENT_HEADER_COUNT)
                .filter(entry -> !segments.isLoaded(entry, extent)
                        && isReachable.test(entry.record().getMaxNumber()))
                .map(entry -> HeaderKey.of(entry, extent))
                .toList()));
    }

    /**
     * Selects {@code extent} of the headers that a fetch or push of a member with {@code layoutGroup} probably needs and this process lacks,
     * and returns whether there are any.
     */
    public boolean selectInitialSegments(int layoutGroup, HeaderExtent extent) {
        isWarm = initialHeaders.isWarm();
        return initialHeaders.selectHeaders(layoutGroup, extent);
    }

    /** Reads the headers of {@link #selectInitialSegments} in one batch. */
    public void loadInitialSegments() {
        segments.loadScheduled();
    }

    /** Extends the headers of {@link #selectInitialSegments} to their outlines, in one batch. A delta chain would find them one at a time. */
    public void loadInitialOutlines() {
        runRelocating(current -> ignoreDataLoss(() -> current.initialHeaders.loadHeaders(HeaderExtent.OUTLINE)));
    }

    /** Like {@link #loadTipIndex()}. A process that has not served the pool much takes only the local indexes that need no read. */
    public void loadTipIndexIfWarm() {
        loadTipIndex(getMaxTipBytes(Threshold.PUSH_TIP_INDEX_BYTES), isWarm ? TipIndex.Scope.ALL : TipIndex.Scope.NONE);
    }

    /** Lets later reads find most objects of the pool's current trees without the object index or a locator, if those are few. */
    public void loadTipIndex() {
        isWalkingTrees = true;
        loadTipIndex(getMaxTipBytes(Threshold.PUSH_TIP_INDEX_BYTES), TipIndex.Scope.ALL);
    }

    /** Like {@link #loadTipIndex()}, for trees. A later call on this loader does nothing. */
    public void loadTreeIndex() {
        if (!hasTreeIndex) {
            loadTipIndex(getMaxTipBytes(Threshold.PUSH_TIP_INDEX_BYTES), TipIndex.Scope.TREES);
            hasTreeIndex = true;
        }
    }

    /** Like {@link #loadTreeIndex}, and also loads the chunks of those trees, if they are few. */
    public void loadTreeChunks() {
        loadTreeIndex();
        List<ChunkAddress> missing = tips.tables().values().stream()
                .flatMap(table -> table.getTreeChunks().stream())
                .filter(address -> !isChunkCached(address))
                .toList();
        if (missing.stream().mapToLong(ChunkAddress::size).sum()
                <= 2 * getMaxTipBytes(Threshold.PUSH_TIP_INDEX_BYTES)) {
            readChunks(missing);
        }
    }

    /** Like {@link #loadTipIndex()} for trees of any size that the cache can hold, and also loads their chunks. For a walk of whole trees. */
    public void loadTipTrees() {
        isWalkingTrees = true;
        loadTipTrees(TipIndex.Scope.ALL_AND_TREE_CHUNKS);
    }

    /** Like {@link #loadTipTrees()}, for a request that reads few of the blobs. */
    public void loadTipTreesWithoutBlobs() {
        loadTipTrees(TipIndex.Scope.TREES_AND_TREE_CHUNKS);
    }

    private void loadTipTrees(TipIndex.Scope scope) {
        long maxBytes = getMaxTipBytes(Threshold.WALK_TIP_INDEX_BYTES);
        TipIndex index = loadTipIndex(maxBytes, scope);
        ignoreDataLoss(() -> index.claimTreeChunks(maxBytes).stream()
                .filter(address -> !isChunkCached(address))
                .gather(Gatherers.windowFixed(TipIndex.MAX_TREE_CHUNK_COUNT))
                .forEach(this::readChunks));
    }

    /** A response holds its loader for as long as its client reads, which must not keep large tables that the cache has evicted. */
    public void releaseLargeTipIndex() {
        if (tips.tables().values().stream()
                        .mapToLong(LocalIndexTable::getHeapBytes)
                        .sum()
                > MAX_RETAINED_TIP_INDEX_BYTES) {
            tips = TipIndex.EMPTY;
        }
    }

    private TipIndex loadTipIndex(long maxBytes, TipIndex.Scope scope) {

        ignoreDataLoss(() -> {
            if (scope == TipIndex.Scope.NONE) {
                segments.loadScheduled();
            } else {
                initialHeaders.loadHeaders(scope == TipIndex.Scope.TREES ? HeaderExtent.PAGES : HeaderExtent.ALL);
            }
            tips = TipIndex.load(
                    getManifest().listOldestAndNewest(),
                    segments,
                    services.chunks(),
                    services.caches().derived(),
                    maxBytes,
                    services.caches().heapBytes() / CACHE_BYTES_PER_RECENT_INDEX_BYTE,
                    scope);
        });
        return tips;
    }

    private long getMaxTipBytes(Threshold threshold) {
        return Math.min(
                services.runtime().getThreshold(threshold),
                services.caches().heapBytes() / CACHE_BYTES_PER_TIP_INDEX_BYTE);
    }

    /** Runs a read of data that the request may not need. */
    public static void ignoreDataLoss(Runnable speculativeRead) {
        try {
            speculativeRead.run();
        } catch (DataLossException _) {
            // The request may not need the lost chunk. If it does, its own read fails.
        }
    }

    public Segment getSegment(SegmentEntry entry) {
        return segments.getSegment(entry);
    }

    public SegmentEntry getSegmentOrThrow(int number) {
        return segments.getSegmentOrThrow(number);
    }

    /** Returns those of {@code ids} that have a number for which {@code isValid} holds. */
    public Map<ObjectId, NumberedObject> findNumbers(Collection<ObjectId> ids, IntPredicate isValid) {
        Map<ObjectId, NumberedObject> found = new HashMap<>();
        List<ObjectId> unlistedIds = new ArrayList<>();
        for (ObjectId id : ids) {
            NumberedObject object = tips.findNumber(id, isValid);
            if (object == null) {
                unlistedIds.add(id);
            } else {
                found.put(id, object);
            }
        }
        if (!unlistedIds.isEmpty()) {
            found.putAll(services.index().find(getPoolId(), unlistedIds, isValid));
        }
        return found;
    }

    /** Like {@link #findNumbers}, but does not confirm absence, so any of {@code ids} can be missing from the result. */
    public Map<ObjectId, NumberedObject> findSomeNumbers(Collection<ObjectId> ids, IntPredicate isValid) {
        return services.index().findOnAnyReplica(getPoolId(), ids, isValid);
    }

    /** Like {@link #findNumbers}, with one round trip even if some of {@code ids} are absent. */
    public Map<ObjectId, NumberedObject> findNumbersOnQuorum(Collection<ObjectId> ids, IntPredicate isValid) {
        return services.index().findOnQuorum(getPoolId(), ids, isValid);
    }

    /** Like {@link #findNumbers}, for all IDs that start with {@code prefix}. */
    public Map<ObjectId, NumberedObject> findNumbersByPrefix(AbbreviatedObjectId prefix, IntPredicate isValid) {
        return services.index().findByPrefix(getPoolId(), prefix, isValid);
    }

    public boolean isNumberCached(ObjectId id) {
        return services.index().isCached(getPoolId(), id) || tips.findNumber(id, _ -> true) != null;
    }

    /** Records a number that the caller has learned elsewhere, which saves a later lookup. */
    public void cacheNumber(ObjectId id, NumberedObject object) {
        services.index().addToCache(getPoolId(), id, object);
    }

    /**
     * Like {@link #findNumbers}, without a read of the object index. It returns the known numbers, and caches those of the objects that share a
     * chunk with one of {@code neighbors}. The versions of a path mostly share a chunk, and so do the objects of a push.
     */
    public Map<ObjectId, NumberedObject> findNumbersNear(
            Collection<ObjectId> ids, RoaringBitmap neighbors, IntPredicate isValid) {
        Map<ObjectId, NumberedObject> found = HashMap.newHashMap(ids.size());
        Set<ObjectId> unknownIds = new HashSet<>();
        for (ObjectId id : ids) {
            if (found.computeIfAbsent(id, _ -> findKnownNumber(id, isValid)) == null) {
                unknownIds.add(id);
            }
        }
        if (!unknownIds.isEmpty()) {
            IntSet idPrefixes = IntOpenHashSet.toSet(unknownIds.stream().mapToInt(ObjectInfo::getIdPrefix));
            forEachLocalIndex(
                    neighbors,
                    (localIndex, _) -> ObjectInfo.findByIdPrefix(localIndex, idPrefixes, getObjectFormat())
                            .filter(info -> isValid.test(info.number()) && unknownIds.remove(info.id()))
                            .forEach(info -> {
                                NumberedObject object = new NumberedObject(info.number(), info.type());
                                found.put(info.id(), object);
                                cacheNumber(info.id(), object);
                            }));
        }
        return found;
    }

    private @Nullable NumberedObject findKnownNumber(ObjectId id, IntPredicate isValid) {
        NumberedObject listed = tips.findNumber(id, isValid);
        if (listed != null) {
            return listed;
        }
        NumberedObject cached = services.index().findCached(getPoolId(), id);
        return cached != null && isValid.test(cached.number()) ? cached : null;
    }

    public ObjectInfo readInfo(int number) {
        return entries.readInfo(number);
    }

    public List<ObjectInfo> readInfos(ChunkSelection selection) {
        byte[] localIndex = readChunk(selection.chunk().index());
        return selection.entries().stream()
                .mapToObj(entry -> ObjectInfo.parse(localIndex, entry, getObjectFormat()))
                .toList();
    }

    /** Returns the attributes of {@code numbers} by number. */
    public Int2ObjectMap<ObjectInfo> readInfos(RoaringBitmap numbers) {
        return readInfos(numbers, Threshold.SLICED_BATCH_OBJECT_COUNT);
    }

    /** Like {@link #readInfos(RoaringBitmap)}, for the delta bases of a new segment, of which few share a chunk. */
    public Int2ObjectMap<ObjectInfo> readBaseInfos(RoaringBitmap numbers) {
        return readInfos(numbers, Threshold.SLICED_BASE_COUNT);
    }

    private Int2ObjectMap<ObjectInfo> readInfos(RoaringBitmap numbers, Threshold slicedCount) {
        Int2ObjectMap<ObjectInfo> infos = new Int2ObjectOpenHashMap<>();
        if (!services.runtime().exceeds(slicedCount, numbers.getCardinality())) {
            IntList list = IntList.of(numbers.toArray());
            createChainLoader(list.size(), slicedCount).loadObjects(List.of(), list);
            list.forEach((int number) -> infos.put(number, readInfo(number)));
            return infos;
        }
        forEachLocalIndex(
                numbers,
                (localIndex, entries) -> entries.intStream()
                        .mapToObj(entry -> ObjectInfo.parse(localIndex, entry, getObjectFormat()))
                        .forEach(info -> infos.put(info.number(), info)));
        return infos;
    }

    /** Reads the graph nodes of commits and tags, in order. It caches only their pages. */
    public List<GraphNode> readNodes(IntList numbers) {
        return callRelocating(current -> current.readStoredNodes(numbers));
    }

    /** Reads one object through the shared cache. For many related objects, use {@link #createReader}. */
    public ByteBuffer readContent(int number) {
        ByteBuffer content = findContent(number);
        if (content == null) {
            content =
                    callRelocating(current -> ContentReader.createSingleUse(current.createCursor(), services.scratch())
                            .read(number));
            if (content.remaining() <= MAX_CACHED_CONTENT_BYTES) {
                services.caches().content().put(new ContentKey(getPoolId(), number), content);
            }
        }
        return content;
    }

    /** Loads the chunks of {@code numbers} and of their delta bases, up to a size limit, with the round trips of the longest chain. */
    public void loadContents(List<Integer> numbers) {
        loadChains(numbers, List.of(), Threshold.SLICED_BATCH_OBJECT_COUNT);
    }

    /** Like {@link #loadContents}, and also loads what {@link #readInfo} needs. */
    public void loadObjects(List<Integer> numbers) {
        loadChains(numbers, numbers, Threshold.SLICED_BATCH_OBJECT_COUNT);
    }

    /** Like {@link #loadObjects}, for the delta bases of a thin pack, of which few share a chunk. */
    public void loadBases(List<Integer> numbers) {
        loadChains(numbers, numbers, Threshold.SLICED_BASE_COUNT);
    }

    /** Passes each of {@code numbers} to {@code visitor} in order, after a batch has loaded its content. */
    public void forEachObject(List<Integer> numbers, IntConsumer visitor) {
        numbers.stream().gather(Gatherers.windowFixed(BATCH_SIZE)).forEach(batch -> {
            loadContents(batch);
            batch.forEach(visitor::accept);
        });
    }

    /** Returns {@code objects} in order. Reading one of them starts to load those that follow. */
    public List<GitObject> openObjects(List<NumberedObject> objects) {
        return new ObjectQueue(
                        this,
                        services.runtime(),
                        services.scratch(),
                        services.caches().heapBytes(),
                        objects)
                .listObjects();
    }

    /** Returns how many calls of {@link #loadContents} a request may run at once, so that the cache keeps what they load. */
    public int getMaxConcurrentLoadCount() {
        return 1 + ObjectQueue.getBackgroundBatchCount(services.caches().heapBytes());
    }

    public ContentReader createReader() {
        return new ContentReader(createCursor(), services.scratch());
    }

    @Override
    public Entry getEntry(int number) {
        return createCursor().getEntry(number);
    }

    public Entry readEntry(ObjectLocation location) {
        DataChunk chunk = new DataChunk(readChunk(location.chunk().data()));
        return new Entry(
                chunk.getBaseNumber(location.entry()),
                location.chunk().readPayload(chunk, location.entry(), services.chunks(), services.scratch()));
    }

    @Override
    public @Nullable ByteBuffer findContent(int number) {
        return services.caches().content().getIfPresent(new ContentKey(getPoolId(), number));
    }

    public byte[] readChunk(ChunkAddress address) {
        return services.chunks().read(address);
    }

    public List<byte[]> readChunks(List<ChunkAddress> addresses) {
        return services.chunks().readAll(addresses);
    }

    public boolean isChunkCached(ChunkAddress address) {
        return services.chunks().isCached(address);
    }

    /** Reads a value without caching it. */
    public ByteString readValue(StoredValue value) {
        return services.chunks().readValue(value);
    }

    /** Returns random access to {@code values}, with one batch. The chunks of a large one are read on demand. */
    public List<PagedValue> openValues(List<StoredValue> values) {
        return PagedValue.openAll(services.chunks(), values);
    }

    /** Like {@link #openValues}, but reads nothing in advance. */
    public PagedValue openValueLazily(StoredValue value) {
        return PagedValue.openLazily(services.chunks(), value);
    }

    /** Returns a value that is derived from immutable data, and calls {@code computation} unless the process has it cached. */
    public <V> V computeIfAbsent(SharedCache.Key<V> key, Supplier<V> computation) {
        return services.caches().derived().get(key, computation);
    }

    /** Like {@link #computeIfAbsent}, with one call of {@code computation} for all missing keys. */
    public <K extends SharedCache.Key<V>, V> List<V> computeAllIfAbsent(
            List<K> keys, Function<List<K>, List<V>> computation) {
        return services.caches().derived().getAll(keys, computation);
    }

    private EntryCursor createCursor() {
        return new EntryCursor(this, entries, services.chunks(), services.scratch());
    }

    EntryReader.Position readPosition(int number) {
        return entries.readEntry(number);
    }

    private void loadChains(List<Integer> numbers, List<Integer> infoNumbers, Threshold slicedCount) {
        runRelocating(current ->
                current.createChainLoader(numbers.size(), slicedCount).loadObjects(numbers, infoNumbers));
    }

    private DeltaChainLoader createChainLoader(int objectCount, Threshold slicedCount) {
        boolean readsRanges = !isWalkingTrees && !services.runtime().exceeds(slicedCount, objectCount);
        return new DeltaChainLoader(
                this, entries, services.runtime(), services.caches().heapBytes(), readsRanges);
    }

    private List<GraphNode> readStoredNodes(IntList numbers) {
        if (numbers.size() > BATCH_SIZE || !services.chunks().allowsRanges()) {
            return readPagedNodes(numbers);
        }
        Int2ObjectMap<GraphNode> tipNodes = initialHeaders.findTipNodes(numbers);
        IntList otherNumbers = IntArrayList.toList(numbers.intStream().filter(number -> !tipNodes.containsKey(number)));
        Iterator<GraphNode> others = otherNumbers.isEmpty()
                ? Collections.emptyIterator()
                : readPagedNodes(otherNumbers).iterator();
        return numbers.intStream()
                .mapToObj(number -> tipNodes.containsKey(number) ? tipNodes.get(number) : others.next())
                .toList();
    }

    private List<GraphNode> readPagedNodes(IntList numbers) {
        ignoreDataLoss(initialHeaders::completeTipNodeHeaders);
        List<Segment> headers = segments.loadPageDirectories(
                numbers.intStream().mapToObj(segments::getSegmentOrThrow).toList());
        List<List<ChunkAddress>> pages = IntStream.range(0, numbers.size())
                .mapToObj(i -> headers.get(i).getGraphPage(numbers.getInt(i)))
                .toList();
        List<byte[]> parts = readChunks(pages.stream().flatMap(List::stream).toList());
        List<GraphNode> nodes = new ArrayList<>(numbers.size());
        int start = 0;
        for (int i = 0; i < numbers.size(); i++) {
            int end = start + pages.get(i).size();
            nodes.add(GraphPage.parseNode(parts.subList(start, end), numbers.getInt(i)));
            start = end;
        }
        return nodes;
    }

    /** Passes each local index that lists one of {@code numbers} to {@code visitor}, with the entries of those. */
    private void forEachLocalIndex(RoaringBitmap numbers, BiConsumer<byte[], IntList> visitor) {
        Map<ChunkAddress, IntList> entriesByIndex = new LinkedHashMap<>();
        numbers.stream()
                .boxed()
                .gather(Gatherers.windowFixed(LOCATE_BATCH_SIZE))
                .flatMap(batch -> locateAll(batch).stream())
                .forEach(location -> entriesByIndex
                        .computeIfAbsent(location.chunk().index(), _ -> new IntArrayList())
                        .add(location.entry()));
        entriesByIndex.keySet().stream()
                .gather(Gatherers.windowFixed(BATCH_SIZE))
                .forEach(addresses -> {
                    List<byte[]> localIndexes = readChunks(addresses);
                    for (int i = 0; i < addresses.size(); i++) {
                        visitor.accept(localIndexes.get(i), requireNonNull(entriesByIndex.get(addresses.get(i))));
                    }
                });
    }

    private List<ObjectLocation> locateAll(List<Integer> numbers) {
        loadSegments(numbers.stream().map(segments::getSegmentOrThrow).toList());
        readChunks(numbers.stream()
                .flatMap(number -> findLocatorPage(number).stream())
                .distinct()
                .toList());
        return numbers.stream().map(this::locate).toList();
    }

    private record BitmapKey(StoredValue value) implements BitmapCacheKey {}

    private record ContentKey(PoolId pool, int number) implements SharedCache.Key<ByteBuffer> {
        @Override
        public int getSizeBytes(ByteBuffer value) {
            return value.capacity();
        }
    }
}
