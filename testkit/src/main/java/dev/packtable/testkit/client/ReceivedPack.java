package dev.packtable.testkit.client;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import org.jspecify.annotations.Nullable;

/**
 * A pack that was drained and whose trailer matched.
 *
 * @param firstByteNanos the {@link System#nanoTime} at which the first byte after the 12-byte header arrived
 */
public record ReceivedPack(int objectCount, long byteCount, long firstByteNanos) {
    private static final int HEADER_BYTES = 12;

    static ReceivedPack drainPack(PacketReader reader, @Nullable WritableByteChannel copy) throws IOException {
        try (TrailerVerifier verifier = new TrailerVerifier()) {
            reader.setRetainedPacketCount(verifier.getRetainedPacketCount());
            ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES + 1);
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
                verifier.addData(data);
            }
            if (header.hasRemaining() || !verifier.isTrailerCorrect()) {
                throw new WrongAnswerException("the trailer of a pack of " + byteCount + " bytes is not its checksum");
            }
            return new ReceivedPack(header.getInt(8), byteCount, firstByteNanos);
        }
    }
}
