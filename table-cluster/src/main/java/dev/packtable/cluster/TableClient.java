package dev.packtable.cluster;

import dev.packtable.cluster.client.AdminClient;
import dev.packtable.cluster.client.ClusterClock;
import dev.packtable.cluster.client.ClusterConnection;
import dev.packtable.cluster.client.ContentClient;
import dev.packtable.cluster.client.MetadataClient;
import dev.packtable.cluster.client.RemovalRisk;
import dev.packtable.cluster.placement.ClusterVersions;
import dev.packtable.cluster.proto.ClientRecord;
import dev.packtable.cluster.rpc.EventLoops;
import dev.packtable.cluster.runtime.CallerScheduler;
import dev.packtable.cluster.runtime.Scheduler;
import dev.packtable.table.ContentTable;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.UnavailableException;
import io.micrometer.core.instrument.MeterRegistry;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** A process's access to the replicated table. Thread-safe. It connects to a node when it first needs that node. */
public final class TableClient implements AutoCloseable {
    private final CredentialLoader credentials;
    private final EventLoops loops;
    private final ClusterConnection cluster;
    private final ClusterClock clock;
    private final MetadataClient metadata;
    private final MetadataTable metadataTable;
    private final AdminClient admin;

    private TableClient(TableClientConfig config, MeterRegistry meters) {
        credentials = new CredentialLoader(config.network(), meters);
        SecureRandom random = new SecureRandom();
        loops = new EventLoops(Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4));
        cluster = new ClusterConnection(
                ClientRecord.newBuilder()
                        .setName(config.name())
                        .setZone(config.zone())
                        .setSoftware(ClusterVersions.THIS_BUILD)
                        .build(),
                config.seeds().stream().map(Member::toRecord).toList(),
                config.network().createTransport(loops, credentials.createIdentity("")),
                System::nanoTime,
                config.requestTimeout(),
                random.nextLong(),
                meters);
        clock = new ClusterClock(cluster, System::nanoTime);
        metadata = new MetadataClient(cluster, loops, random.nextLong());
        metadataTable = new BlockingMetadataTable(metadata, clock);
        admin = new AdminClient(cluster);
    }

    /** Returns at once, even if no node is reachable. */
    public static TableClient connect(TableClientConfig config, MeterRegistry meters) {
        TableClient client = new TableClient(config, meters);
        client.cluster.hasMapOrStartFetch();
        client.cluster.startRefreshingMap(client.loops);
        client.clock.startRefreshing(client.loops);
        return client;
    }

    /** {@code name} is {@code chunk} or {@code object_index}. */
    public ContentTable getContentTable(String name) {
        return new BlockingContentTable(new ContentClient(cluster, name));
    }

    public MetadataTable getMetadataTable() {
        return metadataTable;
    }

    /** Returns, without blocking, whether the client has a tablet map and supports its cluster version. */
    public boolean isReady() {
        return cluster.hasMapOrStartFetch() && cluster.isVersionSupported();
    }

    public ClusterStatus getStatus() {
        return ClusterStatus.fromSnapshot(await(admin::collectNodeReports));
    }

    /** Returns the IDs of the tablets that {@link #recoverTablets} accepts, in the order in which to recover them. */
    public List<Long> listTabletsWithoutQuorum() {
        return await(admin::collectNodeReports).listTabletsWithoutQuorum();
    }

    /**
     * Moves all tablets off a node, which may be dead, and returns when none is left.
     *
     * @throws IllegalArgumentException if there is no such node, or too few other nodes or zones
     */
    public void removeNode(String nodeId, Set<RemovalRisk> acceptedRisks) {
        await(scheduler -> admin.removeNode(scheduler, nodeId, acceptedRisks));
    }

    /**
     * Restores each tablet whose other replicas are lost for good from the one that is left. This can lose acknowledged
     * writes. The abandoned replicas must not be running.
     *
     * @throws IllegalArgumentException if there is no such tablet, or it has a quorum
     * @throws UnavailableException if a node that has answered during this call does not report on its replica
     */
    public void recoverTablets(List<Long> tabletIds, Consumer<RecoveryReport> reportConsumer) {
        Set<String> answeredNodeIds = new HashSet<>();
        for (long tabletId : tabletIds) {
            reportConsumer.accept(RecoveryReport.fromRecovery(
                    await(scheduler -> admin.recoverTablet(scheduler, tabletId, answeredNodeIds))));
        }
    }

    /**
     * Raises the cluster version to the highest that the running processes support, and returns it. This cannot be undone.
     *
     * @throws IllegalArgumentException if a storage node is unreachable, or a process has not been upgraded
     */
    public int finalizeUpgrade() {
        return await(admin::finalizeUpgrade);
    }

    /** Splits metadata tablets, one at a time, until there are at least {@code tabletCount}. This cannot be undone. */
    public void splitMetadata(int tabletCount) {
        await(scheduler -> admin.splitMetadata(scheduler, tabletCount));
    }

    static <T> T await(Function<Scheduler, CompletableFuture<T>> operation) {
        try {
            return CallerScheduler.run(operation);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new UnavailableException("interrupted", e);
        }
    }

    @Override
    public void close() {
        loops.close();
        metadata.close();
        credentials.close();
    }
}
