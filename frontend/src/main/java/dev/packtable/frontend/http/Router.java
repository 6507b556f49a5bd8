package dev.packtable.frontend.http;

import dev.packtable.frontend.request.Json;
import dev.packtable.frontend.request.Problem;
import dev.packtable.frontend.request.ProblemException;
import dev.packtable.frontend.request.RequestTracker;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Runs the route that matches a request, and turns its failure into an error response. Thread-safe. */
public final class Router {
    private static final int RETRY_AFTER_SECONDS = 2;
    private static final int MAX_BRIEF_BODY_BYTES = 4 << 10;

    /** Two or more segments, and no path of the REST API. {@link #matchPath} makes it end before {@code /-/}. */
    private static final String REPOSITORY_REGEX = "(?!api/v1/repositories/)(?<repository>[^/]+/.{1,300})";

    /** {@code suffix} follows the last parameter. It excludes most routes faster than the pattern would. */
    private record CompiledRoute(Route route, String suffix, boolean hasRepository, Pattern pathPattern) {}

    private final List<CompiledRoute> routes;
    private final List<CompiledRoute> briefRoutes;
    private final RequestTracker tracker;

    /** Routes are tried in order, so the busiest should come first. */
    public Router(List<Route> routes, RequestTracker tracker) {
        this.routes = routes.stream().map(Router::compileRoute).toList();
        briefRoutes = this.routes.stream()
                .filter(compiled -> compiled.route().startsBriefly())
                .toList();
        this.tracker = tracker;
    }

    /** Returns whether {@code exchange} has a small body, and a route that {@linkplain Route#startsBriefly starts briefly}. */
    boolean startsBriefly(Exchange exchange) {
        if (exchange.isMalformed() || exchange.getHeader(HttpHeaderNames.CONTENT_ENCODING) != null) {
            return false;
        }
        long bodyBytes = exchange.getContentLength();
        String path = exchange.getRawPath();
        return bodyBytes >= 0
                && bodyBytes <= MAX_BRIEF_BODY_BYTES
                && briefRoutes.stream().anyMatch(route -> path.endsWith(route.suffix()));
    }

    void serve(Exchange exchange) {
        tracker.trackRequest(exchange.getRequest(), exchange.getRawPath(), () -> {
            try {
                Route route = findRoute(exchange);
                exchange.getRequest().setKind(route.kind());
                route.handler().handle(exchange);
                exchange.finish();
            } catch (IOException | RuntimeException | Error e) {
                reportProblem(exchange, exchange.getRequest().recordFailure(e));
            }
        });
    }

    private Route findRoute(Exchange exchange) {
        if (exchange.isMalformed()) {
            throw new ProblemException(Problem.BAD_REQUEST, "the request line or headers are malformed or too long");
        }
        String path = exchange.getPath();
        HttpMethod method = exchange.getMethod().equals(HttpMethod.HEAD) ? HttpMethod.GET : exchange.getMethod();
        List<String> allowedMethods = new ArrayList<>();
        for (CompiledRoute candidate : routes) {
            Matcher match = matchPath(candidate, path);
            if (match != null) {
                if (candidate.route().method().equals(method)) {
                    exchange.setPathMatch(match);
                    return candidate.route();
                }
                allowedMethods.add(candidate.route().method().name());
            }
        }
        if (allowedMethods.isEmpty()) {
            throw new ProblemException(
                    Problem.NOT_FOUND,
                    "no such endpoint; Git URLs end in /OWNER/NAME.git, and the API is under /api/v1");
        }
        exchange.setHeader(HttpHeaderNames.ALLOW, String.join(", ", allowedMethods));
        throw new ProblemException(Problem.METHOD_NOT_ALLOWED, "the method must be one of " + allowedMethods);
    }

    private static @Nullable Matcher matchPath(CompiledRoute route, String path) {
        if (!path.endsWith(route.suffix())) {
            return null;
        }
        Matcher match = route.pathPattern().matcher(path);
        if (!match.matches()) {
            return null;
        }
        int separatorIndex =
                route.hasRepository() ? path.indexOf("/-/", path.indexOf('/', match.start("repository")) + 1) : -1;
        return separatorIndex >= 0 && separatorIndex < match.end("repository") ? null : match;
    }

    private static void reportProblem(Exchange exchange, Problem problem) {
        if (exchange.getRequest().isForwarded()) {
            exchange.getRequest().setReportedElsewhere();
        }
        if (exchange.isCommitted() || problem.status() == Problem.CLIENT_DISCONNECTED) {
            exchange.abort();
            return;
        }
        exchange.resetResponse();
        exchange.setStatus(problem.status());
        if (problem.status() == Problem.UNAUTHORIZED) {
            exchange.setHeader(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"packtable\"");
        } else if (Problem.isRetryable(problem.status())) {
            exchange.setHeader(HttpHeaderNames.RETRY_AFTER, RETRY_AFTER_SECONDS);
        }
        try {
            if (exchange.hasPlainTextErrors()) {
                exchange.sendText(problem.detail() + "\n");
            } else {
                Json.writeLine(exchange.openResponse("application/problem+json"), ProblemJson.from(problem));
            }
            exchange.finish();
        } catch (IOException | RuntimeException | Error e) {
            exchange.abort();
        }
    }

    private static CompiledRoute compileRoute(Route route) {
        String regex = route.pathTemplate()
                .replace(".", "\\.")
                .replace("{repository}", REPOSITORY_REGEX)
                .replace("{subject}", "(?<subject>(?s:.+))")
                .replaceAll("\\{(\\w+)}", "(?<$1>[^/]+)");
        String template = route.pathTemplate();
        return new CompiledRoute(
                route,
                template.substring(template.lastIndexOf('}') + 1),
                template.contains("{repository}"),
                Pattern.compile(regex));
    }
}
