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
    private static final List<String> FORWARDED_HEADERS = List.of(
            "Content-Type",
            "Content-Encoding",
            "Git-Protocol",
            "Accept",
            "Packtable-Repository-Id",
            "Packtable-Transfer-Record");

    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final List<String> requestBodies = new CopyOnWriteArrayList<>();

    interface Interceptor {
        /** Returns the path and query to forward the request to, or null if it has answered the request. */
        String routeRequest(HttpExchange exchange) throws IOException, InterruptedException;
    }

    /** Starts the proxy. It calls {@code beforeForwarding} with the decompressed body of each request. */
    LoadBalancer(List<Frontend> frontends, Consumer<String> beforeForwarding) throws IOException {
        this(frontends, beforeForwarding, exchange -> exchange.getRequestURI().toString());
    }

    private LoadBalancer(List<Frontend> frontends, Consumer<String> beforeForwarding, Interceptor interceptor)
            throws IOException {
        server.createContext("/", exchange -> {
            try (exchange) {
                byte[] body = exchange.getRequestBody().readAllBytes();
                requestBodies.add(new String(decodeBody(exchange, body), ISO_8859_1));
                beforeForwarding.accept(requestBodies.getLast());
                String target = interceptor.routeRequest(exchange);
                if (target != null) {
                    forwardRequest(exchange, target, body, frontends.get(requestBodies.size() % frontends.size()));
                }
            } catch (InterruptedException e) {
                throw new IOException(e);
            }
        });
        server.start();
    }

    static LoadBalancer intercept(Frontend frontend, Interceptor interceptor) throws IOException {
        return new LoadBalancer(List.of(frontend), _ -> {}, interceptor);
    }

    static byte[] decodeBody(HttpExchange exchange, byte[] body) throws IOException {
        return exchange.getRequestHeaders().containsKey("Content-Encoding")
                ? new GZIPInputStream(new ByteArrayInputStream(body)).readAllBytes()
                : body;
    }

    private static void forwardRequest(HttpExchange exchange, String target, byte[] body, Frontend frontend)
            throws IOException, InterruptedException {
        HttpRequest.Builder request =
                frontend.createRequest(target).method(exchange.getRequestMethod(), BodyPublishers.ofByteArray(body));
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

    String getUrl() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    String getGitUrl(RepositoryName name) {
        return getUrl() + "/" + name + ".git";
    }

    List<String> getRequestBodies() {
        return requestBodies;
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
