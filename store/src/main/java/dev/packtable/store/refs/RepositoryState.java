package dev.packtable.store.refs;

import static org.eclipse.jgit.lib.Constants.R_HEADS;
import static org.eclipse.jgit.lib.Constants.R_TAGS;

import com.google.protobuf.ByteString;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.Lifetime;
import dev.packtable.store.ObjectId;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.RepositoryVersion;
import dev.packtable.store.StaleSnapshotException;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.format.Limits;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.store.pool.MemberId;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolCells;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.PushPause;
import dev.packtable.store.pool.RemovedObjects;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.Deletion;
import dev.packtable.store.proto.RefSnapshot;
import dev.packtable.store.proto.RepositoryRecord;
import dev.packtable.store.proto.RevokedSettings;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.segment.HeaderExtent;
import dev.packtable.store.support.BitmapCacheKey;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.SharedCache;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.Condition;
import dev.packtable.table.DataLossException;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.VersionedCell;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** A repository's record and refs, and its pool, as one read returned them. Immutable and thread-safe. */
public final class RepositoryState {
    private static final int MAX_WITNESS_COUNT = 8;

    private final StoreServices services;
    private final ObjectLoader loader;
    private final MemberId id;
    private final RepositoryCells cells;
    private final RepositoryRecord record;
    private final boolean isPushPaused;
    private final List<String> witnessNames;
    private volatile @Nullable RefSet refs;
    private volatile @Nullable Reachability reachability;
    private volatile @Nullable RoaringBitmap reachable;

    /** Creates a state with the record in {@code cell}, and no overlay. */
    public RepositoryState(StoreServices services, ObjectLoader loader, VersionedCell cell) {
        this(
                services,
                loader,
                new RepositoryCells(
                        loader.getManifest().getVersion(),
                        cell,
                        PoolCell.REPOSITORY.decode(cell),
                        OverlayRefs.EMPTY,
                        /* mark= */ null),
                /* isPushPaused= */ false);
    }

    RepositoryState(StoreServices services, ObjectLoader loader, RepositoryCells cells, boolean isPushPaused) {
        this(services, loader, cells, isPushPaused, List.of());
    }

    private RepositoryState(
            StoreServices services,
            ObjectLoader loader,
            RepositoryCells cells,
            boolean isPushPaused,
            List<String> witnessNames) {
        this.services = services;
        this.isPushPaused = isPushPaused;
        this.loader = loader;
        this.cells = cells;
        this.witnessNames = witnessNames;
        id = new MemberId(
                loader.getPoolId(), PoolCell.parseMember(cells.recordCell().key()));
        record = MetadataTable.mayBeReverted(
                        cells.recordCell(), loader.getManifest().getVersion())
                ? restrictSettings(cells.record())
                : cells.record();
    }

    /** Every writer starts from the result, so only a change of settings lifts these restrictions. */
    public static RepositoryRecord restrictSettings(RepositoryRecord stored) {
        RevokedSettings earlier = stored.getUnreportedRevocation();
        return stored.toBuilder()
                .setUnreportedRevocation(RevokedSettings.newBuilder()
                        .setIsPublic(stored.getIsPublic() || earlier.getIsPublic())
                        .setAllowForcePush(stored.getAllowForcePush() || earlier.getAllowForcePush()))
                .setHasUnconfirmedSettings(true)
                .clearIsPublic()
                .clearAllowForcePush()
                .build();
    }

    /** Reads a repository with one linearizable read. */
    public static Optional<RepositoryState> read(StoreServices services, MemberId id) {
        return readAll(services, id.pool(), List.of(id.member())).stream().findFirst();
    }

    /** Like {@link #read}, but also finds a repository that {@link #isDeleted}. */
    public static Optional<RepositoryState> readWithDeleted(StoreServices services, MemberId id) {
        return new RepositoryReader(services, id.pool()).readWithDeleted(id.member());
    }

    /** Reads those of {@code members} that exist, at one instant. */
    public static List<RepositoryState> readAll(StoreServices services, PoolId poolId, List<Long> members) {
        return new RepositoryReader(services, poolId).readAll(members);
    }

    /** Like {@link #readAll}, for {@code members} that ascend. It costs less if few others are between them. */
    public static List<RepositoryState> readAdjacent(
            StoreServices services, PoolId poolId, List<Long> members, boolean includesDeleted) {
        return new RepositoryReader(services, poolId).readAdjacent(members, includesDeleted);
    }

