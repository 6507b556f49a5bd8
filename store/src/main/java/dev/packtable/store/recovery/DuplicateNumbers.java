package dev.packtable.store.recovery;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.roaringbitmap.RoaringBitmap;

/**
 * The pairs of live numbers that belong to the same object. A pack would hold such an object twice, and {@code git clone}
 * refuses that. Thread-safe.
 */
final class DuplicateNumbers {
    private final LongSet pairs = new LongOpenHashSet();
    private RoaringBitmap retained = new RoaringBitmap();

    synchronized void addPair(int first, int second) {
        pairs.add(((long) Math.min(first, second) << Integer.SIZE) | Math.max(first, second));
    }

    synchronized boolean isEmpty() {
        return pairs.isEmpty();
    }

    /** Adds {@code numbers} to those that stay in the pool, unless those would then include both numbers of a pair. */
    synchronized boolean tryRetain(RoaringBitmap numbers) {
        RoaringBitmap union = RoaringBitmap.or(retained, numbers);
        if (pairs.longStream()
                .anyMatch(pair -> union.contains((int) (pair >>> Integer.SIZE)) && union.contains((int) pair))) {
            return false;
        }
        retained = union;
        return true;
    }
}
