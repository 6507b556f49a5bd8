package dev.packtable.store.layout;

import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.Deltas;
import dev.packtable.store.format.Payload;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.segment.DataChunk;
import dev.packtable.store.segment.ObjectLocation;
import dev.packtable.store.support.ScratchSpace;
import it.unimi.dsi.fastutil.Arrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.IntBuffer;
import java.util.BitSet;
import java.util.Comparator;
import org.roaringbitmap.RoaringBitmap;

/**
 * Chooses new bases for the deltas whose bases a compaction removes. They are stored whole if that at most doubles the
 * segment. Otherwise those whose chains have the same root become deltas against each other. No cycle can form, since each
 * is stored whole or gets an earlier one as its base. Not thread-safe.
 */
public final class DeltaRebaser {
    private static final int NO_BASE = DeltaSource.NO_BASE;
    private static final int WINDOW_SIZE = 4;

    private final ObjectLoader loader;
    private final SegmentContent content;
    private final SpooledPack pack;
    private final ExpansionBudget budget;
    private final DeltaSizer sizer;
    private final BitSet rebasedEntries = new BitSet();
    private final IntBuffer baseKeys;

    /** {@code removedBases} are numbers of objects outside of the pack of {@code content}. */
    public DeltaRebaser(ObjectLoader loader, SegmentContent content, RoaringBitmap removedBases) {
        this.loader = loader;
        this.content = content;
        pack = content.pack();
        budget = new ExpansionBudget(pack);
        sizer = new DeltaSizer(pack.createReader());
        content.storedEntries().stream()
                .filter(entry -> removedBases.contains(
                        SpooledPack.toNumber(content.encoding().baseKeys().applyAsInt(entry))))
                .forEach(rebasedEntries::set);
        baseKeys = content.pack().getScratch().allocateInts(rebasedEntries.length(), _ -> NO_BASE);
        if (rebasedEntries.stream().mapToLong(pack::getObjectSize).sum()
                > pack.getSpool().getSize()) {
            chooseBases();
        }
    }

    /** Returns the content with an encoding that needs none of the removed bases. */
    public SegmentContent getContent() {
        EntryEncoding encoding = content.encoding();
        return content.withEncoding(new EntryEncoding(
                encoding.origin(),
                entry -> rebasedEntries.get(entry)
                        ? baseKeys.get(entry)
                        : encoding.baseKeys().applyAsInt(entry),
                encoding.baseHints(),
                encoding.reencodedEntries()));
    }

    /** Returns whether {@link #getContent} is far larger than it was with the removed bases. */
    public boolean exceedsBudget() {
        return budget.isExceeded();
    }

    private void chooseBases() {
        IntBuffer roots = content.pack().getScratch().allocateInts(rebasedEntries.length());
        rebasedEntries.stream().forEach(entry -> roots.put(entry, findChainRoot(entry)));
        IntBuffer order = sortEntries(roots);
        for (int start = 0, end = 0; start < order.limit(); start = end) {
            int root = roots.get(order.get(start));
            while (end < order.limit() && roots.get(order.get(end)) == root) {
                end++;
            }
            Payload rootPayload = loader.getEntry(root).payload();
            budget.chargeReplacement(rootPayload, chooseBasesInGroup(order.slice(start, end - start)));
        }
    }

    /** Returns the number of the whole object at the end of the stored chain of {@code entry}. */
    private int findChainRoot(int entry) {
        int root = NO_BASE;
        for (int base = SpooledPack.toNumber(pack.getBaseKey(entry)); base != NO_BASE; ) {
            root = base;
            ObjectLocation location = loader.locate(root);
            base = new DataChunk(loader.readChunk(location.chunk().data())).getBaseNumber(location.entry());
        }
        return root;
    }

    /** Makes the entries that copy the same range of a base adjacent, the largest first. */
    private IntBuffer sortEntries(IntBuffer roots) {
        ScratchSpace scratch = content.pack().getScratch();
        IntBuffer order = scratch.allocateInts(rebasedEntries.cardinality());
        IntBuffer copyOffsets = scratch.allocateInts(rebasedEntries.length());
        rebasedEntries.stream().forEach(entry -> {
            order.put(entry);
            copyOffsets.put(
                    entry,
                    Deltas.findLowestCopyOffset(pack.getEntry(entry).payload().inflate(scratch)));
        });
        Comparator<Integer> comparator = Comparator.<Integer>comparingInt(roots::get)
                .thenComparingInt(pack::getBaseKey)
                .thenComparingInt(copyOffsets::get)
                .thenComparingInt(entry -> -pack.getObjectSize(entry));
        Arrays.mergeSort(
                0,
                order.limit(),
                (first, second) -> comparator.compare(order.get(first), order.get(second)),
                (first, second) -> {
                    int entry = order.get(first);
                    order.put(first, order.get(second)).put(second, entry);
                });
        return order;
    }

    /** Compares each of {@code entries} with its predecessor and the last whole ones. Returns their total inflated bytes. */
    private long chooseBasesInGroup(IntBuffer entries) {
        IntList wholeEntries = new IntArrayList();
        long totalBytes = 0;
        int previousDepth = 0;
        for (int index = 0; index < entries.limit(); index++) {
            int entry = entries.get(index);
            IntList candidates = new IntArrayList(wholeEntries);
            if (previousDepth > 0 && previousDepth < DeltaPlan.MAX_NEW_DELTA_DEPTH) {
                candidates.add(entries.get(index - 1));
            }
            totalBytes += chooseBase(entry, candidates);
            if (baseKeys.get(entry) == NO_BASE) {
                wholeEntries.add(0, entry);
                wholeEntries.size(Math.min(wholeEntries.size(), WINDOW_SIZE));
                previousDepth = 0;
            } else {
                previousDepth = wholeEntries.contains(baseKeys.get(entry)) ? 1 : previousDepth + 1;
            }
        }
        return totalBytes;
    }

    /** Returns the inflated bytes of {@code entry} with the chosen base. */
    private int chooseBase(int entry, IntList candidates) {
        int bestBytes = pack.getObjectSize(entry);
        for (int candidate : candidates) {
            int maxBytes = Math.min(pack.getObjectSize(entry) / 2, bestBytes - 1);
            int deltaBytes = sizer.computeDeltaSize(candidate, entry, maxBytes);
            if (deltaBytes <= maxBytes) {
                bestBytes = deltaBytes;
                baseKeys.put(entry, candidate);
            }
        }
        return bestBytes;
    }
}
