package dev.packtable.store.maintenance;

import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import com.google.protobuf.ByteString;
import dev.packtable.store.RepositoryVersion;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.chunk.ChunkWriter;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.graph.TreeWalker;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolRead;
import dev.packtable.store.pool.PoolTransaction;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.ControlRecord;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.Mutation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.roaringbitmap.RoaringBitmap;

/**
 * Declares dead the objects that no member of a pool reaches, while pushes and forks go on. Not thread-safe.
 *
 * <p>An object goes from live to GC candidate, and from there back to live or to dead. Only a repair by verify undoes that: if the object is
 * pushed again it gets a new number. A compaction later drops its bytes.
 *
 * <ol>
 *   <li>Mark from every member. The scan is not one instant, so it can miss objects.
 *   <li>Publish the rest as candidates. This changes the control cell, so every later write has seen them, and excludes
 *       those that it makes reachable.
 *   <li>Mark again, which covers the writes before the candidates were published.
 *   <li>Declare dead what is neither marked nor excluded, on the condition that no exclusion has been added.
 * </ol>
 */
final class GarbageCollector {

    private final StoreServices services;
    private final ObjectLoader initialLoader;
    private final ConsistencyCheck consistency;
    private final RoaringBitmap marked = new RoaringBitmap();

    /** What a walk of the refs found. An error in a reference count would persist, so no object dies by counts alone. */
    private final RoaringBitmap walked = new RoaringBitmap();

    private final Set<RepositoryVersion> markedVersions = new HashSet<>();

    GarbageCollector(StoreServices services, ObjectLoader loader) {
        this.services = services;
        initialLoader = loader;
        consistency = new ConsistencyCheck(services.runtime(), loader);
    }

    /** Returns the number of objects that died. If {@code isRequested}, none is kept for a push whose front end has failed. */
    int collect(boolean isRequested) {
        RoaringBitmap initialObjects = initialLoader.listLiveNumbers();
        markMembers();
        RoaringBitmap garbage = RoaringBitmap.andNot(initialObjects, marked);
        if (!garbage.isEmpty() || initialLoader.getManifest().getControl().hasGcCandidates()) {
            // The exclusions of an interrupted GC cover only its own candidates. The second mark replaces them.
            StoredValue candidates = publishCandidates(
                    services,
                    initialLoader.refresh(),
                    garbage,
                    List.of(Mutation.deleteRange(PoolCell.GC_EXCLUSION.getRange())));
            markMembers();
            markNewObjects(initialObjects, isRequested);
            garbage.andNot(marked);
            declareDead(candidates, garbage);
        }

        services.runtime()
                .getMetrics()
                .counter("packtable.maintenance.removed.objects")
                .increment(garbage.getCardinality());
        return garbage.getCardinality();
    }

    private void markMembers() {
        new PoolMembers(services, initialLoader.getPoolId())
                .readAllWithRetainedSources()
                .forEach(member -> {
                    if (markedVersions.add(member.getVersion())) {
                        consistency.checkMember(member);
                        marked.or(member.getReachable());
                        if (member.hasReferenceCounts()) {
                            member.walkRefs(walked);
                        }
                    }
                });
        marked.or(walked);
    }

    /**
     * An object pushed since the start stays live even if no ref reaches it, so all that it reaches must stay too. The
     * same holds for what an open quarantine needs.
     */
    private void markNewObjects(RoaringBitmap initialObjects, boolean isRequested) {
        ObjectLoader loader = initialLoader.refresh();
        RoaringBitmap unmarked =
                RoaringBitmap.andNot(loader.listLiveNumbers(), RoaringBitmap.or(initialObjects, marked));
        RoaringBitmap quarantined = OpenQuarantines.readRoots(
                services.runtime(), services.metadata(), loader, marked, /* needsConfirmation= */ isRequested);
        // If the pending push is rejected, these objects need another GC.
        if (!quarantined.isEmpty()
                && !new PoolWrite(services, loader.getSnapshot())
                        .add(PoolCell.GARBAGE.createPut(ByteString.EMPTY))
                        .tryCommit()) {
            throw new PreemptedException();
        }
        unmarked.or(quarantined);
        Graph graph = new Graph(loader);
        graph.forEachNode(loader.filterGraphObjects(unmarked), node -> graph.addReachable(marked, node));
        unmarked.andNot(marked);
        marked.or(new TreeWalker(loader)
                .walk(loader.filterByType(unmarked, type -> type == OBJ_TREE), Integer.MAX_VALUE));
        marked.or(quarantined);
    }

    private static StoredValue publishCandidates(
            StoreServices services, ObjectLoader loader, RoaringBitmap garbage, List<Mutation> otherMutations) {
        StoredValue candidates = writeBitmap(services.runtime(), services.chunks(), loader, garbage);
        PoolWrite write = new PoolWrite(services, loader.getSnapshot());
        otherMutations.forEach(write::add);
        if (!write.putControl(loader.getManifest().getControl().toBuilder().setGcCandidates(candidates))
                .tryCommit()) {
            throw new PreemptedException();
        }
        return candidates;
    }

    private static StoredValue writeBitmap(
            StoreRuntime runtime, ChunkStore chunkStore, ObjectLoader loader, RoaringBitmap numbers) {
        ChunkWriter writer =
                chunkStore.createReservedSpaceWriter(loader.getSnapshot().createWriteId(runtime.getRandom()));
        StoredValue value = writer.writeValue(Codecs.encodeBitmap(numbers));
        writer.flush();
        return value;
    }

    /** Removes the excluded objects from {@code garbage}, and declares the rest dead. */
    private void declareDead(StoredValue firstCandidates, RoaringBitmap garbage) {
        AtomicReference<StoredValue> candidates = new AtomicReference<>(firstCandidates);
        PoolTransaction.run(services.runtime(), "GC", _ -> {
            PoolRead read = services.readPoolOrThrow(initialLoader.getPoolId(), PoolCell.GC_EXCLUSION.createQuery());
            ObjectLoader loader = read.loader();
            ControlRecord control = loader.getManifest().getControl();
            if (!control.getGcCandidates().equals(candidates.get())) {
                throw new PreemptedException();
            }
            read.cells()
                    .list(PoolCell.GC_EXCLUSION)
                    .forEach(exclusion -> garbage.andNot(PoolCell.GC_EXCLUSION.decode(exclusion)));
            StoredValue dead = writeBitmap(
                    services.runtime(), services.chunks(), loader, RoaringBitmap.or(loader.getDead(), garbage));
            if (new PoolWrite(services, loader.getSnapshot())
                    .requireNoneNewer(PoolCell.GC_EXCLUSION.getRange())
                    .add(Mutation.deleteRange(PoolCell.GC_EXCLUSION.getRange()))
                    .putControl(control.toBuilder().setDead(dead).clearGcCandidates())
                    .tryCommit()) {
                return true;
            }
            services.runtime().recordPath(RarePath.GC_CONFLICT);
            // Narrow the candidates, or every further push to an excluded branch would conflict again.
            candidates.set(publishCandidates(services, loader, garbage, List.of()));
            return false;
        });
    }

    /** Another writer has changed the control cell. No object has died, and a new GC can start at once. */
    static final class PreemptedException extends RuntimeException {}
}
