package dev.packtable.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The immutable ID of a Git object, in either {@link ObjectFormat}. It takes 32 bytes of heap for SHA-1, and 48 for SHA-256.
 *
 * <p>The zero ID means "no object". The zero IDs of both formats are equal, so code that tests for absence needs no
 * format. Code that prints an ID that may be zero uses {@link ObjectFormat#formatId}.
 */
public sealed class ObjectId implements Comparable<ObjectId> {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle DIGIT_WORDS =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final ObjectId ZERO = new ObjectId(new byte[ObjectFormat.SHA_1.getIdLength()], 0);

    private final int word0;
    private final int word1;
    private final int word2;
    private final int word3;
    private final int word4;

    private ObjectId(byte[] bytes, int offset) {
        word0 = (int) WORDS.get(bytes, offset);
        word1 = (int) WORDS.get(bytes, offset + 4);
        word2 = (int) WORDS.get(bytes, offset + 8);
        word3 = (int) WORDS.get(bytes, offset + 12);
        word4 = (int) WORDS.get(bytes, offset + 16);
    }

    public static ObjectId zeroId() {
        return ZERO;
    }

    /** The length of {@code bytes} selects the format. Any other length is an {@link IllegalArgumentException}. */
    public static ObjectId fromRaw(byte[] bytes) {
        return fromRaw(bytes, 0, ObjectFormat.fromIdLength(bytes.length));
    }

    static ObjectId fromRaw(byte[] bytes, int offset, ObjectFormat format) {
        return format == ObjectFormat.SHA_1 ? new ObjectId(bytes, offset) : new Sha256Id(bytes, offset);
    }

    /** The length of {@code text} selects the format. Malformed text is an {@link IllegalArgumentException}. */
    public static ObjectId fromString(String text) {
        return fromRaw(HexFormat.of().parseHex(text));
    }

    /** Returns whether {@code text} is a full hexadecimal ID of either format. */
    public static boolean isId(String text) {
        return (text.length() == ObjectFormat.SHA_1.getHexLength()
                        || text.length() == ObjectFormat.SHA_256.getHexLength())
                && isHexadecimal(text);
    }

    static boolean isHexadecimal(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (!HexFormat.isHexDigit(text.charAt(i))) {
                return false;
            }
        }
        return true;
    }

    /** For a zero ID, this tells only its length: {@link #zeroId} serves in any pool. */
    public final ObjectFormat getFormat() {
        return this instanceof Sha256Id ? ObjectFormat.SHA_256 : ObjectFormat.SHA_1;
    }

    /** Returns the length in bytes. */
    public final int getLength() {
        return getFormat().getIdLength();
    }

    public final boolean isZero() {
        return (word0 | word1 | word2 | word3 | word4) == 0
                && (!(this instanceof Sha256Id id) || (id.word5 | id.word6 | id.word7) == 0);
    }

    /** Returns the unsigned byte at {@code index}. */
    public final int getByte(int index) {
        return (getWord(index >> 2) >>> (24 - 8 * (index & 3))) & 0xff;
    }

    public final byte[] toByteArray() {
        byte[] bytes = new byte[getLength()];
        copyRawTo(bytes, 0);
        return bytes;
    }

    public final void copyRawTo(byte[] bytes, int offset) {
        WORDS.set(bytes, offset, word0);
        WORDS.set(bytes, offset + 4, word1);
        WORDS.set(bytes, offset + 8, word2);
        WORDS.set(bytes, offset + 12, word3);
        WORDS.set(bytes, offset + 16, word4);
        if (this instanceof Sha256Id id) {
            WORDS.set(bytes, offset + 20, id.word5);
            WORDS.set(bytes, offset + 24, id.word6);
            WORDS.set(bytes, offset + 28, id.word7);
        }
    }

    /** Advances the position of {@code buffer}. */
    public final void copyRawTo(ByteBuffer buffer) {
        buffer.put(toByteArray());
    }

    /** Writes the hexadecimal digits to {@code text} at {@code offset}. */
    public final void copyTo(byte[] text, int offset) {
        int wordCount = getLength() / Integer.BYTES;
        for (int index = 0; index < wordCount; index++) {
            DIGIT_WORDS.set(text, offset + Long.BYTES * index, formatWord(getWord(index)));
        }
    }

    /** Returns the hexadecimal form. */
    public final String name() {
        byte[] text = new byte[2 * getLength()];
        copyTo(text, 0);
        return new String(text, ISO_8859_1);
    }

    public final AbbreviatedObjectId abbreviate(int digitCount) {
        return new AbbreviatedObjectId(name().substring(0, digitCount));
    }

    /** Compares this ID with the binary ID of the same format at {@code offset}. */
    public final int compareTo(byte[] bytes, int offset) {
        int wordCount = getLength() / Integer.BYTES;
        int order = 0;
        for (int index = 0; order == 0 && index < wordCount; index++) {
            order = Integer.compareUnsigned(getWord(index), (int) WORDS.get(bytes, offset + Integer.BYTES * index));
        }
        return order;
    }

    @Override
    public final int compareTo(ObjectId other) {
        if (word0 != other.word0) {
            return Integer.compareUnsigned(word0, other.word0);
        }
        int wordCount = Math.min(getLength(), other.getLength()) / Integer.BYTES;
        for (int index = 1; index < wordCount; index++) {
            if (getWord(index) != other.getWord(index)) {
                return Integer.compareUnsigned(getWord(index), other.getWord(index));
            }
        }
        return equals(other) ? 0 : getLength() - other.getLength();
    }

    @Override
    public final boolean equals(@Nullable Object object) {
        if (!(object instanceof ObjectId other)
                || word2 != other.word2
                || word3 != other.word3
                || word4 != other.word4
                || word0 != other.word0
                || word1 != other.word1) {
            return false;
        }
        if (this instanceof Sha256Id first && other instanceof Sha256Id second) {
            return first.word5 == second.word5 && first.word6 == second.word6 && first.word7 == second.word7;
        }
        return getFormat() == other.getFormat() || (isZero() && other.isZero());
    }

    /** Skips the first bytes, which the IDs of one sorted range have in common. */
    @Override
    public final int hashCode() {
        return word1;
    }

    @Override
    public final String toString() {
        return name();
    }

    /** Returns the 8 hexadecimal digits of {@code word}, one in each byte. */
    private static long formatWord(int word) {
        long nibbles = Integer.toUnsignedLong(word);
        nibbles = (nibbles | (nibbles << 16)) & 0x0000_FFFF_0000_FFFFL;
        nibbles = (nibbles | (nibbles << 8)) & 0x00FF_00FF_00FF_00FFL;
        nibbles = (nibbles | (nibbles << 4)) & 0x0F0F_0F0F_0F0F_0F0FL;
        // Adding 6 carries into the upper half of a byte if its value is 10 or more.
        long letterFlags = ((nibbles + 0x0606_0606_0606_0606L) >>> 4) & 0x0101_0101_0101_0101L;
        return nibbles + 0x3030_3030_3030_3030L + letterFlags * ('a' - '0' - 10);
    }

    private int getWord(int index) {
        return switch (index) {
            case 0 -> word0;
            case 1 -> word1;
            case 2 -> word2;
            case 3 -> word3;
            case 4 -> word4;
            case 5 -> ((Sha256Id) this).word5;
            case 6 -> ((Sha256Id) this).word6;
            case 7 -> ((Sha256Id) this).word7;
            default -> throw new IndexOutOfBoundsException(index);
        };
    }

    private static final class Sha256Id extends ObjectId {
        private final int word5;
        private final int word6;
        private final int word7;

        Sha256Id(byte[] bytes, int offset) {
            super(bytes, offset);
            word5 = (int) WORDS.get(bytes, offset + 20);
            word6 = (int) WORDS.get(bytes, offset + 24);
            word7 = (int) WORDS.get(bytes, offset + 28);
        }
    }
}
