package dev.packtable.table;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/** The semantics of {@link Mutation.Increment} and {@link Condition.CounterAtMost}, for implementations of the table. */
public final class Counters {
    private Counters() {}

    /** Returns the big-endian number in {@code value}, or 0 unless it has 8 bytes. */
    public static long decodeValue(ByteString value) {
        return value.size() == Long.BYTES ? value.asReadOnlyByteBuffer().getLong() : 0;
    }

    public static ByteString encodeValue(long value) {
        return ByteString.copyFrom(
                ByteBuffer.allocate(Long.BYTES).putLong(value).array());
    }

    /** Evaluates {@link Condition.CounterAtMost} on an existing cell of a partition that has {@code currentVersion}. */
    public static boolean isAtMost(ByteString value, long cellVersion, long currentVersion, long maxValue) {
        return MetadataTable.getGeneration(cellVersion) == MetadataTable.getGeneration(currentVersion)
                && decodeValue(value) <= maxValue;
    }
}
