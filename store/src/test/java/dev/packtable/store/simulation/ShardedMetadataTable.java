package dev.packtable.store.simulation;

import com.google.protobuf.ByteString;
import dev.packtable.table.BatchedWrite;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.Condition;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.Outbox;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.VersionRange;
import dev.packtable.table.WriteResult;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Spreads partitions over tablets whose versions are unrelated, as in a cluster. */
public final class ShardedMetadataTable implements MetadataTable {
    private final List<InMemoryMetadataTable> tablets;
    private final int rootCount;

    /** Lags as much as {@link MetadataTable#getTabletCount} allows. */
    private int observedTabletCount;

    private int clusterVersion;

    public ShardedMetadataTable(int tabletCount, int clusterVersion) {
        tablets = IntStream.range(0, tabletCount)
                .mapToObj(InMemoryMetadataTable::new)
                .collect(Collectors.toCollection(ArrayList::new));
        rootCount = tabletCount;
        observedTabletCount = tabletCount;
        this.clusterVersion = clusterVersion;
    }

    @Override
    public ReadResult read(ByteString partition, List<RangeQuery> queries) {
        Outbox.findTabletIndex(partition)
                .ifPresent(index -> IntStream.range(observedTabletCount, tablets.size())
                        .filter(childIndex -> getParentIndex(childIndex) == index)
                        .forEach(childIndex -> observedTabletCount = childIndex + 1));
        return getTablet(partition).read(partition, queries);
    }

    @Override
    public List<WriteResult> writeBatch(
            ByteString partition, List<Condition> conditions, List<Mutation> mutations, List<BatchedWrite> followers) {
        return getTablet(partition).writeBatch(partition, conditions, mutations, followers);
    }

    @Override
    public WriteResult write(ByteString partition, List<Condition> conditions, List<Mutation> mutations) {
        return getTablet(partition).write(partition, conditions, mutations);
    }

    @Override
    public int getClusterVersion() {
        return clusterVersion;
    }

    @Override
    public int getTabletCount() {
        return observedTabletCount;
    }

    @Override
    public int getTabletIndex(ByteString partition) {
        int rangeCount = 2 * getLevelSize(tablets.size());
        int index = Math.floorMod(partition.hashCode(), rangeCount);
        return index < tablets.size() ? index : getParentIndex(index);
    }

    /** Returns the number of tablets before the round of splits that creates {@code childIndex}. */
    private int getLevelSize(int childIndex) {
        return rootCount * Integer.highestOneBit(childIndex / rootCount);
    }

    private int getParentIndex(int childIndex) {
        return childIndex - getLevelSize(childIndex);
    }

    /** Splits the next tablet in the order of linear hashing, if the cluster version allows it. */
    public void splitTablet() {
        if (isEnabled(ClusterVersion.V4)) {
            int childIndex = tablets.size();
            tablets.add(tablets.get(getParentIndex(childIndex))
                    .split(
                            childIndex,
                            partition ->
                                    Math.floorMod(partition.hashCode(), 2 * getLevelSize(childIndex)) == childIndex));
        }
    }

    void finalizeUpgrade() {
        clusterVersion = VersionRange.SUPPORTED.max();
    }

    private MetadataTable getTablet(ByteString partition) {
        return tablets.get(Outbox.findTabletIndex(partition).orElse(getTabletIndex(partition)));
    }
}
