package dev.packtable.store.layout;

import com.google.protobuf.ByteString;
import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ProgressListener;
import dev.packtable.store.chunk.ChunkWriter;
import dev.packtable.store.format.ContentReader;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.Deltas;
import dev.packtable.store.format.Payload;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.PoolMetadata;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.proto.SegmentHeader;
import dev.packtable.store.proto.SegmentRecord;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.store.segment.SegmentWriter;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.ProgressCounter;
import dev.packtable.store.support.ScratchSpace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Stores one segment, laid out by repository, tip tree membership, type and delta chain. Not thread-safe. */
public final class SegmentBuilder {
    private static final int NO_BASE = DeltaSource.NO_BASE;
    private static final int MAX_WINDOW_REENCODED_BYTES = 16 << 20;
    private static final int REENCODED_ENTRY_OVERHEAD_BYTES = 200;
    private static final int REENCODE_BATCH_SIZE = 16;
    private static final int POSITION_BITS = 28;
    private static final long MAX_GROUP_RANK = (1L << Integer.SIZE) - 1;
    private static final long ADJACENT_BYTES = 16 << 20;

    private final SegmentContent content;
    private final SpooledPack pack;
    private final DeltaPlan deltas;
    private final EntrySink sink;
    private long payloadBytes;

    /** Receives the entries in stored order. */
    private interface EntrySink {
        void addEntry(int entry, int payloadBytes, Consumer<SegmentWriter> appender);
    }

    private SegmentBuilder(ObjectLoader loader, SegmentContent content, EntrySink sink) {
        this.content = content;
        pack = content.pack();
        deltas = new DeltaPlan(loader, content);
        this.sink = sink;
    }

    /** Returns once all chunks of the segment are durable. */
    public static Result writeSegment(
            PoolMetadata metadata,
            ObjectLoader loader,
            ChunkWriter chunks,
            SegmentContent content,
            ProgressListener progress) {
        SegmentWriter writer = createWriter(
                metadata,
                content.pack().getScratch(),
                loader,
                chunks,
                content.storedEntries().cardinality());
        appendEntries(loader, writer, content, progress);
        return finishSegment(chunks, writer, content.nodes(), content.superseded());
    }

    /** Starts a segment for {@link #appendEntries} and {@link #finishSegment}. */
    public static SegmentWriter createWriter(
            PoolMetadata metadata, ScratchSpace scratch, ObjectLoader loader, ChunkWriter chunks, int maxObjectCount) {
        return createWriter(metadata, scratch, loader, chunks, maxObjectCount, Threshold.EMBEDDED_OBJECT_COUNT);
    }

    /** Like {@link #createWriter}, for the output of a compaction. */
    public static SegmentWriter createCompactionWriter(
            PoolMetadata metadata, ScratchSpace scratch, ObjectLoader loader, ChunkWriter chunks, int objectCount) {
        return createWriter(metadata, scratch, loader, chunks, objectCount, Threshold.EMBEDDED_COMPACTED_OBJECT_COUNT);
    }

    /** Like {@link #createWriter}, for several pushes. Consecutive batches go to different tablets, since one could not take them all. */
    public static SegmentWriter createBatchWriter(
            PoolMetadata metadata, ScratchSpace scratch, ObjectLoader loader, ChunkWriter chunks, int objectCount) {
        SegmentWriter writer = new SegmentWriter(
                loader.getObjectFormat(),
                chunks,
                scratch,
                objectCount,
                metadata.getClusterVersion(),
                Codecs.encodeLongs(chunks.getRuntime().getRandom().nextLong()),
                /* hasDirectory= */ false);
        writer.markAsBatch();
        return writer;
    }

    private static SegmentWriter createWriter(
            PoolMetadata metadata,
            ScratchSpace scratch,
            ObjectLoader loader,
            ChunkWriter chunks,
            int maxObjectCount,
            Threshold embeddedObjectCount) {
        return new SegmentWriter(
                loader.getObjectFormat(),
                chunks,
                scratch,
                maxObjectCount,
                metadata.getClusterVersion(),
                computeLocalityKey(loader),
                chunks.getRuntime().exceeds(embeddedObjectCount, maxObjectCount));
    }

    /** The key changes as the pool grows, so a busy pool's writes move from tablet to tablet. */
    private static ByteString computeLocalityKey(ObjectLoader loader) {
        long poolBytes = loader.getManifest().getSegments().stream()
                .mapToLong(segment -> segment.record().getStoredBytes())
                .sum();
        return Codecs.encodeLongs(loader.getPoolId().value(), poolBytes / ADJACENT_BYTES);
    }

    /** Writes the entries of {@code content}, without its graph nodes. */
    public static void appendEntries(
            ObjectLoader loader, SegmentWriter writer, SegmentContent content, ProgressListener progress) {
        new SegmentBuilder(loader, content, (_, _, appender) -> appender.accept(writer))
                .write(progress, writer::finishGroup);
    }

