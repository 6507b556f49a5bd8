package dev.packtable.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.packtable.cli.support.CommandException;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.BooleanSupplier;

/** Serves a storage node's {@code /healthz}, {@code /readyz} and {@code /metrics}. */
final class MonitoringServer implements AutoCloseable {
    private static final String PLAIN_TEXT = "text/plain; charset=utf-8";
    private static final String PROMETHEUS_TEXT = "text/plain; version=0.0.4; charset=utf-8";

    private final HttpServer server;

    MonitoringServer(InetSocketAddress address, PrometheusMeterRegistry registry, BooleanSupplier isReady) {
        try {
            server = HttpServer.create(address, 0);
        } catch (IOException e) {
            throw new CommandException("cannot listen on " + address + ": " + e.getMessage(), e);
        }
        server.setExecutor(Thread::startVirtualThread);
        server.createContext("/", exchange -> {
            switch (exchange.getRequestURI().getPath()) {
                case "/healthz" -> sendResponse(exchange, 200, PLAIN_TEXT, "ok\n");
                case "/readyz" -> sendReadiness(exchange, isReady.getAsBoolean());
                case "/metrics" -> sendResponse(exchange, 200, PROMETHEUS_TEXT, registry.scrape());
                case null, default -> sendResponse(exchange, 404, PLAIN_TEXT, "not found\n");
            }
        });
        server.start();
    }

    private static void sendReadiness(HttpExchange exchange, boolean isReady) throws IOException {
        sendResponse(exchange, isReady ? 200 : 503, PLAIN_TEXT, isReady ? "ready\n" : "not ready\n");
    }

    private static void sendResponse(HttpExchange exchange, int status, String contentType, String text)
            throws IOException {
        try (exchange) {
            byte[] body = text.getBytes(UTF_8);
            boolean hasBody = !exchange.getRequestMethod().equals("HEAD");
            exchange.getResponseHeaders().set("Content-Type", contentType);
            exchange.sendResponseHeaders(status, hasBody ? body.length : -1);
            if (hasBody) {
                exchange.getResponseBody().write(body);
            }
        }
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
