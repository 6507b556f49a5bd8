package dev.packtable.testkit.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Reads pkt-lines into reused buffers. JGit's reader copies side-band data once more than a clone can afford. */
final class PacketReader {
    private static final int HEADER_BYTES = 4;
    private static final int DATA_BAND = 1;
    private static final int ERROR_BAND = 3;

    private final InputStream input;
    private final Queue<byte[]> retainedBuffers = new ArrayDeque<>();
    private byte[] buffer = new byte[1024];
    private int retainedPacketCount;

    PacketReader(InputStream input) {
        this.input = input;
    }

    /** Returns the next line without its line feed, an empty string for a delimiter, or null for a flush packet. */
    @Nullable
    String readLine() throws IOException {
        int length = readPacket();
        return length < 0 ? null : decodeLine(length);
    }

    /** Like {@link #readLine}, but returns an empty string for a line without {@code infix} at {@code offset}. */
    @Nullable
    String readLineIfMatching(int offset, byte[] infix) throws IOException {
        int length = readPacket();
        if (length < 0) {
            return null;
        }
        int end = offset + infix.length;
        boolean isMatch = end <= length && Arrays.equals(buffer, offset, end, infix, 0, infix.length);
        boolean isError = length > 0 && buffer[0] == 'E';
        return isMatch || isError ? decodeLine(length) : "";
    }

    private String decodeLine(int length) throws RefusedException {
        String line = new String(buffer, 0, length > 0 && buffer[length - 1] == '\n' ? length - 1 : length, UTF_8);
        if (line.startsWith("ERR ")) {
            throw new RefusedException(200, line);
        }
        return line;
    }

    /** Returns the lines up to the next flush packet. */
    List<String> readLines() throws IOException {
        List<String> lines = new ArrayList<>();
        for (String line = readLine(); line != null; line = readLine()) {
            lines.add(line);
        }
        return lines;
    }

    /** Keeps the last {@code count} results of {@link #readSideBandData} valid. By default, the next call overwrites a result. */
    void setRetainedPacketCount(int count) {
        retainedPacketCount = count;
    }

    /** Returns the next side-band data, or null for a flush packet. Skips progress. */
    @Nullable
    ByteBuffer readSideBandData() throws IOException {
        for (int length = readPacket(); length >= 0; length = readPacket()) {
            if (length > 1 && buffer[0] == DATA_BAND) {
                ByteBuffer data = ByteBuffer.wrap(buffer, 1, length - 1);
                retainedBuffers.add(buffer);
                buffer = retainedBuffers.size() > retainedPacketCount
                        ? retainedBuffers.remove()
                        : new byte[HEADER_BYTES];
                return data;
            }
            if (length > 0 && buffer[0] >= ERROR_BAND) {
                throw new RefusedException(200, new String(buffer, 0, length, UTF_8).trim());
            }
        }
        return null;
    }

    /** Reads the end of the HTTP body, so that closing the connection does not reset it. */
    void readEnd() throws IOException {
        if (input.read() >= 0) {
            throw new WrongAnswerException("the response continues after its last flush packet");
        }
    }

    private int readPacket() throws IOException {
        readFully(HEADER_BYTES);
        int length = 0;
        for (int i = 0; i < HEADER_BYTES; i++) {
            if (!HexFormat.isHexDigit(buffer[i])) {
                throw new WrongAnswerException(
                        "malformed pkt-line length " + HexFormat.of().formatHex(buffer, 0, HEADER_BYTES));
            }
            length = (length << 4) | HexFormat.fromHexDigit(buffer[i]);
        }
        if (length < HEADER_BYTES) {
            return length == 0 ? -1 : 0;
        }
        if (length > buffer.length) {
            buffer = new byte[Math.max(length, 2 * buffer.length)];
        }
        readFully(length - HEADER_BYTES);
        return length - HEADER_BYTES;
    }

    private void readFully(int length) throws IOException {
        if (input.readNBytes(buffer, 0, length) < length) {
            throw new EOFException("the response ends inside a pkt-line");
        }
    }
}