    /** Encodes the entries of a small push without a tip tree, for a segment that it shares with others. */
    public static EncodedEntries encodeEntries(ObjectLoader loader, SegmentContent content) {
        EncodedEntries entries = new EncodedEntries();
        new SegmentBuilder(
                        loader,
                        content,
                        (entry, payloadBytes, appender) -> entries.addEntry(
                                ((long) content.groups().applyAsInt(entry) << 3)
                                        | content.pack().getType(entry),
                                payloadBytes,
                                appender))
                .write(ProgressListener.NONE, () -> {});
        return entries;
    }

    private void write(ProgressListener listener, Runnable groupFinisher) {
        IntBuffer order = computeOrder(writeUnchangedChunks(groupFinisher));
        ProgressCounter progress = new ProgressCounter(listener, "Storing objects", order.limit());
        for (int start = 0; start < order.limit(); ) {
            int end = start;
            IntList reencodedEntries = new IntArrayList();
            for (long bytes = 0; end < order.limit() && bytes < MAX_WINDOW_REENCODED_BYTES; end++) {
                if (!isCopied(order.get(end))) {
                    reencodedEntries.add(order.get(end));
                    bytes += (long) pack.getObjectSize(order.get(end)) + REENCODED_ENTRY_OVERHEAD_BYTES;
                }
            }
            Iterator<DeltaSource.Entry> reencoded =
                    reencodeAll(reencodedEntries).iterator();
            for (; start < end; start++) {
                int entry = order.get(start);
                if (start > 0 && getGroupKey(entry) != getGroupKey(order.get(start - 1))) {
                    groupFinisher.run();
                }
                addEntry(entry, isCopied(entry) ? getSpooledEntry(entry) : reencoded.next());
                progress.increment();
            }
        }
        pack.getSpool().verifyChecksum();
    }

    /** Returns the entries that it has not written. A base stays next to its deltas instead. */
    private BitSet writeUnchangedChunks(Runnable groupFinisher) {
        if (content.reusableChunks().isEmpty()) {
            return content.storedEntries();
        }
        BitSet remaining = (BitSet) content.storedEntries().clone();
        BitSet bases = new BitSet();
        remaining.stream().map(deltas::getBaseKey).filter(key -> key >= 0).forEach(bases::set);
        for (ReusableChunk chunk : content.reusableChunks()) {
            if (IntStream.range(chunk.start(), chunk.end())
                    .allMatch(entry -> remaining.get(entry)
                            && !bases.get(entry)
                            && deltas.getBaseKey(entry) == NO_BASE
                            && deltas.isPayloadReusable(entry)
                            && getGroupKey(entry) == getGroupKey(chunk.start()))) {
                IntStream.range(chunk.start(), chunk.end()).forEach(entry -> addEntry(entry, getSpooledEntry(entry)));
                remaining.clear(chunk.start(), chunk.end());
                groupFinisher.run();
            }
        }
        return remaining;
    }

    private IntBuffer computeOrder(BitSet entries) {
        ScratchSpace scratch = content.pack().getScratch();
        IntBuffer preorder =
                DeltaForest.computePreorder(scratch, pack.getEntryCount(), deltas::getBaseKey, entries::get);
        LongBuffer sortKeys = scratch.allocateLongs(preorder.limit());
        for (int position = 0; position < preorder.limit(); position++) {
            sortKeys.put(position, (getGroupKey(preorder.get(position)) << POSITION_BITS) | position);
        }
        scratch.sortLongs(sortKeys);
        return scratch.allocateInts(
                preorder.limit(), i -> preorder.get((int) sortKeys.get(i) & ((1 << POSITION_BITS) - 1)));
    }

    private long getGroupKey(int entry) {
        long rank = content.leadingObjects().contains(content.getNumber(entry))
                ? 0
                : Math.min(
                        MAX_GROUP_RANK,
                        1 + Integer.toUnsignedLong(content.groups().applyAsInt(entry) - content.firstGroup()));
        return (rank << 3) | (content.isInTipTree(entry) ? 0 : 4) | (pack.getType(entry) - 1);
    }

    private boolean isCopied(int entry) {
        return deltas.isPayloadReusable(entry)
                && (content.encoding().origin() == EntryEncoding.Origin.INPUT_SEGMENTS
                        || !PayloadCheck.needsCheck(pack, entry));
    }

    private DeltaSource.Entry getSpooledEntry(int entry) {
        return new DeltaSource.Entry(
                deltas.getBaseKey(entry), pack.getEntry(entry).payload());
    }

