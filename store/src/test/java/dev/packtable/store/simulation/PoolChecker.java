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
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolObjects;
import dev.packtable.store.pool.PoolRead;
import dev.packtable.store.pool.Pools;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.proto.EpochRecord;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.refs.RepositoryState;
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
    private final Pools pools;
    private final Tables storage;
    private final ObjectGraph graph;
    private final Model model;
    private final Map<Integer, ModelObject> objectsByNumber = new HashMap<>();
    private final Map<WriteId, Long> releaseTimesNanos = new HashMap<>();
    private final Set<RepositoryVersion> checkedVersions = new HashSet<>();
    private final NavigableMap<Long, ObjectSet> removedObjectsByTimeNanos = new TreeMap<>();
    private Set<WriteId> referencedWrites = Set.of();
    private List<SegmentEntry> segments = List.of();
    private RoaringBitmap liveNumbers = new RoaringBitmap();
    private RoaringBitmap deadNumbers = new RoaringBitmap();
    private RoaringBitmap unrescuedNumbers = new RoaringBitmap();
    private ObjectSet liveObjects = ObjectSet.EMPTY;

    PoolChecker(PoolId poolId, Pools pools, Tables storage, ObjectGraph graph, Model model) {
        this.poolId = poolId;
        this.pools = pools;
        this.storage = storage;
        this.graph = graph;
        this.model = model;
    }

    /** {@code gainedObjects} are those that the write has made reachable from a member. */
    void checkAfterWrite(long timeNanos, ObjectSet gainedObjects) {
        Set<WriteId> previousWrites = referencedWrites;
        referencedWrites = pools.getMetadata().readReferencedWrites(poolId);
        previousWrites.forEach(writeId -> releaseTimesNanos.put(writeId, timeNanos));
        pools.read(poolId).map(PoolRead::pool).ifPresent(pool -> {
            checkEpochChunks(pool);
            checkWriteFloor(pool, previousWrites);
            checkObjects(pool);
            RoaringBitmap removedNumbers = RoaringBitmap.andNot(pool.getDead(), deadNumbers);
            checkGcProtocol(pool, removedNumbers, gainedObjects);
            removedObjectsByTimeNanos.merge(timeNanos, ObjectSet.of(listObjects(removedNumbers)), ObjectSet::union);
            listMembers().forEach(this::checkMember);
        });
    }

    /** {@code maxReleaseTimeNanos} is one grace period ago. */
    void checkChunkDeletion(WriteId writeId, long maxReleaseTimeNanos) {
        checkInvariant(!referencedWrites.contains(writeId), "P2: a chunk of the referenced %s was deleted", writeId);
        checkInvariant(
                releaseTimesNanos.getOrDefault(writeId, Long.MIN_VALUE) <= maxReleaseTimeNanos,
                "a chunk of %s was deleted within the grace period",
                writeId);
    }

    void checkAfterDelete() {
        pools.read(poolId).map(PoolRead::pool).ifPresent(pool -> {
            checkEpochChunks(pool);
            segments.forEach(
                    segment -> checkChunksExist(pool.getSegment(segment).listAllKeys()));
            checkIndexed(pool, liveNumbers);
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

    /** Describes something that maintenance has yet to remove from this pool, which has chunks of {@code storedWrites}. */
    Optional<String> findGarbage(Collection<WriteId> storedWrites) {
        if (!findUnreachableObjects().isEmpty()) {
            return Optional.of("the unreachable objects " + findUnreachableObjects() + " of pool " + poolId);
        }
        if (pools.getMetadata()
                        .read(poolId, PoolCell.REPOSITORY.createQuery())
                        .listAll()
                        .size()
                > listMembers().size()) {
            return Optional.of("a repository record of pool " + poolId + " that no name leads to");
        }
        return referencedWrites.containsAll(storedWrites)
                ? Optional.empty()
                : Optional.of("unreferenced chunks of pool " + poolId);
    }

    private List<ModelRepository> listMembers() {
        return model.listRepositories().stream()
                .filter(repository -> repository.pool().equals(poolId))
                .toList();
    }

    private void checkWriteFloor(Pool pool, Set<WriteId> previousWrites) {
        long floor = pool.getManifest().getEpoch().getWriteFloor();
        for (WriteId writeId : referencedWrites) {
            checkInvariant(
                    writeId.startVersion() >= floor || previousWrites.contains(writeId),
                    "%s was published below the write floor %d",
                    writeId,
                    floor);
        }
    }

    /** A missing rescue loses data only after several further races, so the rule itself is checked. */
    private void checkGcProtocol(Pool pool, RoaringBitmap removedNumbers, ObjectSet gainedObjects) {
        checkInvariant(
                unrescuedNumbers.contains(removedNumbers),
                "GC removed objects of pool %s that were rescued or not condemned",
                poolId);
        deadNumbers = pool.getDead();
        // A GC can condemn numbers that another has removed since its start.
        unrescuedNumbers = RoaringBitmap.and(
                liveNumbers, pool.readBitmap(pool.getManifest().getEpoch().getCondemned()));
        if (!unrescuedNumbers.isEmpty()) {
            pools.getMetadata()
                    .read(poolId, PoolCell.RESCUE.createQuery())
                    .listAll()
                    .forEach(rescue -> unrescuedNumbers.andNot(PoolCell.RESCUE.decode(rescue)));
            ObjectSet unrescued = ObjectSet.of(listObjects(unrescuedNumbers)).intersect(gainedObjects);
            checkInvariant(
                    unrescued.isEmpty(), "a write made the condemned objects %s reachable without a rescue", unrescued);
        }
    }

    private void checkObjects(Pool pool) {
        List<SegmentEntry> newSegments = new ArrayList<>(pool.getManifest().getSegments());
        newSegments.removeAll(segments);
        boolean hasReplacedSegments = !pool.getManifest().getSegments().containsAll(segments);
        RoaringBitmap previousNumbers = liveNumbers;
        segments = pool.getManifest().getSegments();
        liveNumbers = pool.listLiveNumbers();
        if (newSegments.isEmpty() && liveNumbers.equals(previousNumbers)) {
            return;
        }
        for (SegmentEntry entry : newSegments) {
            Segment segment = pool.getSegment(entry);
            checkChunksExist(segment.listAllKeys());
            checkInvariant(
                    liveNumbers.contains(segment.getExternalBases()),
                    "a new segment of pool %s has a delta base that is not live",
                    poolId);
        }
        RoaringBitmap newNumbers = RoaringBitmap.andNot(liveNumbers, previousNumbers);
        for (ObjectInfo info : new PoolObjects(pool).readInfos(newNumbers).values()) {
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
        checkIndexed(pool, newNumbers);
        // A compaction can drop the delta base of an object in any other segment.
        checkContent(
                pool,
                hasReplacedSegments ? liveNumbers : RoaringBitmap.and(liveNumbers, pool.listNumbers(newSegments)));
    }

    private void checkContent(Pool pool, RoaringBitmap numbers) {
        ContentReader reader = new PoolObjects(pool).createReader();
        Graph storedGraph = new Graph(pool);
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
                RepositoryState.read(pools, model.getMemberId(repository)).orElseThrow();
        if (checkedVersions.add(state.getVersion())) {
            checkReachable(repository, state.getReachable(), expected);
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

    private void checkIndexed(Pool pool, RoaringBitmap numbers) {
        RoaringBitmap unindexed = numbers.clone();
        pool.getIndex()
                .readCells(
                        poolId,
                        ModelObject.listIds(listObjects(numbers)),
                        (cell, _) -> unindexed.remove(cell.object().number()));
        checkInvariant(unindexed.isEmpty(), "P1: the live numbers %s of pool %s have no index cell", unindexed, poolId);
    }

    private void checkEpochChunks(Pool pool) {
        EpochRecord epoch = pool.getManifest().getEpoch();
        for (StoredValue value : List.of(epoch.getDead(), epoch.getCondemned())) {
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
