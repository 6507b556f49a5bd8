package dev.packtable.store.pack;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.security.MessageDigest;

/**
 * Hashes bytes and then writes them. {@code DigestOutputStream} has the opposite order, in which the copy waits for memory.
 * The hash is slow enough to hide those cache misses.
 */
final class HashingOutputStream extends FilterOutputStream {
    private final MessageDigest digest;

    HashingOutputStream(OutputStream output, MessageDigest digest) {
        super(output);
        this.digest = digest;
    }

    @Override
    public void write(int value) throws IOException {
        digest.update((byte) value);
        out.write(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        digest.update(bytes, offset, length);
        out.write(bytes, offset, length);
    }
}
