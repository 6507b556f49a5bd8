package dev.packtable.store.layout;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import dev.packtable.store.ProgressListener;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.index.ObjectIndex;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.store.support.ProgressCounter;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Chooses the delta bases of a compaction along the history of each path. Not thread-safe. See journal/delta-search.md.
 *
 * <p>Entries are decided one at a time, and a base must be decided before its deltas, so no cycle can form. Upstream's
 * default branch comes first, then the rest of upstream, then each fork, so a clone of upstream holds all of its bases.
 *
 * <p>A compaction of a whole pool starts each path of the default branch at its newest version, which is stored whole.
 * Elsewhere a version is a delta against an older one, which an incremental fetch can copy.
 */
public final class DeltaSearch {
    static final int MAX_LONG_CHAIN_OBJECT_BYTES = 256 << 10;
    static final int MAX_LARGE_OBJECT_DEPTH = 16;

    private static final int NO_BASE = DeltaSource.NO_BASE;
    private static final int UNDECIDED = -1;
    private static final int WINDOW_SIZE = 10;
    private static final int MAX_WINDOW_BYTES = 4 << 20;

    /** A larger object is compared only with files of the same name, since a failed comparison reads half of it. */
    private static final int MAX_UNRELATED_OBJECT_BYTES = 64 << 10;

    private static final int MIN_INCOMPRESSIBLE_BYTES = 512;

    /** A delta on a base of this depth counts as twice its size. */
    private static final double DOUBLE_COST_DEPTH = 50;

    private final SegmentContent content;
    private final SpooledPack pack;
    private final Upstream upstream;
    private final RoaringBitmap olderObjects;
    private final BitSet reencodedEntries;
    private final PathHistory paths;
    private final DeltaSizer sizer;
    private final ExpansionBudget budget;
    private final Int2ObjectMap<ObjectInfo> externalBases;
    private final int[] baseKeys;
    private final int[] depths;

    /** By entry, a shallow object of its chain. When the chain is full, the next version starts a branch there. */
    private final int[] branchPoints;

    /** By stored base, the last large delta against it that is now stored whole. It can be the base of the others. */
    private final Int2IntMap substituteBases = new Int2IntOpenHashMap();

    private DeltaSearch(
            ObjectIndex objectIndex,
            ObjectLoader loader,
            SegmentContent content,
            Upstream upstream,
            RoaringBitmap olderObjects,
            BitSet foreignEntries) {

        this.content = content;
        this.upstream = upstream;
        this.olderObjects = olderObjects;
        pack = content.pack();
        reencodedEntries = (BitSet) foreignEntries.clone();
        paths = PathHistory.compute(objectIndex, loader, content, upstream, olderObjects);
        sizer = new DeltaSizer(pack.createReader());
        budget = new ExpansionBudget(pack);
        externalBases = loader.readBaseInfos(RoaringBitmap.bitmapOfUnordered(IntStream.range(0, pack.getEntryCount())
                .flatMap(entry -> IntStream.of(pack.getBaseKey(entry), paths.getPreviousKey(entry)))
                .map(SpooledPack::toNumber)
                .filter(olderObjects::contains)
                .toArray()));
        baseKeys = new int[pack.getEntryCount()];
        depths = new int[pack.getEntryCount()];
        branchPoints = new int[pack.getEntryCount()];
        Arrays.fill(depths, UNDECIDED);
    }

    /**
     * Returns a new encoding of {@code content}, all of whose entries must be stored ones.
     *
     * @param olderObjects the live objects of older segments, which may be bases
     * @param foreignEntries what upstream reaches and a fork has encoded
     */
    public static EntryEncoding findEncoding(
            ObjectIndex objectIndex,
            ObjectLoader loader,
            SegmentContent content,
            Upstream upstream,
            RoaringBitmap olderObjects,
            BitSet foreignEntries,
            ProgressListener listener) {
        return new DeltaSearch(objectIndex, loader, content, upstream, olderObjects, foreignEntries)
                .decideAll(listener);
    }

    private EntryEncoding decideAll(ProgressListener listener) {
        int[] order = sortEntries();
        ProgressCounter progress = new ProgressCounter(listener, "Searching for deltas", order.length);
        for (int position = 0; position < order.length; position++) {
            if (depths[order[position]] == UNDECIDED) {
                decideEntry(order, position);
            }
            progress.increment();
        }
        return new EntryEncoding(
                EntryEncoding.Origin.DELTA_SEARCH,
                entry -> baseKeys[entry],
                entry -> content.getNumber(paths.getPreviousKey(entry)),
                reencodedEntries);
    }

