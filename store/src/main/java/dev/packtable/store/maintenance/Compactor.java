package dev.packtable.store.maintenance;

import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.table.DataLossException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.chunk.WriteId;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.graph.TreeWalker;
import dev.packtable.store.layout.SegmentBuilder;
import dev.packtable.store.layout.SegmentContent;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.proto.SegmentRecord;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.Backoff;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.support.MemoryBudget;
import dev.packtable.table.Condition;
import dev.packtable.table.Mutation;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.roaringbitmap.RoaringBitmap;

/** Rewrites consecutive segments as one. Thread-safe. */
record Compactor(MemoryBudget memory, DeletionQueue deletions) {
    private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);

/** A compaction of at least this fraction of a pool hashes every object again, and lays out upstream's tip tree. */
    private static final int LARGE_FRACTION_DIVISOR = 32;

    /**
     * Returns false, and changes nothing, if another writer replaced one of {@code inputs} meanwhile. Dropping dead objects
     * needs a read of every member, so only a large compaction or the rewrite of one segment drops them.
     */
    boolean compact(Pool pool, List<SegmentEntry> inputs, ProgressListener progress) {
        pool.loadSegments(inputs);
        WriteId writeId = pool.createWriteId();
        RoaringBitmap served = findServedObjects(pool, inputs);
RoaringBitmap droppable = findDroppableObjects(pool, inputs, served);
RoaringBitmap kept = RoaringBitmap.andNot(served, droppable);
        SegmentBuilder.Result output;
        try (SpooledPack pack = new SpooledPack(pool, memory, served.getCardinality())) {
            reserveKeptNodes(pack, inputs, pool.filterGraphObjects(kept).getCardinality());
            CompactionInput input = CompactionInput.read(pool, kept, droppable, pack);
            if (isLarge(pool, inputs)) {
                input.verifyIds(progress);
            }
            output = SegmentBuilder.writeSegment(pool, writeId, planContent(pool, inputs, kept, input), progress);
        }
        MeterRegistry metrics = pool.getRuntime().getMetrics();
        metrics.counter("packtable.maintenance.compaction.written.bytes")
                .increment((double) output.record().getStoredBytes());
        if (!publish(pool, inputs, writeId, output)) {
            metrics.counter("packtable.maintenance.compaction.wasted.bytes")
                    .increment((double) output.record().getStoredBytes());
            return false;
        }
        metrics.counter("packtable.maintenance.compactions").increment();
        deletions.add(inputs.stream()
                .flatMap(input -> pool.getSegment(input).listAllKeys().stream())
                .toList());
        return true;
    }

    /** Assumes that the kept nodes have the mean size of all nodes of {@code inputs}. */
    private static void reserveKeptNodes(SpooledPack pack, List<SegmentEntry> inputs, int keptCount) {
        long nodeCount = 0;
        long nodeBytes = 0;
        for (SegmentEntry input : inputs) {
            nodeCount += input.record().getNodeCount();
            nodeBytes += input.record().getNodeBytes();
        }
        pack.reserveNodes(keptCount, nodeBytes / Math.max(1, nodeCount) * keptCount);
    }

    /** Returns the objects of {@code inputs} that no newer segment supersedes. */
private static RoaringBitmap findServedObjects(Pool pool, List<SegmentEntry> inputs) {
    RoaringBitmap served = pool.listNumbers(inputs);
    for (SegmentEntry other : pool.getManifest().getSegments()) {
        if (other.record().getIsSuperseding() && other.getMinRank() > inputs.getLast().getMaxRank()) {
            served.andNot(pool.getSegment(other).getNumbers());
        }
    }
    return served;
}

