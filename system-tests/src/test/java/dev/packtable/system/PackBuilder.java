package dev.packtable.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJECT_ID_LENGTH;
import static org.eclipse.jgit.lib.Constants.OBJ_OFS_DELTA;
import static org.eclipse.jgit.lib.Constants.OBJ_REF_DELTA;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.util.Collection;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import org.eclipse.jgit.lib.Constants;

/** Writes packs entry by entry, including ones that no Git client would send. */
final class PackBuilder {
    private static final int MAX_COPY_BYTES = 0xffffff;

    private final ByteArrayOutputStream entries = new ByteArrayOutputStream();
    private int entryCount;
    private int lastEntryOffset;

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

    /** Adds an offset delta on the previous entry, which must be shorter than 128 bytes. */
    PackBuilder addDeltaOnPrevious(byte[] delta) {
        int distance = entries.size() - lastEntryOffset;
        assertThat(distance).isLessThan(128);
        return addEntry(OBJ_OFS_DELTA, delta.length, new byte[] {(byte) distance}, delta);
    }

    PackBuilder addEntry(int type, long declaredSize, byte[] baseReference, byte[] data) {
        lastEntryOffset = entries.size();
        entryCount++;
        entries.write((declaredSize > 0xf ? 0x80 : 0) | type << 4 | (int) (declaredSize & 0xf));
        if (declaredSize > 0xf) {
            writeVarint(entries, declaredSize >>> 4);
        }
        entries.writeBytes(baseReference);
        try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
                OutputStream output = new DeflaterOutputStream(entries, deflater)) {
            output.write(data);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return this;
    }

    byte[] build() {
        return buildWithCountError(0);
    }

    /** Returns a pack with a valid trailer, whose header overstates the entry count by {@code countError}. */
    byte[] buildWithCountError(int countError) {
        ByteBuffer pack = ByteBuffer.allocate(12 + entries.size() + OBJECT_ID_LENGTH);
        pack.put(Constants.PACK_SIGNATURE)
                .putInt(2)
                .putInt(entryCount + countError)
                .put(entries.toByteArray());
        MessageDigest digest = Constants.newMessageDigest();
        digest.update(pack.array(), 0, pack.position());
        return pack.put(digest.digest()).array();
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
