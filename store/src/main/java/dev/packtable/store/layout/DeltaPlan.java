package dev.packtable.store.layout;

import dev.packtable.store.ObjectId;
import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.segment.ObjectInfo;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.ScratchIntMap;
import dev.packtable.store.support.ScratchSpace;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Chooses the delta base of each entry of a new segment. Immutable once constructed.
 *
 * <p>It follows the {@link EntryEncoding}, with three exceptions. An entry is stored whole if its base is unavailable, if its
 * chain is too long or has a far larger object, or if it is in the tip tree and its base is not. Such an entry keeps its former
 * base as a hint, and a later compaction makes it a delta again when the reason has passed. The last two exceptions end with
 * the {@link ExpansionBudget}.
 */
final class DeltaPlan {
    private static final int NO_BASE = DeltaSource.NO_BASE;
    private static final int MAX_DEPTH = 100;

    /** The lower limit for a delta that is computed here, or that extends another segment's chain. */
    static final int MAX_NEW_DELTA_DEPTH = 50;

    /** The chain of any object may have objects of 2 to this power of bytes. */
    private static final int UNRESTRICTED_SIZE_BITS = 16;

    private static final int BASE_SIZE_RATIO_BITS = 4;

    private static final byte UNVISITED = -1;
    private static final byte VISITING = -2;

    private final SegmentContent content;
    private final SpooledPack pack;
    private final ObjectLoader loader;
    private final IntBuffer baseKeys;
    private final IntBuffer baseHints;
    private final ByteBuffer depths;

    /** By entry, an upper bound of the binary logarithm of the sizes in its chain. */
    private final ByteBuffer chainSizeBits;

    private final ExpansionBudget budget;
    private final Int2ObjectMap<ObjectInfo> externalBases;

    DeltaPlan(ObjectLoader loader, SegmentContent content) {
        this.loader = loader;
        this.content = content;
        pack = content.pack();
        ScratchSpace scratch = content.pack().getScratch();
        int entryCount = pack.getEntryCount();
        baseKeys = scratch.allocateInts(entryCount, this::findUsableBase);
        baseHints = scratch.allocateInts(entryCount, content.encoding().baseHints());
        depths = scratch.allocateBytes(entryCount);
        chainSizeBits = scratch.allocateBytes(entryCount);
        for (int entry = 0; entry < entryCount; entry++) {
            depths.put(entry, UNVISITED);
        }
        budget = new ExpansionBudget(pack);
        content.storedEntries().stream()
                .filter(entry -> baseKeys.get(entry) == NO_BASE && !isPayloadReusable(entry))
                .forEach(entry -> budget.charge(pack.getObjectSize(entry)));
        if (!content.tipTree().isEmpty()) {
            if (content.encoding().origin() == EntryEncoding.Origin.INPUT_SEGMENTS) {
                applyBaseHints();
            }
            content.storedEntries().stream().filter(content::isInTipTree).forEach(this::storeTipEntryWhole);
        }
        externalBases = pack.readExternalBases(
                loader,
                Codecs.collectBitmap(IntStream.range(0, entryCount)
                        .map(baseKeys::get)
                        .filter(key -> key < NO_BASE)
                        .map(SpooledPack::toNumber)));
        content.storedEntries().stream().forEach(this::computeDepth);
    }

    static boolean allowsBaseSize(int objectSize, int baseSize) {
        return getSizeBits(baseSize) <= getMaxChainSizeBits(objectSize);
    }

    /** Allows 16 to 64 times {@code objectSize}. The limit has few steps, so an edit rarely lowers it. */
    private static int getMaxChainSizeBits(int objectSize) {
        return Math.max(UNRESTRICTED_SIZE_BITS, 2 * Math.ceilDiv(getSizeBits(objectSize), 2) + BASE_SIZE_RATIO_BITS);
    }

