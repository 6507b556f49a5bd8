package dev.packtable.store.recovery;

import static dev.packtable.store.maintenance.LostData.tryRead;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import dev.packtable.store.ObjectId;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.IndexCell;
import dev.packtable.store.maintenance.IndexRebuild;
import dev.packtable.store.maintenance.LostData;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.refs.RefEntry;
import dev.packtable.store.refs.RefLog;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.segment.ChunkSelection;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.store.segment.Segment;
import dev.packtable.store.staticpack.StaticPackVerifier;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.ProgressCounter;
import dev.packtable.table.CellKey;
import dev.packtable.table.RepairReport;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Checks and repairs every replica of a pool's chunks and index cells, hashes every live object, and checks that each
 * member can read all that its refs reach. One instance makes one pass.
 */
final class Verifier {

    private static final int REPAIR_BATCH_SIZE = 16;
    private static final int MAX_REPORTED_ID_COUNT = 1000;

    private final StoreServices services;
    private final PoolId poolId;
    private final ProgressListener listener;
    private final LongAdder repairedCopyCount = new LongAdder();
    private final Set<String> unverifiedNodeIds = new ConcurrentSkipListSet<>();
    private final RoaringBitmap verified = new RoaringBitmap();
    private final List<ObjectInfo> unreadableSample = new ArrayList<>();
    private final Set<SegmentEntry> verifiedSegments = new HashSet<>();
    private final Set<StoredValue> repairedSnapshots = new HashSet<>();
    private final RoaringBitmap skippedDead = new RoaringBitmap();
    private final RoaringBitmap lost = new RoaringBitmap();
    private final Set<ObjectId> danglingIds = new LinkedHashSet<>();
    private final DuplicateNumbers duplicates = new DuplicateNumbers();
    private volatile boolean hasLostChunks;

    /** {@code services} must start with empty caches, since a cached copy would hide a lost chunk. */
    Verifier(StoreServices services, PoolId poolId, ProgressListener listener) {
        this.services = services;
        this.poolId = poolId;
        this.listener = listener;
    }

    /** Verifies what the members share: the segments, the static packs and the bitmap of dead objects. */
    void verifyPool() {
        ObjectLoader loader = services.readPoolOrThrow(poolId).loader();
        repairValue(loader.getManifest().getControl().getDead());
        verifyNewObjects(loader);
        new StaticPackVerifier(services)
                .verifyPacks(loader, keys -> recordRepair(services.chunks().repair(keys)));
    }

    /** Returns whether all refs of {@code member}, their history and its ref log can be read. */
    boolean verifyMember(RepositoryState member, List<RefEntry> danglingRefs) {
        ObjectLoader loader = member.getLoader();
        verifyNewObjects(loader);
        PoolCell.REPOSITORY
                .listReferences(member.getRecord())
                .filter(repairedSnapshots::add)
                .forEach(this::repairValue);
        Optional<RoaringBitmap> missing = tryRead(() -> {
            RoaringBitmap numbers = RoaringBitmap.andNot(member.getReachable(), verified);
            // Until its last dangling ref is gone, a bitmap keeps the wrong numbers of the repaired ones.
            return danglingRefs.isEmpty() ? numbers : RoaringBitmap.and(numbers, loader.listLiveNumbers());
        });
        missing.ifPresent(numbers -> lost.or(numbers));
        danglingRefs.forEach(ref -> danglingIds.add(ref.getId()));
        // A large ref layer is read only in part, so no read above need have noticed its loss.
        boolean hasLostRefs = hasLostChunks
                && PoolCell.REPOSITORY
                        .listReferences(member.getRecord())
                        .anyMatch(value -> LostData.isLost(loader, value));
        return repairRefLog(member)
                && !hasLostRefs
                && danglingRefs.isEmpty()
                && missing.filter(RoaringBitmap::isEmpty).isPresent();
    }

    List<String> listUnverifiedNodeIds() {
        return List.copyOf(unverifiedNodeIds);
    }

    long getRepairedCopyCount() {
        return repairedCopyCount.sum();
    }

    /** Counts only the target of a dangling ref, since nothing records what that reached. */
    long getLostObjectCount() {
        return lost.getLongCardinality() + danglingIds.size();
    }

    /** Returns a sample of the objects that the verified members need and cannot read. */
    List<ObjectId> listLostIds() {
        return Stream.concat(
                        danglingIds.stream(),
                        unreadableSample.stream()
                                .filter(object -> lost.contains(object.number()))
                                .map(ObjectInfo::id))
                .limit(MAX_REPORTED_ID_COUNT)
                .toList();
    }

    DuplicateNumbers getDuplicates() {
        return duplicates;
    }

    /** Returns the objects found intact so far. The bitmap grows as segments are verified. */
    RoaringBitmap getVerified() {
        return verified;
    }

    boolean hasLostChunks() {
        return hasLostChunks;
    }

    /** Verifies the objects that have become live since the last call that returned. */
    void verifyNewObjects(ObjectLoader loader) {
        RoaringBitmap restored =
                skippedDead.isEmpty() ? new RoaringBitmap() : RoaringBitmap.andNot(skippedDead, loader.getDead());
        for (SegmentEntry entry : loader.getManifest().getSegments().reversed()) {
            if (!verifiedSegments.contains(entry)) {
                tryRead(() -> loader.getSegment(entry)).ifPresent(segment -> verifySegment(loader, segment));
                verifiedSegments.add(entry);
            } else if (!restored.isEmpty()) {
                tryRead(() -> loader.getSegment(entry))
                        .filter(segment -> RoaringBitmap.intersects(segment.getNumbers(), restored))
                        .ifPresent(segment ->
                                verifyObjects(loader, segment, RoaringBitmap.and(segment.getNumbers(), restored)));
            }
        }
        skippedDead.andNot(restored);
    }

