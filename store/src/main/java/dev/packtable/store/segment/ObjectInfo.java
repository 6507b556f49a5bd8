package dev.packtable.store.segment;

import static org.eclipse.jgit.lib.Constants.OBJECT_ID_LENGTH;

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
    static final int BYTES = OBJECT_ID_LENGTH + 4 * Integer.BYTES + 2;

    public static ObjectInfo parse(byte[] localIndex, int entry) {
        ByteBuffer input = ByteBuffer.wrap(localIndex).position(entry * BYTES + OBJECT_ID_LENGTH);
        return new ObjectInfo(
                ObjectFormat.SHA_1.readId(localIndex, entry * BYTES),
                input.getInt(),
                input.getInt(),
                input.getInt(),
                input.getInt(),
                input.get(),
                input.get());
    }

    public static Stream<ObjectInfo> parseAll(byte[] localIndex) {
        return IntStream.range(0, localIndex.length / BYTES).mapToObj(entry -> parse(localIndex, entry));
    }

    /** Returns the first four bytes of {@code id}. */
    public static int getIdPrefix(ObjectId id) {
        return (id.getByte(0) << 24) | (id.getByte(1) << 16) | (id.getByte(2) << 8) | id.getByte(3);
    }

    /** Returns the rows whose {@link #getIdPrefix} is in {@code idPrefixes}, without parsing the others. */
    public static Stream<ObjectInfo> findByIdPrefix(byte[] localIndex, IntSet idPrefixes) {
        ByteBuffer rows = ByteBuffer.wrap(localIndex);
        return IntStream.range(0, localIndex.length / BYTES)
                .filter(entry -> idPrefixes.contains(rows.getInt(entry * BYTES)))
                .mapToObj(entry -> parse(localIndex, entry));
    }

    byte[] encode() {
        byte[] bytes = new byte[BYTES];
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
