package dev.packtable.store.layout;

import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.format.Deltas;
import dev.packtable.store.pool.Pool;
import dev.packtable.store.pool.PoolObjects;
import dev.packtable.store.segment.ObjectInfo;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.eclipse.jgit.lib.ObjectId;
import org.roaringbitmap.RoaringBitmap;

/**
 * Chooses the delta base of each entry of a new segment. Immutable once constructed.
 *
 * <p>It follows the {@link EntryEncoding}, with three exceptions. An entry is stored whole if its base is unavailable, if its
 * chain is too long, or if it is in the tip tree and its base is not. Such an entry keeps its former base as a hint, and
 * a later compaction makes it a delta again when the reason has passed. The last two exceptions end with the
 * {@link ExpansionBudget}.
 */
final class DeltaPlan {
    private static final int NO_BASE = DeltaSource.NO_BASE;
    private static final int MAX_DEPTH = 100;

    /** The lower limit for a delta that is computed here, or that extends another segment's chain. */
    static final int MAX_NEW_DELTA_DEPTH = 50;

    private static final byte UNVISITED = -1;
    private static final byte VISITING = -2;

    private final SegmentContent content;
    private final SpooledPack pack;
    private final Pool pool;
    private final int[] baseKeys;
    private final int[] baseHints;
    private final byte[] depths;
    private final ExpansionBudget budget;
    private final Int2ObjectMap<ObjectInfo> externalBases;

    DeltaPlan(Pool pool, SegmentContent content) {
        this.pool = pool;
        this.content = content;
        pack = content.pack();
        baseKeys = new int[pack.getEntryCount()];
        baseHints = new int[pack.getEntryCount()];
        depths = new byte[pack.getEntryCount()];
        Arrays.setAll(baseKeys, this::findUsableBase);
        Arrays.setAll(baseHints, content.encoding().baseHints());
        Arrays.fill(depths, UNVISITED);
        budget = new ExpansionBudget(pack);
        content.storedEntries().stream()
                .filter(entry -> baseKeys[entry] == NO_BASE && !isPayloadReusable(entry))
                .forEach(entry -> budget.charge(pack.getObjectSize(entry)));
        if (!content.tipTree().isEmpty()) {
            if (content.encoding().origin() == EntryEncoding.Origin.INPUT_SEGMENTS) {
                applyBaseHints();
            }
            content.storedEntries().stream().filter(content::isInTipTree).forEach(this::storeTipEntryWhole);
        }
        RoaringBitmap externalNumbers = new RoaringBitmap();
        Arrays.stream(baseKeys)
                .filter(key -> key < NO_BASE)
                .map(SpooledPack::toNumber)
                .forEach(externalNumbers::add);
        externalBases = new PoolObjects(pool).readInfos(externalNumbers);
        content.storedEntries().stream().forEach(this::computeDepth);
    }

    ObjectId getBaseId(int entry) {
        int key = baseKeys[entry];
        return key >= 0
                ? pack.getId(key)
                : externalBases.get(SpooledPack.toNumber(key)).id();
    }

    int getBaseKey(int entry) {
        return baseKeys[entry];
    }

    int getBaseHint(int entry) {
        return baseHints[entry] == content.getNumber(baseKeys[entry]) ? NO_BASE : baseHints[entry];
    }

    int getDepth(int entry) {
        return depths[entry];
    }

    /** Returns whether the entry's spooled payload is valid for its planned base. */
    boolean isPayloadReusable(int entry) {
        if (content.encoding().reencodedEntries().get(entry)) {
            return false;
        }
        int spooledBase = pack.getBaseKey(entry);
        return (spooledBase == NO_BASE || baseKeys[entry] == NO_BASE)
                ? spooledBase == baseKeys[entry]
                : content.getNumber(spooledBase) == content.getNumber(baseKeys[entry]);
    }

    private int findUsableBase(int entry) {
        int key = content.encoding().baseKeys().applyAsInt(entry);
        int number = content.getNumber(key);
        // Older segments can have deltas against a superseded object, so a delta in its place could close a cycle.
        if (!content.storedEntries().get(entry)
                || number == SegmentContent.NO_NUMBER
                || content.superseded().contains(content.getNumber(entry))) {
            return NO_BASE;
        }
        if (key >= 0 && content.storedEntries().get(key)) {
            return key;
        }
        return pool.getDead().contains(number) ? NO_BASE : SpooledPack.toPoolKey(number);
    }

    private void applyBaseHints() {
        int[] hintedEntries = content.storedEntries().stream()
                .filter(entry -> baseKeys[entry] == NO_BASE
                        && baseHints[entry] != NO_BASE
                        && !content.isInTipTree(entry)
                        && pool.isLive(baseHints[entry]))
                .toArray();
        Int2IntMap keysByNumber = new Int2IntOpenHashMap();
        for (int entry : hintedEntries) {
            keysByNumber.put(baseHints[entry], SpooledPack.toPoolKey(baseHints[entry]));
        }
        content.storedEntries().stream().forEach(entry -> keysByNumber.replace(content.getNumber(entry), entry));
        for (int entry : hintedEntries) {
            baseKeys[entry] = keysByNumber.get(baseHints[entry]);
        }
    }

    /** Stores a tip tree entry whole, and in exchange makes the whole object at the root of its chain a delta against it. */
    private void storeTipEntryWhole(int entry) {
        int base = baseKeys[entry];
        if (base == NO_BASE
                || content.isInTipTree(base)
                || pack.getObjectSize(entry) > Deltas.MAX_ENCODABLE_BYTES
                || !budget.tryCharge(pack.getObjectSize(entry))) {
            return;
        }
        storeWhole(entry);
        int root = base;
        for (int i = 0; i < MAX_DEPTH && root >= 0 && baseKeys[root] != NO_BASE; i++) {
            root = baseKeys[root];
        }
        if (root >= 0
                && root != entry
                && baseKeys[root] == NO_BASE
                && !content.isInTipTree(root)
                && content.superseded().isEmpty()) {
            baseKeys[root] = entry;
            baseHints[entry] = NO_BASE;
        }
    }

    private void storeWhole(int entry) {
        baseHints[entry] = content.getNumber(baseKeys[entry]);
        baseKeys[entry] = NO_BASE;
    }

    /** Sets the depth of {@code entry} and its bases, and cuts chains that are too long or cyclic. */
    private void computeDepth(int entry) {
        IntArrayList chain = new IntArrayList(1);
        for (int key = entry; key >= 0 && depths[key] == UNVISITED; key = baseKeys[key]) {
            depths[key] = VISITING;
            chain.push(key);
        }
        while (!chain.isEmpty()) {
            int next = chain.popInt();
            int base = baseKeys[next];
            if (base == NO_BASE) {
                depths[next] = 0;
                continue;
            }
            int baseDepth = base >= 0
                    ? depths[base]
                    : externalBases.get(SpooledPack.toNumber(base)).deltaDepth();
            int maxDepth = base >= 0 && isPayloadReusable(next) ? MAX_DEPTH : MAX_NEW_DELTA_DEPTH;
            if (baseDepth == VISITING || (baseDepth >= maxDepth && budget.tryCharge(pack.getObjectSize(next)))) {
                storeWhole(next);
                depths[next] = 0;
            } else {
                depths[next] = (byte) Math.min(baseDepth + 1, Byte.MAX_VALUE);
            }
        }
    }
}
