package dev.packtable.cluster;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.client.ClusterClock;
import dev.packtable.cluster.client.MetadataClient;
import dev.packtable.table.BatchedWrite;
import dev.packtable.table.Condition;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.Mutation;
import dev.packtable.table.RangeQuery;
import dev.packtable.table.ReadResult;
import dev.packtable.table.StorageTime;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import dev.packtable.table.WriteResult;
import java.util.List;

/** Runs the operations of a {@link MetadataClient} on the calling thread. */
record BlockingMetadataTable(MetadataClient client, ClusterClock clock) implements MetadataTable {
    @Override
    public ReadResult read(ByteString partition, List<RangeQuery> queries) {
        return TableClient.await(scheduler -> client.read(scheduler, partition, queries));
    }

    @Override
    public WriteResult write(ByteString partition, List<Condition> conditions, List<Mutation> mutations) {
        return writeBatch(partition, conditions, mutations, List.of()).getFirst();
    }

    /** An interrupt after the write has been sent leaves its outcome unknown, so it must not read as "not applied". */
    @Override
    public List<WriteResult> writeBatch(
            ByteString partition, List<Condition> conditions, List<Mutation> mutations, List<BatchedWrite> followers) {
        boolean interruptedBefore = Thread.currentThread().isInterrupted();
        try {
            return TableClient.await(
                    scheduler -> client.writeBatch(scheduler, partition, conditions, mutations, followers));
        } catch (UnavailableException e) {
            if (e.getCause() instanceof InterruptedException && !interruptedBefore) {
                throw new UnknownOutcomeException("interrupted while the write was in flight", e);
            }
            throw e;
        }
    }

    @Override
    public boolean isOnAllReplicas(ByteString partition, long version) {
        return TableClient.await(scheduler -> client.isOnAllReplicas(scheduler, partition, version));
    }

    @Override
    public int getTabletCount() {
        return TableClient.await(client::getTabletCount);
    }

    @Override
    public int getTabletIndex(ByteString partition) {
        return TableClient.await(scheduler -> client.getTabletIndex(scheduler, partition));
    }

    @Override
    public int getClusterVersion() {
        return TableClient.await(client::getClusterVersion);
    }

    @Override
    public StorageTime readTime() {
        return TableClient.await(clock::readTime);
    }

    @Override
    public StorageTime estimateTime() {
        return clock.findEstimate().orElseGet(this::readTime);
    }
}
