package dev.packtable.store.simulation;

import static dev.packtable.store.simulation.Violation.checkInvariant;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import dev.packtable.store.RepositoryVersion;
import dev.packtable.store.Tables;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.chunk.WriteId;
import dev.packtable.store.format.ContentReader;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolRead;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.pool.StaticPackCell;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.ControlRecord;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.refs.RefLogPages;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.refs.SnapshotInspector;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.store.segment.Segment;
import dev.packtable.table.CellKey;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/** Checks the stored form of one pool, so that damage is found at the step that causes it. */
final class PoolChecker {
    private final PoolId poolId;
    private final StoreServices services;
    private final Tables storage;
    private final ObjectGraph graph;
    private final Model model;
    private final RetentionModel retention;
    private final Map<Integer, ModelObject> objectsByNumber = new HashMap<>();
    private final Map<WriteId, Long> releaseTimesNanos = new HashMap<>();
    private final Set<RepositoryVersion> checkedVersions = new HashSet<>();
    private final NavigableMap<Long, ObjectSet> removedObjectsByTimeNanos = new TreeMap<>();
    private Set<WriteId> referencedWrites = Set.of();
    private final Map<CellKey, Long> keyReleaseTimesNanos = new HashMap<>();
    private Set<CellKey> indirectKeys = Set.of();
    private List<SegmentEntry> segments = List.of();
    private RoaringBitmap liveNumbers = new RoaringBitmap();
    private RoaringBitmap deadNumbers = new RoaringBitmap();
    private RoaringBitmap unexcludedNumbers = new RoaringBitmap();
    private ObjectSet liveObjects = ObjectSet.EMPTY;

    PoolChecker(
            PoolId poolId,
            StoreServices services,
            Tables storage,
            ObjectGraph graph,
            Model model,
            RetentionModel retention) {
        this.retention = retention;
        this.poolId = poolId;
        this.services = services;
        this.storage = storage;
        this.graph = graph;
        this.model = model;
    }

    /** {@code gainedObjects} are those that the write has made reachable from a member. */
    void checkAfterWrite(long timeNanos, ObjectSet gainedObjects) {
        Set<WriteId> previousWrites = referencedWrites;
        referencedWrites = new HashSet<>();
        services.metadata().forEachReferencedWrite(poolId, /* pageSize= */ 100_000, referencedWrites::add, _ -> {});
        previousWrites.forEach(writeId -> releaseTimesNanos.put(writeId, timeNanos));
        indirectKeys.forEach(key -> keyReleaseTimesNanos.put(key, timeNanos));
        indirectKeys = Set.of();
        services.readPool(poolId).map(PoolRead::loader).ifPresent(loader -> {
            indirectKeys = listIndirectKeys(loader);
            checkControlChunks(loader);
            checkWriteFloor(loader, previousWrites);
            checkObjects(loader);
            RoaringBitmap removedNumbers = RoaringBitmap.andNot(loader.getDead(), deadNumbers);
            checkGcProtocol(loader, removedNumbers, gainedObjects);
            removedObjectsByTimeNanos.merge(timeNanos, ObjectSet.of(listObjects(removedNumbers)), ObjectSet::union);
            listMembers().forEach(this::checkMember);
        });
        ObjectSet unretained = retention.computeRetained(poolId).subtract(liveObjects);
        checkInvariant(unretained.isEmpty(), "pool %s lacks the retained objects %s", poolId, unretained);
    }

    /** {@code maxReleaseTimeNanos} is one grace period ago. */
    void checkChunkDeletion(CellKey key, long maxReleaseTimeNanos) {
        WriteId writeId = WriteId.parse(key.column());
        checkInvariant(!isReferenced(key), "P2: a referenced chunk of %s was deleted", writeId);
        checkInvariant(
                releaseTimesNanos.getOrDefault(writeId, Long.MIN_VALUE) <= maxReleaseTimeNanos
                        && keyReleaseTimesNanos.getOrDefault(key, Long.MIN_VALUE) <= maxReleaseTimeNanos,
                "a chunk of %s was deleted within the grace period",
                writeId);
    }

    private boolean isReferenced(CellKey key) {
        return referencedWrites.contains(WriteId.parse(key.column())) || indirectKeys.contains(key);
    }

