package dev.packtable.store.recovery;

import static dev.packtable.store.maintenance.LostData.isLost;

import com.google.protobuf.ByteString;
import dev.packtable.store.Event;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.SalvageListener;
import dev.packtable.store.SalvagedRepository;
import dev.packtable.store.maintenance.PoolMaintenance;
import dev.packtable.store.maintenance.PoolMembers;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolTransaction;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.ControlRecord;
import dev.packtable.store.proto.SegmentRecord;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.StoreRuntime;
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
 *   <li>End all retention, and run GC. The lost objects and all that reach them die, so a push that brings them again stores them as new.
 *   <li>Repeat until nothing is left to repair, which covers the pushes and forks that ran meanwhile.
 * </ol>
 */
final class PoolSalvage {
    private final PoolMaintenance maintenance;
    private final UncachedServices uncachedServices;
    private final StoreServices services;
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
        uncachedServices = UncachedServices.open(maintenance);
        services = uncachedServices.services();
        verifier = new Verifier(services, maintenance.poolId(), progress);
        refRepair = new RefRepair(
                maintenance.services(),
                name -> listener.onChange(
                        new SalvagedRepository(name, Set.of(SalvagedRepository.Loss.OBJECT_NUMBERS), List.of())));
    }

    void salvage(Runnable retentionEnder) {
        try (uncachedServices) {
            repairUntilIntact(retentionEnder);
        }
    }

    private void repairUntilIntact(Runnable retentionEnder) {
        int previousRepairCount;
        do {
            previousRepairCount = repairCount;

            try (var _ = maintenance.acquireMajorLease()) {
                repairManifest();
                PoolMembers members = new PoolMembers(services, maintenance.poolId());
                new RefLayerRebuild(services.chunks(), members, eventReader, verifier::verifyNewObjects)
                        .restoreLayers();
                members.forEach(refRepair::repairMember);
                IntactHistory history = new IntactHistory(verifier.getVerified());
                repairMembers(history);
                ObjectLoader loader =
                        services.readPoolOrThrow(maintenance.poolId()).loader();
                if (repairCount == previousRepairCount && (repairCount > 0 || !hasLostData(loader))) {
                    return;
                }
                saveObjects(history.listUnreferenced());
            }
            retentionEnder.run();
            maintenance.runOnRequest(/* shouldCollect= */ true, /* shouldCompact= */ false, ProgressListener.NONE);
        } while (repairCount > previousRepairCount);
    }

    /** Also holds after a salvage that was interrupted before its GC. */
    private boolean hasLostData(ObjectLoader loader) {
        return verifier.hasLostChunks()
                || loader.getManifest().getSegments().stream()
                        .anyMatch(segment -> segment.record().getHeader().getPartsCount() == 0);
    }

    /** Also fences the running pushes, which may rely on lost data. They check their objects again. */
    private void repairManifest() {
        PoolTransaction.run(maintenance.runtime(), "the salvage", _ -> {
            ObjectLoader loader = services.readPoolOrThrow(maintenance.poolId()).loader();
            ControlRecord.Builder control = loader.getManifest().getControl().toBuilder()
                    .setWriteFloor(loader.getManifest().getVersion() + 1);
            PoolWrite write = new PoolWrite(services, loader.getSnapshot());
            if (isLost(loader, control.getGcCandidates())) {
                control.clearGcCandidates();
                requestGarbageCollection(write);
            }
            if (isLost(loader, control.getDead())) {
                control.clearDead();
                requestGarbageCollection(write);
            }
            for (SegmentEntry segment : loader.getManifest().getSegments()) {
                if (isLost(loader, segment.record().getHeader())) {
                    replaceWithEmptySegment(services.runtime(), loader, segment, write);
                    requestGarbageCollection(write);
                }
            }
            return write.putControl(control).tryCommit();
        });
    }

    private void requestGarbageCollection(PoolWrite write) {
        write.put(PoolCell.GARBAGE.getKey(), ByteString.EMPTY);
        repairCount++;
    }

    /** Front ends learn that a segment is gone only from the one that replaces its ranks. */
    private static void replaceWithEmptySegment(
            StoreRuntime runtime, ObjectLoader loader, SegmentEntry segment, PoolWrite write) {
        SegmentRecord empty = SegmentRecord.newBuilder()
                .setHeader(StoredValue.newBuilder()
                        .setWriteId(loader.getSnapshot()
                                .createWriteId(runtime.getRandom())
                                .toBytes()))
                .setMinRank(segment.getMinRank())
                .setMaxRank(segment.getMaxRank())
                .build();
        write.require(new Condition.VersionEquals(segment.key(), segment.version()))
                .add(Mutation.deleteKey(segment.key()))
                .put(PoolCell.COMPACTED_SEGMENT.getKey(runtime.getRandom().nextLong()), empty.toByteString());
    }

    /** Writes a pack of those of {@code candidates} that are live and in no earlier pack of this salvage. */
    private void saveObjects(RoaringBitmap candidates) {
        ObjectLoader loader = services.readPoolOrThrow(maintenance.poolId()).loader();
        RoaringBitmap objects =
                RoaringBitmap.and(RoaringBitmap.andNot(candidates, savedObjects), loader.listLiveNumbers());
        try {
            if (!objects.isEmpty()) {
                new SalvagedPack(services.scratch(), loader, objects)
                        .writeTo(listener.createPackFile(objects.getCardinality()));
                savedObjects.or(objects);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The first pass only collects the dropped objects, so that all members share one pack. */
    private void repairMembers(IntactHistory history) {
        PoolMembers members = new PoolMembers(services, maintenance.poolId());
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
        PoolTransaction.run(
                maintenance.runtime(), "the salvage of " + member.getSettings().name(), transaction -> {
                    Optional<RepositoryState> state = transaction.isRetry()
                            ? RepositoryState.read(services, member.getId())
                            : Optional.of(member);
                    if (state.isEmpty()) {
                        return true;
                    }
                    ObjectLoader loader = state.get().getLoader();
                    verifier.verifyNewObjects(loader);
                    Optional<MemberSalvage.Repair> repair = new MemberSalvage(
                                    services,
                                    state.get(),
                                    history,
                                    refRepair,
                                    value -> lostSnapshotValues.computeIfAbsent(value, _ -> isLost(loader, value)))
                            .planRepair();
                    if (repair.isEmpty() || !mayDrop.test(repair.get().droppedObjects())) {
                        return true;
                    }
                    if (repair.get().write().tryCommit()) {
                        repairCount++;
                        listener.onChange(repair.get().report());
                    }
                    return false;
                });
    }
}
