package dev.packtable.frontend;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.packtable.frontend.access.Authenticator;
import dev.packtable.frontend.affinity.AffinityService;
import dev.packtable.frontend.http.Exchange;
import dev.packtable.frontend.http.Route;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import io.micrometer.core.instrument.Gauge;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** The endpoints for load balancers, monitoring and operators. They bypass admission control and the access log. */
final class OperatorRoutes {
    private static final String METRICS_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    private final FrontendServices services;
    private final Authenticator authenticator;
    private final StatusPage statusPage;
    private final StorageProbe storageProbe;
    private final BooleanSupplier isDraining;
    private final String instanceId;

    OperatorRoutes(
            FrontendServices services,
            Authenticator authenticator,
            StatusPage statusPage,
            BooleanSupplier isDraining,
            String instanceId) {
        this.instanceId = instanceId;
        this.services = services;
        this.authenticator = authenticator;
        this.statusPage = statusPage;
        this.storageProbe = new StorageProbe(services.metadata());
        this.isDraining = isDraining;
        Gauge.builder(
                        "packtable.frontend.ready",
                        () -> services.isReady().getAsBoolean() && !storageProbe.hasFailed() ? 1 : 0)
                .register(services.registry());
    }

    List<Route> listRoutes() {
        return List.of(
                createRoute(GET, "/healthz", "get_health", this::serveHealth),
                createRoute(GET, "/readyz", "get_readiness", this::serveReadiness),
                createRoute(GET, "/metrics", "get_metrics", this::serveMetrics),
                createRoute(GET, "/status", "get_status_page", this::serveStatusPage),
                createRoute(DELETE, "/cache", "clear_cache", this::clearCache));
    }

    private static Route createRoute(HttpMethod method, String path, String kind, Route.Handler handler) {
        return new Route(method, path, kind, exchange -> {
            exchange.getRequest().getUsage().setExempt();
            handler.handle(exchange);
        });
    }

    private Optional<String> findUnreadyReason() {
        if (isDraining.getAsBoolean()) {
            return Optional.of("the front end is shutting down");
        }
        return services.isReady().getAsBoolean() && storageProbe.isReachable()
                ? Optional.empty()
                : Optional.of("storage is not ready");
    }

    private void serveStatusPage(Exchange exchange) throws IOException {
        requireClusterAdmin(exchange);
        exchange.setHeader(
                HttpHeaderNames.CONTENT_SECURITY_POLICY,
                "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'");
        String html = statusPage.renderHtml(findUnreadyReason());
        exchange.openResponse("text/html; charset=utf-8").write(html.getBytes(UTF_8));
    }

    private void clearCache(Exchange exchange) {
        requireClusterAdmin(exchange);
        services.cacheClearer().run();
        exchange.setStatus(HttpResponseStatus.NO_CONTENT.code());
    }

    private void requireClusterAdmin(Exchange exchange) {
        authenticator
                .authenticate(exchange.getHeader(HttpHeaderNames.AUTHORIZATION))
                .requireClusterAdmin();
    }

    private void serveHealth(Exchange exchange) throws IOException {
        exchange.setHeader(AffinityService.INSTANCE_HEADER, instanceId);
        exchange.sendText("ok\n");
    }

    private void serveReadiness(Exchange exchange) throws IOException {
        Optional<String> reason = findUnreadyReason();
        if (reason.isPresent()) {
            throw new ProblemException(Problem.UNAVAILABLE, reason.get());
        }
        exchange.sendText("ready\n");
    }

    private void serveMetrics(Exchange exchange) throws IOException {
        exchange.openResponse(METRICS_TYPE).write(services.registry().scrape().getBytes(UTF_8));
    }
}
