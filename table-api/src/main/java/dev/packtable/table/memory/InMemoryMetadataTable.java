package dev.packtable.table.memory;

import com.google.protobuf.ByteString;
import dev.packtable.table.BatchedWrite;
import dev.packtable.table.Condition;
import dev.packtable.table.Counters;
import dev.packtable.table.KeyRange;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.Outbox;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.VersionRange;
import dev.packtable.table.VersionedCell;
import dev.packtable.table.WriteResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** A {@link MetadataTable} with one replica, in memory. */
public class InMemoryMetadataTable implements MetadataTable {
    private final Map<ByteString, NavigableMap<ByteString, VersionedCell>> partitions = new HashMap<>();
    private final ByteString outbox;
    private long version;
    private volatile int clusterVersion = VersionRange.SUPPORTED.max();

    public InMemoryMetadataTable() {
        this(0);
    }

    /** Creates one tablet of a table that has several. */
    public InMemoryMetadataTable(int tabletIndex) {
        outbox = Outbox.getPartition(tabletIndex);
    }

    @Override
    public synchronized ReadResult read(ByteString partition, List<RangeQuery> queries) {
        List<List<VersionedCell>> results = new ArrayList<>();
        for (RangeQuery query : queries) {
            results.add(query.range().selectFrom(getCells(partition)).values().stream()
                    .filter(cell -> cell.version() > query.afterVersion())
                    .limit(query.limit())
                    .toList());
        }
        return new ReadResult(version, results);
    }

    @Override
    public synchronized WriteResult write(ByteString partition, List<Condition> conditions, List<Mutation> mutations) {
        var cells = getCells(partition);
        for (int i = 0; i < conditions.size(); i++) {
            if (!isSatisfied(conditions.get(i), cells)) {
                return new WriteResult.Conflict(i);
            }
        }
        version++;
        WriteResult result = new WriteResult.Applied(version);
        for (Mutation mutation : mutations) {
            switch (mutation) {
                case Mutation.Put put -> cells.put(put.key(), new VersionedCell(put.key(), put.value(), version));
                case Mutation.PutInOutbox put ->
                    getCells(outbox).put(put.key(), new VersionedCell(put.key(), put.value(), version));
                case Mutation.Increment(ByteString key, long amount) -> {
                    VersionedCell cell = cells.get(key);
                    long value = (cell == null ? 0 : Counters.decodeValue(cell.value())) + amount;
                    cells.put(key, new VersionedCell(key, Counters.encodeValue(value), version));
                    result = new WriteResult.Incremented(version, value);
                }
                case Mutation.Delete delete ->
                    delete.range().selectFrom(cells).values().removeIf(cell -> cell.version() <= delete.maxVersion());
            }
        }
        return result;
    }

    @Override
    public synchronized List<WriteResult> writeBatch(
            ByteString partition, List<Condition> conditions, List<Mutation> mutations, List<BatchedWrite> followers) {
        List<WriteResult> results = new ArrayList<>(List.of(write(partition, conditions, mutations)));
        if (results.getFirst().isApplied()) {
            for (BatchedWrite follower : followers) {
                results.add(write(partition, follower.conditions(), follower.mutations()));
                if (!results.getLast().isApplied()) {
                    write(partition, List.of(), follower.conflictMutations());
                }
            }
        }
        return results;
    }

    @Override
    public int getClusterVersion() {
        return clusterVersion;
    }

    public void setClusterVersion(int clusterVersion) {
        this.clusterVersion = clusterVersion;
    }

    /** Moves the partitions that match {@code isMoved}, except the outbox, to a new tablet that continues this one's versions. */
    public synchronized InMemoryMetadataTable split(int childIndex, Predicate<ByteString> isMoved) {
        InMemoryMetadataTable child = new InMemoryMetadataTable(childIndex);
        child.version = version;
        child.partitions.putAll(partitions);
        child.partitions.keySet().removeIf(partition -> partition.equals(outbox) || !isMoved.test(partition));
        partitions.keySet().removeAll(child.partitions.keySet());
        return child;
    }

    /** Loses the partitions whose names start with {@code prefix}, like a table from before they were introduced. */
    public synchronized void deletePartitions(String prefix) {
        partitions.keySet().removeIf(partition -> partition.toStringUtf8().startsWith(prefix));
    }

    /** Returns an action that loses all writes since this call, like a recovery from a stale replica. */
    public synchronized Runnable createRollback() {
        var savedPartitions = new HashMap<>(partitions);
        savedPartitions.replaceAll((_, cells) -> new TreeMap<>(cells));
        return () -> {
            synchronized (this) {
                partitions.clear();
                partitions.putAll(savedPartitions);
                version += VERSIONS_PER_LOSSY_RECOVERY;
            }
        };
    }

    private NavigableMap<ByteString, VersionedCell> getCells(ByteString partition) {
        return partitions.computeIfAbsent(partition, _ -> new TreeMap<>(KeyRange.KEY_ORDER));
    }

    private boolean isSatisfied(Condition condition, NavigableMap<ByteString, VersionedCell> cells) {
        return switch (condition) {
            case Condition.VersionEquals expected -> {
                VersionedCell cell = cells.get(expected.key());
                yield (cell == null ? 0 : cell.version()) == expected.version();
            }
            case Condition.NoneNewer bound ->
                bound.range().selectFrom(cells).values().stream().allMatch(cell -> cell.version() <= bound.version());
            case Condition.CounterAtMost bound -> {
                VersionedCell cell = cells.get(bound.key());
                yield cell != null && Counters.isAtMost(cell.value(), cell.version(), version, bound.maxValue());
            }
            case Condition.SameGeneration expected ->
                MetadataTable.getGeneration(expected.version()) == MetadataTable.getGeneration(version);
        };
    }
}
