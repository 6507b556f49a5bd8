package dev.packtable.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Serves stock git's upload-pack over smart HTTP, since git's client behaves differently on other transports. */
final class StockGitServer {
    private static final List<GitClient> REPOSITORIES = new CopyOnWriteArrayList<>();
    private static @Nullable HttpServer server;

    private StockGitServer() {}

    /** Serves {@code repository}, in its protocol, until the JVM exits. Returns its URL. */
    static synchronized String serveRepository(GitClient repository) throws IOException {
        if (server == null) {
            server = HttpServer.create(
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", StockGitServer::handleRequest);
            server.start();
        }
        REPOSITORIES.add(repository);
        return "http://127.0.0.1:" + server.getAddress().getPort() + "/" + (REPOSITORIES.size() - 1);
    }

    private static void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            GitClient repository = REPOSITORIES.get(
                    Integer.parseInt(exchange.getRequestURI().getPath().split("/", 3)[1]));
            boolean isAdvertisement = exchange.getRequestMethod().equals("GET");
            // Without deltas, a partial clone does not fetch filtered objects lazily as the bases of a thin pack.
            Execution uploadPack = repository
                    .withEnvironment(
                            "GIT_PROTOCOL", "version=" + repository.protocol().getVersion())
                    .executeWithInput(
                            LoadBalancer.decodeBody(
                                    exchange, exchange.getRequestBody().readAllBytes()),
                            "-c",
                            "pack.window=0",
                            "-c",
                            "uploadpack.allowFilter",
                            "-c",
                            "uploadpack.allowAnySHA1InWant",
                            "upload-pack",
                            "--stateless-rpc",
                            isAdvertisement ? "--advertise-refs" : "--no-advertise-refs",
                            ".");
            String preamble =
                    isAdvertisement ? WireClient.encodeLine("# service=git-upload-pack") + WireClient.FLUSH : "";
            exchange.getResponseHeaders()
                    .set(
                            "Content-Type",
                            "application/x-git-upload-pack-" + (isAdvertisement ? "advertisement" : "result"));
            exchange.getResponseHeaders().set("Connection", "close");
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write((preamble + uploadPack.output()).getBytes(ISO_8859_1));
        }
    }
}
