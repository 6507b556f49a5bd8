package dev.packtable.store.layout;

import dev.packtable.store.format.DeltaSource;
import dev.packtable.store.proto.GraphNode;
import java.nio.IntBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.roaringbitmap.RoaringBitmap;

/**
 * What a new segment holds. The arrays are indexed by entry of {@code pack}.
 *
 * @param storedEntries the entries to store
 * @param numbers each entry's object number, or {@link #NO_NUMBER}; an entry that is not stored can have one
 * @param groups the repository that an entry is laid out for
 * @param firstGroup the group that is stored first, since the others have deltas against it
 * @param leadingObjects are stored before all groups, since most requests read only those
 * @param tipTree the objects that a depth-1 clone should be able to copy: they are kept together, and are deltas only
 *     against each other
 * @param superseded the objects that replace lost copies
 * @param reusableChunks are stored first, unless the encoding changes or needs their entries
 */
public record SegmentContent(
        SpooledPack pack,
        BitSet storedEntries,
        IntBuffer numbers,
        EntryEncoding encoding,
        IntUnaryOperator groups,
        int firstGroup,
        RoaringBitmap leadingObjects,
        RoaringBitmap tipTree,
        RoaringBitmap superseded,
        List<GraphNode> nodes,
        List<ReusableChunk> reusableChunks) {
    public static final int NO_NUMBER = DeltaSource.NO_BASE;

    public SegmentContent withEncoding(EntryEncoding newEncoding) {
        return new SegmentContent(
                pack,
                storedEntries,
                numbers,
                newEncoding,
                groups,
                firstGroup,
                leadingObjects,
                tipTree,
                superseded,
                nodes,
                reusableChunks);
    }

    int getNumber(int key) {
        return key >= 0 ? numbers.get(key) : SpooledPack.toNumber(key);
    }

    boolean isInTipTree(int key) {
        return tipTree.contains(getNumber(key));
    }
}
