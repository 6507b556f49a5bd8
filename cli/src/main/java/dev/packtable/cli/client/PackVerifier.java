package dev.packtable.cli.client;

import dev.packtable.cli.support.CommandException;
import dev.packtable.store.ObjectFormat;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;

/** Checks the trailer of the pack that is written to it, and stores nothing. Not thread-safe. */
public final class PackVerifier extends OutputStream {
    public static final int HEADER_BYTES = 12;

    private final MessageDigest digest;
    private final ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);

    /** The last bytes so far, which are not in the digest because they may be the trailer. */
    private byte[] tail = {};

    public PackVerifier(ObjectFormat format) {
        digest = format.createDigest();
    }

    public static int parseObjectCount(byte[] header) {
        return ByteBuffer.wrap(header).getInt(HEADER_BYTES - Integer.BYTES);
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        header.put(bytes, offset, Math.min(length, header.remaining()));
        int hashedBytes = Math.max(0, tail.length + length - digest.getDigestLength());
        int hashedTailBytes = Math.min(hashedBytes, tail.length);
        int hashedInputBytes = hashedBytes - hashedTailBytes;
        digest.update(tail, 0, hashedTailBytes);
        digest.update(bytes, offset, hashedInputBytes);
        tail = ByteBuffer.allocate(tail.length + length - hashedBytes)
                .put(tail, hashedTailBytes, tail.length - hashedTailBytes)
                .put(bytes, offset + hashedInputBytes, length - hashedInputBytes)
                .array();
    }

    /** Returns the pack's object count, or throws if the pack is truncated or corrupt. */
    public int finishPack() {
        if (header.hasRemaining() || !Arrays.equals(tail, digest.digest())) {
            throw new CommandException("the pack that the front end sent does not match its trailer");
        }
        return parseObjectCount(header.array());
    }
}
