package dev.packtable.store.maintenance;

import static dev.packtable.store.maintenance.LostData.tryRead;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import dev.packtable.store.MaintenanceReport;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.PoolId;
import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolObjects;
import dev.packtable.store.pool.PoolRead;
import dev.packtable.store.pool.PoolReferences;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.pool.StoreContext;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.refs.RefLog;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.segment.ChunkSelection;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.store.segment.Segment;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.Parallel;
import dev.packtable.store.support.ProgressCounter;
import dev.packtable.table.CellKey;
import dev.packtable.table.RepairReport;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Checks and repairs every replica of a pool's chunks and index cells, hashes every live object, and checks that each
 * member can read all that its refs reach. One instance makes one pass.
 */
final class Verifier {

    private static final int REPAIR_BATCH_SIZE = 16;
    private static final int MAX_REPORTED_ID_COUNT = 1000;

    private final StoreContext context;
    private final PoolId poolId;
    private final ProgressListener listener;
    private final LongAdder repairedCopyCount = new LongAdder();
    private final RoaringBitmap verified = new RoaringBitmap();
    private final List<ObjectInfo> unreadableSample = new ArrayList<>();
    private final Set<SegmentEntry> verifiedSegments = new HashSet<>();
    private volatile boolean hasLostChunks;

    Verifier(StoreContext sharedContext, PoolId poolId, ProgressListener listener) {
        // A cached copy would hide a lost chunk.
        context = sharedContext.withEmptyCaches();
        this.poolId = poolId;
        this.listener = listener;
    }

    MaintenanceReport verify(long removedObjectCount) {
        Pool pool = PoolRead.executeOrThrow(context, poolId).pool();
        repairValue(pool.getManifest().getEpoch().getDead());
        verifyNewSegments(pool);
        RoaringBitmap lost = new RoaringBitmap();
        List<RepositoryName> affected = new ArrayList<>();
        Set<StoredValue> repairedSnapshots = new HashSet<>();
        new PoolMembers(context, poolId).forEach(member -> {
            verifyNewSegments(member.getPool());
            PoolReferences.listSnapshotValues(member.getRecord())
                    .filter(repairedSnapshots::add)
                    .forEach(this::repairValue);
            Optional<RoaringBitmap> missing = tryRead(() -> RoaringBitmap.andNot(member.getReachable(), verified));
            missing.ifPresent(numbers -> lost.or(numbers));
            if (!repairRefLog(member) || missing.filter(RoaringBitmap::isEmpty).isEmpty()) {
                affected.add(member.getSettings().name());
            }
        });
        return new MaintenanceReport(
                removedObjectCount,
                verified.getCardinality(),
                repairedCopyCount.sum(),
                lost.getCardinality(),
                unreadableSample.stream()
                        .filter(object -> lost.contains(object.number()))
                        .map(ObjectInfo::id)
                        .toList(),
                affected);
    }

    /** Returns the objects found intact so far. The bitmap grows as segments are verified. */
    RoaringBitmap getVerified() {
        return verified;
    }

    boolean hasLostChunks() {
        return hasLostChunks;
    }

    void verifyNewSegments(Pool pool) {
        for (SegmentEntry entry : pool.getManifest().getSegments().reversed()) {
            if (verifiedSegments.add(entry)) {
                tryRead(() -> pool.getSegment(entry)).ifPresent(segment -> verifySegment(pool, segment));
            }
        }
    }

    private void verifySegment(Pool pool, Segment segment) {
        repairChunks(segment.listAllKeys());
        RoaringBitmap objects = RoaringBitmap.andNot(segment.getNumbers(), pool.getDead());
        ProgressCounter progress = new ProgressCounter(listener, "Verifying objects", objects.getCardinality());
        List<ChunkSelection> selections = selectLocatable(segment, objects);
        Parallel.forEachIndex(selections.size(), 1, () -> {
            ContentReader reader = new PoolObjects(pool).createReader();
            return i -> verifyChunk(pool, selections.get(i), reader, progress);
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

    private void verifyChunk(Pool pool, ChunkSelection selection, ContentReader reader, ProgressCounter progress) {
        List<ObjectInfo> objects =
                tryRead(() -> new PoolObjects(pool).readInfos(selection)).orElse(List.of());
        for (ObjectInfo object : objects) {
            recordResult(object, tryRead(() -> isIntact(pool, object, reader)).orElse(false));
            progress.increment();
        }
        repairIndexCells(pool, objects);
    }

    private static boolean isIntact(Pool pool, ObjectInfo object, ContentReader reader) {
        boolean hasNode = object.type() == OBJ_COMMIT || object.type() == OBJ_TAG;
        return ObjectHasher.SHA_1
                        .computeId(object.type(), reader.read(object.number()))
                        .equals(object.id())
                && (!hasNode
                        || Codecs.decodeId(
                                        new Graph(pool).getNode(object.number()).getId())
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
        return !hasLostChunks || values.stream().noneMatch(value -> LostData.isLost(member.getPool(), value));
    }

    private void repairValue(StoredValue value) {
        repairChunks(ChunkAddress.listKeys(ChunkAddress.listParts(value)));
    }

    private void repairChunks(List<CellKey> keys) {
        Parallel.forEachBatch(keys.size(), REPAIR_BATCH_SIZE, (start, end) -> {
            RepairReport report = context.chunks().repair(keys.subList(start, end));
            repairedCopyCount.add(report.repairedCopyCount());
            if (!report.lostKeys().isEmpty()) {
                hasLostChunks = true;
            }
        });
    }

    /** The local index holds all that an index cell does, so a cell that every replica has lost is written again. */
    private void repairIndexCells(Pool pool, List<ObjectInfo> objects) {
        Set<ObjectInfo> unindexed = new HashSet<>(objects);
        List<CellKey> keys = new ArrayList<>();
        context.index().readCells(poolId, objects.stream().map(ObjectInfo::id).toList(), (cell, i) -> {
            if (cell.object().number() == objects.get(i).number()) {
                unindexed.remove(objects.get(i));
                keys.add(cell.toKey(objects.get(i).id()));
            }
        });
        IndexRebuild.writeCells(pool, List.copyOf(unindexed));
        repairedCopyCount.add(
                unindexed.size() + context.tables().objectIndex().repair(keys).repairedCopyCount());
    }
}
