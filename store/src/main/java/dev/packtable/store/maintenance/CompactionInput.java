package dev.packtable.store.maintenance;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.packtable.store.ProgressListener;
import dev.packtable.store.chunk.ChunkAddress;
import dev.packtable.store.chunk.ChunkStore;
import dev.packtable.store.format.Deltas;
import dev.packtable.store.format.Payload;
import dev.packtable.store.layout.EntryEncoding;
import dev.packtable.store.layout.ReusableChunk;
import dev.packtable.store.layout.SegmentContent;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.layout.Upstream;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.segment.ChunkSelection;
import dev.packtable.store.segment.DataChunk;
import dev.packtable.store.segment.DataChunkAddress;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.ProgressCounter;
import dev.packtable.store.support.ScratchIntMap;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** The stored entries that a compaction rewrites, copied from verified chunks to a spool. */
final class CompactionInput {
    private static final int CHUNK_BATCH_SIZE = 32;

    private final ChunkStore chunkStore;

    private final ObjectLoader loader;
    private final SpooledPack pack;
    private final IntBuffer numbers;
    private final IntBuffer baseHints;
    private final IntBuffer groups;
    private final List<ReusableChunk> reusableChunks = new ArrayList<>();
    private final List<ChunkAddress.Stored> reusableAddresses = new ArrayList<>();

    private CompactionInput(ChunkStore chunkStore, ObjectLoader loader, int maxEntryCount, SpooledPack pack) {
        this.chunkStore = chunkStore;
        this.loader = loader;
        this.pack = pack;
        pack.allocateEntries(/* refDeltaCount= */ 0);
        numbers = pack.getScratch().allocateInts(maxEntryCount);
        baseHints = pack.getScratch().allocateInts(maxEntryCount);
        groups = pack.getScratch().allocateInts(maxEntryCount);
    }

    /** Adds {@code objects} to the empty {@code pack}, and those of {@code deadBases} that their deltas need. */
    static CompactionInput read(
            ChunkStore chunkStore,
            ObjectLoader loader,
            RoaringBitmap objects,
            RoaringBitmap deadBases,
            SpooledPack pack) {
        CompactionInput input =
                new CompactionInput(chunkStore, loader, objects.getCardinality() + deadBases.getCardinality(), pack);
        input.spoolObjects(objects);
        if (!deadBases.isEmpty()) {
            input.spoolDeadBases(deadBases);
        }
        pack.getSpool().seal();
        input.linkBases();
        return input;
    }

    /** Divides {@code objects} into parts of up to {@code maxObjectCount} consecutive entries. */
    static List<RoaringBitmap> splitInStoredOrder(ObjectLoader loader, RoaringBitmap objects, int maxObjectCount) {
        List<RoaringBitmap> parts = new ArrayList<>();
        int objectCount = 0;
        for (ChunkSelection selection : loader.selectEntries(objects)) {
            for (ObjectInfo object : loader.readInfos(selection)) {
                if (objectCount++ % maxObjectCount == 0) {
                    parts.add(new RoaringBitmap());
                }
                parts.getLast().add(object.number());
            }
        }
        return parts;
    }

    /** Resolves every delta, and hashes every object again. */
    void verifyIds(ProgressListener listener) {
        ProgressCounter progress = new ProgressCounter(listener, "Hashing objects", pack.getEntryCount());
        pack.forEachContent(_ -> true, (content, entry) -> {
            pack.verifyId(entry, content);
            progress.increment();
        });
    }

    /** Lays out what {@code upstream} reaches for it, and the other objects as they were. */
    SegmentContent toContent(
            Upstream upstream, RoaringBitmap leadingObjects, RoaringBitmap superseded, List<GraphNode> nodes) {
        BitSet allEntries = new BitSet();
        allEntries.set(0, pack.getEntryCount());
        return new SegmentContent(
                pack,
                allEntries,
                numbers,
                EntryEncoding.ofInputSegments(pack, baseHints::get),
                entry -> upstream.reachable().contains(numbers.get(entry)) ? upstream.group() : groups.get(entry),
                upstream.group(),
                leadingObjects,
                upstream.tipTree(),
                superseded,
                nodes,
                reusableChunks);
    }

    /** Returns the large chunks that were read. */
    List<ChunkAddress.Stored> getReusableAddresses() {
        return reusableAddresses;
    }

    /** Removes from {@code content} the dead bases that its encoding does not use. The first {@code keptCount} entries stay. */
    static void dropUnusedBases(SegmentContent content, int keptCount) {
        BitSet stored = content.storedEntries();
        IntUnaryOperator baseKeys = content.encoding().baseKeys();
        stored.clear(keptCount, content.pack().getEntryCount());
        for (int entry = 0; entry < keptCount; entry++) {
            for (int key = baseKeys.applyAsInt(entry); key >= 0 && !stored.get(key); key = baseKeys.applyAsInt(key)) {
                stored.set(key);
            }
        }
    }

