package dev.packtable.store.simulation;

import com.google.protobuf.ByteString;
import dev.packtable.table.BatchedWrite;
import dev.packtable.table.Condition;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.Outbox;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.VersionRange;
import dev.packtable.table.WriteResult;
import dev.packtable.table.memory.InMemoryMetadataTable;
import java.util.List;
import java.util.stream.IntStream;

/** Spreads partitions over tablets whose versions are unrelated, as in a cluster. */
final class ShardedMetadataTable implements MetadataTable {
    private final List<InMemoryMetadataTable> tablets;
    private int clusterVersion;

    ShardedMetadataTable(int tabletCount, int clusterVersion) {
        tablets = IntStream.range(0, tabletCount)
                .mapToObj(InMemoryMetadataTable::new)
                .toList();
        this.clusterVersion = clusterVersion;
    }

    @Override
    public ReadResult read(ByteString partition, List<RangeQuery> queries) {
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
        return tablets.size();
    }

    void finalizeUpgrade() {
        clusterVersion = VersionRange.SUPPORTED.max();
    }

    private MetadataTable getTablet(ByteString partition) {
        return tablets.get(
                Outbox.findTabletIndex(partition).orElse(Math.floorMod(partition.hashCode(), tablets.size())));
    }
}