    private List<DeltaSource.Entry> reencodeAll(IntList entries) {
        DeltaSource.Entry[] results = new DeltaSource.Entry[entries.size()];
        Parallel.forEachIndex(content.pack().getRuntime(), entries.size(), REENCODE_BATCH_SIZE, () -> {
            ContentReader reader = pack.createReader();
            return i -> results[i] = deltas.isPayloadReusable(entries.getInt(i))
                    ? shrinkEntry(entries.getInt(i), reader)
                    : reencode(entries.getInt(i), reader);
        });
        return List.of(results);
    }

    /** Returns the smallest of the pushed payload, that payload compressed again, and a new encoding of the object. */
    private DeltaSource.Entry shrinkEntry(int entry, ContentReader reader) {
        ScratchSpace scratch = content.pack().getScratch();
        DeltaSource.Entry pushed = getSpooledEntry(entry);
        if (!new PayloadCheck(pack, reader, scratch).mayShrink(entry)) {
            return pushed;
        }
        List<DeltaSource.Entry> candidates = new ArrayList<>(List.of(pushed));
        candidates.add(new DeltaSource.Entry(
                pushed.baseKey(), Payload.deflate(pushed.payload().inflate(scratch), scratch)));
        if (PayloadCheck.isOversizedDelta(pack, entry)
                || (pushed.baseKey() != NO_BASE
                        && pushed.payload().deflated().remaining() > PayloadCheck.MAX_UNSAMPLED_BYTES)) {
            candidates.add(reencode(entry, reader));
        }
        return Collections.min(
                candidates,
                Comparator.comparingInt(
                        candidate -> candidate.payload().deflated().remaining()));
    }

    private DeltaSource.Entry reencode(int entry, ContentReader reader) {
        ScratchSpace scratch = content.pack().getScratch();
        ByteBuffer object = reader.read(entry);
        pack.verifyId(entry, object);
        int baseKey = deltas.getBaseKey(entry);
        ByteBuffer delta = baseKey == NO_BASE ? null : Deltas.create(reader.read(baseKey), object, scratch);
        return delta == null
                ? new DeltaSource.Entry(NO_BASE, Payload.deflate(object, scratch))
                : new DeltaSource.Entry(baseKey, Payload.deflate(delta, scratch));
    }

    private void addEntry(int entry, DeltaSource.Entry encoded) {
        payloadBytes += encoded.payload().deflated().remaining();
        if (content.encoding().origin() == EntryEncoding.Origin.CLIENT
                && content.superseded().isEmpty()
                && payloadBytes > ExpansionBudget.getMaxStoredBytes(pack)) {
            throw new InvalidRequestException(
                    "without the delta bases that no pushed ref reaches, the objects exceed the limit of "
                            + ExpansionBudget.getMaxStoredBytes(pack) + " bytes for a pack of this size");
        }
        int baseKey = encoded.baseKey();
        ObjectInfo info = new ObjectInfo(
                pack.getId(entry),
                content.getNumber(entry),
                pack.getObjectSize(entry),
                deltas.getBaseHint(entry),
                content.groups().applyAsInt(entry),
                baseKey == NO_BASE ? 0 : deltas.getDepth(entry),
                pack.getType(entry));
        sink.addEntry(
                entry,
                encoded.payload().deflated().remaining(),
                writer -> writer.addObject(
                        info,
                        content.isInTipTree(entry),
                        new DeltaSource.Entry(content.getNumber(baseKey), encoded.payload()),
                        () -> deltas.getBaseId(entry)));
    }

    /** Returns once all chunks are durable. {@code nodes} and {@code superseded} are those of all appended entries. */
    public static Result finishSegment(
            ChunkWriter chunks, SegmentWriter writer, List<GraphNode> nodes, RoaringBitmap superseded) {
        SegmentHeader header = writer.finish(nodes);
        SegmentRecord.Builder record = writer.writeHeader(header);
        chunks.flush();
        RoaringBitmap numbers = Codecs.decodeBitmap(header.getNumbers());
        record.setMinNumber(numbers.isEmpty() ? 0 : numbers.first())
                .setMaxNumber(numbers.isEmpty() ? 0 : numbers.last())
                .setObjectCount(numbers.getCardinality())
                .setNodeCount(nodes.size())
                .setNodeBytes(
                        nodes.stream().mapToLong(GraphNode::getSerializedSize).sum())
                .setChunkCount(chunks.getChunkCount())
                .setStoredBytes(chunks.getStoredBytes())
                .setHasReusedChunks(!chunks.getReusedKeys().isEmpty())
                .setIsSuperseding(!superseded.isEmpty());
        writer.findCommonGroup().ifPresent(record::setLayoutGroup);
        return new Result(record.build(), Codecs.decodeBitmap(header.getExternalBases()));
    }

    /**
     * A stored segment that is not published yet.
     *
     * @param externalBases the objects of other segments that its deltas need
     */
    public record Result(SegmentRecord record, RoaringBitmap externalBases) {}
}
