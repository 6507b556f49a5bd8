package dev.packtable.frontend.affinity;

import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.FingerprintTrustManagerFactory;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Another front end of the zone: its idle connections, and whether to avoid it. Thread-safe. */
final class Peer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Peer.class);
    private static final int MAX_IDLE_CONNECTIONS = 32;

    private final Registration registration;
    private final long seed;
    private final EventLoopGroup eventLoops;
    private final Backoff failure;
    private final Backoff slowness;

    /** The most recently used is first, so the peer's idle timeout closes those that are not needed. */
    private final Deque<PeerConnection> idleConnections = new ArrayDeque<>();

    private @Nullable SslContext tls;
    private boolean isClosed;

    Peer(Registration registration, EventLoopGroup eventLoops, long nowNanos) {
        this.registration = registration;
        this.eventLoops = eventLoops;
        seed = Rendezvous.computeSeed(registration.formatAddress());
        failure = new Backoff(nowNanos);
        slowness = new Backoff(nowNanos);
    }

    Registration getRegistration() {
        return registration;
    }

    long getSeed() {
        return seed;
    }

    boolean isAvailable(long nowNanos) {
        return !failure.isActive(nowNanos);
    }

    boolean isSlow(long nowNanos) {
        return slowness.isActive(nowNanos);
    }

    /** Returns an idle connection, or opens one by {@code deadlineNanos}. */
    PeerConnection acquireConnection(long deadlineNanos) throws IOException {
        PeerConnection connection = pollOpenConnection();
        return connection != null ? connection : PeerConnection.open(registration, getTls(), eventLoops, deadlineNanos);
    }

    /** Keeps {@code connection} for the next request, if its response has ended. */
    synchronized void releaseConnection(PeerConnection connection) {
        dropClosedConnections();
        if (connection.isReusable() && !isClosed && idleConnections.size() < MAX_IDLE_CONNECTIONS) {
            idleConnections.addFirst(connection);
        } else {
            connection.close();
        }
    }

    void recordSuccess(long nowNanos) {
        failure.reset(nowNanos);
        slowness.reset(nowNanos);
    }

    /** Records that the peer is unreachable, or takes no forwarded requests. */
    void recordFailure(long nowNanos, String reason) {
        failure.tryStart(nowNanos)
                .ifPresent(duration -> LOG.info(
                        "forwarding nothing to the front end {} for {} s: {}",
                        registration,
                        duration.toSeconds(),
                        reason));
    }

    /** Records a delay or refusal that the peer or storage may have caused. {@link PeerSelector} tells them apart. */
    void recordSlowness(long nowNanos, String reason) {
        slowness.tryStart(nowNanos)
                .ifPresent(duration -> LOG.info(
                        "counting the front end {} as slow for {} s: {}", registration, duration.toSeconds(), reason));
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        idleConnections.forEach(PeerConnection::close);
        idleConnections.clear();
    }

    private synchronized @Nullable PeerConnection pollOpenConnection() {
        dropClosedConnections();
        return idleConnections.pollFirst();
    }

    private void dropClosedConnections() {
        while (!idleConnections.isEmpty() && !idleConnections.getFirst().isReusable()) {
            idleConnections.removeFirst().close();
        }
        while (!idleConnections.isEmpty() && !idleConnections.getLast().isReusable()) {
            idleConnections.removeLast().close();
        }
    }

    /** The certificate is for the host's public name, so it is compared with the registered one instead. */
    private synchronized @Nullable SslContext getTls() throws IOException {
        if (tls == null && registration.certificateSha256() != null) {
            tls = SslContextBuilder.forClient()
                    .trustManager(FingerprintTrustManagerFactory.builder("SHA-256")
                            .fingerprints(registration.certificateSha256())
                            .build())
                    .endpointIdentificationAlgorithm(null)
                    .build();
        }
        return tls;
    }
}
