package dev.packtable.store.refs;

import dev.packtable.store.graph.Graph;
import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.RefSnapshot;
import dev.packtable.store.proto.RepositoryRecord;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.DataLossException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;

/**
 * Corrected object numbers for refs of {@code base}, and recomputed reachability bitmaps, stored but not yet published.
 * Unlike a push, it trusts no stored bitmap, and it tolerates other refs whose history cannot be read.
 */
public record RefRenumbering(RepositoryState base, RepositoryRecord record, List<RefEntry> overlayUpdates) {
    /** {@code updates} are existing refs with their current IDs, sorted by name. */
    public static RefRenumbering write(StoreServices services, RepositoryState base, List<RefEntry> updates) {
        Set<String> overlayNames =
                base.listOverlay(0).stream().map(RefEntry::name).collect(Collectors.toSet());
        List<RefEntry> overlayUpdates = new ArrayList<>();
        List<RefEntry> sharedUpdates = new ArrayList<>();
        List<RefEntry> privateUpdates = new ArrayList<>();
        for (RefEntry update : updates) {
            if (overlayNames.contains(update.name())) {
                overlayUpdates.add(update);
            } else {
                (RefNames.isBranchOrTag(update.name()) ? sharedUpdates : privateUpdates).add(update);
            }
        }
        boolean hasWrongCounts = base.hasWrongReferenceCounts();
        RepositoryRecord.Builder record = base.getRecord().toBuilder();
        if (record.getSharedRefs().hasReachable()) {
            record.setSharedRefs(
                    writeSnapshot(services, base.getLoader(), record.getSharedRefs(), sharedUpdates, hasWrongCounts));
        }
        if (record.getPrivateRefs().hasReachable()) {
            record.setPrivateRefs(
                    writeSnapshot(services, base.getLoader(), record.getPrivateRefs(), privateUpdates, hasWrongCounts));
        }
        return new RefRenumbering(base, record.build(), overlayUpdates);
    }

    public boolean isEmpty() {
        return overlayUpdates.isEmpty() && record.equals(base.getRecord());
    }

    /** Starts the publication, which applies only if no ref has changed since {@code base}. */
    public PoolWrite startWrite() {
        PoolWrite write = base.replaceRecord(base.startWrite(), record)
                .requireNoneNewer(PoolCell.REF.getRange(base.getId().member()));
        for (RefEntry update : overlayUpdates) {
            write.put(
                    RepositoryState.getRefKey(base.getId(), update.name()),
                    update.record().toByteString());
        }
        return write;
    }

    /** Adds {@code updates} as a new layer, so that forks go on sharing the older ones. */
    private static RefSnapshot writeSnapshot(
            StoreServices services,
            ObjectLoader loader,
            RefSnapshot snapshot,
            List<RefEntry> updates,
            boolean hasWrongCounts) {
        List<RefLayer> layers = new RefNamespace(services, loader, snapshot, updates).readLayers();
        RefSnapshot.Builder result = snapshot.toBuilder();
        if (!updates.isEmpty()) {
            result.addLayers(
                    0,
                    services.writeValue(loader.getSnapshot(), layers.getFirst().getBytes()));
        }
        Graph graph = new Graph(loader);
        RoaringBitmap oldReachable = ReferenceCounts.readReachable(loader, snapshot);
        RoaringBitmap reachable = new RoaringBitmap();
        try {
            RefEntry.addReachable(graph, reachable, new RefSet(layers).listAll());
        } catch (DanglingReferenceException | DataLossException _) {
            // The old bitmap is the only record of what the unreadable refs reach, and GC must keep seeing it.
            reachable = graph.computeReachable(
                    updates.stream().map(RefEntry::getTarget).toList());
            reachable.or(oldReachable);
        }
        boolean hasOutdatedCounts = snapshot.hasCountBits() && (hasWrongCounts || !updates.isEmpty());
        if (hasOutdatedCounts || !reachable.equals(oldReachable)) {
            // The next merge counts the references again.
            result.setReachable(services.writeValue(loader.getSnapshot(), Codecs.encodeBitmap(reachable)))
                    .clearCountBits()
                    .clearFlippedBits();
        }
        return result.build();
    }
}
