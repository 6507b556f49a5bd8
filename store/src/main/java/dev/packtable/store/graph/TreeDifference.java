package dev.packtable.store.graph;

import org.roaringbitmap.RoaringBitmap;

/**
 * The objects at the paths where some trees differ from their counterparts. An object that has moved is on both sides. The
 * caller must not modify the bitmaps.
 *
 * @param added together with what the counterparts reach, all that the trees reach
 * @param removed objects that the counterparts reach
 */
public record TreeDifference(RoaringBitmap added, RoaringBitmap removed) {}
