package dev.packtable.frontend;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.packtable.frontend.http.Exchange;
import dev.packtable.frontend.http.Route;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;

/** The endpoints for load balancers, monitoring and operators. They bypass admission control. */
final class OperatorRoutes {
    private static final String METRICS_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    private final FrontendServices services;
    private final BooleanSupplier isDraining;

    OperatorRoutes(FrontendServices services, BooleanSupplier isDraining) {
        this.services = services;
        this.isDraining = isDraining;
    }

    List<Route> listRoutes() {
        return List.of(
                new Route(GET, "/healthz", "get_health", exchange -> exchange.sendText("ok\n")),
                new Route(GET, "/readyz", "get_readiness", this::serveReadiness),
                new Route(GET, "/metrics", "get_metrics", this::serveMetrics));
    }

    private void serveReadiness(Exchange exchange) throws IOException {
        if (isDraining.getAsBoolean()) {
            throw new ProblemException(Problem.UNAVAILABLE, "the front end is shutting down");
        }
        if (!services.isReady().getAsBoolean()) {
            throw new ProblemException(Problem.UNAVAILABLE, "storage is not ready");
        }
        exchange.sendText("ready\n");
    }

    private void serveMetrics(Exchange exchange) throws IOException {
        exchange.openResponse(METRICS_TYPE).write(services.registry().scrape().getBytes(UTF_8));
    }
}
