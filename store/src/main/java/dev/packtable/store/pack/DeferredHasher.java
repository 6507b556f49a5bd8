package dev.packtable.store.pack;

import com.google.protobuf.ByteString;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.io.OutputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.zip.CRC32C;

/**
 * Forwards a section whose trailer is probably known, without hashing it. Not thread-safe.
 *
 * <p>If the hash is needed after all, it replays the section up to the current position. A replay needs the chunks that
 * the response was planned with, so a slow response starts hashing before maintenance can have deleted them.
 */
final class DeferredHasher extends OutputStream {
    private final StoreRuntime runtime;
    private final OutputStream output;
    private final CRC32C checksum;
    private final MessageDigest digest;
    private final TrailerCache.Section section;
    private final long deadlineNanos;
    private long unhashedBytes;
    private boolean isHashing;

    /** {@code output} must update {@code checksum}. Hashing starts at the first write after {@code replayTimeout}. */
    DeferredHasher(
            StoreRuntime runtime,
            OutputStream output,
            CRC32C checksum,
            MessageDigest digest,
            TrailerCache.Section section,
            Duration replayTimeout) {
        this.runtime = runtime;
        this.output = output;
        this.checksum = checksum;
        this.digest = digest;
        this.section = section;
        deadlineNanos = runtime.getMonotonicNanos() + replayTimeout.toNanos();
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        if (isHashing || hasTimedOut(length)) {
            startHashing();
            digest.update(bytes, offset, length);
        } else {
            unhashedBytes += length;
        }
        output.write(bytes, offset, length);
    }

    ByteString computeTrailer() throws IOException {
        startHashing();
        return ByteString.copyFrom(digest.digest());
    }

    /** Reads the clock only once per 4 KiB, because a write can be a header of a few bytes. */
    private boolean hasTimedOut(int length) {
        return (unhashedBytes >>> 12) != ((unhashedBytes + length) >>> 12)
                && runtime.getMonotonicNanos() - deadlineNanos >= 0;
    }

    private void startHashing() throws IOException {
        isHashing = true;
        if (unhashedBytes == 0) {
            return;
        }
        runtime.recordPath(RarePath.PACK_REPLAYED_FOR_TRAILER);
        PrefixHasher prefix = new PrefixHasher();
        try {
            section.writeTo(prefix);
        } catch (EndOfPrefixException _) {
            // The rest of the section has not been sent yet.
        }
        if (unhashedBytes > 0 || prefix.prefixChecksum.getValue() != checksum.getValue()) {
            throw new UnavailableException(
                    "the request outlasted the grace period before it computed the pack's trailer");
        }
    }

    private final class PrefixHasher extends OutputStream {
        private final CRC32C prefixChecksum = new CRC32C();

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            int count = (int) Math.min(length, unhashedBytes);
            digest.update(bytes, offset, count);
            prefixChecksum.update(bytes, offset, count);
            unhashedBytes -= count;
            if (unhashedBytes == 0) {
                throw new EndOfPrefixException();
            }
        }
    }

    private static final class EndOfPrefixException extends IOException {}
}
