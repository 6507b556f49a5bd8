package dev.packtable.store.format;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_OFS_DELTA;
import static org.eclipse.jgit.lib.Constants.OBJ_REF_DELTA;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import java.nio.ByteBuffer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The header of a pack entry.
 *
 * @param typeCode an object type, {@code OBJ_OFS_DELTA} or {@code OBJ_REF_DELTA}
 * @param inflatedSize the size of the payload after inflation
 * @param baseDistance for an offset delta, how far before this entry its base starts
 * @param baseId for a ref delta, its base
 */
public record EntryHeader(
        int typeCode,
        int inflatedSize,
        long baseDistance,
        @Nullable ObjectId baseId) {
    public static final int MAX_BYTES = 40;

    private static final int CONTINUATION_BIT = 0x80;
    private static final int VALUE_MASK = 0x7f;

    public static EntryHeader ofWholeObject(int type, int size) {
        return new EntryHeader(type, size, 0, null);
    }

    public static EntryHeader ofOffsetDelta(int inflatedSize, long baseDistance) {
        return new EntryHeader(OBJ_OFS_DELTA, inflatedSize, baseDistance, null);
    }

    public static EntryHeader ofRefDelta(int inflatedSize, ObjectId baseId) {
        return new EntryHeader(OBJ_REF_DELTA, inflatedSize, 0, baseId);
    }

    /** Parses the header whose bytes {@code input} supplies. Only the low 8 bits of each value count. */
    public static EntryHeader parse(IntSupplier input, ObjectFormat format) {
        int first = input.getAsInt();
        int typeCode = parseTypeCode(first);
        long size = (first & 15) | ((first & CONTINUATION_BIT) == 0 ? 0 : readVarint(input) << 4);
        int inflatedSize = Limits.checkObjectSize(size, Limits.MAX_BLOB_BYTES);
        return switch (typeCode) {
            case OBJ_COMMIT, OBJ_TREE, OBJ_BLOB, OBJ_TAG -> ofWholeObject(typeCode, inflatedSize);
            case OBJ_OFS_DELTA -> ofOffsetDelta(inflatedSize, readDistance(input));
            case OBJ_REF_DELTA -> {
                byte[] id = new byte[format.getIdLength()];
                for (int i = 0; i < id.length; i++) {
                    id[i] = (byte) input.getAsInt();
                }
                yield ofRefDelta(inflatedSize, ObjectId.fromRaw(id));
            }
            default -> throw new InvalidRequestException("a pack entry has the unknown type " + typeCode);
        };
    }

    public static int parseTypeCode(int firstByte) {
        return (firstByte >> 4) & 7;
    }

    static long readVarint(IntSupplier input) {
        long value = 0;
        for (int shift = 0; shift < 56; shift += 7) {
            int next = input.getAsInt();
            value |= (long) (next & VALUE_MASK) << shift;
            if ((next & CONTINUATION_BIT) == 0) {
                return value;
            }
        }
        throw new InvalidRequestException("a size in the pack is longer than 8 bytes");
    }

    private static long readDistance(IntSupplier input) {
        long distance = -1;
        for (int i = 0; i < 8; i++) {
            int next = input.getAsInt();
            distance = ((distance + 1) << 7) | (next & VALUE_MASK);
            if ((next & CONTINUATION_BIT) == 0) {
                return distance;
            }
        }
        throw new InvalidRequestException("a delta base offset is longer than 8 bytes");
    }

    public boolean isDelta() {
        return typeCode == OBJ_OFS_DELTA || typeCode == OBJ_REF_DELTA;
    }

    public ByteBuffer encode() {
        ByteBuffer output = ByteBuffer.allocate(MAX_BYTES);
        int next = (typeCode << 4) | (inflatedSize & 15);
        for (int rest = inflatedSize >>> 4; rest != 0; rest >>>= 7) {
            output.put((byte) (next | CONTINUATION_BIT));
            next = rest & VALUE_MASK;
        }
        output.put((byte) next);
        if (baseId != null) {
            baseId.copyRawTo(output);
        } else if (typeCode == OBJ_OFS_DELTA) {
            writeDistance(output, baseDistance, 0);
        }
        return output.flip();
    }

    /**
     * Appends to {@code output} the header of the delta at {@code offset} of {@code stored}, as an offset delta with
     * {@code baseDistance}. Returns the offset of that delta's payload.
     */
    public static int rewriteAsOffsetDelta(
            byte[] stored, int offset, long baseDistance, ObjectFormat format, ByteBuffer output) {
        int first = stored[offset++];
        output.put((byte) ((first & ~(7 << 4)) | (OBJ_OFS_DELTA << 4)));
        for (int last = first; (last & CONTINUATION_BIT) != 0; ) {
            last = stored[offset++];
            output.put((byte) last);
        }
        writeDistance(output, baseDistance, 0);
        if (parseTypeCode(first) == OBJ_REF_DELTA) {
            return offset + format.getIdLength();
        }
        while ((stored[offset] & CONTINUATION_BIT) != 0) {
            offset++;
        }
        return offset + 1;
    }

    private static void writeDistance(ByteBuffer output, long distance, int flag) {
        if (distance > VALUE_MASK) {
            writeDistance(output, (distance >>> 7) - 1, CONTINUATION_BIT);
        }
        output.put((byte) ((distance & VALUE_MASK) | flag));
    }
}