    public static ByteString getRefKey(MemberId id, String refName) {
        return PoolCell.REF.getKey(id.member()).concat(Codecs.encodeRefName(refName));
    }

    /** Reads the current state of this repository, which must still have its name: access is granted by name. */
    public RepositoryState refresh() {
        return selectCurrent(readMembers(List.of(id.member())));
    }

    /** Reads the current state of those of {@code members} that this repository's pool has, at one instant. */
    public List<RepositoryState> readMembers(List<Long> members) {
        return readAll(services, id.pool(), members);
    }

    /** Like {@link #refresh}, but takes the state from {@code members}, which the caller has just read. */
    public RepositoryState selectCurrent(List<RepositoryState> members) {
        return members.stream()
                .filter(current -> current.id.equals(id) && !current.hasMoved() && current.hasNameSince(this))
                .findFirst()
                .orElseThrow(() -> new StaleSnapshotException(
                        "repository " + record.getName() + " was renamed, detached or deleted during the request"));
    }

    /** Returns this state for a request that probably needs the history of {@code refNames}. That changes only its costs. */
    public RepositoryState withWitnesses(Stream<String> refNames) {
        RepositoryState state = new RepositoryState(
                services,
                loader,
                cells,
                isPushPaused,
                refNames.limit(MAX_WITNESS_COUNT).toList());
        state.refs = refs;
        state.reachable = reachable;
        return state;
    }

    /** Returns false after a rename since {@code earlier}, even one that was undone. */
    public boolean hasNameSince(RepositoryState earlier) {
        return record.getName().equals(earlier.record.getName())
                && record.getNameEpochMillis() == earlier.record.getNameEpochMillis();
    }

    /** Reads the current values of further cells of this repository. */
    public PoolCells readCells(RangeQuery... queries) {
        return services.metadata().read(id.pool(), queries);
    }

    /** Throws unless {@code source} is a member of this repository's pool. */
    public void checkSamePool(RepositoryState source) {
        if (!source.id.pool().equals(id.pool())) {
            throw new InvalidRequestException(
                    "source repository " + source.record.getName() + " is not in the pool of " + record.getName());
        }
    }

    public ObjectLoader getLoader() {
        return loader;
    }

    public MemberId getId() {
        return id;
    }

    /** Returns the pool and member that this repository was created as. */
    public ByteString getCreatedAs() {
        return getCreatedAs(id, record);
    }

    static ByteString getCreatedAs(MemberId id, RepositoryRecord record) {
        return record.getCreatedAs().isEmpty() ? id.toBytes() : record.getCreatedAs();
    }

    /** See {@link dev.packtable.store.Repository#getId}. */
    public String getPublicId() {
        return getPublicId(id, record);
    }

    public static String getPublicId(MemberId id, RepositoryRecord record) {
        return record.getRestoredId().isEmpty()
                ? HexFormat.of().formatHex(getCreatedAs(id, record).toByteArray())
                : record.getRestoredId();
    }

    /** Returns whether a restore or detach has made the public ID differ from {@link #getId}. */
    public boolean hasForeignId() {
        return !ByteString.fromHex(getPublicId()).equals(id.toBytes());
    }

    public RepositoryRecord getRecord() {
        return record;
    }

    /** Returns whether a {@link PushPause} was active when this state was read. */
    public boolean isPushPaused() {
        return isPushPaused;
    }

    public long getRecordVersion() {
        return cells.recordCell().version();
    }

    /** Returns the mark of the last merge of the overlay, unless another write has changed the settings or refs of the record since. */
    public Optional<MergeMark> findMergeMark() {
        return Optional.ofNullable(cells.mark());
    }

    /** Returns whether this repository gets so many pushes that a request should not read ahead in those of other clients. */
    public boolean isBusy() {
        return cells.isBusy();
    }

    /** Returns whether this repository is deleted and retained. Only {@link #readWithDeleted} returns such a state. */
    public boolean isDeleted() {
        return record.hasDeletion();
    }

    public boolean hasMoved() {
        return !record.getMovedTo().isEmpty();
    }

