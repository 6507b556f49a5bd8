package dev.packtable.store.ingest;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.PushTooLargeException;
import dev.packtable.store.format.PackHeader;
import dev.packtable.store.support.Codecs;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Copies the bytes of a pack from a client to a spool. Not thread-safe.
 *
 * <p>A client need not close its stream, so the input also ends where its last bytes are the checksum of the others.
 */
final class PackReceiver {
    private final InputStream input;
    private final Consumer<ByteBuffer> spool;
    private final long maxPackBytes;
    private final MessageDigest digest;

    /** The last bytes of the input, which are not in the digest because they may be the trailer. */
    private byte[] tail = {};

    private boolean hasValidTrailer;
    private long receivedBytes;

    /** Continues after the {@code header} of a pack. */
    PackReceiver(
            ObjectFormat format, PackHeader header, InputStream input, Consumer<ByteBuffer> spool, long maxPackBytes) {
        this.input = input;
        this.spool = spool;
        this.maxPackBytes = maxPackBytes;
        digest = format.createDigest();
        digest.update(header.encode());
    }

    int getTrailerLength() {
        return digest.getDigestLength();
    }

    /** Returns from {@code minBytes} to {@code maxBytes} of input, or fewer if it pauses. Only its end gives none. */
    ByteBuffer readBlock(int minBytes, int maxBytes) throws IOException {
        byte[] block = new byte[hasValidTrailer ? 0 : maxBytes];
        int length = 0;
        while (length < minBytes && !hasValidTrailer && (length == 0 || hasAvailableInput())) {
            int readBytes = input.read(block, length, maxBytes - length);
            if (readBytes < 0) {
                break;
            }
            updateChecksum(ByteBuffer.wrap(block, length, readBytes).slice());
            length += readBytes;
        }
        receivedBytes += length;
        if (receivedBytes - getTrailerLength() > maxPackBytes) {
            throw new PushTooLargeException("the pack exceeds the limit of " + maxPackBytes + " bytes");
        }
        ByteBuffer bytes = ByteBuffer.wrap(block, 0, length);
        spool.accept(bytes);
        return bytes;
    }

    /** Returns false at a pause, which can be the end of a corrupt pack. */
    boolean hasAvailableInput() throws IOException {
        return !hasValidTrailer && input.available() > 0;
    }

    /** Returns whether the input so far ends with a valid trailer. */
    boolean hasValidTrailer() {
        return hasValidTrailer;
    }

    private void updateChecksum(ByteBuffer bytes) {
        ByteString unhashed = UnsafeByteOperations.unsafeWrap(tail).concat(UnsafeByteOperations.unsafeWrap(bytes));
        int tailOffset = Math.max(0, unhashed.size() - getTrailerLength());
        unhashed.substring(0, tailOffset).asReadOnlyByteBufferList().forEach(digest::update);
        tail = unhashed.substring(tailOffset).toByteArray();
        hasValidTrailer = Arrays.equals(tail, Codecs.peekDigest(digest));
    }
}
