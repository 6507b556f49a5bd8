package dev.packtable.store.pack;

import static dev.packtable.store.format.DeltaSource.NO_BASE;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.format.SimilaritySketch;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.segment.ObjectInfo;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Chooses the bases of one response's new deltas, by the similarity of their content. Not thread-safe. A base is an object
 * that the client has, or one that precedes the delta in the pack, so no cycle can form.
 *
 * <p>Reading a possible base costs about as much as encoding an object. So each source of bases is read only once the targets
 * can gain enough from it. See journal/shallow-fetch-deltas.md.
 */
final class DeltaBaseSelector {
    /** The delta of a smaller object saves less than the name of its base takes. */
    static final int MIN_OBJECT_BYTES = 50;

    /** Targets of under this share of the pack's estimated size do not justify reading its whole entries. */
    private static final int PACK_BYTES_PER_TARGET_BYTE = 4;

    private static final int LOAD_BATCH_SIZE = 1024;

    private final PackPlan plan;
    private final ObjectLoader loader;
    private final PackOutput output;
    private final ObjectEncoder encoder;
    private final int capacity;
    private final DeltaBaseIndex index;

    /** Possible bases that are not in the index, because no target has had their type and roughly their size. */
    private final List<ObjectInfo> unindexedBases = new ArrayList<>();

    private final RoaringBitmap knownBases = new RoaringBitmap();
    private @Nullable RoaringBitmap replacedObjects;
    private boolean hasWholeEntries;
    private long orphanBytes;

    DeltaBaseSelector(StoreRuntime runtime, PackPlan plan, PackOutput output, ObjectEncoder encoder) {
        this.plan = plan;
        this.output = output;
        this.encoder = encoder;
        loader = plan.getLoader();
        capacity = runtime.getThreshold(Threshold.DELTA_BASE_COUNT);
        index = new DeltaBaseIndex(capacity);
    }

    /** Returns whether a comparison of trees has shown that the client has {@code number}. */
    boolean isReplacedObject(int number) {
        return replacedObjects != null && replacedObjects.contains(number);
    }

    /** Compares the pack's trees with the client's, if one of {@code targets} is large enough and has no other base there. */
    void findReplacedObjects(List<ObjectInfo> targets) {
        ClientBases clientBases = plan.getClientBases();
        if (replacedObjects == null
                && clientBases.canCompareTrees()
                && targets.stream()
                        .anyMatch(target -> (target.type() == OBJ_TREE || target.type() == OBJ_BLOB)
                                && plan.qualifiesForNewDelta(target.size())
                                && !hasClientHint(target))) {
            replacedObjects = clientBases.findReplacedObjects(loader);
        }
    }

    /** Indexes the existing bases that can suit {@code targets}. {@code newOrphanBytes} of those have no usable stored entry. */
    void indexBases(List<ObjectInfo> targets, long newOrphanBytes) {
        RoaringBitmap numbers = new RoaringBitmap();
        orphanBytes += newOrphanBytes;
        if (!hasWholeEntries
                && plan.hasSeveralVersions()
                && orphanBytes * PACK_BYTES_PER_TARGET_BYTE > plan.getEstimatedBytes()) {
            hasWholeEntries = true;
            addWholeEntries();
        }
        if (replacedObjects != null) {
            numbers.or(replacedObjects.limit(capacity));
        }
        targets.stream().filter(this::hasClientHint).forEach(target -> numbers.add(target.baseHint()));
        numbers.andNot(knownBases);
        knownBases.or(numbers);
        unindexedBases.addAll(loader.readInfos(numbers).values().stream()
                .sorted(Comparator.comparingInt(ObjectInfo::number))
                .toList());

        Predicate<ObjectInfo> isSuitable = createSizeFilter(targets);
        List<ObjectInfo> suitableBases =
                unindexedBases.stream().filter(isSuitable).toList();
        unindexedBases.removeIf(isSuitable);
        suitableBases.stream().gather(Gatherers.windowFixed(LOAD_BATCH_SIZE)).forEach(this::indexExistingBases);
    }

    /**
     * Returns the base of each of {@code targets}, or null. A target for which {@code isAlwaysWritten} holds becomes a base for
     * later ones.
     */
    List<@Nullable ObjectInfo> selectBases(List<ObjectInfo> targets, Predicate<ObjectInfo> isAlwaysWritten) {
        List<SimilaritySketch> sketches = encoder.getSketches(targets);
        List<@Nullable ObjectInfo> bases = new ArrayList<>();
        for (int i = 0; i < targets.size(); i++) {
            ObjectInfo target = targets.get(i);
            boolean isLargeEnough = target.size() >= MIN_OBJECT_BYTES;
            DeltaBaseIndex.Base base = isLargeEnough ? index.findBase(target, sketches.get(i)) : null;
            bases.add(base == null ? null : base.object());
            if (isLargeEnough && isAlwaysWritten.test(target)) {
                knownBases.add(target.number());
                index.addBase(new DeltaBaseIndex.Base(target, sketches.get(i), base == null ? 0 : base.depth() + 1));
            }
        }
        return bases;
    }

    private boolean hasClientHint(ObjectInfo target) {
        return target.baseHint() != NO_BASE && plan.getClientBases().contains(target.baseHint());
    }

    private void addWholeEntries() {
        plan.listSelections().stream()
                .gather(Gatherers.windowFixed(ObjectLoader.BATCH_SIZE))
                .flatMap(selections -> {
                    loader.readChunks(selections.stream()
                            .map(selection -> selection.chunk().index())
                            .toList());
                    return selections.stream().flatMap(selection -> loader.readInfos(selection).stream());
                })
                .filter(object -> object.deltaDepth() == 0
                        && output.getOffset(object.number()) != PackOffsets.UNKNOWN
                        && knownBases.checkedAdd(object.number()))
                .limit(capacity)
                .forEach(unindexedBases::add);
    }

    private void indexExistingBases(List<ObjectInfo> bases) {
        encoder.loadForSketches(bases);
        for (List<ObjectInfo> batch : encoder.splitByBytes(bases, ObjectInfo::size)) {
            List<SimilaritySketch> sketches = encoder.getSketches(batch);
            for (int i = 0; i < batch.size(); i++) {
                index.addBase(new DeltaBaseIndex.Base(batch.get(i), sketches.get(i), 0));
            }
        }
    }

    /** Accepts a base if a target has its type, and from an eighth to four times its size, in powers of two. */
    private static Predicate<ObjectInfo> createSizeFilter(List<ObjectInfo> targets) {
        BitSet classes = new BitSet();
        targets.forEach(target -> classes.set(getSizeClass(target) - 2, getSizeClass(target) + 4));
        return base -> base.size() >= MIN_OBJECT_BYTES && classes.get(getSizeClass(base));
    }

    private static int getSizeClass(ObjectInfo object) {
        return object.type() * Long.SIZE + Integer.SIZE - Integer.numberOfLeadingZeros(object.size());
    }
}