    /** Returns the chunks that segment headers, current static packs and the indexes of ref logs name. */
    private Set<CellKey> listIndirectKeys(ObjectLoader loader) {
        Set<CellKey> keys = new HashSet<>();
        loader.getManifest()
                .getSegments()
                .forEach(segment -> keys.addAll(loader.getSegment(segment).listAllKeys()));
        services.metadata().read(poolId, PoolCell.REF_LOG_ARCHIVE.createQuery()).listAll().stream()
                .flatMap(cell -> RefLogPages.listAll(loader, PoolCell.REF_LOG_ARCHIVE.decode(cell)).stream())
                .forEach(page -> keys.addAll(ChunkAddress.listKeys(ChunkAddress.listParts(page.getRecords()))));
        StaticPackCell.readAll(services.metadata(), poolId).stream()
                .filter(cell -> cell.isCurrent(loader.getManifest()))
                .forEach(cell -> {
                    List<CellKey> packKeys = cell.listKeys(services.chunks());
                    checkInvariant(!packKeys.isEmpty(), "the index of a current static pack is absent");
                    checkChunksExist(packKeys);
                    keys.addAll(packKeys);
                });
        return keys;
    }

    void checkAfterDelete() {
        services.readPool(poolId).map(PoolRead::loader).ifPresent(loader -> {
            checkControlChunks(loader);
            segments.forEach(
                    segment -> checkChunksExist(loader.getSegment(segment).listAllKeys()));
            checkIndexed(liveNumbers);
        });
    }

    /** Returns the objects that GC has removed at or after {@code timeNanos}. */
    ObjectSet computeRemovedSince(long timeNanos) {
        return removedObjectsByTimeNanos.tailMap(timeNanos).values().stream().reduce(ObjectSet.EMPTY, ObjectSet::union);
    }

    /** Returns the live objects that no member reaches. */
    ObjectSet findUnreachableObjects() {
        return listMembers().stream().map(ModelRepository::computeReachable).reduce(liveObjects, ObjectSet::subtract);
    }

    /** Describes something that maintenance has yet to remove from this pool, which has the chunks {@code storedKeys}. */
    Optional<String> findGarbage(Collection<CellKey> storedKeys) {
        if (!findUnreachableObjects().isEmpty()) {
            return Optional.of("the unreachable objects " + findUnreachableObjects() + " of pool " + poolId);
        }
        if (services.metadata()
                        .read(poolId, PoolCell.REPOSITORY.createQuery())
                        .listAll()
                        .size()
                > listMembers().size()) {
            return Optional.of("a repository record of pool " + poolId + " that no name leads to");
        }
        if (!services.metadata()
                .read(poolId, PoolCell.DELETED_REPOSITORY.createQuery())
                .listAll()
                .isEmpty()) {
            return Optional.of("a deleted repository of pool " + poolId);
        }
        return storedKeys.stream().allMatch(this::isReferenced)
                ? Optional.empty()
                : Optional.of("unreferenced chunks of pool " + poolId);
    }

    private List<ModelRepository> listMembers() {
        return model.listRepositories().stream()
                .filter(repository -> repository.pool().equals(poolId))
                .toList();
    }

    private void checkWriteFloor(ObjectLoader loader, Set<WriteId> previousWrites) {
        long floor = loader.getManifest().getControl().getWriteFloor();
        for (WriteId writeId : referencedWrites) {
            checkInvariant(
                    writeId.startVersion() >= floor || previousWrites.contains(writeId),
                    "%s was published below the write floor %d",
                    writeId,
                    floor);
        }
    }

    /** A missing exclusion loses data only after several further races, so the rule itself is checked. */
    private void checkGcProtocol(ObjectLoader loader, RoaringBitmap removedNumbers, ObjectSet gainedObjects) {
        checkInvariant(
                unexcludedNumbers.contains(removedNumbers),
                "GC removed objects of pool %s that were excluded or not candidates",
                poolId);
        deadNumbers = loader.getDead();
        // The candidates of a GC can include numbers that another has removed since its start.
        unexcludedNumbers = RoaringBitmap.and(
                liveNumbers, loader.readBitmap(loader.getManifest().getControl().getGcCandidates()));
        if (!unexcludedNumbers.isEmpty()) {
            services.metadata()
                    .read(poolId, PoolCell.GC_EXCLUSION.createQuery())
                    .listAll()
                    .forEach(exclusion -> unexcludedNumbers.andNot(PoolCell.GC_EXCLUSION.decode(exclusion)));
            ObjectSet unexcluded = ObjectSet.of(listObjects(unexcludedNumbers)).intersect(gainedObjects);
            checkInvariant(
                    unexcluded.isEmpty(),
                    "a write made the GC candidates %s reachable without an exclusion",
                    unexcluded);
        }
    }

