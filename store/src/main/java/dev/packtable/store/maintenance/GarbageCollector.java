package dev.packtable.store.maintenance;

import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import com.google.protobuf.ByteString;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.chunk.ChunkWriter;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.graph.TreeWalker;
import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolRead;
import dev.packtable.store.pool.PoolTransaction;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.ControlRecord;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.refs.RefWalker;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.DataLossException;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.LoggerFactory;

/**
 * Declares dead the objects that no member of a pool reaches or retains, while pushes and forks go on. Not thread-safe.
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
    private final HistoryRetention retention;
    private final RoaringBitmap marked = new RoaringBitmap();

    /** What a walk of the refs found. An error in a reference count would persist, so no object dies by counts alone. */
    private final RefWalker walked = new RefWalker();

    /** What deleted members reach, and what {@link #retention} keeps. It is no closure without {@link #marked}. */
    private final RoaringBitmap retained = new RoaringBitmap();

    private final RefWalker walkedDeleted = new RefWalker();

    GarbageCollector(StoreServices services, ObjectLoader loader, HistoryRetention retention) {
        this.services = services;
        this.retention = retention;
        initialLoader = loader;
        consistency = new ConsistencyCheck(services.runtime(), loader);
    }

    /** Returns the number of objects that died. If {@code isRequested}, none is kept for a push whose front end has failed. */
    int collect(boolean isRequested) {
        RoaringBitmap initialObjects = initialLoader.listLiveNumbers();
        RoaringBitmap firstHistory =
                markMembers(_ -> true, initialLoader.getManifest().getVersion());
        RoaringBitmap garbage = RoaringBitmap.andNot(initialObjects, marked);
        garbage.andNot(retained);
        if (!garbage.isEmpty() || initialLoader.getManifest().getControl().hasGcCandidates()) {
            // The exclusions of an interrupted GC cover only its own candidates. The second mark replaces them.
            StoredValue candidates = publishCandidates(
                    services,
                    initialLoader.refresh(),
                    garbage,
                    List.of(Mutation.deleteRange(PoolCell.GC_EXCLUSION.getRange())));
            // Whatever becomes reachable from here on is excluded.
            RoaringBitmap secondHistory = markMembers(this::mayHaveChanged, Long.MAX_VALUE);
            markNewObjects(initialObjects, isRequested);
            // History that expired between the marks stays in this GC, and has no bucket left whose timer would start
            // another.
            if (!marked.contains(RoaringBitmap.andNot(firstHistory, secondHistory))) {
                requestNextCollection(initialLoader.refresh());
            }
            garbage.andNot(marked);
            garbage.andNot(retained);
            declareDead(candidates, garbage);
        }

        storeRetainedOnly();
        services.runtime()
                .getMetrics()
                .counter("packtable.maintenance.removed.objects")
                .increment(garbage.getCardinality());
        return garbage.getCardinality();
    }

    /** Returns the retained history. A deletion or a loss of history moves objects from one of these scans to a later one. */
    private RoaringBitmap markMembers(Predicate<RepositoryState> isSelected, long markedVersion) {
        PoolMembers members = new PoolMembers(services, initialLoader.getPoolId());
        members.readAllWithRetainedSources().filter(isSelected).forEach(member -> markMember(member, marked, walked));
        members.readDeleted().filter(isSelected).forEach(this::markDeletedMember);
        marked.or(walked.getClosure());
        retained.or(walkedDeleted.getClosure());
        RoaringBitmap history = new RoaringBitmap();
        retention.markRetained(initialLoader, history, markedVersion);
        retained.or(history);
        return history;
    }

    /** Returns false if {@code member} has had this state since before the first mark, which therefore saw it. */
    private boolean mayHaveChanged(RepositoryState member) {
        long initialVersion = initialLoader.getManifest().getVersion();
        return member.getVersion().version() > initialVersion
                || MetadataTable.getGeneration(member.getLoader().getManifest().getVersion())
                        != MetadataTable.getGeneration(initialVersion);
    }

    private void markMember(RepositoryState member, RoaringBitmap reached, RefWalker walker) {
        consistency.checkMember(member);
        reached.or(member.getReachable());
        if (member.hasReferenceCounts()) {
            walker.walkRefs(member);
        }
    }

    /** Neither verify nor salvage repairs a deleted member, so a damaged one must not stop the GC of its pool. */
    private void markDeletedMember(RepositoryState member) {
        try {
            markMember(member, retained, walkedDeleted);
        } catch (DataLossException | DanglingReferenceException e) {
            if (!member.isDeleted()) {
                throw e;
            }
            LoggerFactory.getLogger(GarbageCollector.class)
                    .error(
                            "the deleted repository {} cannot be restored",
                            member.getRecord().getName(),
                            e);
        }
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
        if (!quarantined.isEmpty()) {
            requestNextCollection(loader);
        }
        unmarked.or(quarantined);
        Graph graph = new Graph(loader);
        graph.forEachNode(loader.filterGraphObjects(unmarked), node -> graph.addReachable(marked, node));
        unmarked.andNot(marked);
        marked.or(new TreeWalker(loader)
                .walk(loader.filterByType(unmarked, type -> type == OBJ_TREE), Integer.MAX_VALUE));
        marked.or(quarantined);
    }

    private void requestNextCollection(ObjectLoader loader) {
        if (!new PoolWrite(services, loader.getSnapshot())
                .add(PoolCell.GARBAGE.createPut(ByteString.EMPTY))
                .tryCommit()) {
            throw new PreemptedException();
        }
    }

    /** A backup's request names any live object, and is refused these. */
    private void storeRetainedOnly() {
        RoaringBitmap numbers = RoaringBitmap.andNot(retained, marked);
        PoolRead read = services.readPoolOrThrow(initialLoader.getPoolId(), PoolCell.RETAINED_ONLY.createQuery());
        ObjectLoader loader = read.loader();
        StoredValue stored = read.cells()
                .find(PoolCell.RETAINED_ONLY)
                .map(PoolCell.RETAINED_ONLY::decode)
                .orElse(StoredValue.getDefaultInstance());
        if (LostData.tryRead(() -> loader.readBitmap(stored))
                        .filter(numbers::equals)
                        .isEmpty()
                && !new PoolWrite(services, loader.getSnapshot())
                        .add(
                                numbers.isEmpty()
                                        ? Mutation.deleteKey(PoolCell.RETAINED_ONLY.getKey())
                                        : PoolCell.RETAINED_ONLY.createPut(
                                                writeBitmap(services.runtime(), services.chunks(), loader, numbers)))
                        .tryCommit()) {
            throw new PreemptedException();
        }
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
