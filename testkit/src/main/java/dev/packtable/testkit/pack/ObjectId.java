package dev.packtable.testkit.pack;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** An object ID of the process's {@link ObjectFormat}. Immutable. */
public final class ObjectId implements Comparable<ObjectId> {
    private static final ObjectId ZERO = new ObjectId(new byte[ObjectFormat.ID_LENGTH]);

    private final byte[] bytes;

    private ObjectId(byte[] bytes) {
        if (bytes.length != ObjectFormat.ID_LENGTH) {
            throw new IllegalArgumentException("a " + ObjectFormat.NAME + " ID cannot have " + bytes.length + " bytes");
        }
        this.bytes = bytes;
    }

    public static ObjectId zeroId() {
        return ZERO;
    }

    public static ObjectId fromString(String text) {
        return new ObjectId(HexFormat.of().parseHex(text));
    }

    public static ObjectId fromRaw(byte[] bytes) {
        return new ObjectId(bytes.clone());
    }

    public void copyRawTo(ByteBuffer buffer) {
        buffer.put(bytes);
    }

    public void copyRawTo(byte[] array, int offset) {
        System.arraycopy(bytes, 0, array, offset, bytes.length);
    }

    public byte[] toByteArray() {
        return bytes.clone();
    }

    /** Returns the first 8 bytes. */
    public long getPrefix() {
        return ByteBuffer.wrap(bytes).getLong();
    }

    /** Returns the hexadecimal form. */
    public String name() {
        return HexFormat.of().formatHex(bytes);
    }

    @Override
    public int compareTo(ObjectId other) {
        return Arrays.compareUnsigned(bytes, other.bytes);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ObjectId id && Arrays.equals(bytes, id.bytes);
    }

    @Override
    public int hashCode() {
        return (int) getPrefix();
    }

    @Override
    public String toString() {
        return name();
    }
}
