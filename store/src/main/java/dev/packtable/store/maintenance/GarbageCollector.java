package dev.packtable.store.maintenance;

import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import com.google.protobuf.ByteString;
import dev.packtable.store.RepositoryVersion;
import dev.packtable.store.chunk.ChunkWriter;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.graph.TreeWalker;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolRead;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.Pools;
import dev.packtable.store.proto.EpochRecord;
import dev.packtable.store.proto.StoredValue;
import dev.packtable.store.runtime.Backoff;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.support.Codecs;
import dev.packtable.table.Mutation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.roaringbitmap.RoaringBitmap;

/**
 * Declares dead the objects that no member of a pool reaches, while pushes and forks go on. Not thread-safe.
 *
 * <p>An object goes from live to condemned, and from there back to live or to dead. Only a repair by verify undoes that: if the object is
 * pushed again it gets a new number. A compaction later drops its bytes.
 *
 * <ol>
 *   <li>Mark from every member. The scan is not one instant, so it can miss objects.
 *   <li>Condemn the rest. This changes the epoch, so every later write has seen the condemned set, and records a rescue
 *       for any of it that the write makes reachable.
 *   <li>Mark again, which covers the writes before the condemnation.
 *   <li>Declare dead what is neither marked nor rescued, on the condition that no rescue has been added.
 * </ol>
 */
final class GarbageCollector {
    private final Pools pools;
    private final Pool initialPool;
    private final ConsistencyCheck consistency;
    private final RoaringBitmap marked = new RoaringBitmap();
    private final Set<RepositoryVersion> markedVersions = new HashSet<>();

    GarbageCollector(Pool pool) {
        pools = pool.getPools();
        initialPool = pool;
        consistency = new ConsistencyCheck(pool);
    }

    /** Returns the number of objects that died. If {@code isRequested}, none is kept for a push whose front end has failed. */
    int collect(boolean isRequested) {
        RoaringBitmap initialObjects = initialPool.listLiveNumbers();
        markMembers();
        RoaringBitmap garbage = RoaringBitmap.andNot(initialObjects, marked);
        if (!garbage.isEmpty() || initialPool.getManifest().getEpoch().hasCondemned()) {
            // The rescues of an interrupted GC cover only its own condemned set. The second mark replaces them.
            StoredValue condemned =
                    condemn(initialPool.refresh(), garbage, List.of(Mutation.deleteRange(PoolCell.RESCUE.getRange())));
            markMembers();
            markNewObjects(initialObjects, isRequested);
            garbage.andNot(marked);
            declareDead(condemned, garbage);
        }

        initialPool
                .getRuntime()
                .getMetrics()
                .counter("packtable.maintenance.removed.objects")
                .increment(garbage.getCardinality());
        return garbage.getCardinality();
    }

    private void markMembers() {
        new PoolMembers(pools, initialPool.getId()).readAllWithRetainedSources().forEach(member -> {
            if (markedVersions.add(member.getVersion())) {
                consistency.checkMember(member);
                marked.or(member.getReachable());
            }
        });
    }

    /**
     * An object pushed since the start stays live even if no ref reaches it, so all that it reaches must stay too. The
     * same holds for what an open quarantine needs.
     */
    private void markNewObjects(RoaringBitmap initialObjects, boolean isRequested) {
        Pool pool = initialPool.refresh();
        RoaringBitmap unmarked = RoaringBitmap.andNot(pool.listLiveNumbers(), RoaringBitmap.or(initialObjects, marked));
        RoaringBitmap quarantined = OpenQuarantines.readRoots(pool, marked, /* needsConfirmation= */ isRequested);
        // If the pending push is rejected, these objects need another GC.
        if (!quarantined.isEmpty()
                && !new PoolWrite(pool)
                        .add(PoolCell.GARBAGE.createPut(ByteString.EMPTY))
                        .tryCommit()) {
            throw new PreemptedException();
        }
        unmarked.or(quarantined);
        Graph graph = new Graph(pool);
        graph.forEachNode(pool.filterGraphObjects(unmarked), node -> graph.addReachable(marked, node));
        unmarked.andNot(marked);
        marked.or(new TreeWalker(pool).walk(pool.filterByType(unmarked, type -> type == OBJ_TREE), Integer.MAX_VALUE));
        marked.or(quarantined);
    }

    private static StoredValue condemn(Pool pool, RoaringBitmap garbage, List<Mutation> otherMutations) {
        StoredValue condemned = writeBitmap(pool, garbage);
        PoolWrite write = new PoolWrite(pool);
        otherMutations.forEach(write::add);
        if (!write.putEpoch(pool.getManifest().getEpoch().toBuilder().setCondemned(condemned))
                .tryCommit()) {
            throw new PreemptedException();
        }
        return condemned;
    }

    private static StoredValue writeBitmap(Pool pool, RoaringBitmap numbers) {
        ChunkWriter writer = pool.getChunks().createReservedSpaceWriter(pool.createWriteId());
        StoredValue value = writer.writeValue(Codecs.encodeBitmap(numbers));
        writer.flush();
        return value;
    }

    /** Removes the rescued objects from {@code garbage}, and declares the rest dead. */
    private void declareDead(StoredValue firstCondemned, RoaringBitmap garbage) {
        StoredValue condemned = firstCondemned;
        for (Backoff backoff = new Backoff(initialPool.getRuntime(), "GC"); ; backoff.awaitRetry()) {
            PoolRead read = pools.readOrThrow(initialPool.getId(), PoolCell.RESCUE.createQuery());
            Pool pool = read.pool();
            EpochRecord epoch = pool.getManifest().getEpoch();
            if (!epoch.getCondemned().equals(condemned)) {
                throw new PreemptedException();
            }
            read.cells().list(PoolCell.RESCUE).forEach(rescue -> garbage.andNot(PoolCell.RESCUE.decode(rescue)));
            StoredValue dead = writeBitmap(pool, RoaringBitmap.or(pool.getDead(), garbage));
            if (new PoolWrite(pool)
                    .requireNoneNewer(PoolCell.RESCUE.getRange())
                    .add(Mutation.deleteRange(PoolCell.RESCUE.getRange()))
                    .putEpoch(epoch.toBuilder().setDead(dead).clearCondemned())
                    .tryCommit()) {
                return;
            }
            pool.getRuntime().recordPath(RarePath.GC_CONFLICT);
            // Narrow the condemned set, or every further push to a rescued branch would conflict again.
            condemned = condemn(pool, garbage, List.of());
        }
    }

    /** Another writer has changed the epoch. No object has died, and a new GC can start at once. */
    static final class PreemptedException extends RuntimeException {}
}
