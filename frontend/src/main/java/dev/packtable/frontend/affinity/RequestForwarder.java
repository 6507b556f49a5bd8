package dev.packtable.frontend.affinity;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.packtable.frontend.affinity.ForwardedCall.Outcome;
import dev.packtable.frontend.http.Exchange;
import dev.packtable.frontend.protocol.GitCall;
import dev.packtable.frontend.protocol.GitService;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.RequestMemory;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Decides where an incremental fetch, a small push or the advertisement before a push is served. Thread-safe. See journal/affinity.md. */
public final class RequestForwarder {
    /** The mean CPU time of the pool's requests, in nanoseconds, on the response to a forwarded request. */
    static final AsciiString COST_HEADER = AsciiString.cached("packtable-pool-cost");

    /** The receiver's secret, a space and the pool's ID. */
    private static final AsciiString FORWARD_HEADER = AsciiString.cached("packtable-forward");

    private static final int MAX_BODY_BYTES = 256 << 10;

    /** A flush packet, with which git tests its credentials. */
    private static final int PROBE_BYTES = 4;

    /** A fetch lists its wants first. With more of them than fit here, it is no small request. */
    private static final int MAX_INSPECTED_BYTES = 16 << 10;

    /** Bounds the buffers of the forwarded requests, which hold no admission slot here. More are served locally. */
    private static final int MAX_CONCURRENT_CALLS = 128;

    private static final int MAX_CACHED_NAMES = 20_000;
    private static final int MAX_CACHED_POOLS = 4_096;

    /** A detach or a rename changes the pool of a name. Until then its requests go to a front end that merely has less cached. */
    private static final Duration POOL_ID_LIFETIME = Duration.ofMinutes(10);

    /** What this front end does with a request that it does not forward. */
    public interface LocalHandler {
        void serveRequest(InputStream body) throws IOException;
    }

    private record Route(long poolId, PoolLoad load) {}

