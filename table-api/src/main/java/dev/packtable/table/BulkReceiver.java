package dev.packtable.table;

import java.nio.ByteBuffer;

/** Supplies the memory of {@link ContentTable#readBulk}, and checks the copies that arrive in it. */
public interface BulkReceiver {
    /**
     * Returns an array of at least {@code sizeBytes} that nothing else uses. May be called on any thread, even after the
     * read has ended, and must not block. The caller may reuse only those arrays that the read returns.
     */
    byte[] allocateArray(int sizeBytes);

    /**
     * Like {@link CellVerifier#isValid}, for the remaining bytes of {@code value}. The table has computed their
     * {@link ValueChecksum} as they arrived, while they were in the CPU's cache.
     */
    boolean isValid(CellKey key, ByteBuffer value, long checksum);
}
