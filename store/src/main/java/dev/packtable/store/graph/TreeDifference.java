package dev.packtable.store.graph;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import org.roaringbitmap.RoaringBitmap;

/**
 * The objects at the paths where some trees differ from their counterparts. An object that has moved is on both sides. The
 * caller must not modify the components.
 *
 * @param added together with what the counterparts reach, all that the trees reach
 * @param removed objects that the counterparts reach
 * @param removedByAdded the object that an added one replaces at its path, for a bounded number of them
 */
public record TreeDifference(RoaringBitmap added, RoaringBitmap removed, Int2IntMap removedByAdded) {
    int getSizeBytes() {
        return 400 + added.getSizeInBytes() + removed.getSizeInBytes() + 24 * removedByAdded.size();
    }
}
