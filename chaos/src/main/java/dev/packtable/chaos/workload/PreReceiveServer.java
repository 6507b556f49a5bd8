package dev.packtable.chaos.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.stream.Stream;

/** A mock forge on loopback. It approves every update, except those of the ref of a {@link Rejection}. */
public final class PreReceiveServer implements AutoCloseable {
    private static final String APPROVAL = "{\"rejections\": {}}";
    private static final ObjectMapper JSON = new ObjectMapper();

    /** The answers that must reject an update. */
    enum Rejection {
        DECLINED,
        ERROR_STATUS,
        MISSING_FIELD,
        OTHER_REF,
        CLOSED_CONNECTION,
        NO_ANSWER;

        String getRefName() {
            return "refs/heads/callback/" + name();
        }
    }

    private final HttpServer server;

    public PreReceiveServer() throws IOException {
        server = HttpServer.create(
                new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", PreReceiveServer::handleRequest);
        // A front end can be paused in the middle of its request.
        server.setExecutor(Thread::startVirtualThread);
        server.start();
    }

    public String getUrl() {
        return "http://127.0.0.1:" + server.getAddress().getPort() + "/";
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private static void handleRequest(HttpExchange exchange) throws IOException {
        String refName = JSON.readTree(exchange.getRequestBody())
                .requiredAt("/updates/0/name")
                .asText();
        Rejection rejection = Stream.of(Rejection.values())
                .filter(candidate -> candidate.getRefName().equals(refName))
                .findFirst()
                .orElse(null);
        switch (rejection) {
            case null -> sendResponse(exchange, 200, APPROVAL);
            case DECLINED -> sendResponse(exchange, 200, "{\"rejections\": {\"" + refName + "\": \"no review\"}}");
            case ERROR_STATUS -> sendResponse(exchange, 500, APPROVAL);
            case MISSING_FIELD -> sendResponse(exchange, 200, "{}");
            case OTHER_REF -> sendResponse(exchange, 200, "{\"rejections\": {\"refs/heads/other\": \"no review\"}}");
            case CLOSED_CONNECTION -> exchange.close();
            case NO_ANSWER -> {}
        }
    }

    private static void sendResponse(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            byte[] bytes = body.getBytes(UTF_8);
            exchange.sendResponseHeaders(status, bytes.length);
            exchange.getResponseBody().write(bytes);
        }
    }
}
