package dev.packtable.store.pack;

import com.google.protobuf.ByteString;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.proto.TrailerRecord;
import dev.packtable.store.runtime.RarePath;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.table.UnavailableException;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Forwards a pack and computes its trailer, without hashing the prefix of a known checkpoint. Not thread-safe.
 *
 * <p>If the checkpoint does not fit after all, it replays the pack up to the current position. A replay needs the chunks that
 * the response was planned with, so a slow response starts hashing before maintenance can have deleted them.
 */
final class PackHasher extends OutputStream {
    /** A checkpoint that saves less of its prefix than the previous one is not worth a write. */
    private static final int PREFIX_BYTES_PER_MIN_SAVED_BYTE = 32;

    private final StoreRuntime runtime;
    private final ObjectFormat format;
    private final OutputStream output;
    private final TrailerCache.Content content;
    private final long deadlineNanos;
    private final CRC32C checksum = new CRC32C();
    private final List<TrailerRecord> newCheckpoints = new ArrayList<>();
    private ResumableDigest digest;
    private long position;
    private long lastCheckpointPosition;
    private long skippedBytes;

    /** No byte is hashed until this is null. */
    private @Nullable TrailerRecord expectedCheckpoint;

    /** Hashing starts at the first write after {@code replayTimeout}, even if {@code expectedCheckpoint} is still ahead. */
    PackHasher(
            StoreRuntime runtime,
            ObjectFormat format,
            OutputStream output,
            TrailerCache.Content content,
            @Nullable TrailerRecord expectedCheckpoint,
            Duration replayTimeout) {
        this.runtime = runtime;
        this.format = format;
        digest = new ResumableDigest(format);
        this.output = output;
        this.content = content;
        this.expectedCheckpoint = expectedCheckpoint;
        deadlineNanos = runtime.getMonotonicNanos() + replayTimeout.toNanos();
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        if (expectedCheckpoint == null || hasTimedOut(length)) {
            startHashing();
            digest.update(bytes, offset, length);
        }
        checksum.update(bytes, offset, length);
        position += length;
        output.write(bytes, offset, length);
    }

    /** Hashes nothing up to {@code checkpoint}, unless the pack has passed it or a replay would come too late. */
    void expectCheckpoint(TrailerRecord checkpoint) {
        if (checkpoint.getSizeBytes() >= position && runtime.getMonotonicNanos() - deadlineNanos < 0) {
            expectedCheckpoint = checkpoint;
        }
    }

    /** Reports that the bytes so far are the prefix with {@code fingerprint}. */
    void endPrefix(ByteString fingerprint) throws IOException {
        TrailerRecord expected = expectedCheckpoint;
        if (expected == null) {
            if ((position - lastCheckpointPosition) * PREFIX_BYTES_PER_MIN_SAVED_BYTE >= position) {
                addCheckpoint(fingerprint);
            }
        } else if (expected.getFingerprint().equals(fingerprint)) {
            if (expected.getSizeBytes() == position && expected.getCrc32C() == (int) checksum.getValue()) {
                digest = ResumableDigest.resume(format, expected.getDigestState(), position);
                expectedCheckpoint = null;
                lastCheckpointPosition = position;
                skippedBytes = position;
            } else {
                startHashing();
                addCheckpoint(fingerprint);
            }
        }
    }

    /** Must be called once, after the last write. */
    byte[] computeTrailer() throws IOException {
        startHashing();
        return digest.finishDigest();
    }

    List<TrailerRecord> listNewCheckpoints() {
        return newCheckpoints;
    }

    long getSkippedBytes() {
        return skippedBytes;
    }

    long getHashedBytes() {
        return position - skippedBytes;
    }

    private void addCheckpoint(ByteString fingerprint) {
        lastCheckpointPosition = position;
        newCheckpoints.add(TrailerRecord.newBuilder()
                .setFingerprint(fingerprint)
                .setSizeBytes(position)
                .setCrc32C((int) checksum.getValue())
                .setDigestState(digest.saveState())
                .build());
    }

    /** Reads the clock only once per 4 KiB, because a write can be a header of a few bytes. */
    private boolean hasTimedOut(int length) {
        return (position >>> 12) != ((position + length) >>> 12) && runtime.getMonotonicNanos() - deadlineNanos >= 0;
    }

    private void startHashing() throws IOException {
        if (expectedCheckpoint != null && position > 0) {
            replayPrefix();
        }
        expectedCheckpoint = null;
    }

    private void replayPrefix() throws IOException {
        runtime.recordPath(RarePath.PACK_REPLAYED_FOR_TRAILER);
        digest = new ResumableDigest(format);
        PrefixHasher prefix = new PrefixHasher();
        try {
            content.writeTo(prefix, _ -> {});
        } catch (EndOfPrefixException _) {
            // The rest of the pack has not been sent yet.
        }
        if (prefix.remainingBytes > 0 || prefix.prefixChecksum.getValue() != checksum.getValue()) {
            throw new UnavailableException(
                    "the request outlasted the grace period before it computed the pack's trailer");
        }
    }

    private final class PrefixHasher extends OutputStream {
        private final CRC32C prefixChecksum = new CRC32C();
        private long remainingBytes = position;

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            int count = (int) Math.min(length, remainingBytes);
            digest.update(bytes, offset, count);
            prefixChecksum.update(bytes, offset, count);
            remainingBytes -= count;
            if (remainingBytes == 0) {
                throw new EndOfPrefixException();
            }
        }
    }

    private static final class EndOfPrefixException extends IOException {}
}
