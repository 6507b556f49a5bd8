package dev.packtable.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.eclipse.jgit.lib.Constants.OBJ_OFS_DELTA;
import static org.eclipse.jgit.lib.Constants.OBJ_REF_DELTA;

import dev.packtable.testkit.pack.ObjectId;
import dev.packtable.testkit.pack.PackEntry;
import dev.packtable.testkit.pack.PackOutput;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Writes packs entry by entry, including ones that no Git client would send. */
final class PackBuilder {
    private static final int MAX_COPY_BYTES = 0xffffff;

    private interface Entry {
        void writeTo(PackOutput output, long previousEntryOffset) throws IOException;
    }

    private final List<Entry> entries = new ArrayList<>();

    /** Returns a pack of everything that {@code tip} reaches. */
    static byte[] buildClosure(RawObject tip) {
        return new PackBuilder().addAll(RawObject.collectClosure(List.of(tip))).build();
    }

    PackBuilder add(RawObject... objects) {
        return addAll(List.of(objects));
    }

    PackBuilder addAll(Collection<RawObject> objects) {
        objects.forEach(
                object -> addEntry(object.getType(), object.getContent().length, new byte[0], object.getContent()));
        return this;
    }

    PackBuilder addRefDelta(RawObject base, byte[] delta) {
        return addEntry(OBJ_REF_DELTA, delta.length, base.getRawId(), delta);
    }

    /** Adds an offset delta on the previous entry. */
    PackBuilder addDeltaOnPrevious(byte[] delta) {
        PackEntry entry =
                new PackEntry(ObjectId.zeroId(), OBJ_OFS_DELTA, true, delta.length, PackEntry.deflateBytes(delta));
        entries.add((output, previousEntryOffset) -> output.writeOffsetDelta(entry, previousEntryOffset));
        return this;
    }

    PackBuilder addEntry(int type, long declaredSize, byte[] baseReference, byte[] data) {
        byte[] deflated = PackEntry.deflateBytes(data);
        entries.add((output, _) -> output.writeRawEntry(type, declaredSize, baseReference, deflated));
        return this;
    }

    byte[] build() {
        return buildWithCountError(0);
    }

    /** Returns a pack with a valid trailer, whose header overstates the entry count by {@code countError}. */
    byte[] buildWithCountError(int countError) {
        ByteArrayOutputStream pack = new ByteArrayOutputStream();
        try {
            PackOutput output = new PackOutput(pack, entries.size() + countError);
            long previousEntryOffset = 0;
            for (Entry entry : entries) {
                long offset = output.getOffset();
                entry.writeTo(output, previousEntryOffset);
                previousEntryOffset = offset;
            }
            output.writeTrailer();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return pack.toByteArray();
    }

    /** Returns a delta whose result is the first {@code prefixLength} bytes of its base, then a short {@code suffix}. */
    static byte[] encodeDelta(int baseSize, int prefixLength, String suffix) {
        return encodeRepeatingDelta(baseSize, prefixLength, 1, suffix);
    }

    static byte[] encodeRepeatingDelta(int baseSize, int prefixLength, int repeatCount, String suffix) {
        ByteArrayOutputStream delta = new ByteArrayOutputStream();
        writeVarint(delta, baseSize);
        writeVarint(delta, (long) prefixLength * repeatCount + suffix.length());
        for (int repeatIndex = 0; repeatIndex < repeatCount; repeatIndex++) {
            for (int offset = 0; offset < prefixLength; offset += MAX_COPY_BYTES) {
                // Opcode 0xff copies from the base, with a 4-byte offset and a 3-byte length.
                ByteBuffer copy = ByteBuffer.allocate(9).order(ByteOrder.LITTLE_ENDIAN);
                copy.put((byte) 0xff).putInt(offset).putInt(Math.min(MAX_COPY_BYTES, prefixLength - offset));
                delta.write(copy.array(), 0, 8);
            }
        }
        if (!suffix.isEmpty()) {
            delta.write(suffix.length());
            delta.writeBytes(suffix.getBytes(ISO_8859_1));
        }
        return delta.toByteArray();
    }

    private static void writeVarint(ByteArrayOutputStream output, long value) {
        for (; value > 0x7f; value >>>= 7) {
            output.write((int) (value & 0x7f) | 0x80);
        }
        output.write((int) value);
    }
}
