package dev.packtable.bench.history;

import dev.packtable.testkit.pack.ObjectFormat;
import dev.packtable.testkit.pack.ObjectId;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Writes a pack index of version 2. See gitformat-pack(5). JGit's writer has no SHA-256. */
final class PackIndexWriter {
    private static final int SIGNATURE = 0xff744f63;

    record Entry(ObjectId id, long offset, int crc) {}

    private PackIndexWriter() {}

    static void writeIndex(Path file, List<Entry> entries, byte[] packTrailer) throws IOException {
        List<Entry> sorted =
                entries.parallelStream().sorted(Comparator.comparing(Entry::id)).toList();
        MessageDigest digest = ObjectFormat.createDigest();
        try (DataOutputStream output = new DataOutputStream(
                new BufferedOutputStream(new DigestOutputStream(Files.newOutputStream(file), digest), 1 << 20))) {
            output.writeInt(SIGNATURE);
            output.writeInt(2);
            for (int firstByte = 0, count = 0; firstByte < 256; firstByte++) {
                while (count < sorted.size() && sorted.get(count).id().getPrefix() >>> 56 == firstByte) {
                    count++;
                }
                output.writeInt(count);
            }
            for (Entry entry : sorted) {
                output.write(entry.id().toByteArray());
            }
            for (Entry entry : sorted) {
                output.writeInt(entry.crc());
            }
            writeOffsets(sorted, output);
            output.write(packTrailer);
            output.flush();
            output.write(digest.digest());
        }
    }

    private static void writeOffsets(List<Entry> entries, DataOutputStream output) throws IOException {
        List<Long> largeOffsets = new ArrayList<>();
        for (Entry entry : entries) {
            if (entry.offset() > Integer.MAX_VALUE) {
                output.writeInt(Integer.MIN_VALUE | largeOffsets.size());
                largeOffsets.add(entry.offset());
            } else {
                output.writeInt((int) entry.offset());
            }
        }
        for (long offset : largeOffsets) {
            output.writeLong(offset);
        }
    }
}
