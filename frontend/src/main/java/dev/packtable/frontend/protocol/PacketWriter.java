package dev.packtable.frontend.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.packtable.frontend.request.ResponseStream;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Writes pkt-lines and side-band packets straight into a response's buffer. Not thread-safe. */
final class PacketWriter {
    static final int HEADER_BYTES = 4;
    static final int MAX_PACKET_BYTES = 65_520;
    /** A message of this length fits a packet of the older {@code side-band} capability. */
    static final int MAX_MESSAGE_LENGTH = 900;

    private static final int DATA_BAND = 1;
    private static final char PROGRESS_BAND = 2;
    private static final char ERROR_BAND = 3;

    private final ResponseStream output;
    private final DataBand dataBand = new DataBand();
    /** The size limit of a side-band packet, or 0 while the output is not multiplexed. */
    private int maxBandPacketBytes;

    PacketWriter(ResponseStream output) {
        this.output = output;
    }

    /** Returns the four hexadecimal digits of a packet's length, as a big-endian integer. */
    static int encodeLength(int packetLength) {
        if (packetLength > MAX_PACKET_BYTES) {
            throw new IllegalArgumentException("packetLength " + packetLength + " exceeds " + MAX_PACKET_BYTES);
        }
        int digits = 0;
        for (int shift = 12; shift >= 0; shift -= 4) {
            digits = (digits << 8) | HexFormat.of().toLowHexDigit(packetLength >> shift);
        }
        return digits;
    }

    static byte[] encodePacket(String payload) {
        int packetLength = HEADER_BYTES + payload.length();
        return ByteBuffer.allocate(packetLength)
                .putInt(encodeLength(packetLength))
                .put(payload.getBytes(ISO_8859_1))
                .array();
    }

    void writeLine(String line) throws IOException {
        writePacket(line + "\n");
    }

    void writeFlushPacket() throws IOException {
        dataBand.endPacket();
        output.reserve(HEADER_BYTES).writeInt(encodeLength(0));
    }

    void writeDelimiterPacket() throws IOException {
        output.reserve(HEADER_BYTES).writeInt(encodeLength(1));
    }

    /** Multiplexes all later output, if {@code capabilities} has a side-band capability. */
    void startSideBand(Set<String> capabilities) {
        if (capabilities.contains("side-band-64k")) {
            maxBandPacketBytes = MAX_PACKET_BYTES;
        } else if (capabilities.contains("side-band")) {
            maxBandPacketBytes = 1_000;
        }
    }

    void endSideBand() throws IOException {
        if (hasSideBand()) {
            writeFlushPacket();
            maxBandPacketBytes = 0;
        }
    }

    /** Returns the stream for a pack or a push report. */
    OutputStream getDataStream() {
        return hasSideBand() ? dataBand : output;
    }

    /** Writes text for the user's terminal, or a keep-alive if {@code text} is empty. Both need a side band. */
    void writeProgress(String text) throws IOException {
        if (hasSideBand()) {
            writePacket(text.isEmpty() ? Character.toString(DATA_BAND) : PROGRESS_BAND + text);
        }
    }

    void writeError(String message) throws IOException {
        String text = ProtocolLines.sanitizeMessage(message, MAX_MESSAGE_LENGTH);
        writePacket(hasSideBand() ? ERROR_BAND + "error: " + text : "ERR " + text + "\n");
    }

    void flush() throws IOException {
        dataBand.endPacket();
        output.flush();
    }

    private boolean hasSideBand() {
        return maxBandPacketBytes > 0;
    }

    void writePacket(String payload) throws IOException {
        dataBand.endPacket();
        output.write(encodePacket(payload));
    }

    /** Joins writes of any size into full packets with one copy: a packet's length is filled in when it ends. */
    private final class DataBand extends OutputStream {
        private static final int MIN_PACKET_BYTES = 512;

        private @Nullable ByteBuf packetBuffer;
        private int packetStart;
        private int remainingBytes;

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            for (int end = offset + length; offset < end; ) {
                if (remainingBytes == 0) {
                    startPacket();
                }
                int count = Math.min(end - offset, remainingBytes);
                output.reserve(count).writeBytes(bytes, offset, count);
                remainingBytes -= count;
                offset += count;
            }
        }

        private void startPacket() throws IOException {
            endPacket();
            ByteBuf buffer = output.reserve(MIN_PACKET_BYTES);
            packetStart = buffer.writerIndex();
            packetBuffer = buffer.writeInt(0).writeByte(DATA_BAND);
            remainingBytes = Math.min(maxBandPacketBytes - HEADER_BYTES - 1, buffer.maxWritableBytes());
        }

        private void endPacket() {
            if (packetBuffer != null) {
                packetBuffer.setInt(packetStart, encodeLength(packetBuffer.writerIndex() - packetStart));
                packetBuffer = null;
                remainingBytes = 0;
            }
        }
    }
}