    public RepositorySettings getSettings() {
        return new RepositorySettings(
                new RepositoryName(record.getName()),
                record.getIsDefaultBranchImplicit() ? null : Codecs.decodeRefName(record.getDefaultBranch()),
                record.getIsPublic(),
                record.getAllowForcePush(),
                record.getHiddenRefPrefixesList().stream()
                        .map(Codecs::decodeRefName)
                        .toList(),
                record.getProtectedRefPrefixesList().stream()
                        .map(Codecs::decodeRefName)
                        .toList(),
                record.getMaxSizeBytes(),
                record.getHasUnconfirmedSettings(),
                new Lifetime(
                        record.hasRetentionSeconds() ? Duration.ofSeconds(record.getRetentionSeconds()) : null,
                        record.hasExpiryEpochMillis() ? Instant.ofEpochMilli(record.getExpiryEpochMillis()) : null));
    }

    public RepositoryVersion getVersion() {
        long version = Math.max(getRecordVersion(), cells.overlay().getMaxVersion());
        return new RepositoryVersion(id.pool().value(), id.member(), version);
    }

    /** Returns the overlay's entries that were put after {@code version}, in name order. */
    public List<RefEntry> listOverlay(long version) {
        return cells.overlay().selectNewer(version).listAll();
    }

    /** Returns the overlay's entries that the snapshots lack, in name order. */
    public List<RefEntry> listUnmergedOverlay() {
        return listOverlay(
                findMergeMark().map(mark -> mark.record().getMergedVersion()).orElse(0L));
    }

    public boolean hasSnapshots() {
        return record.getSharedRefs().hasReachable() || record.getPrivateRefs().hasReachable();
    }

    public boolean hasReferenceCounts() {
        return listSnapshots().anyMatch(RefSnapshot::hasCountBits);
    }

    /** Returns whether the reference counts give another result than a walk of all refs. It is false if either needs lost data. */
    public boolean hasWrongReferenceCounts() {
        if (!hasReferenceCounts()) {
            return false;
        }
        try {
            RoaringBitmap expected = new RoaringBitmap();
            walkRefs(expected);
            return !expected.equals(getReachable());
        } catch (DataLossException | DanglingReferenceException _) {
            return false;
        }
    }

    /** Returns the stored size of all snapshot layers, without reading them. */
    public long getSnapshotBytes() {
        return listSnapshots()
                .flatMap(snapshot -> snapshot.getLayersList().stream())
                .mapToLong(ChunkAddress::getSizeBytes)
                .sum();
    }

    private Stream<RefSnapshot> listSnapshots() {
        return Stream.of(record.getSharedRefs(), record.getPrivateRefs());
    }

    /** Returns the limit of {@link #getSnapshotBytes} in this process. */
    public long getMaxSnapshotBytes() {
        return Limits.getMaxRefBytes(services.runtime().getHeapBytes());
    }

    public int getOverlaySize() {
        return cells.overlay().getSize();
    }

    public RefSet getRefs() {
        return getRefsLazily().loadLayers();
    }

    /** Like {@link #getRefs}, but reads nothing for a name that the overlay has. */
    public RefSet getRefsLazily() {
        RefSet result = refs;
        if (result == null) {
            result = RefSet.openLazily(loader, record, cells.overlay());
            refs = result;
        }
        return result;
    }

    /** Returns the annotated tags whose peeled target is among {@code numbers}. */
    public Stream<RefEntry> findTags(RoaringBitmap numbers) {
        return prefersOverlay()
                        && !RoaringBitmap.intersects(
                                numbers, ReferenceCounts.readReachable(loader, record.getSharedRefs()))
                ? getRefsLazily().findOverlayTags(numbers)
                : getRefs().findTags(numbers);
    }

    /** Returns the targets of those of {@code ids} that are among about {@code scannedRefCount} refs which clients often fetch. */
    public Map<ObjectId, NumberedObject> findRefTargets(Collection<ObjectId> ids, long scannedRefCount) {
        Set<ObjectId> missingIds = new HashSet<>(ids);
        Map<ObjectId, NumberedObject> found = new HashMap<>();
        Consumer<RefEntry> visitor = ref -> {
            if (missingIds.remove(ref.getId())) {
                found.put(ref.getId(), ref.getTarget());
            }
        };
        if (prefersOverlay()) {
            cells.overlay().listAll().stream().filter(ref -> !ref.isDeletion()).forEach(visitor);
            if (missingIds.isEmpty()) {
                return found;
            }
        }
        getRefs().find(getSettings().getHeadTarget()).ifPresent(visitor);
        // A scan encodes the overlay, which in a busy repository would cost more than the lookups that it saves.
        if (missingIds.isEmpty() || (isBusy() && scannedRefCount < getOverlaySize())) {
            return found;
        }
        Stream.concat(
                        getRefs().list(R_HEADS, ""),
                        Stream.concat(getRefs().list(R_TAGS, ""), getRefs().listAll()))
                .limit(scannedRefCount)
                .takeWhile(_ -> !missingIds.isEmpty())
                .forEach(visitor);
        return found;
    }