    private int[] sortEntries() {
        long[] partitionKeys = new long[pack.getEntryCount()];
        int[] versionKeys = new int[pack.getEntryCount()];
        Arrays.setAll(partitionKeys, this::computePartitionKey);
        Arrays.setAll(versionKeys, this::computeVersionKey);
        int[] order = IntStream.range(0, pack.getEntryCount()).toArray();
        IntArrays.stableSort(order, (first, second) -> {
            int result = Long.compare(partitionKeys[first], partitionKeys[second]);
            result = result != 0 ? result : Long.compare(paths.getPathKey(first), paths.getPathKey(second));
            return result != 0 ? result : Integer.compare(versionKeys[first], versionKeys[second]);
        });
        return order;
    }

    /** The entries of a partition have the same readers and the same type. */
    private long computePartitionKey(int entry) {
        long readers = upstream.defaultBranch().contains(content.getNumber(entry))
                ? 0
                : 1 + Integer.toUnsignedLong(content.groups().applyAsInt(entry) - upstream.group());
        return (readers << 3) | pack.getType(entry);
    }

    private int computeVersionKey(int entry) {
        if (!isNewestFirst(entry)) {
            return paths.getCommitIndex(entry);
        }
        return content.isInTipTree(entry) ? Integer.MIN_VALUE : -paths.getCommitIndex(entry);
    }

    private boolean isNewestFirst(int entry) {
        return olderObjects.isEmpty() && upstream.defaultBranch().contains(content.getNumber(entry));
    }

    private void decideEntry(int[] order, int position) {
        int entry = order[position];
        int storedBase = pack.getBaseKey(entry);
        int storedBytes = pack.getEntry(entry).payload().inflatedSize();
        Choice best = new Choice(NO_BASE, pack.getObjectSize(entry), /* isBranch= */ true);
        if (isAllowedBase(entry, storedBase) && !reencodedEntries.get(entry)) {
            if (!isNewestFirst(entry) || storedBase == order[position - 1]) {
                keepStoredChain(entry);
                return;
            }
            best = new Choice(storedBase, storedBytes, /* isBranch= */ false);
        }
        if (pack.getType(entry) != OBJ_COMMIT || isNewestFirst(entry)) {
            best = findBestChoice(entry, listCandidates(order, position), best);
        }
        if ((best.baseKey() == NO_BASE && hasIrreplaceableBase(entry))
                || !budget.tryCharge((long) best.sizeBytes() - storedBytes)) {
            keepStoredChain(entry);
        } else {
            setBase(entry, best.baseKey(), best.isBranch());
            if (best.baseKey() == NO_BASE && storedBase != NO_BASE && best.sizeBytes() > MAX_UNRELATED_OBJECT_BYTES) {
                substituteBases.put(storedBase, entry);
            }
        }
    }

    /**
     * Returns whether {@code entry} is a large delta against a file of another name, which no search finds again, and whether it
     * and its undecided bases may keep their payloads.
     */
    private boolean hasIrreplaceableBase(int entry) {
        int storedBase = pack.getBaseKey(entry);
        if (storedBase < 0
                || pack.getObjectSize(entry) <= MAX_UNRELATED_OBJECT_BYTES
                || paths.hasSameName(entry, storedBase)) {
            return false;
        }
        for (int key = entry; key >= 0 && depths[key] == UNDECIDED; key = pack.getBaseKey(key)) {
            int base = pack.getBaseKey(key);
            if (reencodedEntries.get(key) || (base != NO_BASE && !isClonedWithBase(key, base))) {
                return false;
            }
        }
        return true;
    }

    /** Returns the previous version and the entries before {@code position}, the likeliest base first. */
    private IntList listCandidates(int[] order, int position) {
        int entry = order[position];
        IntList candidates = IntArrayList.of(paths.getPreviousKey(entry));
        if (reencodedEntries.get(entry)) {
            candidates.add(pack.getBaseKey(entry));
        }
        if (substituteBases.containsKey(pack.getBaseKey(entry))) {
            candidates.add(substituteBases.get(pack.getBaseKey(entry)));
        }
        long partitionKey = computePartitionKey(entry);
        boolean isComparedWithAny = pack.getObjectSize(entry) <= MAX_UNRELATED_OBJECT_BYTES && !isIncompressible(entry);
        long windowBytes = 0;
        for (int i = position - 1;
                i >= Math.max(0, position - WINDOW_SIZE)
                        && windowBytes < MAX_WINDOW_BYTES
                        && computePartitionKey(order[i]) == partitionKey;
                i--) {
            windowBytes += pack.getObjectSize(order[i]);
            if (isComparedWithAny || paths.hasSameName(entry, order[i])) {
                candidates.add(order[i]);
            }
        }
        return candidates;
    }

