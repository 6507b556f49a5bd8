package dev.packtable.store.format;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.RequestCpu;
import dev.packtable.store.support.ScratchSpace;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Git's delta encoding. JGit applies deltas only to heap arrays, and an object can be larger than the heap. */
public final class Deltas {
    private static final int COPY_BIT = 0x80;
    private static final int DEFAULT_COPY_LENGTH = 0x10000;

    /** Stock git refuses a shorter delta, so storing one would break clones. */
    private static final int MIN_DELTA_BYTES = 4;

    private Deltas() {}

    /** Returns the size of the object that a delta produces, from the delta's first bytes. */
    public static int getResultSize(ByteBuffer deltaPrefix) {
        ByteBuffer input = deltaPrefix.duplicate();
        readSize(input);
        return readSize(input);
    }

    /** Returns the lowest offset of its base that {@code delta} copies, or the base's size if it copies nothing. */
    public static int findLowestCopyOffset(ByteBuffer delta) {
        int baseSize = readSize(delta.duplicate());
        int[] lowestOffset = {baseSize};
        forEachInstruction(
                baseSize,
                delta,
                (_, isCopy, offset, _) -> lowestOffset[0] = Math.min(lowestOffset[0], isCopy ? offset : baseSize));
        return lowestOffset[0];
    }

    /** Returns whether {@code delta} copies its whole base to one range of its result. */
    public static boolean copiesWholeBase(ByteBuffer delta) {
        int baseSize = readSize(delta.duplicate());
        int[] copiedPrefixBytes = {0};
        int[] shift = {0};
        forEachInstruction(baseSize, delta, (resultOffset, isCopy, offset, length) -> {
            if (isCopy && offset == copiedPrefixBytes[0] && (offset == 0 || resultOffset - offset == shift[0])) {
                shift[0] = resultOffset - offset;
                copiedPrefixBytes[0] += length;
            }
        });
        return copiedPrefixBytes[0] == baseSize;
    }

    public static ByteBuffer apply(ByteBuffer base, ByteBuffer delta, ScratchSpace scratch) {
        int resultSize = getResultSize(delta);
        return RequestCpu.compute(resultSize, () -> {
            ByteBuffer result = scratch.allocate(resultSize);
            forEachInstruction(
                    base.remaining(),
                    delta,
                    (resultOffset, isCopy, offset, length) -> result.put(
                            resultOffset, isCopy ? base : delta, isCopy ? base.position() + offset : offset, length));
            return result;
        });
    }

    /** Receives one instruction: {@code offset} is into the base if it {@code isCopy}, and otherwise an index of the delta. */
    interface InstructionVisitor {
        void visit(int resultOffset, boolean isCopy, int offset, int length);
    }

    /** Checks {@code delta}, and passes its instructions to {@code visitor}. */
    static void forEachInstruction(int expectedBaseSize, ByteBuffer delta, InstructionVisitor visitor) {
        ByteBuffer input = delta.duplicate();
        checkDelta(input.remaining() >= MIN_DELTA_BYTES, "it is truncated");
        int baseSize = readSize(input);
        checkDelta(baseSize == expectedBaseSize, "its base has another size");
        int resultSize = readSize(input);
        int resultOffset = 0;
        while (input.hasRemaining()) {
            int command = readByte(input);
            int length;
            if ((command & COPY_BIT) != 0) {
                int offset = readSparseInt(input, command & 15);
                length = readSparseInt(input, (command >> 4) & 7);
                length = length == 0 ? DEFAULT_COPY_LENGTH : length;
                checkDelta(offset >= 0 && length <= baseSize - offset, "it copies from outside its base");
                checkDelta(length <= resultSize - resultOffset, "its result is too long");
                visitor.visit(resultOffset, /* isCopy= */ true, offset, length);
            } else {
                length = command;
                checkDelta(length != 0 && length <= input.remaining(), "it has an empty or truncated insertion");
                checkDelta(length <= resultSize - resultOffset, "its result is too long");
                visitor.visit(resultOffset, /* isCopy= */ false, input.position(), length);
                input.position(input.position() + length);
            }
            resultOffset += length;
        }
        checkDelta(resultOffset == resultSize, "its result is too short");
    }

    /** Returns a checked delta from {@code base} to {@code result}, or null if it saves little. */
    public static @Nullable ByteBuffer create(ByteBuffer base, ByteBuffer result, ScratchSpace scratch) {
        return filterValid(
                DeltaBase.of(base).createDelta(result, result.remaining() / 2 + 1, scratch), base, result, scratch);
    }

    /** Returns {@code delta} if it produces {@code result} and stock git accepts it, and otherwise null. */
    static @Nullable ByteBuffer filterValid(
            @Nullable ByteBuffer delta, ByteBuffer base, ByteBuffer result, ScratchSpace scratch) {
        return delta != null
                        && delta.remaining() >= MIN_DELTA_BYTES
                        && apply(base, delta, scratch).equals(result)
                ? delta
                : null;
    }

    /** Reads the little-endian integer of which only the bytes in {@code byteMask} are present. */
    private static int readSparseInt(ByteBuffer input, int byteMask) {
        int value = 0;
        for (int i = 0; i < Integer.BYTES; i++) {
            if ((byteMask & (1 << i)) != 0) {
                value |= readByte(input) << (8 * i);
            }
        }
        return value;
    }

    private static int readSize(ByteBuffer input) {
        return Limits.checkObjectSize(EntryHeader.readVarint(() -> readByte(input)), Limits.MAX_BLOB_BYTES);
    }

    private static int readByte(ByteBuffer input) {
        checkDelta(input.hasRemaining(), "it is truncated");
        return input.get() & 0xff;
    }

    private static void checkDelta(boolean isValid, String defect) {
        if (!isValid) {
            throw new InvalidRequestException("a delta is invalid: " + defect);
        }
    }
}
