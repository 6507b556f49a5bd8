package dev.packtable.table;

import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * A value's CRC-32C and then its CRC-32. Their polynomials are coprime, so the pair is a CRC of 64 bits, and the JVM has
 * intrinsics for both. Callers store it, so it must never change.
 */
public final class ValueChecksum {
    private ValueChecksum() {}

    /** Covers the remaining bytes of {@code value}, without changing its position. */
    public static long compute(ByteBuffer value) {
        CRC32C high = new CRC32C();
        high.update(value.duplicate());
        CRC32 low = new CRC32();
        low.update(value.duplicate());
        return high.getValue() << Integer.SIZE | low.getValue();
    }
}
