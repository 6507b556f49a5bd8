package dev.packtable.store.maintenance;

import static dev.packtable.store.maintenance.LostData.isLost;

import com.google.protobuf.ByteString;
import dev.packtable.store.Event;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.SalvageListener;
import dev.packtable.store.SalvagedRepository;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.Pools;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.proto.EpochRecord;
import dev.packtable.store.proto.SegmentRecord;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.Backoff;
import dev.packtable.table.Condition;
import dev.packtable.table.Mutation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Makes a pool that has lost cells consistent again, while it serves. Not thread-safe. Each step is a conditional write,
 * so an interrupted salvage can be repeated.
 *
 * <ol>
 *   <li>Remove the metadata that points to a lost bitmap or segment header, without which nothing else can be read.
 *   <li>Repair the dangling refs whose history is still stored.
 *   <li>Verify the rest, and find every ref that reaches an unverified object.
 *   <li>Save the readable objects that those refs will lose, since one lost object can cut off a long history.
 *   <li>Move the refs, and save any other object that has no ref.
 *   <li>Run GC. The lost objects and all that reach them die, so a push that brings them again stores them as new.
 *   <li>Repeat until nothing is left to repair, which covers the pushes and forks that ran meanwhile.
 * </ol>
 */
final class PoolSalvage {
    private final PoolMaintenance maintenance;
    private final UncachedPools uncachedPools;
    private final Pools pools;
    private final Verifier verifier;
    private final RefRepair refRepair;
    private final Supplier<Stream<Event>> eventReader;
    private final SalvageListener listener;
    private final Map<StoredValue, Boolean> lostSnapshotValues = new HashMap<>();
    private final RoaringBitmap savedObjects = new RoaringBitmap();
    private int repairCount;

    PoolSalvage(
            PoolMaintenance maintenance,
            Supplier<Stream<Event>> eventReader,
            ProgressListener progress,
            SalvageListener listener) {
        this.maintenance = maintenance;
        this.eventReader = eventReader;
        this.listener = listener;
        uncachedPools = UncachedPools.open(maintenance);
        pools = uncachedPools.pools();
        verifier = new Verifier(pools, maintenance.poolId(), progress);
        refRepair = new RefRepair(name -> listener.onChange(
                new SalvagedRepository(name, Set.of(SalvagedRepository.Loss.OBJECT_NUMBERS), List.of())));
    }

    void salvage() {
        try (uncachedPools) {
            repairUntilIntact();
        }
    }

    private void repairUntilIntact() {
        int previousRepairCount;
        do {
            previousRepairCount = repairCount;

            try (var _ =
                    Lease.acquire(pools.getMetadata(), maintenance.runtime(), maintenance.poolId(), Lease.Kind.MAJOR)) {
                repairManifest();
                PoolMembers members = new PoolMembers(pools, maintenance.poolId());
                new RefLayerRebuild(members, eventReader, verifier::verifyNewObjects).restoreLayers();
                members.forEach(refRepair::repairMember);
                IntactHistory history = new IntactHistory(verifier.getVerified());
                repairMembers(history);
                Pool pool = pools.readOrThrow(maintenance.poolId()).pool();
                if (repairCount == previousRepairCount && (repairCount > 0 || !hasLostData(pool))) {
                    return;
                }
                saveObjects(history.listUnreferenced());
            }
            maintenance.runOnRequest(/* shouldCollect= */ true, /* shouldCompact= */ false, ProgressListener.NONE);
        } while (repairCount > previousRepairCount);
    }

    /** Also holds after a salvage that was interrupted before its GC. */
    private boolean hasLostData(Pool pool) {
        return verifier.hasLostChunks()
                || pool.getManifest().getSegments().stream()
                        .anyMatch(segment -> segment.record().getHeader().getPartsCount() == 0);
    }

