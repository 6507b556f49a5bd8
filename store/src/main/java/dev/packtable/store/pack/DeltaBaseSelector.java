package dev.packtable.store.pack;

import static dev.packtable.store.format.DeltaSource.NO_BASE;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.format.SimilaritySketch;
import dev.packtable.store.graph.TreeDifference;
import dev.packtable.store.pool.ObjectLoader;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.segment.ObjectInfo;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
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

    /** These bound the bases that are read on the chance that they are similar, such as the files of a deleted directory. */
    private static final int BASE_BYTES_PER_TARGET_BYTE = 8;

    private static final int MIN_BASE_BUDGET_BYTES = 256 << 10;
    private static final double MAX_SIZE_DISTANCE = Math.log(8);
    private static final int LOAD_BATCH_SIZE = 1024;

    private final PackPlan plan;
    private final ObjectLoader loader;
    private final PackOutput output;
    private final ObjectEncoder encoder;
    private final int capacity;
    private final DeltaBaseIndex index;

    /** Possible bases that are not in the index yet, by number. */
    private final Int2ObjectMap<ObjectInfo> unindexedBases = new Int2ObjectLinkedOpenHashMap<>();

    private final RoaringBitmap knownBases = new RoaringBitmap();
    private @Nullable TreeDifference difference;
    private boolean hasWholeEntries;
    private long targetBytes;
    private long indexedBytes;

    DeltaBaseSelector(StoreRuntime runtime, PackPlan plan, PackOutput output, ObjectEncoder encoder) {
        this.plan = plan;
        this.output = output;
        this.encoder = encoder;
        loader = plan.getLoader();
        capacity = (int) Math.min(
                plan.getWorkingBytes() / SimilaritySketch.HEAP_BYTES, runtime.getThreshold(Threshold.DELTA_BASE_COUNT));
        index = new DeltaBaseIndex(capacity);
    }

    /** Returns whether a comparison of trees has shown that the client has {@code number}. */
    boolean isReplacedObject(int number) {
        return difference != null && difference.removed().contains(number);
    }

    /** Compares the pack's trees with the client's, if one of {@code targets} is large enough and has no other base. */
    void findReplacedObjects(List<ObjectInfo> targets) {
        ClientBases clientBases = plan.getClientBases();
        if (difference == null
                && clientBases.canCompareTrees()
                && targets.stream()
                        .anyMatch(target -> (target.type() == OBJ_TREE || target.type() == OBJ_BLOB)
                                && plan.qualifiesForNewDelta(target.size())
                                && !hasClientHint(target)
                                && !hasHintInPack(target))) {
            difference = clientBases.compareTrees(loader);
        }
    }

    /** Indexes the existing bases that can suit {@code targets}. */
    void indexBases(List<ObjectInfo> targets) {
        targetBytes += targets.stream().mapToLong(ObjectInfo::size).sum();
        if (!hasWholeEntries
                && plan.hasSeveralVersions()
                && targetBytes * PACK_BYTES_PER_TARGET_BYTE > plan.getEstimatedBytes()) {
            hasWholeEntries = true;
            addWholeEntries();
        }
        RoaringBitmap previousVersions = findPreviousVersions(targets);
        RoaringBitmap numbers = difference == null
                ? previousVersions.clone()
                : RoaringBitmap.or(previousVersions, difference.removed().limit(capacity));
        numbers.andNot(knownBases);
        knownBases.or(numbers);
        Int2ObjectMap<ObjectInfo> infos = loader.readInfos(numbers);
        numbers.stream().forEach(number -> unindexedBases.put(number, infos.get(number)));

        List<ObjectInfo> likelyBases = new ArrayList<>();
        List<ObjectInfo> unmatchedTargets = new ArrayList<>();
        for (ObjectInfo target : targets) {
            ObjectInfo previous = unindexedBases.get(findPreviousVersion(target));
            if (previous != null && previous.size() / DeltaBaseIndex.MAX_SIZE_RATIO <= target.size()) {
                likelyBases.add(unindexedBases.remove(previous.number()));
            } else {
                unmatchedTargets.add(target);
            }
        }
        // The previous versions come last, so that the index finds them first.
        Stream.concat(takeClosestBases(unmatchedTargets).stream(), likelyBases.stream())
                .gather(Gatherers.windowFixed(LOAD_BATCH_SIZE))
                .forEach(this::indexExistingBases);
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

    private RoaringBitmap findPreviousVersions(List<ObjectInfo> targets) {
        return RoaringBitmap.bitmapOfUnordered(targets.stream()
                .mapToInt(this::findPreviousVersion)
                .filter(number -> number != NO_BASE)
                .toArray());
    }

    /** Returns an earlier version of {@code target} that may be its base, or {@code NO_BASE}. */
    private int findPreviousVersion(ObjectInfo target) {
        if (hasClientHint(target)
                || (hasHintInPack(target) && output.getOffset(target.baseHint()) != PackOffsets.UNKNOWN)) {
            return target.baseHint();
        }
        int number = difference == null ? NO_BASE : difference.removedByAdded().getOrDefault(target.number(), NO_BASE);
        return number != NO_BASE && isReplacedObject(number) ? number : NO_BASE;
    }

    private boolean hasClientHint(ObjectInfo target) {
        return target.baseHint() != NO_BASE && plan.getClientBases().contains(target.baseHint());
    }

    /**
     * Returns whether {@code target} starts a stored chain in place of a delta against another object of a plain fetch. That object is
     * written, or else it depends on an earlier target. Either is a base that all requests share, unlike the client's version.
     */
    private boolean hasHintInPack(ObjectInfo target) {
        return plan.getShape() == PackPlan.Shape.HISTORY
                && target.baseHint() != NO_BASE
                && plan.isSelected(target.baseHint());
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
                .forEach(object -> unindexedBases.put(object.number(), object));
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

    /** Removes and returns the unindexed bases whose sizes are closest to those of {@code targets}, as far as the budget allows. */
    private List<ObjectInfo> takeClosestBases(List<ObjectInfo> targets) {
        double[] targetKeys = targets.stream()
                .mapToDouble(DeltaBaseSelector::computeSizeKey)
                .sorted()
                .toArray();
        List<ObjectInfo> bases = new ArrayList<>();
        unindexedBases.values().stream()
                .filter(base -> base.size() >= MIN_OBJECT_BYTES)
                .map(base -> Map.entry(base, computeDistance(targetKeys, computeSizeKey(base))))
                .filter(entry -> entry.getValue() <= MAX_SIZE_DISTANCE)
                .sorted(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .toList()
                .forEach(base -> {
                    if (indexedBytes + base.size()
                            <= MIN_BASE_BUDGET_BYTES + BASE_BYTES_PER_TARGET_BYTE * targetBytes) {
                        indexedBytes += base.size();
                        bases.add(unindexedBases.remove(base.number()));
                    }
                });
        // Objects with adjacent numbers tend to share their chunks and delta chains.
        bases.sort(Comparator.comparingInt(ObjectInfo::number));
        return bases;
    }

    /** Returns a logarithm of the size, in a range of its own for each type. */
    private static double computeSizeKey(ObjectInfo object) {
        return 100 * object.type() + Math.log1p(object.size());
    }

    private static double computeDistance(double[] sortedKeys, double key) {
        int next = Arrays.binarySearch(sortedKeys, key);
        next = next < 0 ? -next - 1 : next;
        return Math.min(
                next < sortedKeys.length ? sortedKeys[next] - key : Double.MAX_VALUE,
                next > 0 ? key - sortedKeys[next - 1] : Double.MAX_VALUE);
    }
}
