package dev.packtable.bench.client;

import static org.eclipse.jgit.lib.Constants.OBJECT_ID_LENGTH;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.security.MessageDigest;
import org.eclipse.jgit.lib.Constants;
import org.jspecify.annotations.Nullable;

/**
 * A pack that was drained and whose trailer matched.
 *
 * @param firstByteNanos the {@link System#nanoTime} at which the first byte after the 12-byte header arrived
 */
public record ReceivedPack(int objectCount, long byteCount, long firstByteNanos) {
    private static final int HEADER_BYTES = 12;

    static ReceivedPack drainPack(PacketReader reader, @Nullable WritableByteChannel copy) throws IOException {
        MessageDigest digest = Constants.newMessageDigest();
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES + 1);
        // The last 20 bytes received so far are withheld from the digest, since they may be the trailer.
        ByteBuffer withheld = ByteBuffer.allocate(2 * OBJECT_ID_LENGTH);
        long byteCount = 0;
        long firstByteNanos = 0;
        for (ByteBuffer data = reader.readSideBandData(); data != null; data = reader.readSideBandData()) {
            byteCount += data.remaining();
            if (header.hasRemaining()) {
                header.put(data.slice(data.position(), Math.min(header.remaining(), data.remaining())));
                firstByteNanos = System.nanoTime();
            }
            if (copy != null) {
                copy.write(data.duplicate());
            }
            if (data.remaining() >= OBJECT_ID_LENGTH) {
                digest.update(withheld.flip());
                withheld.clear();
                digestAllButTrailer(digest, data);
            }
            digestAllButTrailer(digest, withheld.put(data).flip());
            withheld.compact();
        }
        if (header.hasRemaining() || !withheld.flip().equals(ByteBuffer.wrap(digest.digest()))) {
            throw new WrongAnswerException("the trailer of a pack of " + byteCount + " bytes is not its SHA-1");
        }
        return new ReceivedPack(header.getInt(8), byteCount, firstByteNanos);
    }

    private static void digestAllButTrailer(MessageDigest digest, ByteBuffer data) {
        int end = data.limit();
        digest.update(data.limit(Math.max(data.position(), end - OBJECT_ID_LENGTH)));
        data.limit(end);
    }
}
