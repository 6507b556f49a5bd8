package dev.packtable.store.pack;

import com.google.protobuf.ByteString;
import dev.packtable.store.proto.TrailerRecord;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.SharedCache;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import java.io.IOException;
import java.io.OutputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Remembers pack trailers, whose SHA-1 is the largest cost of a warm clone. Thread-safe.
 *
 * <p>A repeated request rarely reaches the same front end, so the trailers of large packs are also shared through a fixed
 * number of metadata cells. Another release or zlib can encode the same plan differently, so a trailer is used only if the
 * pack's CRC-32C matches too.
 */
public record TrailerCache(MetadataTable metadata, SharedCache cache, StoreRuntime runtime, Duration gracePeriod) {
    private static final int PARTITION_COUNT = 16;
    private static final int REPLAY_TIMEOUTS_PER_GRACE_PERIOD = 4;
    private static final Duration SHARED_READ_TIMEOUT = Duration.ofMillis(50);

    /** Consecutive bytes of a pack. They can be written more than once. */
    interface Section {
        void writeTo(OutputStream output) throws IOException;
    }

    /** Like {@link #writeLastSection}, but always hashes. */
    static ByteString writeAndHash(MessageDigest digest, Section section, OutputStream output) throws IOException {
        section.writeTo(new HashingOutputStream(output, digest));
        return ByteString.copyFrom(digest.digest());
    }

    /** Writes {@code section}, and returns the pack's trailer. {@code digest} has hashed all earlier bytes. */
    ByteString writeLastSection(
            ByteString fingerprint, long estimatedBytes, MessageDigest digest, Section section, OutputStream output)
            throws IOException {
        boolean isShared = runtime.exceeds(Threshold.UNSHARED_TRAILER_PACK_BYTES, estimatedBytes);
        Key key = new Key(fingerprint);
        TrailerRecord known = cache.getIfPresent(key);
        if (known == null && isShared) {
            known = readShared(key);
        }
        CRC32C checksum = new CRC32C();
        OutputStream checkedOutput = new CheckedOutputStream(output, checksum);
        ByteString trailer;
        if (known == null) {
            trailer = writeAndHash(digest, section, checkedOutput);
        } else {
            Duration replayTimeout = gracePeriod.dividedBy(REPLAY_TIMEOUTS_PER_GRACE_PERIOD);
            DeferredHasher hasher =
                    new DeferredHasher(runtime, checkedOutput, checksum, digest, section, replayTimeout);
            section.writeTo(hasher);
            trailer = known.getCrc32C() == (int) checksum.getValue() ? known.getTrailer() : hasher.computeTrailer();
        }
        TrailerRecord record = TrailerRecord.newBuilder()
                .setFingerprint(fingerprint)
                .setCrc32C((int) checksum.getValue())
                .setTrailer(trailer)
                .build();
        cache.put(key, record);
        if (known == null && isShared) {
            writeShared(key, record);
        }
        runtime.getMetrics()
                .counter("packtable.trailer.lookups", "result", Objects.equals(record, known) ? "hit" : "miss")
                .increment();
        return trailer;
    }

    /** A failed or slow read is a miss, so that a running clone needs no metadata quorum. */
    private @Nullable TrailerRecord readShared(Key key) {
        var read = Tasks.startIo(runtime, () -> metadata.readCell(key.getPartition(), key.getSlot()));
        if (!Tasks.awaitCompletion(runtime, read, SHARED_READ_TIMEOUT) || read.isCompletedExceptionally()) {
            return null;
        }
        return read.resultNow()
                .map(cell -> Codecs.parseRecord(TrailerRecord.parser(), cell.value()))
                .filter(record -> record.getFingerprint().equals(key.fingerprint()))
                .orElse(null);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // a lost write only causes a later miss
    private void writeShared(Key key, TrailerRecord record) {
        List<Mutation> put = List.of(new Mutation.Put(key.getSlot(), record.toByteString()));
        Tasks.startIo(runtime, () -> metadata.write(key.getPartition(), List.of(), put));
    }

    private record Key(ByteString fingerprint) implements SharedCache.Key<TrailerRecord> {
        ByteString getPartition() {
            return ByteString.copyFromUtf8("pack_trailer/" + Math.floorMod(fingerprint.byteAt(0), PARTITION_COUNT));
        }

        ByteString getSlot() {
            return fingerprint.substring(1, 2);
        }

        @Override
        public int getSizeBytes(TrailerRecord value) {
            return 2 * value.getSerializedSize();
        }
    }
}
