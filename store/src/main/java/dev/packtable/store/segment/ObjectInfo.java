package dev.packtable.store.segment;

import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One row of a chunk's local index. A full clone needs none of this, so it is stored apart from the data.
 *
 * @param size the size of the object's content
 * @param baseHint for an object stored whole, a similar object's number, or {@link DeltaSource#NO_BASE}
 * @param group identifies the repository that the object is laid out for
 * @param deltaDepth the length of the object's delta chain when it was written
 */
public record ObjectInfo(ObjectId id, int number, int size, int baseHint, int group, int deltaDepth, int type) {
    static int getRowBytes(ObjectFormat format) {
        return format.getIdLength() + 4 * Integer.BYTES + 2;
    }

    public static ObjectInfo parse(byte[] localIndex, int entry, ObjectFormat format) {
        int offset = entry * getRowBytes(format);
        ByteBuffer input = ByteBuffer.wrap(localIndex).position(offset + format.getIdLength());
        return new ObjectInfo(
                format.readId(localIndex, offset),
                input.getInt(),
                input.getInt(),
                input.getInt(),
                input.getInt(),
                input.get(),
                input.get());
    }

    public static Stream<ObjectInfo> parseAll(byte[] localIndex, ObjectFormat format) {
        return IntStream.range(0, localIndex.length / getRowBytes(format))
                .mapToObj(entry -> parse(localIndex, entry, format));
    }

    /** Returns the first four bytes of {@code id}. */
    public static int getIdPrefix(ObjectId id) {
        return (id.getByte(0) << 24) | (id.getByte(1) << 16) | (id.getByte(2) << 8) | id.getByte(3);
    }

    /** Returns the rows whose {@link #getIdPrefix} is in {@code idPrefixes}, without parsing the others. */
    public static Stream<ObjectInfo> findByIdPrefix(byte[] localIndex, IntSet idPrefixes, ObjectFormat format) {
        ByteBuffer rows = ByteBuffer.wrap(localIndex);
        return IntStream.range(0, localIndex.length / getRowBytes(format))
                .filter(entry -> idPrefixes.contains(rows.getInt(entry * getRowBytes(format))))
                .mapToObj(entry -> parse(localIndex, entry, format));
    }

    byte[] encode() {
        byte[] bytes = new byte[getRowBytes(id.getFormat())];
        ByteBuffer output = ByteBuffer.wrap(bytes);
        id.copyRawTo(output);
        output.putInt(number)
                .putInt(size)
                .putInt(baseHint)
                .putInt(group)
                .put((byte) deltaDepth)
                .put((byte) type);
        return bytes;
    }
}