    /** Encrypted or compressed files share no ranges with files of other names. zlib enlarges short text too. */
    private boolean isIncompressible(int entry) {
        return pack.getBaseKey(entry) == NO_BASE
                && pack.getType(entry) == OBJ_BLOB
                && pack.getObjectSize(entry) >= MIN_INCOMPRESSIBLE_BYTES
                && pack.getEntry(entry).payload().deflated().remaining() >= pack.getObjectSize(entry);
    }

    private Choice findBestChoice(int entry, IntList candidates, Choice initial) {
        Choice best = initial;
        int objectSize = pack.getObjectSize(entry);
        IntList triedBases = IntArrayList.of(initial.baseKey());
        for (int i = 0; i < candidates.size(); i++) {
            int candidate = candidates.getInt(i);
            boolean isBranch = candidate >= 0 && depths[candidate] >= getMaxDepth(entry);
            int base = isBranch ? branchPoints[candidate] : candidate;
            if (triedBases.contains(base) || !isAllowedBase(entry, base)) {
                continue;
            }
            triedBases.add(base);
            int maxBytes = best.baseKey() == NO_BASE
                    ? objectSize / 2
                    : Math.min(
                            objectSize / 2,
                            (int) (best.sizeBytes() * getCostFactor(best.baseKey()) / getCostFactor(base)) - 1);
            if (DeltaPlan.allowsBaseSize(objectSize, getObjectSize(base))
                    && objectSize - getObjectSize(base) < maxBytes) {
                int deltaBytes = sizer.computeDeltaSize(base, entry, maxBytes);
                best = deltaBytes <= maxBytes ? new Choice(base, deltaBytes, isBranch) : best;
            }
        }
        return best;
    }

    private boolean isAllowedBase(int entry, int base) {
        boolean isAvailable =
                base >= 0 ? depths[base] != UNDECIDED : externalBases.containsKey(content.getNumber(base));
        return isAvailable && getDepth(base) < getMaxDepth(entry) && isClonedWithBase(entry, base);
    }

    /** Returns whether each clone of upstream that has {@code entry} also has {@code base}. */
    private boolean isClonedWithBase(int entry, int base) {
        int baseNumber = content.getNumber(base);
        int number = content.getNumber(entry);
        if (upstream.defaultBranch().contains(number)) {
            return (olderObjects.isEmpty() && content.isInTipTree(entry) ? content.tipTree() : upstream.defaultBranch())
                    .contains(baseNumber);
        }
        return !upstream.reachable().contains(number) || upstream.reachable().contains(baseNumber);
    }

    /** Decides that {@code entry} and its undecided bases keep their stored payloads. */
    private void keepStoredChain(int entry) {
        IntArrayList chain = new IntArrayList(1);
        for (int key = entry; key >= 0 && depths[key] == UNDECIDED; key = pack.getBaseKey(key)) {
            chain.push(key);
        }
        while (!chain.isEmpty()) {
            int key = chain.popInt();
            reencodedEntries.clear(key);
            setBase(key, pack.getBaseKey(key), /* isBranch= */ false);
        }
    }

    private void setBase(int entry, int base, boolean isBranch) {
        baseKeys[entry] = base;
        depths[entry] = base == NO_BASE ? 0 : getDepth(base) + 1;
        branchPoints[entry] = isBranch || base < 0 ? entry : branchPoints[base];
    }

    private int getMaxDepth(int entry) {
        return pack.getObjectSize(entry) > MAX_LONG_CHAIN_OBJECT_BYTES
                ? MAX_LARGE_OBJECT_DEPTH
                : DeltaPlan.MAX_NEW_DELTA_DEPTH;
    }

    private double getCostFactor(int base) {
        return 1 + getDepth(base) / DOUBLE_COST_DEPTH;
    }

    private int getDepth(int key) {
        if (key >= 0) {
            return depths[key];
        }
        // A dead base is not listed. DeltaRebaser replaces it.
        ObjectInfo info = externalBases.get(SpooledPack.toNumber(key));
        return info == null ? 0 : info.deltaDepth();
    }

    private int getObjectSize(int key) {
        return key >= 0
                ? pack.getObjectSize(key)
                : externalBases.get(SpooledPack.toNumber(key)).size();
    }

    private record Choice(int baseKey, int sizeBytes, boolean isBranch) {}
}
