package dev.packtable.store.recovery;

import static dev.packtable.store.maintenance.LostData.tryRead;
import static java.util.Objects.requireNonNull;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.ObjectId;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.maintenance.IndexRebuild;
import dev.packtable.store.pool.Manifest;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolTransaction;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.refs.RefEntry;
import dev.packtable.store.refs.RefRenumbering;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.KeyRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;

/**
 * Gives each dangling ref the number under which the pool stores its object ID. It never changes the ID of a ref, and so
 * writes no ref log record. Not thread-safe. One instance serves one pass over a pool.
 *
 * <p>GC may have declared the real history of such a ref dead. If all of it is still stored, the same write makes it live
 * again. This is the only way back from dead, and it can leave an object with two numbers: see {@link DuplicateNumbers}.
 */
final class RefRepair {

    private final StoreServices services;
    private final StoredIds storedIds = new StoredIds();
    private final Consumer<RepositoryName> repairListener;

    RefRepair(StoreServices services, Consumer<RepositoryName> repairListener) {
        this.services = services;
        this.repairListener = repairListener;
    }

    /** Repairs what it can, and returns the resulting state of {@code member}. */
    RepositoryState repairMember(RepositoryState member) {
        RepositoryName name = member.getSettings().name();
        return PoolTransaction.call(services.runtime(), "the repair of " + name, transaction -> {
            RepositoryState state = transaction.isRetry() ? member.refresh() : member;
            Optional<PoolWrite> treeRestoration =
                    tryRead(() -> planTreeRestoration(state)).orElse(Optional.empty());
            if (treeRestoration.isPresent()) {
                transaction.tryCommitPausingPool(treeRestoration.get());
                return Optional.empty();
            }
            Optional<PoolWrite> write = tryRead(() -> planWrite(state)).orElse(Optional.empty());
            if (write.isEmpty()) {
                return Optional.of(state);
            }
            // A write that restores dead objects conflicts with the pushes of every member.
            if (!transaction.tryCommitPausingPool(write.get())) {
                return Optional.empty();
            }
            repairListener.accept(name);
            return Optional.of(state.refresh());
        });
    }

    /** Returns the refs whose number does not resolve to their ID, sorted by name. */
    List<RefEntry> listDanglingRefs(RepositoryState member) {
        return storedIds.listDanglingRefs(member.getLoader(), member.getRefs());
    }

    /** Returns whether no ref of {@code member} is dangling, its reference counts hold, and all that it reaches is live. */
    boolean isConsistent(RepositoryState member) {
        return tryRead(() -> listDanglingRefs(member).isEmpty()
                        && !member.hasWrongReferenceCounts()
                        && RoaringBitmap.andNot(
                                        member.getReachable(),
                                        member.getLoader().listLiveNumbers())
                                .isEmpty())
                .orElse(false);
    }

    /** Returns whether the pool stores all that the refs of {@code member} reach, under any numbers. */
    boolean isHistoryStored(RepositoryState member) {
        return tryRead(() -> member.getRefs().listAll().map(RefEntry::getId).collect(Collectors.toSet()))
                .flatMap(tipIds -> RepairClosure.findObjects(member.getLoader(), tipIds, storedIds))
                .isPresent();
    }

    /** A tree has no graph node, and its walk finds only live objects. So those must be live before its ref is repaired. */
    private Optional<PoolWrite> planTreeRestoration(RepositoryState member) {
        ObjectLoader loader = member.getLoader();
        RoaringBitmap dead = new RoaringBitmap();
        listDanglingRefs(member).stream()
                .filter(ref -> ref.getTarget().type() == OBJ_TREE)
                .flatMap(ref -> storedIds.findTreeClosure(loader, List.of(ref.getId())).stream())
                .forEach(closure -> dead.or(RoaringBitmap.and(closure, loader.getDead())));
        if (dead.isEmpty()) {
            return Optional.empty();
        }
        PoolWrite write = member.startWrite();
        restoreObjects(services, loader, dead, write);
        return Optional.of(write);
    }

    private Optional<PoolWrite> planWrite(RepositoryState member) {
        if (isConsistent(member)) {
            return Optional.empty();
        }
        ObjectLoader loader = member.getLoader();
        List<RefEntry> danglingRefs = listDanglingRefs(member);
        Map<ObjectId, List<NumberedObject>> copies = storedIds.findObjects(
                loader, danglingRefs.stream().map(RefEntry::getId).toList());
        RoaringBitmap stored = loader.listNumbers(loader.getManifest().getSegments());
        RoaringBitmap reachable = new RoaringBitmap();
        List<RefEntry> updates = new ArrayList<>();
        for (RefEntry ref : danglingRefs) {
            requireNonNull(copies.get(ref.getId())).stream()
                    .sorted(Comparator.comparing(copy -> !loader.isLive(copy.number())))
                    .flatMap(copy -> tryRead(() -> readCandidate(loader, ref, copy)).stream())
                    .filter(candidate ->
                            RoaringBitmap.andNot(candidate.reachable(), stored).isEmpty())
                    .findFirst()
                    .ifPresent(candidate -> {
                        updates.add(candidate.ref());
                        reachable.or(candidate.reachable());
                    });
        }
        RefRenumbering renumbering = RefRenumbering.write(services, member, updates);
        if (renumbering.isEmpty()) {
            return Optional.empty();
        }
        PoolWrite write = renumbering.startWrite().excludeFromGc(() -> reachable);
        RoaringBitmap dead = RoaringBitmap.and(reachable, loader.getDead());
        if (!dead.isEmpty()) {
            restoreObjects(services, loader, dead, write);
        }
        return Optional.of(write);
    }

    private static Candidate readCandidate(ObjectLoader loader, RefEntry ref, NumberedObject target) {
        return new Candidate(
                new RefEntry(ref.name(), RefEntry.createRecord(ref.getId(), target, loader)),
                new Graph(loader).computeReachable(List.of(target)));
    }

    /** The write floor fences the compactions that would drop {@code dead}, and the pushes that would number it again. */
    private static void restoreObjects(
            StoreServices services, ObjectLoader loader, RoaringBitmap dead, PoolWrite write) {
        // A sweep may have deleted the old index cells, or be about to.
        loader.selectEntries(dead)
                .forEach(selection -> IndexRebuild.writeCells(
                        services.runtime(), services.index(), loader, loader.readInfos(selection)));
        Manifest manifest = loader.getManifest();
        // A writer that started after any later write would be above the floor, and would still see the objects as
        // dead.
        write.requireNoneNewer(KeyRange.ALL)
                .putControl(manifest.getControl().toBuilder()
                        .setDead(services.writeValue(
                                loader.getSnapshot(),
                                Codecs.encodeBitmap(RoaringBitmap.andNot(loader.getDead(), dead))))
                        .setWriteFloor(manifest.getVersion() + 1));
    }

    /** A new value for a dangling ref, and the objects that it reaches. */
    private record Candidate(RefEntry ref, RoaringBitmap reachable) {}
}