    private void checkObjects(ObjectLoader loader) {
        List<SegmentEntry> newSegments = new ArrayList<>(loader.getManifest().getSegments());
        newSegments.removeAll(segments);
        boolean hasReplacedSegments = !loader.getManifest().getSegments().containsAll(segments);
        RoaringBitmap previousNumbers = liveNumbers;
        segments = loader.getManifest().getSegments();
        liveNumbers = loader.listLiveNumbers();
        if (newSegments.isEmpty() && liveNumbers.equals(previousNumbers)) {
            return;
        }
        for (SegmentEntry entry : newSegments) {
            Segment segment = loader.getSegment(entry);
            checkChunksExist(segment.listAllKeys());
            checkInvariant(
                    liveNumbers.contains(segment.getExternalBases()),
                    "a new segment of pool %s has a delta base that is not live",
                    poolId);
        }
        RoaringBitmap newNumbers = RoaringBitmap.andNot(liveNumbers, previousNumbers);
        for (ObjectInfo info : loader.readInfos(newNumbers).values()) {
            checkInvariant(
                    objectsByNumber.put(info.number(), graph.getObject(info.id())) == null,
                    "number %d of pool %s is live for the second time",
                    info.number(),
                    poolId);
        }
        List<ModelObject> objects = listObjects(liveNumbers);
        liveObjects = ObjectSet.of(objects);
        checkInvariant(
                liveObjects.indexes().cardinality() == objects.size(),
                "an object has two live numbers in pool %s: %s",
                poolId,
                objects);
        ObjectSet missing = ObjectSet.ofClosure(objects).subtract(liveObjects);
        checkInvariant(
                missing.isEmpty(), "P2: live objects of pool %s refer to the missing objects %s", poolId, missing);
        checkIndexed(newNumbers);
        // A compaction can drop the delta base of an object in any other segment.
        checkContent(
                loader,
                hasReplacedSegments ? liveNumbers : RoaringBitmap.and(liveNumbers, loader.listNumbers(newSegments)));
    }

    private void checkContent(ObjectLoader loader, RoaringBitmap numbers) {
        ContentReader reader = loader.createReader();
        Graph storedGraph = new Graph(loader);
        for (int number : numbers) {
            ModelObject object = objectsByNumber.get(number);
            checkInvariant(
                    reader.read(number).equals(ByteBuffer.wrap(object.content)),
                    "P3: %s is stored with other content",
                    object);
            if (object.isCommit() || object.type == OBJ_TAG) {
                checkReachable(
                        object,
                        storedGraph.computeReachable(List.of(new NumberedObject(number, object.type))),
                        object.closure);
            }
        }
    }

    private void checkMember(ModelRepository repository) {
        ObjectSet expected = repository.computeReachable();
        checkInvariant(
                liveObjects.containsAll(expected),
                "P2: the objects %s of %s are not live",
                expected.subtract(liveObjects),
                repository);
        RepositoryState state =
                RepositoryState.read(services, model.getMemberId(repository)).orElseThrow();
        if (checkedVersions.add(state.getVersion())) {
            checkReachable(repository, state.getReachable(), expected);
            checkInvariant(SnapshotInspector.hasExactCounts(state), "P6: %s has a wrong reference count", repository);
            state.getRefs()
                    .listAll()
                    .forEach(ref -> checkInvariant(
                            liveNumbers.contains(ref.record().getNumber())
                                    && objectsByNumber
                                            .get(ref.record().getNumber())
                                            .id
                                            .equals(ref.getId()),
                            "P2: %s of %s has a wrong object number",
                            ref.name(),
                            repository));
        }
    }

    private void checkReachable(Object subject, RoaringBitmap numbers, ObjectSet expected) {
        checkInvariant(liveNumbers.contains(numbers), "P2: %s reaches numbers that are not live", subject);
        ObjectSet actual = ObjectSet.of(listObjects(numbers));
        checkInvariant(actual.equals(expected), "P6: the bitmap of %s has %s, expected %s", subject, actual, expected);
    }

    private void checkIndexed(RoaringBitmap numbers) {
        RoaringBitmap unindexed = numbers.clone();
        services.index()
                .readCells(
                        poolId,
                        ModelObject.listIds(listObjects(numbers)),
                        (cell, _) -> unindexed.remove(cell.object().number()));
        checkInvariant(unindexed.isEmpty(), "P1: the live numbers %s of pool %s have no index cell", unindexed, poolId);
    }

    private void checkControlChunks(ObjectLoader loader) {
        ControlRecord control = loader.getManifest().getControl();
        for (StoredValue value : List.of(control.getDead(), control.getGcCandidates())) {
            checkChunksExist(ChunkAddress.listKeys(ChunkAddress.listParts(value)));
        }
    }

    private void checkChunksExist(List<CellKey> keys) {
        List<CellKey> lostKeys = storage.chunks().repair(keys).lostKeys();
        checkInvariant(lostKeys.isEmpty(), "P1: pool %s refers to the absent chunks %s", poolId, lostKeys);
    }

    private List<ModelObject> listObjects(RoaringBitmap numbers) {
        return numbers.stream().mapToObj(objectsByNumber::get).toList();
    }
}
