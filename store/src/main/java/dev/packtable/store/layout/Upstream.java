package dev.packtable.store.layout;

import org.roaringbitmap.RoaringBitmap;

/**
 * What a compaction knows of the pool's oldest member. Each set of objects contains the next.
 *
 * @param reachable what all of its refs reach
 * @param defaultBranch what its default branch reaches
 * @param tipTree the tree of that branch's tip, and everything below it; empty if it gets no layout of its own
 */
public record Upstream(int group, RoaringBitmap reachable, RoaringBitmap defaultBranch, RoaringBitmap tipTree) {
    public static Upstream createEmpty() {
        return new Upstream(0, new RoaringBitmap(), new RoaringBitmap(), new RoaringBitmap());
    }
}
