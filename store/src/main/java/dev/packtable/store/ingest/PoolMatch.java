package dev.packtable.store.ingest;

import dev.packtable.store.layout.SegmentContent;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.pool.StoreServices;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.MemoryBudget.Item;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * How the objects of a pack relate to a pool.
 *
 * @param numbers by entry, the number that the pool has for the object, or {@code NO_NUMBER}
 * @param newEntries the entries of which the pool has no good copy; those that have a number replace a lost copy
 * @param duplicates the numbers of the pool's objects that the client has proved to have
 */
record PoolMatch(int[] numbers, BitSet newEntries, RoaringBitmap duplicates) {

    static PoolMatch assumeAllNew(PackIndex packIndex) {
        int[] numbers = new int[packIndex.getPack().getEntryCount()];
        Arrays.fill(numbers, SegmentContent.NO_NUMBER);
        return new PoolMatch(numbers, packIndex.getDistinctEntries(), new RoaringBitmap());
    }

    /** Looks up every object, and checks each duplicate against its stored copy. */
    static PoolMatch compute(StoreServices services, ObjectLoader loader, PackIndex packIndex) {
        PoolMatch allNew = assumeAllNew(packIndex);
        int[] numbers = allNew.numbers();
        BitSet newEntries = allNew.newEntries();
        boolean isScanned = PoolScan.isCheaperThanLookups(services.runtime(), loader, newEntries.cardinality())
                && PoolScan.tryFindNumbers(services.runtime(), services.chunks(), loader, packIndex, numbers);
        if (!isScanned && !loader.getManifest().getSegments().isEmpty()) {
            packIndex.forEachIdBatch(
                    newEntries,
                    (entries, ids) -> services.index().readCells(loader.getPoolId(), ids, (cell, i) -> {
                        if (loader.isLive(cell.object().number())) {
                            numbers[entries[i]] = cell.object().number();
                        }
                    }));
        }
        BitSet matched = new BitSet();
        newEntries.stream()
                .filter(entry -> numbers[entry] != SegmentContent.NO_NUMBER)
                .forEach(matched::set);
        packIndex.getPack().getReservation().growTo(Item.DUPLICATE, matched.cardinality());
        int[] matchedEntries = matched.stream().toArray();
        int[] linkedEntries = matchedEntries.length == 0
                ? matchedEntries
                : new DuplicateChecker(services.chunks(), services.hasher(), loader, packIndex.getPack(), numbers)
                        .findLinkable(matchedEntries);
        Arrays.stream(linkedEntries).forEach(newEntries::clear);
        return new PoolMatch(
                numbers, newEntries, Codecs.collectBitmap(matched.stream().map(entry -> numbers[entry])));
    }

    IntStream listSupersedingEntries() {
        return newEntries.stream().filter(entry -> numbers[entry] != SegmentContent.NO_NUMBER);
    }
}