    private final RepositoryStore store;
    private final byte[] secret;
    private final BooleanSupplier acceptsForwardedRequests;
    private final ForwardedCall.Timeouts timeouts;
    private final Semaphore callPermits = new Semaphore(MAX_CONCURRENT_CALLS);
    private final Map<Outcome, Counter> outcomeCounters = new EnumMap<>(Outcome.class);
    private final Cache<RepositoryName, Long> poolIds = Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_NAMES)
            .expireAfterWrite(POOL_ID_LIFETIME)
            .executor(Runnable::run)
            .build();
    private final Cache<Long, PoolLoad> loads = Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_POOLS)
            .executor(Runnable::run)
            .build();
    private volatile PeerSelector selector = new PeerSelector(0, 1, List.of());

    RequestForwarder(
            RepositoryStore store,
            String secret,
            BooleanSupplier acceptsForwardedRequests,
            ForwardedCall.Timeouts timeouts,
            MeterRegistry registry) {
        this.store = store;
        this.secret = secret.getBytes(ISO_8859_1);
        this.acceptsForwardedRequests = acceptsForwardedRequests;
        this.timeouts = timeouts;
        for (Outcome outcome : Outcome.values()) {
            outcomeCounters.put(
                    outcome,
                    registry.counter(
                            "packtable.affinity.forwards",
                            "outcome",
                            outcome.name().toLowerCase(Locale.ROOT)));
        }
    }

    /** Returns whether the request claims to be from a peer. A false claim is refused. */
    public static boolean isForwarded(Exchange exchange) {
        return exchange.getHeader(FORWARD_HEADER) != null;
    }

    void setSelector(PeerSelector selector) {
        this.selector = selector;
    }

    /** Answers the POST of {@code call} through a peer, or else through {@code handler}. */
    public void serveRequest(Exchange exchange, GitCall call, LocalHandler handler) throws IOException {
        if (tryServeForwarded(exchange, handler)) {
            return;
        }
        long bodyBytes = exchange.getContentLength();
        if (!selector.canForward() || bodyBytes <= PROBE_BYTES || bodyBytes > MAX_BODY_BYTES) {
            handler.serveRequest(exchange.getRequestBody());
            return;
        }
        call.authorize();
        RequestMemory.reserveInputMemory(bodyBytes);
        byte[] body = exchange.getRequestBody().readNBytes((int) bodyBytes);
        boolean isPush = call.service() == GitService.RECEIVE_PACK;
        Route route = isPush || hasHaves(exchange, body) ? findRoute(call.repositoryName()) : null;
        serveOnRoute(exchange, call, route, body, handler);
    }

    /**
     * Answers the GET that starts a push through a peer, or else through {@code handler}. A front end that served it would read
     * all changes of the pool since its last one.
     */
    public void servePushAdvertisement(Exchange exchange, GitCall call, LocalHandler handler) throws IOException {
        if (!tryServeForwarded(exchange, handler)) {
            call.authorize();
            Route route =
                    selector.canForward() && exchange.getContentLength() == 0 ? findRoute(call.repositoryName()) : null;
            serveOnRoute(exchange, call, route, new byte[0], handler);
        }
    }

    private void serveOnRoute(Exchange exchange, GitCall call, @Nullable Route route, byte[] body, LocalHandler handler)
            throws IOException {
        if (route == null) {
            handler.serveRequest(new ByteArrayInputStream(body));
        } else if (!tryForward(exchange, route, body, call.service() == GitService.RECEIVE_PACK)) {
            serveLocally(exchange, handler, new ByteArrayInputStream(body), route.load());
        }
    }

    /** Returns false if the request is from a client. */
    private boolean tryServeForwarded(Exchange exchange, LocalHandler handler) throws IOException {
        String forwardHeader = exchange.getHeader(FORWARD_HEADER);
        if (forwardHeader == null) {
            return false;
        }
        PoolLoad load = acceptForwardedRequest(exchange, forwardHeader);
        exchange.setHeader(COST_HEADER, load.getMeanCostNanos());
        serveLocally(exchange, handler, exchange.getRequestBody(), load);
        return true;
    }

    private PoolLoad acceptForwardedRequest(Exchange exchange, String header) {
        String[] fields = header.split(" ", 2);
        boolean isFromPeer = MessageDigest.isEqual(secret, fields[0].getBytes(ISO_8859_1));
        if (isFromPeer) {
            exchange.getRequest().setForwarded();
        }
        if (!isFromPeer || !acceptsForwardedRequests.getAsBoolean()) {
            throw new ProblemException(
                    HttpResponseStatus.MISDIRECTED_REQUEST.code(),
                    "this front end does not take the forwarded request");
        }
        return getLoad(Long.parseLong(fields[1]));
    }

    private static void serveLocally(Exchange exchange, LocalHandler handler, InputStream body, PoolLoad load)
            throws IOException {
        handler.serveRequest(body);
        load.recordCost(exchange.getRequest().measureCpuNanos());
    }

    /** A poll needs nothing that is worth caching, and relaying a clone costs more than reading it from storage. */
    private static boolean hasHaves(Exchange exchange, byte[] body) throws IOException {
        try (InputStream input = exchange.decodeBody(new ByteArrayInputStream(body))) {
            return new String(input.readNBytes(MAX_INSPECTED_BYTES), ISO_8859_1).contains("have ");
        }
    }

    private @Nullable Route findRoute(RepositoryName name) {
        Long poolId = poolIds.getIfPresent(name);
        if (poolId == null) {
            OptionalLong found = readPoolId(name);
            if (found.isEmpty()) {
                return null;
            }
            poolId = found.getAsLong();
            poolIds.put(name, poolId);
        }
        return new Route(poolId, getLoad(poolId));
    }

    private OptionalLong readPoolId(RepositoryName name) {
        if (!callPermits.tryAcquire()) {
            return OptionalLong.empty();
        }
        try {
            return store.findLikelyPoolId(name);
        } finally {
            callPermits.release();
        }
    }

    private PoolLoad getLoad(long poolId) {
        return loads.get(poolId, _ -> new PoolLoad(System.nanoTime()));
    }

    private boolean tryForward(Exchange exchange, Route route, byte[] body, boolean isPush) throws IOException {
        long nowNanos = System.nanoTime();
        Optional<PeerSelector.Selection> selection =
                selector.selectPeer(route.poolId(), isPush, route.load().recordArrival(nowNanos), nowNanos);
        if (selection.isEmpty() || !callPermits.tryAcquire()) {
            return false;
        }
        Outcome outcome = Outcome.FAILED;
        try {
            HttpRequest head = exchange.copyRequestHead();
            head.headers()
                    .remove(HttpHeaderNames.CONNECTION)
                    .remove(HttpHeaderNames.EXPECT)
                    .set(
                            FORWARD_HEADER,
                            selection.get().peer().getRegistration().secret() + " " + route.poolId());
            outcome = new ForwardedCall(exchange, selection.get(), route.load(), timeouts)
                    .forwardRequest(head, body, isPush && body.length > 0);
        } finally {
            callPermits.release();
            Objects.requireNonNull(outcomeCounters.get(outcome)).increment();
        }
        if (outcome != Outcome.RELAYED) {
            return false;
        }
        exchange.getRequest().setKind("forward");
        if (exchange.getRequest().getStatus() == HttpResponseStatus.OK.code()) {
            // The peer has logged the request, and has counted it in the usage and against the rate limits.
            exchange.getRequest().getUsage().setExempt();
        }
        return true;
    }
}