/** Returns the dead objects among {@code served} that neither another segment's deltas nor a repair can need. */
private static RoaringBitmap findDroppableObjects(Pool pool, List<SegmentEntry> inputs, RoaringBitmap served) {
    if (inputs.size() > 1 && !isLarge(pool, inputs)) {
        return new RoaringBitmap();
    }
    Set<SegmentEntry> inputSet = Set.copyOf(inputs);
    RoaringBitmap droppable = RoaringBitmap.and(served, pool.getDead());
    for (SegmentEntry other : pool.getManifest().getSegments()) {
        if (!droppable.isEmpty() && !inputSet.contains(other)) {
            droppable.andNot(pool.getSegment(other).getExternalBases());
        }
    }
    return droppable.isEmpty() || isConsistent(pool) ? droppable : new RoaringBitmap();
}

private static boolean isConsistent(Pool pool) {
    try {
        new PoolMembers(pool.getPools(), pool.getId()).forEach(new ConsistencyCheck(pool)::checkMember);
        return true;
    } catch (DanglingReferenceException | DataLossException e) {
        LOG.error("the compaction keeps the dead objects of pool {}: {}", pool.getId(), e.getMessage());
        return false;
    }
}

    private static SegmentContent planContent(
            Pool pool, List<SegmentEntry> inputs, RoaringBitmap kept, CompactionInput input) {
        List<SegmentEntry> segments = pool.getManifest().getSegments();
        List<GraphNode> nodes = new ArrayList<>();
        new Graph(pool).forEachNode(pool.filterGraphObjects(kept), nodes::add);
        RoaringBitmap superseded = inputs.stream()
                        .anyMatch(segment -> segment.record().getIsSuperseding())
                ? RoaringBitmap.and(kept, pool.listNumbers(segments.subList(0, segments.indexOf(inputs.getFirst()))))
                : new RoaringBitmap();
        Optional<RepositoryState> upstream =
                isLarge(pool, inputs) ? new PoolMembers(pool.getPools(), pool.getId()).findOldest() : Optional.empty();
        return input.toContent(
                upstream.map(RepositoryState::getReachable).orElseGet(RoaringBitmap::new),
                upstream.map(state -> state.getId().getLayoutGroup()).orElse(0),
                upstream.flatMap(Compactor::findTipTree).orElseGet(RoaringBitmap::new),
                superseded,
                nodes);
    }

    private static boolean isLarge(Pool pool, List<SegmentEntry> inputs) {
        return CompactionPolicy.getStoredBytes(inputs)
                >= CompactionPolicy.getStoredBytes(pool.getManifest().getSegments()) / LARGE_FRACTION_DIVISOR;
    }

    private static Optional<RoaringBitmap> findTipTree(RepositoryState state) {
        return state.getRefs()
                .find(state.getSettings().getHeadTarget())
                .map(tip -> new TreeWalker(state.getPool())
                        .getClosure(new Graph(state.getPool())
                                .getNode(tip.record().getNumber())
                                .getRoot()));
    }

    private static boolean publish(
            Pool pool, List<SegmentEntry> inputs, WriteId writeId, SegmentBuilder.Result output) {
        SegmentRecord record = output.record().toBuilder()
                .setMinRank(inputs.getFirst().getMinRank())
                .setMaxRank(inputs.getLast().getMaxRank())
                .build();
        Pool current = pool;
        for (Backoff backoff = new Backoff(pool.getRuntime(), "the compaction"); ; backoff.awaitRetry()) {
            PoolWrite write = new PoolWrite(current).add(PoolCell.COMPACTED_SEGMENT.createPut(record, writeId.nonce()));
            inputs.forEach(input -> write.require(new Condition.VersionEquals(input.key(), input.version()))
                    .add(Mutation.deleteKey(input.key())));
            if (write.tryCommit()) {
                return true;
            }
            pool.getRuntime().recordPath(RarePath.COMPACTION_CONFLICT);
            current = current.refresh();
            if (!Set.copyOf(current.getManifest().getSegments()).containsAll(inputs)
                    || writeId.startVersion() < current.getManifest().getEpoch().getWriteFloor()
                    || RoaringBitmap.intersects(current.getDead(), output.externalBases())) {
                return false;
            }
        }
    }
}