    /** Returns exactly the objects that the refs reach. The caller must not modify the bitmap. */
    public RoaringBitmap getReachable() {
        RoaringBitmap result = reachable;
        if (result == null) {
            result = loader.computeIfAbsent(
                    new ReachableKey(getVersion()),
                    () -> loader.callRelocating(current -> computeReachable(List.of(), new Graph(current))));
            reachable = result;
            if (hasLargeOverlay()) {
                services.caches().derived().put(new LargeOverlayKey(id), true);
            }
            if (isWitnessedByOverlay()) {
                services.caches().derived().put(new UnwitnessedKey(id), true);
            }
        }
        return result;
    }

    /** Like {@link #getReachable}, without the hidden refs. */
    public RoaringBitmap getVisibleReachable() {
        RepositorySettings settings = getSettings();
        return loader.computeIfAbsent(
                new VisibleReachableKey(getVersion()),
                () -> walkRefs(new RoaringBitmap(), ref -> !settings.isHidden(ref.name())));
    }

    /**
     * Adds what the refs reach to {@code closure}, which must hold everything that its members reach. It visits every ref, and
     * trusts no stored bitmap or count.
     */
    public void walkRefs(RoaringBitmap closure) {
        walkRefs(closure, _ -> true);
    }

    private RoaringBitmap walkRefs(RoaringBitmap closure, Predicate<RefEntry> isIncluded) {
        // An attempt that fails can leave only complete closures behind.
        loader.runRelocating(current -> RefEntry.addReachable(
                new Graph(current), closure, getRefs().listAll().filter(isIncluded)));
        return closure;
    }

    /** Returns the objects among {@code ids} that the refs reach. */
    public Map<ObjectId, NumberedObject> findReachable(Collection<ObjectId> ids) {
        if (ids.isEmpty()) {
            return Map.of();
        }
        Map<ObjectId, NumberedObject> found = loader.findNumbers(ids, this::isReachable);
        getRemovedObjects().completeLookup(ids, found);
        return found;
    }

    /**
     * Runs {@code firstReads} of a fetch or push. If this process lacks headers that it probably needs, they run in parallel, and their first
     * round trip also loads the refs, the stored bitmaps and the segment headers. See journal/cold-fetches.md.
     */
    public void startTransfer(HeaderExtent extent, Runnable... firstReads) {
        if (isBusy() || !loader.selectInitialSegments(id.getLayoutGroup(), extent)) {
            Stream.of(firstReads).forEach(Runnable::run);
            return;
        }
        boolean needsLayers = extent == HeaderExtent.ALL || !prefersOverlay();
        // A fetch tests its objects against the bitmap, before it looks for their tags in a layer.
        Stream<Runnable> optionalReads = Stream.concat(
                listSnapshots()
                        .filter(_ -> needsLayers || extent == HeaderExtent.TIP_NODES)
                        .flatMap(snapshot -> ReferenceCounts.listReachableReads(loader, snapshot).stream()),
                Stream.of(loader::getDead, loader::loadInitialSegments));
        Parallel.runAll(
                services.runtime(),
                Stream.of(
                                Stream.of(firstReads),
                                Stream.<Runnable>of(this::getRefs).filter(_ -> needsLayers),
                                optionalReads.map(RepositoryState::ignoreReadFailure))
                        .flatMap(reads -> reads)
                        .toArray(Runnable[]::new));
    }

    private static Runnable ignoreReadFailure(Runnable read) {
        return () -> {
            try {
                read.run();
            } catch (DataLossException | UnavailableException _) {
                // The request may not need this data. If it does, its own read fails.
            }
        };
    }

