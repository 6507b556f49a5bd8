package dev.packtable.store.maintenance;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.packtable.store.ProgressListener;
import dev.packtable.store.chunk.ChunkWriter;
import dev.packtable.store.chunk.WriteId;
import dev.packtable.store.graph.Graph;
import dev.packtable.store.graph.GraphNodeList;
import dev.packtable.store.graph.TreeWalker;
import dev.packtable.store.index.NumberedObject;
import dev.packtable.store.layout.DeltaRebaser;
import dev.packtable.store.layout.DeltaSearch;
import dev.packtable.store.layout.SegmentBuilder;
import dev.packtable.store.layout.SegmentContent;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.layout.Upstream;
import dev.packtable.store.pool.DanglingReferenceException;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.proto.SegmentRecord;
import dev.packtable.store.refs.RefEntry;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.Backoff;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.segment.SegmentWriter;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.MemoryBudget;
import dev.packtable.store.support.MemoryBudget.Item;
import dev.packtable.store.support.Search;
import dev.packtable.table.Condition;
import dev.packtable.table.DataLossException;
import dev.packtable.table.Mutation;
import dev.packtable.table.UnavailableException;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rewrites consecutive segments as one. Thread-safe. */
record Compactor(MemoryBudget memory, DeletionQueue deletions) {
    private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);
    private static final long SEARCHED_NODE_OVERHEAD_BYTES = 700;

    enum Mode {
        DEFAULT,
        /** Even a large compaction keeps the stored deltas. */
        NO_DELTA_SEARCH,
        /** No dead content stays as a delta base, however large that makes the output. */
        ERASE
    }

    /**
     * {@code kept} and {@code droppable} divide the objects that {@code inputs} serve. A part has only some of the kept ones.
     *
     * @param writtenBases the droppable objects that earlier parts have kept as delta bases
     */
    private record Job(
            Pool pool,
            List<SegmentEntry> inputs,
            WriteId writeId,
            RoaringBitmap kept,
            RoaringBitmap droppable,
            Mode mode,
            boolean isPart,
            RoaringBitmap writtenBases,
            ProgressListener progress) {
        Job createPart(RoaringBitmap partObjects, RoaringBitmap earlierBases) {
            return new Job(
                    pool, inputs, writeId, partObjects, droppable, mode, /* isPart= */ true, earlierBases, progress);
        }

        List<SegmentEntry> listOlderSegments() {
            List<SegmentEntry> segments = pool.getManifest().getSegments();
            return segments.subList(0, segments.indexOf(inputs.getFirst()));
        }

        /** Returns the dead bases in other segments that no compaction can drop, since an input lists them. */
        RoaringBitmap listExternalDeadBases() {
            return RoaringBitmap.and(listExternalBases(), pool.getDead());
        }

        RoaringBitmap listExternalBases() {
            RoaringBitmap bases = new RoaringBitmap();
            inputs.forEach(input -> bases.or(pool.getSegment(input).getExternalBases()));
            bases.andNot(pool.listNumbers(inputs));
            return bases;
        }
    }

    /**
     * Returns false, and changes nothing, if another writer replaced one of {@code inputs} meanwhile. Dropping dead objects
     * needs a read of every member, so only a large compaction or the rewrite of one segment drops them.
     */
    boolean compact(Pool pool, List<SegmentEntry> inputs, ProgressListener progress) {
        return compact(pool, inputs, Mode.DEFAULT, progress);
    }

    boolean compact(Pool pool, List<SegmentEntry> inputs, Mode mode, ProgressListener progress) {
        pool.loadSegments(inputs);
        WriteId writeId = pool.createWriteId();
        RoaringBitmap served = findServedObjects(pool, inputs);
        RoaringBitmap droppable = findDroppableObjects(pool, inputs, served);
        Job job = new Job(
                pool,
                inputs,
                writeId,
                RoaringBitmap.andNot(served, droppable),
                droppable,
                mode,
                /* isPart= */ false,
                /* writtenBases= */ new RoaringBitmap(),
                progress);
        SegmentBuilder.Result output = writeSegment(job);
        MeterRegistry metrics = pool.getRuntime().getMetrics();
        metrics.counter("packtable.maintenance.compaction.written.bytes")
                .increment((double) output.record().getStoredBytes());
        if (!publish(job, output)) {
            metrics.counter("packtable.maintenance.compaction.wasted.bytes")
                    .increment((double) output.record().getStoredBytes());
            return false;
        }
        metrics.counter("packtable.maintenance.compactions").increment();
        deletions.add(
                pool,
                inputs.stream()
                        .flatMap(input -> pool.getSegment(input).listAllKeys().stream())
                        .toList());
        return true;
    }

    /** Returns how many objects a compaction holds at once. It leaves some of the memory budget to pushes. */
    int getMaxObjectCount() {
        return memory.getMaxObjectCount() / 10 * 9;
    }

    private boolean needsParts(Job job) {
        int liveBaseCount = RoaringBitmap.andNotCardinality(
                job.listExternalBases(), job.pool().getDead());
        return job.kept().getCardinality() > getMaxObjectCount()
                || !memory.canRewrite(job.kept().getCardinality(), liveBaseCount);
    }

    /** Each object of a part can have a base in another part or segment, and a dead one that the part must keep. */
    private int getPartObjectCount() {
        int count = Search.findFirst(getMaxObjectCount() / 2, n -> !memory.canRewrite(2L * (n + 1), n + 1L));
        return Math.max(1, count);
    }

    private SegmentBuilder.Result writeSegment(Job job) {
        Pool pool = job.pool();
        ChunkWriter chunks = holdsDeadObjects(pool, job.inputs())
                ? pool.getChunks().createReservedSpaceWriter(job.writeId())
                : pool.getChunks().createWriter(job.writeId());
        try {
            return needsParts(job)
                    ? writeInParts(job, chunks)
                    : writeContent(
                            job,
                            /* retainedBases= */ new RoaringBitmap(),
                            content -> SegmentBuilder.writeSegment(pool, chunks, content, job.progress()));
        } catch (RuntimeException e) {
            // The output may have filled the reserved space, which the GC of other pools needs.
            try {
                pool.getChunks().deleteUnpublished(chunks);
            } catch (UnavailableException deletionFailure) {
                e.addSuppressed(deletionFailure);
            }
            throw e;
        }
    }

    /**
     * Rewrites a segment that a process with more memory wrote. Each part reads its bases in other parts from the input, as
     * if they were in another segment. Stored order keeps those few.
     */
    private SegmentBuilder.Result writeInParts(Job job, ChunkWriter chunks) {
        Pool pool = job.pool();
        SegmentWriter writer = SegmentBuilder.createWriter(
                pool, chunks, job.kept().getCardinality() + job.droppable().getCardinality());
        RoaringBitmap writtenBases = new RoaringBitmap();
        for (RoaringBitmap part : CompactionInput.splitInStoredOrder(pool, job.kept(), getPartObjectCount())) {
            RoaringBitmap written = writeContent(
                    job.createPart(part, writtenBases),
                    /* retainedBases= */ new RoaringBitmap(),
                    content -> {
                        SegmentBuilder.appendEntries(pool, writer, content, job.progress());
                        return Codecs.collectBitmap(
                                content.storedEntries().stream().map(content.numbers()::get));
                    });
            writtenBases.or(RoaringBitmap.andNot(written, part));
        }
        return SegmentBuilder.finishSegment(chunks, writer, readNodes(pool, job.kept()), findSuperseded(job));
    }

    /**
     * Passes to {@code writer} entries whose deltas need no dead object outside of them, except {@code retainedBases}. If
     * that is empty and they would be far larger than their inputs, it starts again with the bases that the mode allows.
     */
    private <T> T writeContent(Job job, RoaringBitmap retainedBases, Function<SegmentContent, T> writer) {
        Pool pool = job.pool();
        RoaringBitmap spooledBases = RoaringBitmap.and(retainedBases, job.droppable());
        spooledBases.andNot(job.writtenBases());
        RoaringBitmap retainableBases;
        try (SpooledPack pack =
                new SpooledPack(pool, memory, job.kept().getLongCardinality() + spooledBases.getCardinality())) {
            CompactionInput input = CompactionInput.read(pool, job.kept(), spooledBases, pack);
            if (isLarge(pool, job.inputs())) {
                input.verifyIds(job.progress());
            }
            SegmentContent content = planContent(job, input);
            CompactionInput.dropUnusedBases(content, job.kept().getCardinality());
            DeltaRebaser rebaser = new DeltaRebaser(pool, content, RoaringBitmap.andNot(pool.getDead(), retainedBases));
            retainableBases = retainedBases.isEmpty() && rebaser.exceedsBudget()
                    ? findRetainableBases(job, input)
                    : new RoaringBitmap();
            if (retainableBases.isEmpty()) {
                return writer.apply(rebaser.getContent());
            }
        }
        return writeContent(job, retainableBases, writer);
    }

    /** Only a blob can be stored without graph data and without the objects that it refers to. */
    private static RoaringBitmap findRetainableBases(Job job, CompactionInput input) {
        RoaringBitmap deadBlobs = job.pool()
                .filterByType(RoaringBitmap.or(job.droppable(), job.listExternalDeadBases()), type -> type == OBJ_BLOB);
        return job.mode() == Mode.ERASE ? input.findContainedBases(deadBlobs) : deadBlobs;
    }

    /** Returns false if this process's heap is too small for the graph nodes that a delta search holds. */
    private static boolean tryReserveSearch(SegmentContent content) {
        MemoryBudget.Reservation reservation = content.pack().getReservation();
        long nodeBytes = content.nodes().stream()
                .mapToLong(node -> SEARCHED_NODE_OVERHEAD_BYTES + node.getSerializedSize())
                .sum();
        if (!reservation.isWithinLimit(Item.SEARCHED_NODE_BYTE, nodeBytes)) {
            return false;
        }
        reservation.growTo(Item.SEARCHED_NODE_BYTE, nodeBytes);
        return true;
    }

    /** Returns whether {@code inputs} store dead objects, or keep them stored as delta bases. */
    private static boolean holdsDeadObjects(Pool pool, List<SegmentEntry> inputs) {
        return inputs.stream()
                .map(pool::getSegment)
                .anyMatch(segment -> RoaringBitmap.intersects(pool.getDead(), segment.getNumbers())
                        || RoaringBitmap.intersects(pool.getDead(), segment.getExternalBases()));
    }

    /** Returns the objects of {@code inputs} that no newer segment supersedes. */
    private static RoaringBitmap findServedObjects(Pool pool, List<SegmentEntry> inputs) {
        RoaringBitmap served = pool.listNumbers(inputs);
        for (SegmentEntry other : pool.getManifest().getSegments()) {
            if (other.record().getIsSuperseding()
                    && other.getMinRank() > inputs.getLast().getMaxRank()) {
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

    private static List<GraphNode> readNodes(Pool pool, RoaringBitmap objects) {
        RoaringBitmap graphObjects = pool.filterGraphObjects(objects);
        List<GraphNode> nodes = new GraphNodeList(pool.getScratch(), graphObjects.getCardinality());
        new Graph(pool).forEachNode(graphObjects, nodes::add);
        return nodes;
    }

    private static RoaringBitmap findSuperseded(Job job) {
        return job.inputs().stream().anyMatch(segment -> segment.record().getIsSuperseding())
                ? RoaringBitmap.and(job.kept(), job.pool().listNumbers(job.listOlderSegments()))
                : new RoaringBitmap();
    }

    private static SegmentContent planContent(Job job, CompactionInput input) {
        Pool pool = job.pool();
        List<SegmentEntry> inputs = job.inputs();
        List<SegmentEntry> segments = pool.getManifest().getSegments();
        List<SegmentEntry> olderSegments = job.listOlderSegments();
        List<GraphNode> nodes = job.isPart() ? List.of() : readNodes(pool, job.kept());
        RoaringBitmap superseded = findSuperseded(job);
        // A new base from a hint or a search could close a cycle with the deltas of another part.
        if (job.isPart() || !isLarge(pool, inputs)) {
            return input.toContent(Upstream.createEmpty(), superseded, nodes);
        }
        // A newer segment pays for its tip tree with whole copies. A searchable pool is soon merged as a whole instead.
        boolean needsTipTree = olderSegments.isEmpty() || !CompactionPolicy.isSearchable(pool.getRuntime(), segments);
        Upstream upstream = new PoolMembers(pool.getPools(), pool.getId())
                .findOldest()
                .map(state -> readUpstream(state, needsTipTree))
                .orElseGet(Upstream::createEmpty);
        SegmentContent content = input.toContent(upstream, superseded, nodes);
        // An older segment can have deltas against a superseding one, so a new delta could close a cycle.
        boolean mayCloseCycle = inputs.size() < segments.size()
                && segments.stream().anyMatch(segment -> segment.record().getIsSuperseding());
        if (job.mode() == Mode.NO_DELTA_SEARCH
                || mayCloseCycle
                || !CompactionPolicy.isSearchable(pool.getRuntime(), inputs)
                || !tryReserveSearch(content)) {
            return content;
        }
        RoaringBitmap olderObjects = RoaringBitmap.andNot(pool.listNumbers(olderSegments), pool.getDead());
        try {
            // Those deltas outlast the superseding flag, which ends when the lost copy is dropped.
            if (hasDeltasAgainst(pool, olderSegments, job.kept())) {
                return content;
            }
            return content.withEncoding(DeltaSearch.findEncoding(
                    pool, content, upstream, olderObjects, input.findForeignEntries(upstream), job.progress()));
        } catch (DataLossException e) {
            LOG.error(
                    "the compaction of pool {} keeps its stored deltas; run verify: {}", pool.getId(), e.getMessage());
            return content;
        }
    }

    private static boolean hasDeltasAgainst(Pool pool, List<SegmentEntry> segments, RoaringBitmap bases) {
        pool.loadSegments(segments);
        return segments.stream()
                .anyMatch(segment ->
                        RoaringBitmap.intersects(pool.getSegment(segment).getExternalBases(), bases));
    }

    /** A large compaction hashes every object again, and searches for deltas. */
    private static boolean isLarge(Pool pool, List<SegmentEntry> inputs) {
        return CompactionPolicy.isLarge(inputs, pool.getManifest().getSegments());
    }

    private static Upstream readUpstream(RepositoryState state, boolean needsTipTree) {
        Graph graph = new Graph(state.getPool());
        Optional<NumberedObject> tip =
                state.getRefs().find(state.getSettings().getHeadTarget()).map(RefEntry::getTarget);
        return new Upstream(
                state.getId().getLayoutGroup(),
                state.getReachable(),
                graph.computeReachable(tip.stream().toList()),
                tip.filter(_ -> needsTipTree)
                        .map(commit -> new TreeWalker(state.getPool())
                                .getClosure(graph.getNode(commit.number()).getRoot()))
                        .orElseGet(RoaringBitmap::new));
    }

    private static boolean publish(Job job, SegmentBuilder.Result output) {
        Pool pool = job.pool();
        List<SegmentEntry> inputs = job.inputs();
        WriteId writeId = job.writeId();
        RoaringBitmap liveBases = RoaringBitmap.andNot(output.externalBases(), job.listExternalDeadBases());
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
                    || RoaringBitmap.intersects(current.getDead(), liveBases)) {
                return false;
            }
        }
    }
}
