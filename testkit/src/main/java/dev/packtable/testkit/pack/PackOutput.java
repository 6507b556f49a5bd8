package dev.packtable.testkit.pack;

import static org.eclipse.jgit.lib.Constants.OBJ_OFS_DELTA;
import static org.eclipse.jgit.lib.Constants.OBJ_REF_DELTA;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.List;
import java.util.zip.CRC32;
import org.eclipse.jgit.lib.Constants;

/** Writes one version 2 pack to a stream. Not thread-safe. */
public final class PackOutput {
    private final OutputStream output;
    private final MessageDigest digest = ObjectFormat.createDigest();
    private final ByteBuffer header = ByteBuffer.allocate(64);
    private final CRC32 crc = new CRC32();
    private long offset;

    public PackOutput(OutputStream output, int objectCount) throws IOException {
        this.output = output;
        header.put(Constants.PACK_SIGNATURE).putInt(2).putInt(objectCount);
        writeHeaderAndData(new byte[0]);
    }

    /** Returns a pack of {@code entries}, none of which is a delta. */
    public static byte[] encodePack(List<PackEntry> entries) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        PackOutput pack = new PackOutput(bytes, entries.size());
        for (PackEntry entry : entries) {
            pack.writeWhole(entry);
        }
        pack.writeTrailer();
        return bytes.toByteArray();
    }

    /** Returns the offset of the next entry. */
    public long getOffset() {
        return offset;
    }

    /** Returns the CRC-32 of the entry written last, as a pack index stores it. */
    public int getLastEntryCrc() {
        return (int) crc.getValue();
    }

    public void writeWhole(PackEntry entry) throws IOException {
        putTypeAndSize(entry.type(), entry.inflatedSize());
        writeHeaderAndData(entry.deflated());
    }

    public void writeOffsetDelta(PackEntry entry, long baseOffset) throws IOException {
        putTypeAndSize(OBJ_OFS_DELTA, entry.inflatedSize());
        putDistance(offset - baseOffset, 0);
        writeHeaderAndData(entry.deflated());
    }

    public void writeRefDelta(PackEntry entry, ObjectId baseId) throws IOException {
        putTypeAndSize(OBJ_REF_DELTA, entry.inflatedSize());
        baseId.copyRawTo(header);
        writeHeaderAndData(entry.deflated());
    }

    /** Writes an entry whose header need not match its data, for tests of malformed packs. */
    public void writeRawEntry(int type, long declaredSize, byte[] baseReference, byte[] deflated) throws IOException {
        putTypeAndSize(type, declaredSize);
        header.put(baseReference);
        writeHeaderAndData(deflated);
    }

    /** Writes the trailer and returns it. */
    public byte[] writeTrailer() throws IOException {
        byte[] trailer = digest.digest();
        output.write(trailer);
        offset += trailer.length;
        return trailer;
    }

    private void putTypeAndSize(int type, long size) {
        long current = (type << 4) | (size & 0xf);
        for (long rest = size >>> 4; rest != 0; rest >>>= 7) {
            header.put((byte) (current | 0x80));
            current = rest & 0x7f;
        }
        header.put((byte) current);
    }

    private void putDistance(long distance, int continuationBit) {
        if (distance > 0x7f) {
            putDistance((distance >>> 7) - 1, 0x80);
        }
        header.put((byte) (continuationBit | (distance & 0x7f)));
    }

    private void writeHeaderAndData(byte[] data) throws IOException {
        digest.update(header.array(), 0, header.position());
        digest.update(data);
        crc.reset();
        crc.update(header.array(), 0, header.position());
        crc.update(data);
        output.write(header.array(), 0, header.position());
        output.write(data);
        offset += header.position() + data.length;
        header.clear();
    }
}
