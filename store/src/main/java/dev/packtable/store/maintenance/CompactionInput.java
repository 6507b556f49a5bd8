package dev.packtable.store.maintenance;

import dev.packtable.store.ProgressListener;
import dev.packtable.store.format.Payload;
import dev.packtable.store.layout.SegmentContent;
import dev.packtable.store.layout.SpooledPack;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.proto.GraphNode;
import dev.packtable.store.segment.ChunkSelection;
import dev.packtable.store.segment.DataChunk;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.store.support.ProgressCounter;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** The stored entries that a compaction rewrites, copied from verified chunks to a spool. */
final class CompactionInput {
    private static final int CHUNK_BATCH_SIZE = 32;

    private final Pool pool;
    private final SpooledPack pack;
    private final int[] numbers;
    private final int[] baseHints;
    private final int[] groups;
    private final int entryCount;

    private CompactionInput(Pool pool, int entryCount, SpooledPack pack) {
        this.pool = pool;
        this.pack = pack;
        this.entryCount = entryCount;
        numbers = new int[entryCount];
        baseHints = new int[entryCount];
        groups = new int[entryCount];
    }

    /** Adds {@code objects} to the empty {@code pack}. */
    static CompactionInput read(Pool pool, RoaringBitmap objects, SpooledPack pack) {
        CompactionInput input = new CompactionInput(pool, objects.getCardinality(), pack);
        pool.selectEntries(objects).stream()
                .gather(Gatherers.windowFixed(CHUNK_BATCH_SIZE))
                .forEach(input::spoolChunks);
        pack.getSpool().seal();
        input.linkBases();
        return input;
    }

    /** Resolves every delta, and hashes every object again. */
    void verifyIds(ProgressListener listener) {
        ProgressCounter progress = new ProgressCounter(listener, "Hashing objects", entryCount);
        pack.forEachContent(_ -> true, (content, entry) -> {
            pack.verifyId(entry, content);
            progress.increment();
        });
    }

    /** Lays out the objects of {@code regrouped} for {@code newGroup}, and the others as they were. */
    SegmentContent toContent(
            RoaringBitmap regrouped,
            int newGroup,
            RoaringBitmap tipTree,
            RoaringBitmap superseded,
            List<GraphNode> nodes) {
        Arrays.setAll(groups, entry -> regrouped.contains(numbers[entry]) ? newGroup : groups[entry]);
        BitSet allEntries = new BitSet();
        allEntries.set(0, entryCount);
        return new SegmentContent(
                pack,
                allEntries,
                numbers,
                entry -> baseHints[entry],
                entry -> groups[entry],
                tipTree,
                superseded,
                nodes);
    }

    private void spoolChunks(List<ChunkSelection> selections) {

        Iterator<byte[]> chunks = pool.getChunks()
                .readOnce(selections.stream()
                        .flatMap(selection -> Stream.of(
                                selection.chunk().data(), selection.chunk().index()))
                        .toList())
                .iterator();
        for (ChunkSelection selection : selections) {
            DataChunk data = new DataChunk(chunks.next());
            byte[] localIndex = chunks.next();
            selection.entries().stream()
                    .forEach(entry -> spoolEntry(
                            ObjectInfo.parse(localIndex, entry),
                            data.getBaseNumber(entry),
                            selection.chunk().readPayload(data, entry, pool.getChunks(), pool.getScratch())));
        }
    }

    private void spoolEntry(ObjectInfo info, int baseNumber, Payload payload) {
        int entry = pack.addEntry();
        numbers[entry] = info.number();
        baseHints[entry] = info.baseHint();
        groups[entry] = info.group();
        pack.setId(entry, info.id());
        pack.setType(entry, info.type());
        pack.setBaseKey(entry, SpooledPack.toPoolKey(baseNumber));
        pack.setPayload(
                entry, pack.getSpool().getSize(), payload.deflated().remaining(), payload.inflatedSize(), info.size());
        pack.getSpool().append(payload.deflated());
    }

    private void linkBases() {
        Int2IntMap entriesByPoolKey = new Int2IntOpenHashMap(entryCount);
        for (int entry = 0; entry < entryCount; entry++) {
            entriesByPoolKey.put(SpooledPack.toPoolKey(numbers[entry]), entry);
        }
        for (int entry = 0; entry < entryCount; entry++) {
            pack.setBaseKey(entry, entriesByPoolKey.getOrDefault(pack.getBaseKey(entry), pack.getBaseKey(entry)));
        }
    }
}
