package dev.packtable.store.pack;

import com.google.protobuf.ByteString;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.proto.TrailerRecord;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.Codecs;
import dev.packtable.store.support.SharedCache;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the state of the hash function after the prefixes of packs, since the trailer is the largest cost of a warm clone. Thread-safe.
 *
 * <p>A similar request rarely reaches the same front end, so the checkpoints of large packs are also shared through a fixed
 * number of metadata cells. Another release or zlib can encode the same plan differently, so a checkpoint is used only if the
 * prefix's size and CRC-32C match too. See journal/pack-checkpoints.md.
 */
public record TrailerCache(MetadataTable metadata, SharedCache cache, StoreRuntime runtime, Duration gracePeriod) {
    private static final int PARTITION_COUNT = 16;
    private static final int SLOTS_PER_PARTITION = 16_384;
    private static final int REPLAY_TIMEOUTS_PER_GRACE_PERIOD = 4;
    private static final Duration SHARED_READ_TIMEOUT = Duration.ofMillis(50);

    /** A pack without its trailer. It can be written more than once. */
    interface Content {
        void writeTo(OutputStream output, PackPrefix.Listener listener) throws IOException;
    }

    /** Writes {@code content}, and returns its trailer. {@code prefixes} must be in ascending order. */
    byte[] writeContent(
            ObjectFormat format, Content content, List<PackPrefix> prefixes, long estimatedBytes, OutputStream output)
            throws IOException {
        boolean isShared = runtime.exceeds(Threshold.UNSHARED_TRAILER_PACK_BYTES, estimatedBytes)
                && metadata.isEnabled(ClusterVersion.V4);
        List<Key> keys =
                prefixes.stream().map(prefix -> new Key(prefix.fingerprint())).toList();
        PackHasher hasher = new PackHasher(
                runtime,
                format,
                output,
                content,
                findLastCheckpoint(keys, isShared),
                gracePeriod.dividedBy(REPLAY_TIMEOUTS_PER_GRACE_PERIOD));
        Map<Integer, ByteString> fingerprints = new HashMap<>();
        prefixes.forEach(prefix -> fingerprints.put(prefix.chunkCount(), prefix.fingerprint()));
        content.writeTo(hasher, chunkCount -> {
            ByteString fingerprint = fingerprints.get(chunkCount);
            if (fingerprint != null) {
                hasher.endPrefix(fingerprint);
            }
        });
        byte[] trailer = hasher.computeTrailer();

        List<TrailerRecord> checkpoints = hasher.listNewCheckpoints();
        checkpoints.forEach(checkpoint -> cache.put(new Key(checkpoint.getFingerprint()), checkpoint));
        if (isShared && !checkpoints.isEmpty()) {
            writeShared(keys.getFirst().getPartition(), checkpoints);
        }
        recordMetrics(hasher);
        return trailer;
    }

    private @Nullable TrailerRecord findLastCheckpoint(List<Key> keys, boolean isShared) {
        int localIndex = keys.size() - 1;
        while (localIndex >= 0 && !cache.contains(keys.get(localIndex))) {
            localIndex--;
        }
        List<Key> laterKeys = keys.subList(localIndex + 1, keys.size());
        TrailerRecord shared =
                isShared && !laterKeys.isEmpty() ? readShared(keys.getFirst().getPartition(), laterKeys) : null;
        if (shared != null) {
            cache.put(new Key(shared.getFingerprint()), shared);
            return shared;
        }
        return localIndex < 0 ? null : cache.getIfPresent(keys.get(localIndex));
    }

    /** Returns the checkpoint of the last key that has one. A failed or slow read is a miss, so a running clone needs no quorum. */
    private @Nullable TrailerRecord readShared(ByteString partition, List<Key> keys) {
        List<RangeQuery> queries =
                keys.stream().map(key -> RangeQuery.ofKey(key.getSlot())).toList();
        var read = Tasks.startIo(runtime, () -> metadata.read(partition, queries));
        if (!Tasks.awaitCompletion(runtime, read, SHARED_READ_TIMEOUT) || read.isCompletedExceptionally()) {
            return null;
        }
        for (int i = keys.size() - 1; i >= 0; i--) {
            TrailerRecord checkpoint = read.resultNow()
                    .findFirst(i)
                    .map(cell -> Codecs.parseRecord(TrailerRecord.parser(), cell.value()))
                    .orElse(TrailerRecord.getDefaultInstance());
            if (checkpoint.getFingerprint().equals(keys.get(i).fingerprint())) {
                return checkpoint;
            }
        }
        return null;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // a lost write only causes a later miss
    private void writeShared(ByteString partition, List<TrailerRecord> checkpoints) {
        List<Mutation> puts = checkpoints.stream()
                .<Mutation>map(checkpoint ->
                        new Mutation.Put(new Key(checkpoint.getFingerprint()).getSlot(), checkpoint.toByteString()))
                .toList();
        Tasks.startIo(runtime, () -> metadata.write(partition, List.of(), puts));
    }

    private void recordMetrics(PackHasher hasher) {
        var metrics = runtime.getMetrics();
        metrics.counter("packtable.trailer.bytes", "result", "hit").increment((double) hasher.getSkippedBytes());
        metrics.counter("packtable.trailer.bytes", "result", "miss").increment((double) hasher.getHashedBytes());
        metrics.counter("packtable.trailer.lookups", "result", hasher.getSkippedBytes() > 0 ? "hit" : "miss")
                .increment();
    }

    private record Key(ByteString fingerprint) implements SharedCache.Key<TrailerRecord> {
        /** Returns the partition of all checkpoints of the packs whose first prefix this is. */
        ByteString getPartition() {
            return ByteString.copyFromUtf8("pack_trailer/" + Math.floorMod(fingerprint.byteAt(0), PARTITION_COUNT));
        }

        ByteString getSlot() {
            return Codecs.encodeLongs(Math.floorMod(
                    fingerprint.substring(1).asReadOnlyByteBuffer().getInt(), SLOTS_PER_PARTITION));
        }

        @Override
        public int getSizeBytes(TrailerRecord value) {
            return 2 * value.getSerializedSize();
        }
    }
}
