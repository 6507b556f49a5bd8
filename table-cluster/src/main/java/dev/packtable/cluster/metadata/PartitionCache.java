package dev.packtable.cluster.metadata;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.storage.Batch;
import dev.packtable.cluster.storage.StoreReader;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One group's partitions on the heap: the recently used ones, and those whose changes are not durable yet. Not thread-safe. */
final class PartitionCache {
    private final StoreReader store;
    private final StateKeys keys;
    private final CacheBudget budget;

    /** Least recently used first. Only these count toward the budget, since the checkpoints bound the changes. */
    private final SequencedMap<ByteString, Partition> recentPartitions = new LinkedHashMap<>(16, 0.75f, true);

    private final Map<ByteString, Partition> changedPartitions = new LinkedHashMap<>();
    private long checkpointVersion;
    private long heapBytes;

    PartitionCache(StoreReader store, StateKeys keys, CacheBudget budget, long checkpointVersion) {
        this.store = store;
        this.keys = keys;
        this.budget = budget;
        this.checkpointVersion = checkpointVersion;
    }

    @Nullable
    Partition findCached(ByteString name) {
        return recentPartitions.get(name);
    }

    /** Returns the result of {@code action}, which may read and change the partition but must not keep it. */
    <T> T usePartition(ByteString name, Function<Partition, T> action) {
        Partition partition = recentPartitions.get(name);
        long previousBytes = partition == null ? 0 : partition.getHeapBytes();
        if (partition == null) {
            partition = Objects.requireNonNullElseGet(
                    changedPartitions.get(name), () -> new Partition(store, keys.ofPartition(name), checkpointVersion));
            recentPartitions.put(name, partition);
        }
        try {
            return action.apply(partition);
        } finally {
            if (partition.hasChanges()) {
                changedPartitions.putIfAbsent(name, partition);
            }
            addHeapBytes(partition.getHeapBytes() - previousBytes);
            evictPartitions();
        }
    }

    private void evictPartitions() {
        while (budget.mustEvict(heapBytes)) {
            Partition evicted =
                    requireNonNull(recentPartitions.pollFirstEntry()).getValue();
            addHeapBytes(-evicted.getHeapBytes());
            if (evicted.hasChanges()) {
                evicted.evictStoredCells(checkpointVersion);
            }
        }
    }

    private void addHeapBytes(long deltaBytes) {
        if (deltaBytes != 0) {
            heapBytes += deltaBytes;
            budget.addUsedBytes(deltaBytes);
        }
    }

    /** Adds the changes since the last call to {@code batch}. {@code version} is the state's current one. */
    void writeChanges(Batch batch, long version) {
        changedPartitions.values().forEach(partition -> partition.writeChanges(batch, checkpointVersion));
        checkpointVersion = version;
    }

    void releaseChanges(long durableVersion) {
        changedPartitions.entrySet().removeIf(entry -> {
            Partition partition = entry.getValue();
            long previousBytes = partition.getHeapBytes();
            partition.releaseChanges(durableVersion);
            if (recentPartitions.containsKey(entry.getKey())) {
                addHeapBytes(partition.getHeapBytes() - previousBytes);
            }
            return !partition.hasChanges();
        });
    }

    /** Returns the cache's bytes to the budget. */
    void close() {
        recentPartitions.clear();
        addHeapBytes(-heapBytes);
    }
}