    private void verifySegment(ObjectLoader loader, Segment segment) {
        repairChunks(segment.listAllKeys());
        skippedDead.or(RoaringBitmap.and(segment.getNumbers(), loader.getDead()));
        verifyObjects(loader, segment, RoaringBitmap.andNot(segment.getNumbers(), loader.getDead()));
    }

    private void verifyObjects(ObjectLoader loader, Segment segment, RoaringBitmap objects) {
        ProgressCounter progress = new ProgressCounter(listener, "Verifying objects", objects.getCardinality());
        List<ChunkSelection> selections = selectLocatable(segment, objects);
        Parallel.forEachIndex(services.runtime(), selections.size(), 1, () -> {
            ContentReader reader = loader.createReader();
            return i -> verifyChunk(loader, selections.get(i), reader, progress);
        });
    }

    /** Bisects {@code objects} around lost locator pages, so that each costs only its own objects. */
    private static List<ChunkSelection> selectLocatable(Segment segment, RoaringBitmap objects) {
        return tryRead(() -> segment.selectEntries(objects)).orElseGet(() -> {
            if (segment.getLocatorPage(objects.first()).equals(segment.getLocatorPage(objects.last()))) {
                return List.of();
            }
            RoaringBitmap firstHalf = objects.limit(objects.getCardinality() / 2);
            return Stream.of(firstHalf, RoaringBitmap.andNot(objects, firstHalf))
                    .flatMap(half -> selectLocatable(segment, half).stream())
                    .toList();
        });
    }

    private void verifyChunk(
            ObjectLoader loader, ChunkSelection selection, ContentReader reader, ProgressCounter progress) {
        List<ObjectInfo> objects = tryRead(() -> loader.readInfos(selection)).orElse(List.of());
        for (ObjectInfo object : objects) {
            recordResult(object, tryRead(() -> isIntact(loader, object, reader)).orElse(false));
            progress.increment();
        }
        repairIndexCells(loader, objects);
    }

    private static boolean isIntact(ObjectLoader loader, ObjectInfo object, ContentReader reader) {
        boolean hasNode = object.type() == OBJ_COMMIT || object.type() == OBJ_TAG;
        return ObjectHasher.DEFAULT
                        .computeId(loader.getObjectFormat(), object.type(), reader.read(object.number()))
                        .equals(object.id())
                && (!hasNode
                        || Codecs.decodeId(new Graph(loader)
                                        .getNode(object.number())
                                        .getId())
                                .equals(object.id()));
    }

    private synchronized void recordResult(ObjectInfo object, boolean isIntact) {
        if (isIntact) {
            verified.add(object.number());
        } else if (unreadableSample.size() < MAX_REPORTED_ID_COUNT) {
            unreadableSample.add(object);
        }
    }

    /** Returns whether the whole log is readable. */
    private boolean repairRefLog(RepositoryState member) {
        List<StoredValue> values = RefLog.read(member).listStoredValues();
        values.forEach(this::repairValue);
        return !hasLostChunks || values.stream().noneMatch(value -> LostData.isLost(member.getLoader(), value));
    }

    private void repairValue(StoredValue value) {
        repairChunks(ChunkAddress.listKeys(ChunkAddress.listParts(value)));
    }

    private void repairChunks(List<CellKey> keys) {
        Parallel.forEachBatch(services.runtime(), keys.size(), REPAIR_BATCH_SIZE, (start, end) -> {
            RepairReport report = services.chunks().repair(keys.subList(start, end));
            recordRepair(report);
            if (!report.lostKeys().isEmpty()) {
                hasLostChunks = true;
            }
        });
    }

    /** The local index holds all that an index cell does, so a cell that every replica has lost is written again. */
    private void repairIndexCells(ObjectLoader loader, List<ObjectInfo> objects) {
        Set<ObjectInfo> unindexed = new HashSet<>(objects);
        List<CellKey> keys = new ArrayList<>();
        readIndexCells(loader, objects, (object, cell) -> {
            unindexed.remove(object);
            keys.add(cell.toKey(object.id()));
        });
        if (!unindexed.isEmpty()) {
            IndexRebuild.writeCells(services.runtime(), services.index(), loader, List.copyOf(unindexed));
            // Another worker may have written the cell of a second number since the first read.
            readIndexCells(loader, List.copyOf(unindexed), (_, _) -> {});
        }
        repairedCopyCount.add(unindexed.size());
        recordRepair(services.index().repair(keys));
    }

    private void recordRepair(RepairReport report) {
        repairedCopyCount.add(report.repairedCopyCount());
        unverifiedNodeIds.addAll(report.unverifiedNodeIds());
    }

    /** Passes the cells that have an object's own number to {@code visitor}, and records its other live numbers. */
    private void readIndexCells(
            ObjectLoader loader, List<ObjectInfo> objects, BiConsumer<ObjectInfo, IndexCell> visitor) {
        services.index().readCells(poolId, objects.stream().map(ObjectInfo::id).toList(), (cell, i) -> {
            ObjectInfo object = objects.get(i);
            int number = cell.object().number();
            if (number == object.number()) {
                visitor.accept(object, cell);
            } else if (tryRead(() -> loader.isLive(number)).orElse(false)) {
                duplicates.addPair(object.number(), number);
            }
        });
    }
}