    private static int getSizeBits(int size) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(size);
    }

    ObjectId getBaseId(int entry) {
        int key = baseKeys.get(entry);
        return key >= 0
                ? pack.getId(key)
                : externalBases.get(SpooledPack.toNumber(key)).id();
    }

    int getBaseKey(int entry) {
        return baseKeys.get(entry);
    }

    int getBaseHint(int entry) {
        return baseHints.get(entry) == content.getNumber(baseKeys.get(entry)) ? NO_BASE : baseHints.get(entry);
    }

    int getDepth(int entry) {
        return depths.get(entry);
    }

    /** Returns whether the entry's spooled payload is valid for its planned base. */
    boolean isPayloadReusable(int entry) {
        if (content.encoding().reencodedEntries().get(entry)) {
            return false;
        }
        int spooledBase = pack.getBaseKey(entry);
        return (spooledBase == NO_BASE || baseKeys.get(entry) == NO_BASE)
                ? spooledBase == baseKeys.get(entry)
                : content.getNumber(spooledBase) == content.getNumber(baseKeys.get(entry));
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
        // A compaction has chosen which dead bases it keeps.
        return content.encoding().origin() == EntryEncoding.Origin.CLIENT
                        && loader.getDead().contains(number)
                ? NO_BASE
                : SpooledPack.toPoolKey(number);
    }

    private void applyBaseHints() {
        BitSet hintedEntries = new BitSet();
        content.storedEntries().stream()
                .filter(entry -> baseKeys.get(entry) == NO_BASE
                        && baseHints.get(entry) != NO_BASE
                        && !content.isInTipTree(entry)
                        && loader.isLive(baseHints.get(entry)))
                .forEach(hintedEntries::set);
        RoaringBitmap hints = Codecs.collectBitmap(hintedEntries.stream().map(baseHints::get));
        ScratchIntMap entriesByNumber = new ScratchIntMap(content.pack().getScratch(), hints.getCardinality());
        content.storedEntries().stream()
                .filter(entry -> hints.contains(content.getNumber(entry)))
                .forEach(entry -> entriesByNumber.put(content.getNumber(entry), entry));
        hintedEntries.stream().forEach(entry -> {
            int hint = baseHints.get(entry);
            baseKeys.put(entry, entriesByNumber.getOrDefault(hint, SpooledPack.toPoolKey(hint)));
        });
    }

    /** Stores a tip tree entry whole, and in exchange makes the whole object at the root of its chain a delta against it. */
    private void storeTipEntryWhole(int entry) {
        int base = baseKeys.get(entry);
        if (base == NO_BASE || content.isInTipTree(base) || !budget.tryCharge(pack.getObjectSize(entry))) {
            return;
        }
        storeWhole(entry);
        int root = base;
        for (int i = 0; i < MAX_DEPTH && root >= 0 && baseKeys.get(root) != NO_BASE; i++) {
            root = baseKeys.get(root);
        }
        if (root >= 0
                && root != entry
                && baseKeys.get(root) == NO_BASE
                && !content.isInTipTree(root)
                && content.superseded().isEmpty()) {
            baseKeys.put(root, entry);
            baseHints.put(entry, NO_BASE);
        }
    }

    private void storeWhole(int entry) {
        baseHints.put(entry, content.getNumber(baseKeys.get(entry)));
        baseKeys.put(entry, NO_BASE);
    }

    /** Sets the depth of {@code entry} and its bases, and cuts chains that are costly to read or cyclic. */
    private void computeDepth(int entry) {
        IntArrayList chain = new IntArrayList(1);
        for (int key = entry; key >= 0 && depths.get(key) == UNVISITED; key = baseKeys.get(key)) {
            depths.put(key, VISITING);
            chain.push(key);
        }
        while (!chain.isEmpty()) {
            int next = chain.popInt();
            int base = baseKeys.get(next);
            int size = pack.getObjectSize(next);
            chainSizeBits.put(next, (byte) getSizeBits(size));
            if (base == NO_BASE) {
                depths.put(next, (byte) 0);
                continue;
            }
            int baseDepth = base >= 0
                    ? depths.get(base)
                    : externalBases.get(SpooledPack.toNumber(base)).deltaDepth();
            int maxDepth = base >= 0 && isPayloadReusable(next) ? MAX_DEPTH : MAX_NEW_DELTA_DEPTH;
            // The chain of a stored object is not read, so it counts as the largest that is allowed.
            int baseSizeBits = base >= 0
                    ? chainSizeBits.get(base)
                    : getMaxChainSizeBits(
                            externalBases.get(SpooledPack.toNumber(base)).size());
            boolean hasOversizedBase = baseSizeBits > getMaxChainSizeBits(size);
            if (baseDepth == VISITING || ((baseDepth >= maxDepth || hasOversizedBase) && budget.tryCharge(size))) {
                storeWhole(next);
                depths.put(next, (byte) 0);
            } else {
                depths.put(next, (byte) (hasOversizedBase ? Byte.MAX_VALUE : Math.min(baseDepth + 1, Byte.MAX_VALUE)));
                chainSizeBits.put(next, (byte) Math.max(chainSizeBits.get(next), baseSizeBits));
            }
        }
    }
}
