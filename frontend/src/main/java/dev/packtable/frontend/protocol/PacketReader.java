package dev.packtable.frontend.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.store.InvalidRequestException;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the pkt-lines of one command, and never reads ahead, since a pack may follow. JGit's reader is not used because
 * it decodes lines as UTF-8, which ref names need not be.
 */
final class PacketReader {
    /** Above the 130 MB that a push of one million refs takes. */
    private static final int MAX_TOTAL_BYTES = 256 << 20;

    private static final int RESERVATION_BYTES = 16 << 10;

    /** What ended a section. */
    enum Terminator {
        FLUSH,
        DELIMITER,
        END_OF_INPUT
    }

    private final InputStream input;
    private final IntConsumer memoryReserver;
    private byte[] buffer = new byte[256];
    private Terminator terminator = Terminator.END_OF_INPUT;
    private int totalBytes;
    private int allowedBytes = RESERVATION_BYTES;

    /** {@code memoryReserver} is told of the input beyond the first 16 KiB, and throws to refuse it. */
    PacketReader(InputStream input, IntConsumer memoryReserver) {
        this.input = input;
        this.memoryReserver = memoryReserver;
    }

    /** Returns the next line without its line feed, or null at the end of a section. */
    @Nullable
    String readLine() throws IOException {
        int headerLength = input.readNBytes(buffer, 0, PacketWriter.HEADER_BYTES);
        if (headerLength == 0) {
            terminator = Terminator.END_OF_INPUT;
            return null;
        }
        int packetLength = parseLength(headerLength);
        if (packetLength <= 1) {
            terminator = packetLength == 0 ? Terminator.FLUSH : Terminator.DELIMITER;
            return null;
        }
        return readPayload(packetLength - PacketWriter.HEADER_BYTES);
    }

    /** Passes each line up to the next flush packet to {@code parser}. */
    void readSection(Consumer<String> parser) throws IOException {
        for (String line = readLine(); line != null; line = readLine()) {
            parser.accept(line);
        }
        requireFlush();
    }

    /** Reads the optional section that follows the capabilities of a protocol v2 command. */
    void readArguments(Consumer<String> parser) throws IOException {
        if (terminator == Terminator.DELIMITER) {
            readSection(parser);
        }
        requireFlush();
    }

    /** Returns why {@link #readLine} last returned null. */
    Terminator getTerminator() {
        return terminator;
    }

    /** Throws unless the section that just ended did so with a flush packet. */
    void requireFlush() {
        if (terminator != Terminator.FLUSH) {
            throw new InvalidRequestException("protocol error: expected a flush packet");
        }
    }

    private int parseLength(int headerLength) {
        int length = 0;
        for (int i = 0; i < headerLength; i++) {
            length = (length << 4) | Character.digit(buffer[i], 16);
        }
        boolean isValid = length == 0
                || length == 1
                || (length >= PacketWriter.HEADER_BYTES && length <= PacketWriter.MAX_PACKET_BYTES);
        if (headerLength < PacketWriter.HEADER_BYTES || !isValid) {
            throw ProtocolLines.createSyntaxError(
                    "invalid pkt-line length", new String(buffer, 0, headerLength, ISO_8859_1));
        }
        return length;
    }

    private String readPayload(int length) throws IOException {
        // A parsed line takes about 48 bytes of heap, however short it is.
        countBytes(Math.max(length, 48));
        if (buffer.length < length) {
            buffer = new byte[length];
        }
        if (input.readNBytes(buffer, 0, length) < length) {
            throw new InvalidRequestException("protocol error: the input ends inside a pkt-line");
        }
        boolean hasLineFeed = length > 0 && buffer[length - 1] == '\n';
        return new String(buffer, 0, hasLineFeed ? length - 1 : length, ISO_8859_1);
    }

    private void countBytes(int byteCount) {
        totalBytes += byteCount;
        if (totalBytes > MAX_TOTAL_BYTES) {
            throw new ProblemException(
                    Problem.CONTENT_TOO_LARGE, "the request exceeds " + MAX_TOTAL_BYTES + " bytes of pkt-lines");
        }
        for (; allowedBytes < totalBytes; allowedBytes += RESERVATION_BYTES) {
            memoryReserver.accept(RESERVATION_BYTES);
        }
    }
}