    /** Also fences the running pushes, which may rely on lost data. They check their objects again. */
    private void repairManifest() {
        for (Backoff backoff = new Backoff(maintenance.runtime(), "the salvage"); ; backoff.awaitRetry()) {
            Pool pool = pools.readOrThrow(maintenance.poolId()).pool();
            EpochRecord.Builder epoch = pool.getManifest().getEpoch().toBuilder()
                    .setWriteFloor(pool.getManifest().getVersion() + 1);
            PoolWrite write = new PoolWrite(pool);
            if (isLost(pool, epoch.getCondemned())) {
                epoch.clearCondemned();
                requestGarbageCollection(write);
            }
            if (isLost(pool, epoch.getDead())) {
                epoch.clearDead();
                requestGarbageCollection(write);
            }
            for (SegmentEntry segment : pool.getManifest().getSegments()) {
                if (isLost(pool, segment.record().getHeader())) {
                    replaceWithEmptySegment(pool, segment, write);
                    requestGarbageCollection(write);
                }
            }
            if (write.putEpoch(epoch).tryCommit()) {
                return;
            }
        }
    }

    private void requestGarbageCollection(PoolWrite write) {
        write.put(PoolCell.GARBAGE.getKey(), ByteString.EMPTY);
        repairCount++;
    }

    /** Front ends learn that a segment is gone only from the one that replaces its ranks. */
    private static void replaceWithEmptySegment(Pool pool, SegmentEntry segment, PoolWrite write) {
        SegmentRecord empty = SegmentRecord.newBuilder()
                .setHeader(
                        StoredValue.newBuilder().setWriteId(pool.createWriteId().toBytes()))
                .setMinRank(segment.getMinRank())
                .setMaxRank(segment.getMaxRank())
                .build();
        write.require(new Condition.VersionEquals(segment.key(), segment.version()))
                .add(Mutation.deleteKey(segment.key()))
                .put(
                        PoolCell.COMPACTED_SEGMENT.getKey(
                                pool.getRuntime().getRandom().nextLong()),
                        empty.toByteString());
    }

    /** Writes a pack of those of {@code candidates} that are live and in no earlier pack of this salvage. */
    private void saveObjects(RoaringBitmap candidates) {
        Pool pool = pools.readOrThrow(maintenance.poolId()).pool();
        RoaringBitmap objects =
                RoaringBitmap.and(RoaringBitmap.andNot(candidates, savedObjects), pool.listLiveNumbers());
        try {
            if (!objects.isEmpty()) {
                new SalvagedPack(pool, objects).writeTo(listener.createPackFile(objects.getCardinality()));
                savedObjects.or(objects);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The first pass only collects the dropped objects, so that all members share one pack. */
    private void repairMembers(IntactHistory history) {
        PoolMembers members = new PoolMembers(pools, maintenance.poolId());
        RoaringBitmap allDropped = new RoaringBitmap();
        members.forEach(member -> repairMember(member, history, dropped -> {
            allDropped.or(dropped);
            return dropped.isEmpty();
        }));
        if (!allDropped.isEmpty()) {
            saveObjects(allDropped);
            members.forEach(member -> repairMember(member, history, dropped -> {
                saveObjects(dropped);
                return true;
            }));
        }
    }

    /** Stops at the first repair whose dropped objects fail {@code mayDrop}. */
    private void repairMember(RepositoryState member, IntactHistory history, Predicate<RoaringBitmap> mayDrop) {
        Backoff backoff = new Backoff(
                maintenance.runtime(), "the salvage of " + member.getSettings().name());
        for (var state = Optional.of(member); state.isPresent(); state = RepositoryState.read(pools, member.getId())) {
            Pool pool = state.get().getPool();
            verifier.verifyNewObjects(pool);
            Optional<MemberSalvage.Repair> repair = new MemberSalvage(
                            state.get(),
                            history,
                            refRepair,
                            value -> lostSnapshotValues.computeIfAbsent(value, _ -> isLost(pool, value)))
                    .planRepair();
            if (repair.isEmpty() || !mayDrop.test(repair.get().droppedObjects())) {
                return;
            }
            if (repair.get().write().tryCommit()) {
                repairCount++;
                listener.onChange(repair.get().report());
            }
            backoff.awaitRetry();
        }
    }
}
