package dev.packtable.frontend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.MACSigner;
import dev.packtable.frontend.access.ForgeUrls;
import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.access.Permission;
import dev.packtable.frontend.access.TokenSigner;
import dev.packtable.frontend.admission.AdmissionLimits;
import dev.packtable.frontend.affinity.AffinityConfig;
import dev.packtable.store.ObjectFormat;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositorySettings;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.StoreOptions;
import dev.packtable.store.Tables;
import dev.packtable.store.chunk.StoreCaches;
import dev.packtable.store.format.ObjectHasher;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.store.runtime.StoreRuntime;
import dev.packtable.store.runtime.SystemRuntime;
import dev.packtable.table.ContentTable;
import dev.packtable.table.MetadataTable;
import dev.packtable.table.memory.InMemoryContentTable;
import dev.packtable.table.memory.InMemoryMetadataTable;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A front end on loopback, with the real store on in-memory tables. Set its fields, and then call {@link #start}. */
final class TestFrontend implements AutoCloseable {
    static final String ADMIN_TOKEN = "admin-token-for-tests";
    static final String SIGNING_KEY = "signing-key-for-tests-0123456789abcdef";
    static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    /** The format of all repositories. Git's own variable selects it. */
    static final ObjectFormat FORMAT = ObjectFormat.findByName(System.getenv().getOrDefault("GIT_DEFAULT_HASH", "sha1"))
            .orElseThrow();

    record Response(HttpResponse<byte[]> http) {
        int getStatus() {
            return http.statusCode();
        }

        String getHeader(String name) {
            return http.headers().firstValue(name).orElse("");
        }

        String getText() {
            return new String(http.body(), ISO_8859_1);
        }

        JsonNode getJson() throws IOException {
            return new ObjectMapper().readTree(http.body());
        }

        Response assertStatus(int expected) {
            assertThat(getStatus()).as(getText()).isEqualTo(expected);
            return this;
        }
    }

    final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    MetadataTable metadata = new InMemoryMetadataTable();
    final StoreInterceptor interceptor = new StoreInterceptor();
    final StoreInterceptor storeMetadataInterceptor = new StoreInterceptor();
    FrontendConfig.Tls tls;
    FrontendConfig.Ssh ssh;
    URI preReceiveUrl;
    URI lfsUrl;
    URI packBaseUrl;
    URI sshAuthorizationUrl;
    Duration drainDelay = Duration.ZERO;
    Duration drainTimeout = Duration.ZERO;
    Duration clientTimeout = Duration.ofMinutes(1);
    int maxConnections = 1_000;
    long advertisementCacheBytes = 1 << 20;
    AdmissionLimits admission = new AdmissionLimits(16, 4, 4, 2, 256, 1 << 20);
    /** How far the store's clock is ahead. */
    volatile Duration clockOffset = Duration.ZERO;

    volatile boolean isReady = true;
    volatile Supplier<List<StatusTable>> clusterStatus = List::of;
    AffinityConfig affinity;
    ContentTable chunks = new InMemoryContentTable();
    ContentTable objectIndex = new InMemoryContentTable();
    StoreCaches caches;
    TableRepositoryStore store;
    FrontendServer server;
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    /** Starts with the empty repository {@code acme/app}. */
    void start(Path scratchDirectory) throws IOException {
        Tables tables = new Tables(chunks, objectIndex, storeMetadataInterceptor.wrap(MetadataTable.class, metadata))
                .withRoundTripCounting();
        StoreOptions options = StoreOptions.createDefault(Files.createTempDirectory(scratchDirectory, "store"));
        StoreInterceptor clock = new StoreInterceptor();
        clock.replacements.put("getEpochMillis", () -> System.currentTimeMillis() + clockOffset.toMillis());
        StoreRuntime runtime = clock.wrap(StoreRuntime.class, new SystemRuntime(registry));
        caches = StoreCaches.create(runtime, options.cacheBytes());
        store = new TableRepositoryStore(tables, options, runtime, caches, ObjectHasher.DEFAULT);
        if (store.list("", "", 1).isEmpty()) {
            // No front end has a hint of a format yet, so the first SHA-256 repository need not wait.
            clock.replacements.put("await", () -> true);
            createRepository("acme/app");
            clock.replacements.remove("await");
        }
        FrontendLimits limits =
                new FrontendLimits(1, maxConnections, clientTimeout, advertisementCacheBytes, admission);
        server = FrontendServer.start(
                new FrontendConfig(
                        ANY_PORT,
                        ADMIN_TOKEN,
                        SIGNING_KEY,
                        tls,
                        false,
                        ssh,
                        new ForgeUrls(preReceiveUrl, lfsUrl, sshAuthorizationUrl),
                        packBaseUrl,
                        drainDelay,
                        drainTimeout,
                        /* hasAccessLog= */ false,
                        limits,
                        affinity),
                new FrontendServices(
                        interceptor.wrap(RepositoryStore.class, store),
                        caches::clear,
                        interceptor.wrap(MetadataTable.class, tables.metadata()),
                        registry,
                        () -> isReady,
                        () -> clusterStatus.get()));
    }

    void createRepository(String name) {
        store.create(RepositorySettings.createDefault(new RepositoryName(name)), FORMAT, null);
    }

    static String createToken(Permission permission, String... repositories) {
        return new TokenSigner(SIGNING_KEY)
                .createToken(new Grant("user-1", permission, List.of(repositories)), Duration.ofHours(1));
    }

    /** Signs a token as a forge would. {@code claims} are JSON fields beside {@code aud}, {@code sub} and {@code exp}. */
    static String signClaims(String claims) {
        String json = "{'aud':'packtable','sub':'user-1','exp':" + (1L << 33) + "," + claims + "}";
        JWSObject token = new JWSObject(new JWSHeader(JWSAlgorithm.HS256), new Payload(json.replace('\'', '"')));
        try {
            token.sign(new MACSigner(SIGNING_KEY));
        } catch (JOSEException e) {
            throw new IllegalStateException(e);
        }
        return token.serialize();
    }

    /** Encodes pkt-lines. {@code 0000} and {@code 0001} stand for themselves, and a command gets its object format. */
    static String encodeLines(String... lines) {
        return Arrays.stream(lines)
                .flatMap(line -> line.startsWith("command=")
                        ? Stream.of(line, "object-format=" + FORMAT.getName())
                        : Stream.of(line))
                .map(line -> line.matches("000[01]") ? line : "%04x%s\n".formatted(line.length() + 5, line))
                .collect(Collectors.joining());
    }

    String getGitUrl(String token, String name) {
        return "http://" + (token == null ? "" : "user:" + token + "@") + "127.0.0.1:" + server.getHttpPort() + "/"
                + name + ".git";
    }

    String getGitUrl() {
        return getGitUrl(ADMIN_TOKEN, "acme/app");
    }

    /** Single quotes in {@code json} stand for double quotes. */
    Response callApi(String token, String method, String path, String json) throws Exception {
        return send(token, method, "/api/v1" + path, json.replace('\'', '"').getBytes(UTF_8));
    }

    Response callApi(String method, String path, String json) throws Exception {
        return callApi(ADMIN_TOKEN, method, path, json);
    }

    Response sendGet(String token, String path, String... headers) throws Exception {
        return send(token, "GET", path, new byte[0], headers);
    }

    Response callService(String service, int version, String body) throws Exception {
        return send(
                ADMIN_TOKEN,
                "POST",
                "/acme/app.git/git-" + service,
                body.getBytes(ISO_8859_1),
                "Content-Type",
                "application/x-git-" + service + "-request",
                "Git-Protocol",
                "version=" + version);
    }

    Response send(String token, String method, String path, byte[] body, String... headers) throws Exception {
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        URI.create("http://127.0.0.1:" + server.getHttpPort() + path))
                .timeout(Duration.ofMinutes(1))
                .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
        if (token != null) {
            request.header("Authorization", "Bearer " + token);
        }
        if (headers.length > 0) {
            request.headers(headers);
        }
        return new Response(client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray()));
    }

    /** Opens a connection and sends {@code bytes}, which need not be valid HTTP. */
    Socket sendRaw(String bytes) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getHttpPort());
        socket.setSoTimeout(60_000);
        socket.getOutputStream().write(bytes.getBytes(ISO_8859_1));
        return socket;
    }

    double readGauge(String name, String... tags) {
        return registry.get(name).tags(tags).gauge().value();
    }

    @Override
    public void close() {
        client.shutdownNow();
        if (server != null) {
            server.close();
        }
        if (store != null) {
            store.close();
        }
    }
}
