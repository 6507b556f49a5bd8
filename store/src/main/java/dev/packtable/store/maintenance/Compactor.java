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
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolCell;
import dev.packtable.store.pool.PoolTransaction;
import dev.packtable.store.pool.PoolWrite;
import dev.packtable.store.pool.SegmentEntry;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.proto.SegmentRecord;
import dev.packtable.store.refs.RefEntry;
import dev.packtable.store.refs.RepositoryState;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.segment.SegmentWriter;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.MemoryBudget;
import dev.packtable.store.support.MemoryBudget.Item;
import dev.packtable.store.support.ScratchSpace;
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
record Compactor(StoreServices services, MemoryBudget memory, DeletionQueue deletions) {
    private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);
    private static final long SEARCHED_NODE_OVERHEAD_BYTES = 700;

    enum Mode {
        DEFAULT,
        /** Even a large compaction keeps the stored deltas. */
        NO_DELTA_SEARCH,
        /** Even a large compaction only copies its entries, like a small one. */
        COPY,
        /** No dead content stays as a delta base, however large that makes the output. */
        ERASE
    }

    /**
     * {@code kept} and {@code droppable} divide the objects that {@code inputs} serve. A part has only some of the kept ones.
     *
     * @param writtenBases the droppable objects that earlier parts have kept as delta bases
     */
    private record Job(
            ObjectLoader loader,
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
                    loader, inputs, writeId, partObjects, droppable, mode, /* isPart= */ true, earlierBases, progress);
        }

        Job withoutObjects(RoaringBitmap objects) {
            return new Job(
                    loader,
                    inputs,
                    writeId,
                    RoaringBitmap.andNot(kept, objects),
                    droppable,
                    mode,
                    isPart,
                    writtenBases,
                    progress);
        }

        boolean isLarge() {
            return Compactor.isLarge(loader, inputs, mode);
        }

        List<SegmentEntry> listOlderSegments() {
            List<SegmentEntry> segments = loader.getManifest().getSegments();
            return segments.subList(0, segments.indexOf(inputs.getFirst()));
        }

        /** Returns the dead bases in other segments that no compaction can drop, since an input lists them. */
        RoaringBitmap listExternalDeadBases() {
            return RoaringBitmap.and(listExternalBases(), loader.getDead());
        }

        RoaringBitmap listExternalBases() {
            RoaringBitmap bases = new RoaringBitmap();
            inputs.forEach(input -> bases.or(loader.getSegment(input).getExternalBases()));
            bases.andNot(loader.listNumbers(inputs));
            return bases;
        }
    }

    /**
     * Returns false, and changes nothing, if another writer replaced one of {@code inputs} meanwhile. Dropping dead objects
     * needs a read of every member, so only a large compaction or the rewrite of one segment drops them.
     */
    boolean compact(ObjectLoader loader, List<SegmentEntry> inputs, ProgressListener progress) {
        return compact(loader, inputs, Mode.DEFAULT, progress);
    }

    boolean compact(ObjectLoader loader, List<SegmentEntry> inputs, Mode mode, ProgressListener progress) {
        loader.loadSegments(inputs);
        WriteId writeId = loader.getSnapshot().createWriteId(services.runtime().getRandom());
        RoaringBitmap served = findServedObjects(loader, inputs);
        RoaringBitmap droppable = findDroppableObjects(services, loader, inputs, mode, served);
        Job job = new Job(
                loader,
                inputs,
                writeId,
                RoaringBitmap.andNot(served, droppable),
                droppable,
                mode,
                /* isPart= */ false,
                /* writtenBases= */ new RoaringBitmap(),
                progress);
        ChunkWriter chunks = holdsDeadObjects(loader, inputs)
                ? services.chunks().createReservedSpaceWriter(writeId)
                : services.chunks().createWriter(writeId);
        SegmentBuilder.Result output = writeSegment(job, chunks);
        MeterRegistry metrics = services.runtime().getMetrics();
        metrics.counter("packtable.maintenance.compaction.written.bytes").increment((double) chunks.getWrittenBytes());
        if (!publish(services, job, output)) {
            metrics.counter("packtable.maintenance.compaction.wasted.bytes")
                    .increment((double) chunks.getWrittenBytes());
            return false;
        }
        metrics.counter("packtable.maintenance.compactions").increment();
        deletions.add(
                loader.getSnapshot(),
                inputs.stream()
                        .flatMap(input -> loader.getSegment(input).listAllKeys().stream())
                        .filter(key -> !chunks.getReusedKeys().contains(key))
                        .toList());
        return true;
    }

    /** Returns how many objects a compaction holds at once. It leaves some of the memory budget to pushes. */
    int getMaxObjectCount() {
        return memory.getMaxObjectCount() / 10 * 9;
    }

    private boolean needsParts(Job job) {
        int liveBaseCount = RoaringBitmap.andNotCardinality(
                job.listExternalBases(), job.loader().getDead());
        return job.kept().getCardinality() > getMaxObjectCount()
                || !memory.canRewrite(job.kept().getCardinality(), liveBaseCount);
    }

    /** Each object of a part can have a base in another part or segment, and a dead one that the part must keep. */
    private int getPartObjectCount() {
        int count = Search.findFirst(getMaxObjectCount() / 2, n -> !memory.canRewrite(2L * (n + 1), n + 1L));
        return Math.max(1, count);
    }

    private SegmentBuilder.Result writeSegment(Job job, ChunkWriter chunks) {
        try {
            return needsParts(job) ? writeInParts(job, chunks) : writeAtOnce(job, chunks);
        } catch (RuntimeException e) {
            // The output may have filled the reserved space, which the GC of other pools needs.
            try {
                services.chunks().deleteUnpublished(chunks);
            } catch (UnavailableException deletionFailure) {
                e.addSuppressed(deletionFailure);
            }
            throw e;
        }
    }

    private SegmentBuilder.Result writeAtOnce(Job job, ChunkWriter chunks) {
        ObjectLoader loader = job.loader();
        UnreadChunks unread = UnreadChunks.selectChunks(
                services,
                loader,
                job.isLarge() || job.inputs().size() == 1 ? new RoaringBitmap() : job.kept(),
                () -> RoaringBitmap.or(loader.getDead(), findLeadingObjects(services, job)));
        return writeContent(
                job.withoutObjects(unread.numbers()),
                chunks,
                /* retainedBases= */ new RoaringBitmap(),
                content -> {
                    SegmentWriter writer = SegmentBuilder.createCompactionWriter(
                            services.metadata(),
                            services.scratch(),
                            loader,
                            chunks,
                            content.storedEntries().cardinality()
                                    + unread.numbers().getCardinality());
                    unread.appendTo(writer);
                    SegmentBuilder.appendEntries(loader, writer, content, job.progress());
                    return SegmentBuilder.finishSegment(chunks, writer, content.nodes(), findSuperseded(job));
                });
    }

    /**
     * Rewrites a segment that a process with more memory wrote. Each part reads its bases in other parts from the input, as
     * if they were in another segment. Stored order keeps those few.
     */
    private SegmentBuilder.Result writeInParts(Job job, ChunkWriter chunks) {
        ObjectLoader loader = job.loader();
        SegmentWriter writer = SegmentBuilder.createWriter(
                services.metadata(),
                services.scratch(),
                loader,
                chunks,
                job.kept().getCardinality() + job.droppable().getCardinality());
        RoaringBitmap writtenBases = new RoaringBitmap();
        for (RoaringBitmap part : CompactionInput.splitInStoredOrder(loader, job.kept(), getPartObjectCount())) {
            RoaringBitmap written = writeContent(
                    job.createPart(part, writtenBases),
                    chunks,
                    /* retainedBases= */ new RoaringBitmap(),
                    content -> {
                        SegmentBuilder.appendEntries(loader, writer, content, job.progress());
                        return Codecs.collectBitmap(
                                content.storedEntries().stream().map(content.numbers()::get));
                    });
            writtenBases.or(RoaringBitmap.andNot(written, part));
        }
        return SegmentBuilder.finishSegment(
                chunks, writer, readNodes(services.scratch(), loader, job.kept()), findSuperseded(job));
    }

    /**
     * Passes to {@code writer} entries whose deltas need no dead object outside of them, except {@code retainedBases}. If
     * that is empty and they would be far larger than their inputs, it starts again with the bases that the mode allows.
     */
    private <T> T writeContent(
            Job job, ChunkWriter chunks, RoaringBitmap retainedBases, Function<SegmentContent, T> writer) {
        ObjectLoader loader = job.loader();
        RoaringBitmap spooledBases = RoaringBitmap.and(retainedBases, job.droppable());
        spooledBases.andNot(job.writtenBases());
        RoaringBitmap retainableBases;
        try (SpooledPack pack = new SpooledPack(
                services, loader, memory, job.kept().getLongCardinality() + spooledBases.getCardinality())) {
            CompactionInput input = CompactionInput.read(services.chunks(), loader, job.kept(), spooledBases, pack);
            if (job.isLarge()) {
                input.verifyIds(job.progress());
            }
            SegmentContent content = planContent(services, job, input);
            CompactionInput.dropUnusedBases(content, job.kept().getCardinality());
            DeltaRebaser rebaser =
                    new DeltaRebaser(loader, content, RoaringBitmap.andNot(loader.getDead(), retainedBases));
            retainableBases = retainedBases.isEmpty() && rebaser.exceedsBudget()
                    ? findRetainableBases(job, input)
                    : new RoaringBitmap();
            if (retainableBases.isEmpty()) {
                input.getReusableAddresses().forEach(chunks::allowReuse);
                return writer.apply(rebaser.getContent());
            }
        }
        return writeContent(job, chunks, retainableBases, writer);
    }

    /** Only a blob can be stored without graph data and without the objects that it refers to. */
    private static RoaringBitmap findRetainableBases(Job job, CompactionInput input) {
        RoaringBitmap deadBlobs = job.loader()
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
    private static boolean holdsDeadObjects(ObjectLoader loader, List<SegmentEntry> inputs) {
        return inputs.stream()
                .map(loader::getSegment)
                .anyMatch(segment -> RoaringBitmap.intersects(loader.getDead(), segment.getNumbers())
                        || RoaringBitmap.intersects(loader.getDead(), segment.getExternalBases()));
    }

    /** Returns the objects of {@code inputs} that no newer segment supersedes. */
    private static RoaringBitmap findServedObjects(ObjectLoader loader, List<SegmentEntry> inputs) {
        RoaringBitmap served = loader.listNumbers(inputs);
        for (SegmentEntry other : loader.getManifest().getSegments()) {
            if (other.record().getIsSuperseding()
                    && other.getMinRank() > inputs.getLast().getMaxRank()) {
                served.andNot(loader.getSegment(other).getNumbers());
            }
        }
        return served;
    }

    /** Returns the dead objects among {@code served} that neither another segment's deltas nor a repair can need. */
    private static RoaringBitmap findDroppableObjects(
            StoreServices services, ObjectLoader loader, List<SegmentEntry> inputs, Mode mode, RoaringBitmap served) {
        if (inputs.size() > 1 && !isLarge(loader, inputs, mode)) {
            return new RoaringBitmap();
        }
        Set<SegmentEntry> inputSet = Set.copyOf(inputs);
        RoaringBitmap droppable = RoaringBitmap.and(served, loader.getDead());
        if (!droppable.isEmpty()) {
            loader.loadSegments(loader.getManifest().getSegments());
        }
        for (SegmentEntry other : loader.getManifest().getSegments()) {
            if (!droppable.isEmpty() && !inputSet.contains(other)) {
                droppable.andNot(loader.getSegment(other).getExternalBases());
            }
        }
        return droppable.isEmpty() || isConsistent(services, loader) ? droppable : new RoaringBitmap();
    }

    private static boolean isConsistent(StoreServices services, ObjectLoader loader) {
        try {
            new PoolMembers(services, loader.getPoolId())
                    .forEach(new ConsistencyCheck(services.runtime(), loader)::checkMember);
            return true;
        } catch (DanglingReferenceException | DataLossException e) {
            LOG.error("the compaction keeps the dead objects of pool {}: {}", loader.getPoolId(), e.getMessage());
            return false;
        }
    }

    private static List<GraphNode> readNodes(ScratchSpace scratch, ObjectLoader loader, RoaringBitmap objects) {
        RoaringBitmap graphObjects = loader.filterGraphObjects(objects);
        List<GraphNode> nodes = new GraphNodeList(scratch, graphObjects.getCardinality());
        new Graph(loader).forEachNode(graphObjects, nodes::add);
        return nodes;
    }

    private static RoaringBitmap findSuperseded(Job job) {
        return job.inputs().stream().anyMatch(segment -> segment.record().getIsSuperseding())
                ? RoaringBitmap.and(job.kept(), job.loader().listNumbers(job.listOlderSegments()))
                : new RoaringBitmap();
    }

    private static SegmentContent planContent(StoreServices services, Job job, CompactionInput input) {
        ObjectLoader loader = job.loader();
        List<SegmentEntry> inputs = job.inputs();
        List<SegmentEntry> segments = loader.getManifest().getSegments();
        List<SegmentEntry> olderSegments = job.listOlderSegments();
        List<GraphNode> nodes = job.isPart() ? List.of() : readNodes(services.scratch(), loader, job.kept());
        RoaringBitmap superseded = findSuperseded(job);
        // A new base from a hint or a search could close a cycle with the deltas of another part.
        if (job.isPart() || !job.isLarge()) {
            return input.toContent(Upstream.createEmpty(), findLeadingObjects(services, job), superseded, nodes);
        }
        // A newer segment pays for its tip tree with whole copies. A searchable pool is soon merged as a whole instead.
        boolean needsTipTree = olderSegments.isEmpty() || !CompactionPolicy.isSearchable(services.runtime(), segments);
        Upstream upstream = new PoolMembers(services, loader.getPoolId())
                .findOldest()
                .map(state -> readUpstream(state, needsTipTree))
                .orElseGet(Upstream::createEmpty);
        SegmentContent content = input.toContent(upstream, findLeadingObjects(services, job), superseded, nodes);
        // An older segment can have deltas against a superseding one, so a new delta could close a cycle.
        boolean mayCloseCycle = inputs.size() < segments.size()
                && segments.stream().anyMatch(segment -> segment.record().getIsSuperseding());
        if (job.mode() == Mode.NO_DELTA_SEARCH
                || mayCloseCycle
                || !CompactionPolicy.isSearchable(services.runtime(), inputs)
                || !tryReserveSearch(content)) {
            return content;
        }
        RoaringBitmap olderObjects = RoaringBitmap.andNot(loader.listNumbers(olderSegments), loader.getDead());
        try {
            // Those deltas outlast the superseding flag, which ends when the lost copy is dropped.
            if (hasDeltasAgainst(loader, olderSegments, job.kept())) {
                return content;
            }
            return content.withEncoding(DeltaSearch.findEncoding(
                    services.index(),
                    loader,
                    content,
                    upstream,
                    olderObjects,
                    input.findForeignEntries(upstream),
                    job.progress()));
        } catch (DataLossException e) {
            LOG.error(
                    "the compaction of pool {} keeps its stored deltas; run verify: {}",
                    loader.getPoolId(),
                    e.getMessage());
            return content;
        }
    }

    /**
     * Returns the objects of upstream's default branch, if they are a minority in recent pushes. Left among those of other branches,
     * they would make a fetch of that branch read everything that was pushed since the client's last one.
     */
    private static RoaringBitmap findLeadingObjects(StoreServices services, Job job) {
        if (job.listOlderSegments().isEmpty()
                || !services.runtime().exceeds(Threshold.CHUNK_BYTES, CompactionPolicy.getStoredBytes(job.inputs()))) {
            return new RoaringBitmap();
        }
        return LostData.tryRead(() -> new PoolMembers(services, job.loader().getPoolId())
                        .findOldest()
                        .map(state -> new Graph(state.getLoader())
                                .computeReachable(findDefaultTip(state).stream().toList())))
                .flatMap(Function.identity())
                .map(defaultBranch -> RoaringBitmap.and(defaultBranch, job.kept()))
                .filter(objects -> objects.getCardinality() < job.kept().getCardinality() / 2)
                .orElseGet(RoaringBitmap::new);
    }

    private static Optional<NumberedObject> findDefaultTip(RepositoryState state) {
        return state.getRefs().find(state.getSettings().getHeadTarget()).map(RefEntry::getTarget);
    }

    private static boolean hasDeltasAgainst(ObjectLoader loader, List<SegmentEntry> segments, RoaringBitmap bases) {
        loader.loadSegments(segments);
        return segments.stream()
                .anyMatch(segment ->
                        RoaringBitmap.intersects(loader.getSegment(segment).getExternalBases(), bases));
    }

    /** A large compaction hashes every object again, and searches for deltas. */
    private static boolean isLarge(ObjectLoader loader, List<SegmentEntry> inputs, Mode mode) {
        return mode != Mode.COPY
                && CompactionPolicy.isLarge(inputs, loader.getManifest().getSegments());
    }

    private static Upstream readUpstream(RepositoryState state, boolean needsTipTree) {
        Graph graph = new Graph(state.getLoader());
        Optional<NumberedObject> tip = findDefaultTip(state);
        return new Upstream(
                state.getId().getLayoutGroup(),
                state.getReachable(),
                graph.computeReachable(tip.stream().toList()),
                tip.filter(_ -> needsTipTree)
                        .map(commit -> new TreeWalker(state.getLoader())
                                .getClosure(graph.getNode(commit.number()).getRoot()))
                        .orElseGet(RoaringBitmap::new));
    }

    private static boolean publish(StoreServices services, Job job, SegmentBuilder.Result output) {
        ObjectLoader loader = job.loader();
        List<SegmentEntry> inputs = job.inputs();
        WriteId writeId = job.writeId();
        RoaringBitmap liveBases = RoaringBitmap.andNot(output.externalBases(), job.listExternalDeadBases());
        SegmentRecord record = output.record().toBuilder()
                .setMinRank(inputs.getFirst().getMinRank())
                .setMaxRank(inputs.getLast().getMaxRank())
                .build();
        return PoolTransaction.call(services.runtime(), "the compaction", transaction -> {
            ObjectLoader current = transaction.isRetry() ? loader.refresh() : loader;
            if (transaction.isRetry()
                    && (!Set.copyOf(current.getManifest().getSegments()).containsAll(inputs)
                            || writeId.startVersion()
                                    < current.getManifest().getControl().getWriteFloor()
                            || RoaringBitmap.intersects(current.getDead(), liveBases))) {
                return Optional.of(false);
            }
            PoolWrite write = new PoolWrite(services, current.getSnapshot())
                    .add(PoolCell.COMPACTED_SEGMENT.createPut(record, writeId.nonce()));
            inputs.forEach(input -> write.require(new Condition.VersionEquals(input.key(), input.version()))
                    .add(Mutation.deleteKey(input.key())));
            if (write.tryCommit()) {
                return Optional.of(true);
            }
            services.runtime().recordPath(RarePath.COMPACTION_CONFLICT);
            return Optional.empty();
        });
    }
}
