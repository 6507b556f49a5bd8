package dev.packtable.cluster.content;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.placement.ContentKeys;
import dev.packtable.cluster.placement.Tablet;
import dev.packtable.cluster.proto.KeyList;
import dev.packtable.cluster.proto.ScanKeys;
import java.math.BigInteger;
import java.util.Arrays;

/** Finds where to split a tablet by a binary search on size estimates, without reading its cells. */
final class SplitKeys {
    private static final int PRECISION_BYTES = 16;

    private SplitKeys() {}

    /** Returns the start of a row near the middle of the tablet's bytes, or no bytes if the tablet cannot be split. */
    static ByteString findMiddle(CellStore cells, Tablet tablet, long storedBytes) {
        byte[] start = tablet.getStartKey().toByteArray();
        BigInteger low = toNumber(tablet.getStartKey()).add(BigInteger.ONE);
        BigInteger high = toNumber(tablet.getEndKey());
        while (low.compareTo(high) < 0) {
            BigInteger middle = low.add(high).shiftRight(1);
            if (cells.estimateBytes(start, middle.toByteArray()) < storedBytes / 2) {
                low = middle.add(BigInteger.ONE);
            } else {
                high = middle;
            }
        }
        ByteString middleRow = findFirstRow(cells, ByteString.copyFrom(low.toByteArray()), tablet);
        return middleRow.equals(findFirstRow(cells, tablet.getStartKey(), tablet)) ? ByteString.EMPTY : middleRow;
    }

    private static ByteString findFirstRow(CellStore cells, ByteString startKey, Tablet tablet) {
        KeyList first = cells.scanKeys(ScanKeys.newBuilder()
                .setStartKey(startKey)
                .setEndKey(tablet.getEndKey())
                .setLimit(1)
                .build());
        return first.getKeysCount() == 0 ? ByteString.EMPTY : ContentKeys.getRowPrefix(first.getKeys(0));
    }

    /** A key starts with a small positive table ID, so the number converts back to a key of the same length. */
    private static BigInteger toNumber(ByteString key) {
        return new BigInteger(Arrays.copyOf(key.toByteArray(), PRECISION_BYTES));
    }
}
