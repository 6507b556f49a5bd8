package dev.packtable.cluster.node;

import com.google.protobuf.ByteString;
import dev.packtable.cluster.placement.ClusterHealth;
import dev.packtable.cluster.placement.ClusterReports;
import dev.packtable.cluster.placement.MapEditor;
import dev.packtable.cluster.placement.PlacementPlanner;
import dev.packtable.cluster.placement.TabletMap;
import dev.packtable.cluster.proto.MapRecord;
import dev.packtable.cluster.proto.MetadataCell;
import dev.packtable.cluster.proto.MetadataRead;
import dev.packtable.cluster.proto.MetadataWrite;
import dev.packtable.cluster.proto.NodeReport;
import dev.packtable.cluster.proto.WriteOutcome;
import dev.packtable.cluster.raft.RaftHost;
import dev.packtable.cluster.rpc.Reply;
import dev.packtable.cluster.rpc.RpcException;
import dev.packtable.cluster.runtime.Done;
import dev.packtable.cluster.runtime.Futures;
import dev.packtable.cluster.storage.StorageException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes the tablet map, on the node that leads the placement group. The map is one cell of that group, and each change
 * is a conditional write, so a deposed leader changes nothing.
 */
final class PlacementController {
    private static final Logger LOG = LoggerFactory.getLogger(PlacementController.class);
    private static final ByteString MAP_KEY = ByteString.copyFromUtf8("map");

    private final NodeContext context;
    private final RaftHost raft;
    private final Supplier<TabletMap> mapSupplier;
    private final Consumer<MapRecord> mapInstaller;
    private final Map<String, NodeReport> reports = new HashMap<>();
    private final Map<String, Long> unreachableSinceNanos = new HashMap<>();
    private final VersionMigration migration = new VersionMigration();
    /** The version of a map cell that is no newer than the node's map. */
    private long installedVersion;

    private volatile @Nullable ClusterHealth health;

    PlacementController(
            NodeContext context, RaftHost raft, Supplier<TabletMap> mapSupplier, Consumer<MapRecord> mapInstaller) {
        this.context = context;
        this.raft = raft;
        this.mapSupplier = mapSupplier;
        this.mapInstaller = mapInstaller;
    }

    boolean isLeader() {
        return raft.isLeader(TabletMap.PLACEMENT_GROUP_ID);
    }

    Optional<ClusterHealth> findHealth() {
        return Optional.ofNullable(health);
    }

    void recordPingReply(String nodeId, Reply reply) {
        migration.recordPingReply(nodeId, reply);
        if (!reply.isOk()) {
            reports.remove(nodeId);
            unreachableSinceNanos.putIfAbsent(nodeId, context.scheduler().getNanoTime());
            return;
        }
        unreachableSinceNanos.remove(nodeId);
        if (reply.response().getPong().hasReport()) {
            reports.put(nodeId, reply.response().getPong().getReport());
        }
    }

    /** Called periodically on every node. */
    void runPlanner(Supplier<NodeReport> ownReport) {
        if (!isLeader()) {
            health = null;
            reports.clear();
            unreachableSinceNanos.clear();
            migration.clear();
            return;
        }
        reports.put(context.getNodeId(), ownReport.get());
        Set<String> deadNodeIds = unreachableSinceNanos.entrySet().stream()
                .filter(entry -> context.scheduler()
                        .hasElapsed(entry.getValue(), context.settings().deadNodeTimeout()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
        ClusterReports current = new ClusterReports(reports);
        health = ClusterHealth.compute(mapSupplier.get(), current);
        Futures.onCompletion(
                updateMap(editor -> {
                    migration.raiseVersionIfReady(
                            editor, context.getNodeId(), context.settings().software());
                    PlacementPlanner.plan(
                            editor, current, deadNodeIds, context.settings().tabletSplitBytes());
                }),
                _ -> {},
                failure -> {
                    if (!(failure instanceof RpcException)) {
                        LOG.error("planning failed", failure);
                    }
                });
    }

    /** Applies {@code edit} to the latest map, commits the result and installs it on this node. */
    CompletableFuture<Done> updateMap(Consumer<MapEditor> edit) {
        MetadataRead.Builder read = MetadataRead.newBuilder();
        read.addQueriesBuilder().setLimit(1).getRangeBuilder().setStart(MAP_KEY).setVersion(installedVersion);
        return raft.read(TabletMap.PLACEMENT_GROUP_ID, read.build(), /* acceptsFollower= */ false)
                .thenComposeAsync(
                        result -> {
                            for (MetadataCell cell : result.getMatches(0).getCellsList()) {
                                install(
                                        StorageException.parseOrThrow(
                                                MapRecord.parser(),
                                                cell.getValue().toByteArray()),
                                        cell.getVersion());
                            }
                            MapEditor editor = new MapEditor(mapSupplier.get());
                            editor.setClusterIdIfAbsent(() -> context.random().nextLong(1, Long.MAX_VALUE));
                            if (editor.getBase().getClusterVersion() == 0) {
                                editor.raiseClusterVersion(
                                        context.settings().software().getMaxClusterVersion());
                            }
                            edit.accept(editor);
                            return editor.hasChanges() ? commit(editor.build()) : Done.asFuture();
                        },
                        context.scheduler());
    }

    private CompletableFuture<Done> commit(MapRecord map) {
        MetadataWrite.Builder write = MetadataWrite.newBuilder();
        write.addChecksBuilder().getVersionEqualsBuilder().setKey(MAP_KEY).setVersion(installedVersion);
        write.addChangesBuilder().getPutBuilder().setKey(MAP_KEY).setValue(map.toByteString());
        return raft.write(TabletMap.PLACEMENT_GROUP_ID, write.build().toByteString())
                .thenApplyAsync(
                        outcome -> {
                            if (outcome.getKind() != WriteOutcome.Kind.APPLIED) {
                                throw RpcException.ofRefusal("the tablet map changed meanwhile");
                            }
                            install(map, outcome.getVersion());
                            return Done.DONE;
                        },
                        context.scheduler());
    }

    private void install(MapRecord map, long version) {
        installedVersion = Math.max(installedVersion, version);
        mapInstaller.accept(map);
    }
}
