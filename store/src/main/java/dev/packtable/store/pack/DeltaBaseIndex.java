package dev.packtable.store.pack;

import static dev.packtable.store.format.SimilaritySketch.ANCHOR_COUNT;
import static dev.packtable.store.format.SimilaritySketch.NO_ANCHOR;

import dev.packtable.store.format.SimilaritySketch;
import dev.packtable.store.segment.ObjectInfo;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The delta bases that one response may use, searchable by similarity. Not thread-safe. It keeps the latest bases, up to its
 * capacity, and its answers depend only on the order of the calls.
 *
 * <p>As in zlib's match finder, a hash table leads from an anchor to the latest base that has it, and each base links to the
 * previous one.
 */
final class DeltaBaseIndex {
    static final int MAX_DEPTH = 50;

    /** A larger base would cost far more to read and to index than its delta can save. */
    static final int MAX_SIZE_RATIO = 16;

    private static final int MAX_LINKS_PER_ANCHOR = 8;
    private static final double MIN_SIMILARITY = 0.15;

    /** {@code depth} is the number of new deltas in the chain that ends at the object. */
    record Base(ObjectInfo object, SimilaritySketch sketch, int depth) {}

    private final int capacity;
    private final List<Base> bases = new ArrayList<>();

    /** These hold ordinals, which count the added bases from 1. */
    private int[] heads = {0};

    private int[] links = {};
    private int lastOrdinal;

    DeltaBaseIndex(int capacity) {
        this.capacity = capacity;
    }

    void addBase(Base base) {
        if (base.depth() >= MAX_DEPTH) {
            return;
        }
        if (bases.size() == capacity) {
            bases.set(getSlot(lastOrdinal + 1), base);
        } else {
            growIfFull();
            bases.add(base);
        }
        linkBase(base);
    }

    private void growIfFull() {
        if (bases.size() * ANCHOR_COUNT == links.length) {
            links = new int[Math.min(capacity, 4 * bases.size() + 4) * ANCHOR_COUNT];
            heads = new int[HashCommon.nextPowerOfTwo(links.length)];
            lastOrdinal = 0;
            bases.forEach(this::linkBase);
        }
    }

    private void linkBase(Base base) {
        int slot = getSlot(++lastOrdinal);
        for (int anchor = 0; anchor < ANCHOR_COUNT; anchor++) {
            if (base.sketch().getAnchor(anchor) != NO_ANCHOR) {
                int head = getHeadIndex(base.sketch(), anchor);
                links[slot * ANCHOR_COUNT + anchor] = heads[head];
                heads[head] = lastOrdinal;
            } else {
                links[slot * ANCHOR_COUNT + anchor] = 0;
            }
        }
    }

    /** Returns the base that promises the smallest delta for {@code target}, or null if none is similar. */
    @Nullable
    Base findBase(ObjectInfo target, SimilaritySketch sketch) {
        Base best = null;
        double bestCost = Double.MAX_VALUE;
        int minOrdinal = Math.max(1, lastOrdinal - capacity + 1);
        for (int anchor = 0; anchor < ANCHOR_COUNT; anchor++) {
            int ordinal = sketch.getAnchor(anchor) == NO_ANCHOR ? 0 : heads[getHeadIndex(sketch, anchor)];
            for (int i = 0; i < MAX_LINKS_PER_ANCHOR && ordinal >= minOrdinal; i++) {
                Base base = bases.get(getSlot(ordinal));
                double cost = base.sketch().getAnchor(anchor) == sketch.getAnchor(anchor)
                        ? estimateCost(target, sketch, base)
                        : Double.MAX_VALUE;
                if (cost < bestCost) {
                    best = base;
                    bestCost = cost;
                }
                ordinal = links[getSlot(ordinal) * ANCHOR_COUNT + anchor];
            }
        }
        return best;
    }

    /** Returns the bytes that a delta would insert, with a surcharge for a long chain. */
    private static double estimateCost(ObjectInfo target, SimilaritySketch sketch, Base base) {
        int baseSize = base.object().size();
        if (base.object().type() != target.type() || baseSize / MAX_SIZE_RATIO > target.size()) {
            return Double.MAX_VALUE;
        }
        double similarity = sketch.estimateSimilarity(base.sketch());
        if (similarity < MIN_SIMILARITY) {
            return Double.MAX_VALUE;
        }
        double differentBytes = (1 - similarity) / (1 + similarity) * ((double) target.size() + baseSize);
        double growthBytes = (double) target.size() - baseSize;
        double insertedBytes = (Math.max(differentBytes, Math.abs(growthBytes)) + growthBytes) / 2;
        // A deletion costs a copy instruction, and no estimate is more precise than one bucket.
        return (insertedBytes + differentBytes / 8 + Math.abs(growthBytes) / 64 + target.size() / 512.0)
                * (1 + (double) base.depth() / MAX_DEPTH);
    }

    private int getSlot(int ordinal) {
        return (ordinal - 1) % capacity;
    }

    private int getHeadIndex(SimilaritySketch sketch, int anchor) {
        return HashCommon.mix(sketch.getAnchor(anchor) * ANCHOR_COUNT + anchor) & (heads.length - 1);
    }
}
