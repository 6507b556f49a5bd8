package dev.packtable.frontend.affinity;

import dev.packtable.frontend.http.ServerCertificate;
import dev.packtable.store.RepositoryStore;
import dev.packtable.table.ClusterVersion;
import dev.packtable.table.MetadataTable;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.AsciiString;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a front end registered in its zone, and its {@link RequestForwarder} informed of the others. Thread-safe. */
public final class AffinityService implements AutoCloseable {
    /** On the response of {@code /healthz}. */
    public static final AsciiString INSTANCE_HEADER = AsciiString.cached("packtable-instance");

    private static final Logger LOG = LoggerFactory.getLogger(AffinityService.class);
    private static final Duration DEREGISTRATION_TIMEOUT = Duration.ofSeconds(1);

    /** {@code isReady} is false while the front end starts, and {@code isOverloaded} while it should get no more work. */
    public record Status(BooleanSupplier isReady, BooleanSupplier isOverloaded) {}

    private final String instanceId = UUID.randomUUID().toString();
    private final String secret = UUID.randomUUID().toString();
    private final int coreCount = Runtime.getRuntime().availableProcessors();
    private final @Nullable AffinityConfig config;
    private final MetadataTable table;
    private final Status status;
    private final RequestForwarder forwarder;
    private final EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(
            Math.ceilDiv(coreCount, 8), new DefaultThreadFactory("http-peer", true), NioIoHandler.newFactory());
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofVirtual().name("affinity").factory());
    private volatile Map<Registration, Peer> peers = Map.of();
    private volatile @Nullable ZoneRegistry zone;
    private volatile boolean hasRefreshFailed;

    /** With a null {@code config}, the front end neither forwards nor receives requests. */
    public AffinityService(
            @Nullable AffinityConfig config,
            RepositoryStore store,
            MetadataTable table,
            Status status,
            Duration clientTimeout,
            MeterRegistry registry) {
        this.config = config;
        this.table = table;
        this.status = status;
        forwarder = new RequestForwarder(
                store,
                secret,
                () -> !timer.isShutdown()
                        && !hasRefreshFailed
                        && !status.isOverloaded().getAsBoolean(),
                new ForwardedCall.Timeouts(config == null ? Duration.ZERO : config.failoverTimeout(), clientTimeout),
                registry);
        registry.gauge("packtable.affinity.peers", this, service -> service.peers.size());
    }

    public String getInstanceId() {
        return instanceId;
    }

    public RequestForwarder getForwarder() {
        return forwarder;
    }

    /** Call it once the front end listens on {@code listenPort}. */
    public void startRefreshing(int listenPort, @Nullable ServerCertificate certificate) {
        if (config == null) {
            return;
        }
        AffinityConfig enabled = config;
        ZoneRegistry registry = new ZoneRegistry(table, enabled.zone(), instanceId);
        zone = registry;
        int port = enabled.port() == 0 ? listenPort : enabled.port();
        var _ = timer.scheduleWithFixedDelay(
                () -> refreshPeers(enabled, registry, port, certificate),
                0,
                enabled.refreshInterval().toMillis(),
                TimeUnit.MILLISECONDS);
    }

    /** Refuses forwarded requests from now on, and deregisters in the background. This front end still forwards. */
    public void stopReceiving() {
        ZoneRegistry registry = zone;
        if (registry != null) {
            var _ = timer.submit(registry::deregister);
        }
        timer.shutdown();
    }

    /** Call {@link #stopReceiving} first. */
    @Override
    public void close() {
        try {
            var _ = timer.awaitTermination(DEREGISTRATION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        timer.shutdownNow();
        eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private void refreshPeers(
            AffinityConfig enabled, ZoneRegistry registry, int port, @Nullable ServerCertificate certificate) {
        try {
            if (status.isReady().getAsBoolean() && table.isEnabled(ClusterVersion.V4)) {
                Registration own = new Registration(
                        enabled.hostResolver().get(),
                        port,
                        instanceId,
                        secret,
                        certificate == null ? null : certificate.getSha256());
                replacePeers(own, registry.refresh(own));
            }
            hasRefreshFailed = false;
        } catch (IOException | RuntimeException e) {
            if (!hasRefreshFailed) {
                LOG.info("refreshing the front ends of the zone failed, and will be retried: {}", e.toString());
            }
            hasRefreshFailed = true;
        }
    }

    private void replacePeers(Registration own, List<Registration> registrations) {
        Map<Registration, Peer> previous = new HashMap<>(peers);
        Map<Registration, Peer> current = new HashMap<>();
        for (Registration registration : registrations) {
            Peer peer = previous.remove(registration);
            current.put(registration, peer == null ? new Peer(registration, eventLoops, System.nanoTime()) : peer);
        }
        forwarder.setSelector(new PeerSelector(
                Rendezvous.computeSeed(own.formatAddress()), coreCount, List.copyOf(current.values())));
        peers = current;
        previous.values().forEach(Peer::close);
    }
}