    public boolean isReachable(int number) {
        return getReachability().contains(number);
    }

    /** Like {@link #isReachable}, but can miss objects that the request probably does not need. */
    public boolean isProbablyNeeded(int number) {
        return getReachability().isProbablyNeeded(number);
    }

    public boolean hasMoreObjectsThan(int objectCount) {
        return getReachability().hasMoreObjectsThan(objectCount);
    }

    private Reachability getReachability() {
        Reachability result = reachability;
        if (result == null) {
            SharedCache cache = services.caches().derived();
            boolean isMoving = isBusy() || (hasLargeOverlay() && cache.contains(new LargeOverlayKey(id)));
            result = new Reachability(
                    services,
                    this,
                    witnessNames,
                    /* avoidsBitmap= */ (isMoving || prefersOverlay())
                            && reachable == null
                            && !cache.contains(new ReachableKey(getVersion())));
            reachability = result;
        }
        return result;
    }

    /**
     * Returns whether to answer from the overlay and the history of its refs as far as possible, which reads no layer and no graph
     * data of other refs. That ends in this process with the first request that needs {@link #getReachable}.
     */
    private boolean prefersOverlay() {
        return isWitnessedByOverlay() && !services.caches().derived().contains(new UnwitnessedKey(id));
    }

    /** With objects of another member in the pool, the duration of a failed test would reveal those. */
    private boolean isWitnessedByOverlay() {
        int group = id.getLayoutGroup();
        return !isBusy()
                && loader.getManifest().getSegments().reversed().stream()
                        .allMatch(entry -> entry.record().hasLayoutGroup()
                                && entry.record().getLayoutGroup() == group)
                && Stream.concat(Stream.of(getSettings().getHeadTarget()), witnessNames.stream())
                        .allMatch(name -> cells.overlay().find(name) != null);
    }

    private boolean hasLargeOverlay() {
        return services.runtime().exceeds(Threshold.UNWITNESSED_OVERLAY_REF_COUNT, getOverlaySize());
    }

    RepositoryCells getCells() {
        return cells;
    }

    public RemovedObjects getRemovedObjects() {
        return new RemovedObjects(loader, this::getReachable);
    }

    /** Starts a write that applies only if the control cell and this record are unchanged, and no recovery has intervened. */
    public PoolWrite startWrite() {
        return startPoolWrite().require(Condition.requireUnchanged(cells.recordCell()));
    }

    /**
     * Like {@link #startWrite}, but one {@linkplain MergeMark overlapping merge} and any merges of layers may have changed the record.
     * The overlay still has every cell that was put since this state was read.
     */
    public PoolWrite startPushWrite() {
        return findMergeMark()
                .map(mark -> startPoolWrite().require(Condition.requireUnchanged(mark.cell())))
                .orElseGet(this::startWrite);
    }

    /** Like {@link #startWrite}, but this record may have changed. */
    public PoolWrite startPoolWrite() {
        return new PoolWrite(services, loader.getSnapshot())
                .require(new Condition.SameGeneration(loader.getManifest().getVersion()));
    }

    /** Starts a write that deletes all cells of this repository. */
    public PoolWrite startRemoval() {
        return addQuarantineDeletions(startMove());
    }

    /** Starts a write that hides this repository from {@link #read}, and keeps its settings, refs, ref log and objects. */
    public PoolWrite startRetainedDeletion(Deletion deletion) {
        return addQuarantineDeletions(startWrite())
                .add(PushPause.createDeletion(id))
                .add(Mutation.deleteRange(PoolCell.MERGE_MARK.getRange(id.member())))
                .add(Mutation.deleteKey(cells.recordCell().key()))
                .add(PoolCell.DELETED_REPOSITORY.createPut(
                        record.toBuilder().setDeletion(deletion).build(), id.member()));
    }

    /** Starts a write that undoes {@link #startRetainedDeletion}. A running GC may have missed both cells. */
    public PoolWrite startRestore(RepositoryRecord newRecord) {
        return startWrite()
                .excludeFromGc(this::getReachable)
                .add(Mutation.deleteKey(cells.recordCell().key()))
                .add(createRecordPut(newRecord));
    }

    private PoolWrite addQuarantineDeletions(PoolWrite write) {
        PoolCell.QUARANTINE_KINDS.forEach(kind -> write.add(Mutation.deleteRange(kind.getRange(id.member()))));
        return write;
    }

