package dev.packtable.store.layout;

import static dev.packtable.store.StoreFixture.UPDATED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.packtable.store.ObjectFormat;
import dev.packtable.store.ObjectId;
import dev.packtable.store.Repository;
import dev.packtable.store.StoreFixture;
import dev.packtable.store.format.EntryHeader;
import dev.packtable.store.format.PackHeader;
import dev.packtable.store.format.Payload;
import dev.packtable.store.support.Codecs;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;

/** Builds a pack entry by entry, with the encodings that a test chooses. */
public final class TestPack {
    private final ByteArrayOutputStream entries = new ByteArrayOutputStream();
    private int entryCount;

    public static ObjectId computeBlobId(byte[] content) {
        return ObjectFormat.SHA_1.computeId(OBJ_BLOB, ByteBuffer.wrap(content));
    }

    public static byte[] deflate(byte[] content, int level) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (Deflater deflater = new Deflater(level);
                var stream = new DeflaterOutputStream(output, deflater)) {
            stream.write(content);
        }
        return output.toByteArray();
    }

    /** Returns a delta whose result is {@code copyCount} copies of a base of under 16 MiB, and then {@code suffix}. */
    public static byte[] createDelta(int baseSize, int copyCount, byte[] suffix) {
        ByteArrayOutputStream delta = new ByteArrayOutputStream();
        for (int size : new int[] {baseSize, baseSize * copyCount + suffix.length}) {
            for (; size > 0x7f; size >>= 7) {
                delta.write(size | 0x80);
            }
            delta.write(size);
        }
        for (int i = 0; i < copyCount; i++) {
            delta.writeBytes(
                    new byte[] {(byte) 0xf0, (byte) baseSize, (byte) (baseSize >> 8), (byte) (baseSize >> 16)});
        }
        for (int offset = 0; offset < suffix.length; offset += 0x7f) {
            int length = Math.min(0x7f, suffix.length - offset);
            delta.write(length);
            delta.write(suffix, offset, length);
        }
        return delta.toByteArray();
    }

    public TestPack addObject(int type, byte[] content) throws IOException {
        return addEntry(
                EntryHeader.ofWholeObject(type, content.length), deflate(content, Deflater.DEFAULT_COMPRESSION));
    }

    public TestPack addDelta(ObjectId baseId, byte[] delta) throws IOException {
        return addEntry(EntryHeader.ofRefDelta(delta.length, baseId), deflate(delta, Deflater.DEFAULT_COMPRESSION));
    }

    public TestPack addEntry(EntryHeader header, byte[] deflated) {
        entries.writeBytes(new Payload(ByteBuffer.wrap(deflated), header.inflatedSize()).toEntry(header));
        entryCount++;
        return this;
    }

    public byte[] toBytes() {
        ByteArrayOutputStream pack = new ByteArrayOutputStream();
        pack.writeBytes(PackHeader.of(entryCount).encode());
        pack.writeBytes(entries.toByteArray());
        pack.writeBytes(Codecs.createDigest("SHA-1").digest(pack.toByteArray()));
        return pack.toByteArray();
    }

    /** Pushes this pack as the tag {@code refs/tags/ID}, and expects success. */
    public void pushTag(Repository repository, ObjectId id) throws IOException {
        assertThat(StoreFixture.pushPack(repository, "refs/tags/" + id.name(), id, toBytes()))
                .isEqualTo(UPDATED);
    }
}
