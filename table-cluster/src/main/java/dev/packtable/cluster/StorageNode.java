package dev.packtable.cluster;

import dev.packtable.cluster.node.Node;
import dev.packtable.cluster.placement.ClusterHealth;
import dev.packtable.cluster.placement.ClusterVersions.UnsupportedVersionException;
import dev.packtable.cluster.proto.NodeReport;
import dev.packtable.cluster.proto.Slowness;
import dev.packtable.cluster.runtime.Futures;
import dev.packtable.cluster.storage.Directories;
import dev.packtable.cluster.storage.RocksStore;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running storage node. When a store fails or turns out to have lost writes, the node boots again within its process,
 * and rebuilds what it lacks from its peers.
 */
public final class StorageNode implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StorageNode.class);
    private static final Duration SUPERVISION_PERIOD = Duration.ofMillis(500);

    private final StorageNodeConfig config;
    private final MeterRegistry meters;
    private final CredentialLoader credentials;
    private final StateDirectory state;
    private final ScheduledExecutorService supervisor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("table-supervisor").daemon().factory());
    private final CompletableFuture<RuntimeException> fatalFailure = new CompletableFuture<>();
    private volatile NodeInstance instance;
    private volatile long freeDiskBytes;

    private StorageNode(StorageNodeConfig config, MeterRegistry meters) throws IOException {
        this.config = config;
        this.meters = meters;
        this.credentials = new CredentialLoader(config.network(), meters);
        this.state = new StateDirectory(config.stateDirectory(), config.self().id());
        this.instance = new NodeInstance(config, meters);
    }

    /** Returns once the node is listening, or is waiting for a disk that is full or fails. It does not wait for any other node. */
    public static StorageNode start(StorageNodeConfig config, MeterRegistry meters) throws IOException {

        StorageNode node = new StorageNode(config, meters);
        try {
            node.startInstance();
        } catch (IOException | RuntimeException e) {
            if (!(e instanceof UnsupportedVersionException)
                    && !node.instance.hasFoundCorruption()
                    && !node.isOutOfSpace()
                    && !RocksStore.isDiskFailure(e)) {
                node.close();
                throw e;
            }
            node.instance.reportFailure(e);
        }
        node.registerGauges();
        long periodMillis = SUPERVISION_PERIOD.toMillis();
        var _ = node.supervisor.scheduleWithFixedDelay(node::supervise, 0, periodMillis, TimeUnit.MILLISECONDS);
        return node;
    }

    private boolean isOutOfSpace() {
        return Files.isDirectory(config.dataDirectory()) && !instance.canOpenStores(freeDiskBytes);
    }

    private void startInstance() throws IOException {
        measureFreeSpace();
        instance.start(state, credentials.createIdentity(config.self().id()), () -> freeDiskBytes);
    }

    private void measureFreeSpace() throws IOException {
        freeDiskBytes = Directories.create(config.dataDirectory()).toFile().getUsableSpace();
    }

    private void registerGauges() {
        registerGauge("packtable.node.replicas", NodeReport::getReplicasCount);
        registerGauge("packtable.node.replicas.catching.up", ClusterStatus::countCatchingUp);
        registerGauge("packtable.node.raft.leaders", ClusterStatus::countLeaders);
        registerGauge("packtable.node.stored.bytes", ClusterStatus::sumStoredBytes);
        registerGauge("packtable.node.free.disk.bytes", _ -> freeDiskBytes);
        registerGauge("packtable.node.ready", report -> report.getReady() ? 1 : 0);
        registerGauge("packtable.node.slow", report -> report.getSlowness() == Slowness.NOT_SLOW ? 0 : 1);
        registerGauge("packtable.node.store.failed", _ -> instance.hasFailed() ? 1 : 0);
        registerHealthGauge("packtable.cluster.placement.leader", _ -> 1);
        registerHealthGauge("packtable.cluster.unreachable.nodes", ClusterHealth::unreachableNodeCount);
        registerHealthGauge("packtable.cluster.partly.reachable.nodes", ClusterHealth::partlyReachableNodeCount);
        registerHealthGauge("packtable.cluster.degraded.tablets", ClusterHealth::degradedTabletCount);
        registerHealthGauge("packtable.cluster.tablets.without.quorum", ClusterHealth::tabletsWithoutQuorumCount);
        registerHealthGauge("packtable.cluster.zone.dependent.tablets", ClusterHealth::zoneDependentTabletCount);
    }

    /** The gauge is 0 on every node but the leader of the placement group. */
    private void registerHealthGauge(String name, Function<ClusterHealth, Integer> getter) {
        registerGauge(
                name,
                _ -> instance.findRunningNode()
                        .flatMap(Node::findClusterHealth)
                        .map(getter)
                        .orElse(0));
    }

    private void registerGauge(String name, ToLongFunction<NodeReport> getter) {
        meters.gauge(name, this, node -> (double) getter.applyAsLong(node.instance.getReport()));
    }

    private void supervise() {
        try {
            measureFreeSpace();
            instance.setFreeDiskBytes(freeDiskBytes);
            if (instance.findRunningNode().filter(Node::isRedundant).isPresent()) {
                deleteCorruptStores();
            }
            Optional<RuntimeException> fatal = instance.findFatalFailure();
            if (fatal.isPresent()) {
                instance.close();
                fatalFailure.complete(fatal.get());
            } else if (instance.needsRestart(freeDiskBytes)) {
                instance.close();
                instance = new NodeInstance(config, meters);
                startInstance();
            }
        } catch (IOException | RuntimeException e) {
            instance.reportFailure(e);
        }
    }

    private void deleteCorruptStores() {
        try {
            Quarantine.deleteStores(config.dataDirectory(), isReady(), freeDiskBytes - config.minFreeDiskBytes());
        } catch (IOException | UncheckedIOException e) {
            LOG.warn("cannot delete a corrupt store: {}", e.toString());
        }
    }

    /** Returns whether all the node's replicas have caught up, and each of its Raft groups has a leader. */
    public boolean isReady() {
        return instance.getReport().getReady();
    }

    /** Calls {@code listener} on a new thread if the node has stopped because it does not support the cluster version. */
    public void onFatalFailure(Consumer<RuntimeException> listener) {
        Futures.onSuccess(fatalFailure, failure -> Thread.startVirtualThread(() -> listener.accept(failure)));
    }

    @Override
    public void close() {
        supervisor.close();
        try (state) {
            instance.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
