package dev.packtable.store.ingest;

import dev.packtable.store.layout.SegmentContent;
import dev.packtable.store.pool.CopyMap;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolObjects;
import dev.packtable.store.runtime.Parallel;
import dev.packtable.store.segment.ChunkSelection;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.table.DataLossException;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Chooses the stored entry that a repository will be sent for each duplicate of a push. Not thread-safe.
 *
 * <p>The encoding and position of a private sibling's entry would tell the pusher that the sibling has the object. So an entry
 * is shared only if it is public, the repository's own, or one of many from the same repository, whose history the pusher
 * then evidently has. See journal/private-duplicates.md.
 */
final class EntryLinker {
    /** Bounds the total size of the objects that one push copies from one private repository. */
    private static final int MAX_COPIED_BYTES = 1 << 20;

    private final PushSnapshot snapshot;
    private final Pool pool;
    private final PackIndex packIndex;
    private final int[] numbers;
    private final int[] entryNumbers;

    private EntryLinker(PushSnapshot snapshot, PackIndex packIndex, int[] numbers) {
        this.snapshot = snapshot;
        this.numbers = numbers;
        this.packIndex = packIndex;
        pool = snapshot.getPool();
        entryNumbers = new int[packIndex.getPack().getEntryCount()];
        Arrays.fill(entryNumbers, SegmentContent.NO_NUMBER);
    }

    /**
     * Returns {@link PoolMatch#entryNumbers}.
     *
     * @param copies the live copies of the pack's objects
     */
    static int[] chooseEntries(
            PushSnapshot snapshot, PackIndex packIndex, int[] numbers, BitSet newEntries, RoaringBitmap copies) {
        return CopyMap.isWritable(snapshot.getPool())
                ? new EntryLinker(snapshot, packIndex, numbers).linkDuplicates(newEntries, copies)
                : numbers;
    }

    private int[] linkDuplicates(BitSet newEntries, RoaringBitmap copies) {
        RoaringBitmap foreign = new RoaringBitmap();
        for (int entry = 0; entry < numbers.length; entry++) {
            if (newEntries.get(entry) || numbers[entry] == SegmentContent.NO_NUMBER) {
                entryNumbers[entry] = numbers[entry];
            } else if (snapshot.isReachable(numbers[entry])) {
                entryNumbers[entry] = snapshot.toEntry(numbers[entry]);
            } else {
                foreign.add(numbers[entry]);
            }
        }
        if (!foreign.isEmpty()) {
            linkShareableEntries(RoaringBitmap.or(foreign, copies));
        }
        replaceLostCopies();
        return entryNumbers;
    }

    /** Of several shareable entries of an object, the oldest is chosen. */
    private void linkShareableEntries(RoaringBitmap candidates) {
        var selectionsBySegment = pool.selectEntriesBySegment(candidates);
        RoaringBitmap publicEntries = pool.listPublicEntries(selectionsBySegment.keySet());
        List<ChunkSelection> selections =
                selectionsBySegment.values().stream().flatMap(List::stream).toList();
        Int2LongOpenHashMap bytesByGroup = new Int2LongOpenHashMap();
        visitInfos(selections, info -> bytesByGroup.addTo(info.group(), info.size()));
        int ownGroup = snapshot.state().getId().getLayoutGroup();
        visitInfos(selections, info -> {
            int entry = packIndex.findEntry(info.id());
            boolean isShareable = info.group() == ownGroup
                    || publicEntries.contains(info.number())
                    || bytesByGroup.get(info.group()) > MAX_COPIED_BYTES;
            // A copy can outlive its object, which then needs a new number and an entry under that number.
            boolean needsEntry =
                    numbers[entry] != SegmentContent.NO_NUMBER && entryNumbers[entry] == SegmentContent.NO_NUMBER;
            if (needsEntry && isShareable && !info.isCostlyToRead()) {
                entryNumbers[entry] = info.number();
            }
        });
    }

    private void visitInfos(List<ChunkSelection> selections, Consumer<ObjectInfo> visitor) {
        PoolObjects stored = new PoolObjects(pool);
        selections.stream()
                .gather(Gatherers.windowFixed(PoolObjects.MAX_PREFETCH_COUNT))
                .flatMap(batch ->
                        Parallel.map(pool.getRuntime(), batch, selection -> readInfosUnlessLost(stored, selection))
                                .stream())
                .forEach(infos -> infos.forEach(visitor));
    }

    private static List<ObjectInfo> readInfosUnlessLost(PoolObjects stored, ChunkSelection selection) {
        try {
            return stored.readInfos(selection);
        } catch (DataLossException _) {
            return List.of();
        }
    }

    private void replaceLostCopies() {
        RoaringBitmap unconfirmed = new RoaringBitmap();
        IntStream.range(0, numbers.length)
                .filter(entry ->
                        entryNumbers[entry] != numbers[entry] && entryNumbers[entry] != SegmentContent.NO_NUMBER)
                .forEach(unconfirmed::add);
        if (!unconfirmed.isEmpty()) {
            int[] intact =
                    new DuplicateChecker(pool, packIndex.getPack(), entryNumbers).findLinkable(unconfirmed.toArray());
            unconfirmed.andNot(RoaringBitmap.bitmapOf(intact));
            unconfirmed.stream().forEach(entry -> entryNumbers[entry] = SegmentContent.NO_NUMBER);
        }
    }
}