    /** Like {@link #startRemoval}, but keeps the quarantines, which running callbacks still read. */
    public PoolWrite startMove() {
        PoolWrite write = startWrite();
        listDeletions().forEach(write::add);
        return write;
    }

    /** Reduces the pointer of a detach to its name and target. Returns false if its record has changed. */
    public boolean tryDiscardRetainedSource() {
        List<Mutation> mutations = listDeletions();
        mutations.add(createRecordPut(RepositoryRecord.newBuilder()
                .setName(record.getName())
                .setMovedTo(record.getMovedTo())
                .build()));
        return services.metadata()
                .write(id.pool(), List.of(Condition.requireUnchanged(cells.recordCell())), mutations)
                .isApplied();
    }

    private List<Mutation> listDeletions() {
        List<Mutation> mutations =
                new ArrayList<>(List.of(PoolCell.GARBAGE.createPut(ByteString.EMPTY), PushPause.createDeletion(id)));
        for (PoolCell<?> kind : PoolCell.MEMBER_KINDS) {
            mutations.add(Mutation.deleteRange(kind.getRange(id.member())));
        }
        return mutations;
    }

    /** Makes {@code write} replace this repository's record if it is unchanged, and returns {@code write}. Running pushes then retry. */
    public PoolWrite replaceRecord(PoolWrite write, RepositoryRecord newRecord) {
        return services.metadata().isEnabled(ClusterVersion.V4) || cells.mark() != null
                ? replaceSnapshots(write, newRecord)
                        .add(Mutation.deleteRange(PoolCell.MERGE_MARK.getRange(id.member())))
                : replaceSnapshots(write, newRecord);
    }

    /** Like {@link #replaceRecord}, for a {@code newRecord} that changes no setting and no ref. It keeps the merge marks. */
    PoolWrite replaceSnapshots(PoolWrite write, RepositoryRecord newRecord) {
        return write.require(Condition.requireUnchanged(cells.recordCell())).add(createRecordPut(newRecord));
    }

    private Mutation createRecordPut(RepositoryRecord newRecord) {
        return PoolCell.REPOSITORY.createPut(newRecord, id.member());
    }

    /** Returns the branches and tags as they would be after {@code updates}. */
    RefNamespace getSharedNamespace(List<RefEntry> updates) {
        return getNamespace(/* isShared= */ true, updates);
    }

    /** Returns all other refs as they would be after {@code updates}. */
    RefNamespace getPrivateNamespace(List<RefEntry> updates) {
        return getNamespace(/* isShared= */ false, updates);
    }

    private RefNamespace getNamespace(boolean isShared, List<RefEntry> updates) {
        SortedMap<String, RefEntry> changes = new TreeMap<>();
        for (List<RefEntry> entries : List.of(listUnmergedOverlay(), updates)) {
            for (RefEntry entry : entries) {
                if (RefNames.isBranchOrTag(entry.name()) == isShared) {
                    changes.put(entry.name(), entry);
                }
            }
        }
        return new RefNamespace(
                services,
                loader,
                isShared ? record.getSharedRefs() : record.getPrivateRefs(),
                List.copyOf(changes.values()));
    }

    /** Returns what the refs would reach after {@code updates}. */
    public RoaringBitmap computeReachable(List<RefEntry> updates, Graph graph) {
        RoaringBitmap result = getSharedNamespace(updates).computeReachable(graph);
        result.or(getPrivateNamespace(updates).computeReachable(graph));
        return result;
    }

    /** Returns what a new fork would reach. */
    public RoaringBitmap computeInheritedReachable() {
        return getSharedNamespace(List.of()).computeReachable(new Graph(loader));
    }

    private record UnwitnessedKey(MemberId id) implements SharedCache.Key<Boolean> {
        @Override
        public int getSizeBytes(Boolean value) {
            return 0;
        }
    }

    private record ReachableKey(RepositoryVersion version) implements BitmapCacheKey {}

    /** Present if this process has computed what the repository reached with a large overlay. */
    private record LargeOverlayKey(MemberId id) implements SharedCache.Key<Boolean> {
        @Override
        public int getSizeBytes(Boolean value) {
            return 0;
        }
    }

    private record VisibleReachableKey(RepositoryVersion version) implements BitmapCacheKey {}
}
