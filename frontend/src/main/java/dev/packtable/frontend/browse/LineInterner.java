package dev.packtable.frontend.browse;

import it.unimi.dsi.fastutil.ints.Int2IntOpenCustomHashMap;
import it.unimi.dsi.fastutil.ints.IntHash;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.SecureRandom;
import java.util.Arrays;
import org.eclipse.jgit.diff.RawText;

/** Gives the equal lines of two texts the same ID, without an object for each line. IDs count from 0. Not thread-safe. */
final class LineInterner implements IntHash.Strategy {
    private static final int MAX_INITIAL_LINE_COUNT = 16_384;
    private static final int BYTES_PER_LINE = 8;
    private static final int BYTES_PER_ID = 40;
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** It is secret, so that no file can have many lines with one hash. */
    private static final long HASH_SEED = new SecureRandom().nextLong();

    private static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

    /** The compared bytes of both texts. */
    private final byte[] content;

    /** By key, which is the index of a line among those of both texts, plus 1. */
    private final int[] endOffsets;

    private final int[] lineIds;
    private final int oldLineCount;
    private final int idCount;

    LineInterner(RawText oldText, RawText newText, boolean ignoresWhitespace, StoreObjectReader reader) {
        oldLineCount = oldText.size();
        int lineCount = oldLineCount + newText.size();
        int contentBytes = oldText.getRawContent().length + newText.getRawContent().length;
        long fixedBytes = contentBytes + (long) BYTES_PER_LINE * lineCount;
        reader.reserveWorkingMemory(fixedBytes);
        content = new byte[contentBytes + Long.BYTES];
        endOffsets = new int[lineCount + 1];
        appendLines(oldText, 0);
        appendLines(newText, oldLineCount);
        if (ignoresWhitespace) {
            removeWhitespace();
        }
        lineIds = new int[lineCount];
        Int2IntOpenCustomHashMap idsByKey =
                new Int2IntOpenCustomHashMap(Math.min(lineCount, MAX_INITIAL_LINE_COUNT), this);
        idsByKey.defaultReturnValue(-1);
        for (int line = 0; line < lineCount; line++) {
            int id = idsByKey.putIfAbsent(line + 1, idsByKey.size());
            lineIds[line] = id < 0 ? idsByKey.size() - 1 : id;
            reader.reserveWorkingMemory(fixedBytes + (long) BYTES_PER_ID * idsByKey.size());
        }
        idCount = idsByKey.size();
    }

    int[] getOldIds() {
        return Arrays.copyOf(lineIds, oldLineCount);
    }

    int[] getNewIds() {
        return Arrays.copyOfRange(lineIds, oldLineCount, lineIds.length);
    }

    int getIdCount() {
        return idCount;
    }

    @Override
    public int hashCode(int key) {
        int end = endOffsets[key];
        long hash = HASH_SEED + end - endOffsets[key - 1];
        for (int offset = endOffsets[key - 1]; offset < end; offset += Long.BYTES) {
            long mixed =
                    hash ^ ((long) WORD.get(content, offset) << (Byte.SIZE * Math.max(0, offset + Long.BYTES - end)));
            hash = (mixed * HASH_MULTIPLIER) ^ Math.multiplyHigh(mixed, HASH_MULTIPLIER);
        }
        return Long.hashCode(hash);
    }

    /** The map marks its free slots with the key 0. */
    @Override
    public boolean equals(int first, int second) {
        return (first == 0 || second == 0)
                ? first == second
                : Arrays.equals(
                        content,
                        endOffsets[first - 1],
                        endOffsets[first],
                        content,
                        endOffsets[second - 1],
                        endOffsets[second]);
    }

    private void appendLines(RawText text, int firstLine) {
        int start = endOffsets[firstLine];
        byte[] bytes = text.getRawContent();
        System.arraycopy(bytes, 0, content, start, bytes.length);
        for (int line = 1; line <= text.size(); line++) {
            endOffsets[firstLine + line] =
                    start + (line < text.size() ? text.getRawString(line).position() : bytes.length);
        }
    }

    private void removeWhitespace() {
        for (int key = 1, offset = 0, length = 0; key < endOffsets.length; key++) {
            for (; offset < endOffsets[key]; offset++) {
                content[length] = content[offset];
                length += LineDiffer.isWhitespace(content[offset]) ? 0 : 1;
            }
            endOffsets[key] = length;
        }
    }
}
