package dev.packtable.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.packtable.store.RepositoryName;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;

/** An HTTP proxy that sends each request to the next front end in turn. */
final class LoadBalancer implements AutoCloseable {
    private static final List<String> FORWARDED_HEADERS = List.of("Content-Type", "Content-Encoding", "Git-Protocol");

    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final List<String> requestBodies = new CopyOnWriteArrayList<>();

    /** Starts the proxy. It calls {@code beforeForwarding} with the decompressed body of each request. */
    LoadBalancer(List<Frontend> frontends, Consumer<String> beforeForwarding) throws IOException {
        server.createContext("/", exchange -> {
            try (exchange) {
                byte[] body = exchange.getRequestBody().readAllBytes();
                requestBodies.add(new String(decodeBody(exchange, body), ISO_8859_1));
                beforeForwarding.accept(requestBodies.getLast());
                forwardRequest(exchange, body, frontends.get(requestBodies.size() % frontends.size()));
            } catch (InterruptedException e) {
                throw new IOException(e);
            }
        });
        server.start();
    }

    static byte[] decodeBody(HttpExchange exchange, byte[] body) throws IOException {
        return exchange.getRequestHeaders().containsKey("Content-Encoding")
                ? new GZIPInputStream(new ByteArrayInputStream(body)).readAllBytes()
                : body;
    }

    private static void forwardRequest(HttpExchange exchange, byte[] body, Frontend frontend)
            throws IOException, InterruptedException {
        HttpRequest.Builder request = frontend.createRequest(
                        exchange.getRequestURI().toString())
                .method(exchange.getRequestMethod(), BodyPublishers.ofByteArray(body));
        FORWARDED_HEADERS.stream()
                .filter(exchange.getRequestHeaders()::containsKey)
                .forEach(name ->
                        request.header(name, exchange.getRequestHeaders().getFirst(name)));
        HttpResponse<byte[]> response = frontend.send(request, BodyHandlers.ofByteArray());
        response.headers()
                .firstValue("Content-Type")
                .ifPresent(value -> exchange.getResponseHeaders().set("Content-Type", value));
        exchange.sendResponseHeaders(response.statusCode(), response.body().length);
        exchange.getResponseBody().write(response.body());
    }

    String getGitUrl(RepositoryName name) {
        return "http://127.0.0.1:" + server.getAddress().getPort() + "/" + name + ".git";
    }

    List<String> getRequestBodies() {
        return requestBodies;
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
