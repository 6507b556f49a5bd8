package dev.packtable.store.repository;

import com.google.protobuf.ByteString;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.Tasks;
import dev.packtable.store.runtime.Threshold;
import dev.packtable.store.support.SharedCache;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.VersionedCell;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells the object format of a name, usually without a read. Thread-safe. Protocol v2 advertises it before each command.
 *
 * <p>Hints belong to an epoch, the version of one cell, which an instance uses only within {@link Threshold#FORMAT_EPOCH_MILLIS} of
 * reading it. A write that would make a hint wrong first starts a new epoch, and waits that long. Until the first epoch, every name is
 * SHA-1. Each command checks the format again, so a wrong clock can only cause an error. See journal/sha-256.md.
 */
final class FormatHints {
    private static final ByteString PARTITION = ByteString.copyFromUtf8("object_format");
    private static final ByteString EPOCH_KEY = ByteString.copyFromUtf8("epoch");

    /** The value of the cell once every instance knows that it exists. */
    private static final ByteString ANNOUNCED = ByteString.copyFromUtf8("announced");

    private static final Duration EPOCH_READ_TIMEOUT = Duration.ofMillis(50);
    private static final Duration MAX_HINT_AGE = Duration.ofMinutes(10);

    private final MetadataTable metadata;
    private final SharedCache cache;
    private final StoreRuntime runtime;
    private final AtomicReference<CompletableFuture<?>> epochRead =
            new AtomicReference<>(CompletableFuture.completedFuture(null));
    private volatile @Nullable Epoch lastEpoch;

    /** {@code generation} rises with a recovery, which can lose the cell. {@code startNanos} precedes the read. */
    private record Epoch(long version, long generation, long startNanos) {}

    private record Hint(ObjectFormat format, long startNanos) {}

    FormatHints(MetadataTable metadata, SharedCache cache, StoreRuntime runtime) {
        this.metadata = metadata;
        this.cache = cache;
        this.runtime = runtime;
    }

    /** {@code reader} returns nothing if no repository has {@code name}. {@code deletionFence} rises with each recovery. */
    ObjectFormat getFormat(RepositoryName name, long deletionFence, Supplier<Optional<ObjectFormat>> reader) {
        Epoch epoch = findEpoch();
        if (epoch != null && epoch.version() == 0 && epoch.generation() == 0) {
            return ObjectFormat.SHA_1;
        }
        // NameHistory, which detects a change of format, does not record staging names, and expires old ones.
        if (epoch == null || name.isStaging()) {
            return reader.get().orElse(ObjectFormat.SHA_1);
        }
        long maxAgeNanos = Math.min(
                MAX_HINT_AGE.toNanos(),
                TimeUnit.SECONDS.toNanos(runtime.getThreshold(Threshold.NAME_HISTORY_SECONDS)) / 2);
        HintKey key = new HintKey(name, epoch.version(), deletionFence);
        Hint hint = cache.getIfPresent(key);
        long nowNanos = runtime.getMonotonicNanos();
        if (hint != null && nowNanos - hint.startNanos() < maxAgeNanos) {
            return hint.format();
        }
        Optional<ObjectFormat> format = reader.get();
        format.ifPresent(found -> cache.put(key, new Hint(found, nowNanos)));
        return format.orElse(ObjectFormat.SHA_1);
    }

    /** Must precede the creation of a pool of {@code format}. Only the cluster's first SHA-256 pool waits. */
    void announceFormat(ObjectFormat format) {
        if (format != ObjectFormat.SHA_1
                && metadata.readCell(PARTITION, EPOCH_KEY)
                        .filter(cell -> cell.value().equals(ANNOUNCED))
                        .isEmpty()) {
            writeEpoch(ByteString.EMPTY);
            Tasks.sleep(runtime, getEpochLifetime());
            writeEpoch(ANNOUNCED);
        }
    }

    /**
     * Returns when no instance has a hint from before the release of {@code name} with {@code releaseVersion}. A SHA-256 pool must
     * have been announced. A retry does not wait again, since a concurrent request would fence its reservation during each wait.
     */
    void invalidateHints(RepositoryName name, long releaseVersion) {
        InvalidationKey key = new InvalidationKey(name, releaseVersion);
        if (!cache.contains(key)) {
            writeEpoch(ANNOUNCED);
            Tasks.sleep(runtime, getEpochLifetime());
            cache.put(key, true);
        }
    }

    /** Removes a hint that differs from the {@code format} just read. A wrong clock can expire the release that would have ended it. */
    void checkHint(RepositoryName name, long deletionFence, ObjectFormat format) {
        Epoch epoch = lastEpoch;
        if (epoch != null && epoch.version() != 0) {
            HintKey key = new HintKey(name, epoch.version(), deletionFence);
            Hint hint = cache.getIfPresent(key);
            if (hint != null && hint.format() != format) {
                cache.remove(key);
            }
        }
    }

    /** Returns null if the cell's tablet is slow or unavailable, which must not delay other repositories. */
    private @Nullable Epoch findEpoch() {
        Epoch epoch = lastEpoch;
        if (isYoungerThan(epoch, getEpochLifetime().dividedBy(2))) {
            return epoch;
        }
        CompletableFuture<?> previous = epochRead.get();
        CompletableFuture<?> next = new CompletableFuture<>();
        if (previous.isDone() && epochRead.compareAndSet(previous, next)) {
            runtime.startIoTask(() -> readEpoch(next));
            if (!isYoungerThan(epoch, getEpochLifetime())) {
                var _ = Tasks.awaitCompletion(runtime, next, EPOCH_READ_TIMEOUT);
            }
        }
        epoch = lastEpoch;
        return isYoungerThan(epoch, getEpochLifetime()) ? epoch : null;
    }

    private void readEpoch(CompletableFuture<?> completion) {
        long startNanos = runtime.getMonotonicNanos();
        try {
            ReadResult read = metadata.read(PARTITION, List.of(RangeQuery.ofKey(EPOCH_KEY)));
            lastEpoch = new Epoch(
                    read.findFirst(0).map(VersionedCell::version).orElse(0L),
                    MetadataTable.getGeneration(read.version()),
                    startNanos);
        } catch (UnavailableException _) {
            // Requests read their repositories until a later read succeeds.
        } finally {
            completion.complete(null);
        }
    }

    private void writeEpoch(ByteString value) {
        try {
            var _ = metadata.write(PARTITION, List.of(), List.of(new Mutation.Put(EPOCH_KEY, value)));
        } catch (UnknownOutcomeException e) {
            throw new UnavailableException("storage did not confirm the epoch of the object formats", e);
        }
    }

    private boolean isYoungerThan(@Nullable Epoch epoch, Duration age) {
        return epoch != null && runtime.getMonotonicNanos() - epoch.startNanos() < age.toNanos();
    }

    private Duration getEpochLifetime() {
        return Duration.ofMillis(runtime.getThreshold(Threshold.FORMAT_EPOCH_MILLIS));
    }

    private record InvalidationKey(RepositoryName name, long releaseVersion) implements SharedCache.Key<Boolean> {
        @Override
        public int getSizeBytes(Boolean value) {
            return 100 + name.value().length();
        }
    }

    private record HintKey(RepositoryName name, long epochVersion, long deletionFence)
            implements SharedCache.Key<Hint> {
        @Override
        public int getSizeBytes(Hint value) {
            return 120 + name.value().length();
        }
    }
}
