package dev.packtable.store.pack;

import com.google.protobuf.ByteString;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.RequestCpu;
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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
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

    /** After this time the pack starts, and is hashed until the shared checkpoint arrives. */
    private static final Duration MAX_SHARED_READ_WAIT = Duration.ofMillis(50);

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
        int cachedIndex = findLastCachedIndex(keys);
        List<Key> laterKeys = keys.subList(cachedIndex + 1, keys.size());
        var sharedRead = isShared && !laterKeys.isEmpty()
                ? Tasks.startIo(runtime, () -> readShared(keys.getFirst().getPartition(), laterKeys))
                : null;
        if (sharedRead != null) {
            RequestCpu.callWithoutCpuPermit(() -> Tasks.awaitCompletion(runtime, sharedRead, MAX_SHARED_READ_WAIT));
        }
        PackHasher hasher = new PackHasher(
                runtime,
                format,
                output,
                content,
                cachedIndex < 0 ? null : cache.getIfPresent(keys.get(cachedIndex)),
                gracePeriod.dividedBy(REPLAY_TIMEOUTS_PER_GRACE_PERIOD));
        PrefixListener listener = new PrefixListener(hasher, prefixes, sharedRead);
        listener.pollSharedRead();
        content.writeTo(hasher, listener);
        byte[] trailer = hasher.computeTrailer();

        List<TrailerRecord> checkpoints = hasher.listNewCheckpoints();
        checkpoints.forEach(checkpoint -> cache.put(new Key(checkpoint.getFingerprint()), checkpoint));
        if (isShared && !checkpoints.isEmpty()) {
            writeShared(keys.getFirst().getPartition(), checkpoints);
        }
        recordMetrics(hasher);
        return trailer;
    }

    /** Returns the index of the last of {@code keys} that this process has cached, or -1. */
    private int findLastCachedIndex(List<Key> keys) {
        int index = keys.size() - 1;
        while (index >= 0 && !cache.contains(keys.get(index))) {
            index--;
        }
        return index;
    }

    /** Returns the checkpoint of the last key that has one, and caches it. */
    private Optional<TrailerRecord> readShared(ByteString partition, List<Key> keys) {
        var result = metadata.read(
                partition,
                keys.stream().map(key -> RangeQuery.ofKey(key.getSlot())).toList());
        for (int i = keys.size() - 1; i >= 0; i--) {
            TrailerRecord checkpoint = result.findFirst(i)
                    .map(cell -> Codecs.parseRecord(TrailerRecord.parser(), cell.value()))
                    .orElse(TrailerRecord.getDefaultInstance());
            if (checkpoint.getFingerprint().equals(keys.get(i).fingerprint())) {
                cache.put(keys.get(i), checkpoint);
                return Optional.of(checkpoint);
            }
        }
        return Optional.empty();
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

    /** Passes the ends of a pack's prefixes to its hasher, and the shared checkpoint once that has been read. */
    private static final class PrefixListener implements PackPrefix.Listener {
        private final PackHasher hasher;
        private final Map<Integer, ByteString> fingerprints = new HashMap<>();
        private @Nullable CompletableFuture<Optional<TrailerRecord>> sharedRead;

        PrefixListener(
                PackHasher hasher,
                List<PackPrefix> prefixes,
                @Nullable CompletableFuture<Optional<TrailerRecord>> sharedRead) {
            this.hasher = hasher;
            this.sharedRead = sharedRead;
            prefixes.forEach(prefix -> fingerprints.put(prefix.chunkCount(), prefix.fingerprint()));
        }

        @Override
        public void handlePrefixEnd(int chunkCount) throws IOException {
            pollSharedRead();
            ByteString fingerprint = fingerprints.get(chunkCount);
            if (fingerprint != null) {
                hasher.endPrefix(fingerprint);
            }
        }

        /** A failed read is a miss, so a running clone needs no quorum. */
        void pollSharedRead() {
            if (sharedRead != null && sharedRead.state() == Future.State.SUCCESS) {
                sharedRead.resultNow().ifPresent(hasher::expectCheckpoint);
                sharedRead = null;
            }
        }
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