    /** Returns the entries that {@code upstream} reaches and that were stored for another repository. */
    BitSet findForeignEntries(Upstream upstream) {
        BitSet entries = new BitSet();
        IntStream.range(0, pack.getEntryCount())
                .filter(entry -> groups.get(entry) != upstream.group()
                        && upstream.reachable().contains(numbers.get(entry)))
                .forEach(entries::set);
        return entries;
    }

    /** Returns those of {@code bases} whose whole content is a range of a live object. */
    RoaringBitmap findContainedBases(RoaringBitmap bases) {
        return Codecs.collectBitmap(findDependentEntries(0, bases)
                .filter(entry -> !loader.getDead().contains(numbers.get(entry))
                        && Deltas.copiesWholeBase(pack.getEntry(entry).payload().inflate(pack.getScratch())))
                .map(this::getBaseNumber));
    }

    private void spoolDeadBases(RoaringBitmap deadBases) {
        RoaringBitmap unspooled = deadBases.clone();
        for (int start = 0; start < pack.getEntryCount(); ) {
            RoaringBitmap bases =
                    Codecs.collectBitmap(findDependentEntries(start, unspooled).map(this::getBaseNumber));
            start = pack.getEntryCount();
            unspooled.andNot(bases);
            spoolObjects(bases);
        }
    }

    private IntStream findDependentEntries(int firstEntry, RoaringBitmap bases) {
        return IntStream.range(firstEntry, pack.getEntryCount()).filter(entry -> bases.contains(getBaseNumber(entry)));
    }

    /** Returns a negative value unless the base of {@code entry} has a pool key. */
    private int getBaseNumber(int entry) {
        return SpooledPack.toNumber(pack.getBaseKey(entry));
    }

    private void spoolObjects(RoaringBitmap objects) {
        loader.selectEntries(objects).stream()
                .gather(Gatherers.windowFixed(CHUNK_BATCH_SIZE))
                .forEach(this::spoolChunks);
    }

    private void spoolChunks(List<ChunkSelection> selections) {

        Iterator<byte[]> chunks = chunkStore
                .readOnce(selections.stream()
                        .flatMap(selection -> Stream.of(
                                selection.chunk().data(), selection.chunk().index()))
                        .toList())
                .iterator();
        for (ChunkSelection selection : selections) {
            DataChunk data = new DataChunk(chunks.next());
            byte[] localIndex = chunks.next();
            int start = pack.getEntryCount();
            selection.entries().stream()
                    .forEach(entry -> spoolEntry(
                            ObjectInfo.parse(
                                    localIndex, entry, selection.chunk().format()),
                            data.getBaseNumber(entry),
                            selection.chunk().readPayload(data, entry, chunkStore, pack.getScratch())));
            if (pack.getEntryCount() - start == data.getEntryCount()) {
                addIfReusable(selection.chunk(), start);
            }
        }
    }

    /** The entries from {@code start} on are all those of {@code chunk}. */
    private void addIfReusable(DataChunkAddress chunk, int start) {
        chunk.continuations().forEach(this::addIfLarge);
        if (IntStream.range(start, pack.getEntryCount()).allMatch(entry -> pack.getType(entry) == OBJ_BLOB)
                && addIfLarge(chunk.data())) {
            reusableChunks.add(new ReusableChunk(start, pack.getEntryCount()));
        }
    }

    /** Small chunks are merged, and stored next to each other. */
    private boolean addIfLarge(ChunkAddress address) {
        return address instanceof ChunkAddress.Stored stored
                && pack.getRuntime().exceeds(Threshold.REWRITTEN_CHUNK_BYTES, stored.size())
                && reusableAddresses.add(stored);
    }

    private void spoolEntry(ObjectInfo info, int baseNumber, Payload payload) {
        int entry = pack.addEntry();
        numbers.put(entry, info.number());
        baseHints.put(entry, info.baseHint());
        groups.put(entry, info.group());
        pack.setId(entry, info.id());
        pack.setType(entry, info.type());
        pack.setBaseKey(entry, SpooledPack.toPoolKey(baseNumber));
        pack.setPayload(
                entry, pack.getSpool().getSize(), payload.deflated().remaining(), payload.inflatedSize(), info.size());
        pack.getSpool().append(payload.deflated());
    }

    private void linkBases() {
        int entryCount = pack.getEntryCount();
        ScratchIntMap entriesByPoolKey = new ScratchIntMap(pack.getScratch(), entryCount);
        for (int entry = 0; entry < entryCount; entry++) {
            entriesByPoolKey.put(SpooledPack.toPoolKey(numbers.get(entry)), entry);
        }
        for (int entry = 0; entry < entryCount; entry++) {
            pack.setBaseKey(entry, entriesByPoolKey.getOrDefault(pack.getBaseKey(entry), pack.getBaseKey(entry)));
        }
    }
}
