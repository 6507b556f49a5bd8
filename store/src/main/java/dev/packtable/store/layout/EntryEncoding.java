package dev.packtable.store.layout;

import dev.packtable.store.format.DeltaSource;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;

/**
 * How the entries of a new segment should be encoded. {@link DeltaPlan} makes the final choice.
 *
 * @param baseKeys by entry, the key of its delta base
 * @param baseHints by entry, the number of a similar object, or {@link DeltaSource#NO_BASE}
 * @param reencodedEntries the entries whose spooled payload must not be copied
 */
public record EntryEncoding(
        Origin origin, IntUnaryOperator baseKeys, IntUnaryOperator baseHints, BitSet reencodedEntries) {
    /** Who chose the bases. */
    public enum Origin {
        CLIENT,
        INPUT_SEGMENTS,
        DELTA_SEARCH
    }

    public static EntryEncoding ofPush(SpooledPack pack) {
        return new EntryEncoding(Origin.CLIENT, pack::getBaseKey, _ -> DeltaSource.NO_BASE, new BitSet());
    }

    public static EntryEncoding ofInputSegments(SpooledPack pack, IntUnaryOperator baseHints) {
        return new EntryEncoding(Origin.INPUT_SEGMENTS, pack::getBaseKey, baseHints, new BitSet());
    }
}
