package dev.packtable.store.layout;

import dev.packtable.store.format.Payload;

/**
 * Bounds the bytes that a segment gains when deltas are stored whole. A delta of a few bytes can describe a gigabyte. Not
 * thread-safe.
 */
public final class ExpansionBudget {
    private static final int MAX_STORED_BYTES_PER_INPUT_BYTE = 10;
    private static final int BASE_STORED_BYTES = 1 << 20;

    private long remainingBytes;

    /** Leaves a part of {@link #getMaxStoredBytes} to the copied entries, the indexes and the graph data. */
    public ExpansionBudget(SpooledPack pack) {
        remainingBytes = getMaxStoredBytes(pack) / 3 * 2;
    }

    /** Returns the part of {@link #getMaxStoredBytes} that the spans of a push may take. */
    public static long getMaxSpanBytes(SpooledPack pack) {
        return getMaxStoredBytes(pack) / 6;
    }

    static long getMaxStoredBytes(SpooledPack pack) {
        return MAX_STORED_BYTES_PER_INPUT_BYTE * pack.getSpool().getSize() + BASE_STORED_BYTES;
    }

    /** Deducts {@code objectBytes} if that much remains. */
    public boolean tryCharge(long objectBytes) {
        if (objectBytes > remainingBytes) {
            return false;
        }
        charge(objectBytes);
        return true;
    }

    void charge(long objectBytes) {
        remainingBytes -= objectBytes;
    }

    /** Deducts {@code objectBytes}, except what an ordinary edit of the whole object {@code original} takes. */
    void chargeReplacement(Payload original, long objectBytes) {
        long allowedBytes = Math.min(
                2L * original.inflatedSize(),
                (long) MAX_STORED_BYTES_PER_INPUT_BYTE * original.deflated().remaining());
        charge(Math.max(0, objectBytes - allowedBytes));
    }

    boolean isExceeded() {
        return remainingBytes < 0;
    }
}
