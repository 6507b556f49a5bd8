package dev.packtable.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.Main;
import dev.packtable.cli.client.ApiClient;
import dev.packtable.cli.client.Endpoint;
import dev.packtable.cli.client.GitTransport;
import dev.packtable.frontend.FrontendConfig;
import dev.packtable.frontend.FrontendLimits;
import dev.packtable.frontend.FrontendServer;
import dev.packtable.frontend.FrontendServices;
import dev.packtable.frontend.access.ForgeUrls;
import dev.packtable.frontend.access.Grant;
import dev.packtable.frontend.access.Permission;
import dev.packtable.frontend.access.TokenSigner;
import dev.packtable.frontend.access.TransferFence;
import dev.packtable.store.RepositoryName;
import dev.packtable.store.RepositoryStore;
import dev.packtable.store.StoreOptions;
import dev.packtable.store.Tables;
import dev.packtable.store.repository.TableRepositoryStore;
import dev.packtable.table.memory.InMemoryContentTable;
import dev.packtable.table.memory.InMemoryMetadataTable;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.function.ThrowingConsumer;

/**
 * A real front end and store on in-memory tables, and the {@code packtable} command, all in this JVM. It costs little to
 * start empty, and lets a test act between two steps of a command.
 */
final class InMemoryCluster implements AutoCloseable {
    private static final String SECRET = "secret-for-tests-0123456789abcdef";

    private final Map<String, ThrowingConsumer<Object[]>> hookByMethodName = new ConcurrentHashMap<>();
    private final InMemoryMetadataTable metadata = new InMemoryMetadataTable();
    private final InMemoryContentTable chunks = new InMemoryContentTable();
    private final RepositoryStore store;
    private final FrontendServer server;
    private final Frontend frontend;
    private final Path tokenFile;

    InMemoryCluster(Path parentDirectory) throws IOException {
        this(parentDirectory, StoreOptions.createDefault(parentDirectory).maxPackBytes());
    }

    InMemoryCluster(Path parentDirectory, long maxPackBytes) throws IOException {
        Path directory = Files.createTempDirectory(parentDirectory, "cluster-");
        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        Tables tables = new Tables(chunks, new InMemoryContentTable(), metadata);
        StoreOptions defaults = StoreOptions.createDefault(directory);
        store = new TableRepositoryStore(
                tables,
                new StoreOptions(
                        directory,
                        defaults.cacheBytes(),
                        maxPackBytes,
                        true,
                        defaults.gracePeriod(),
                        defaults.sweepInterval(),
                        StoreOptions.DEFAULT_RETENTION_PERIOD),
                registry);
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        server = FrontendServer.start(
                new FrontendConfig(
                        address,
                        SECRET,
                        SECRET,
                        null,
                        false,
                        null,
                        new ForgeUrls(null, null, null),
                        /* packBaseUrl= */ null,
                        Duration.ZERO,
                        Duration.ZERO,
                        /* hasAccessLog= */ false,
                        FrontendLimits.createDefault(),
                        /* affinity= */ null),
                new FrontendServices(
                        addHooks(RepositoryStore.class, store),
                        () -> {},
                        tables.metadata(),
                        registry,
                        () -> true,
                        List::of));
        frontend = new Frontend(new Endpoint(URI.create("http://127.0.0.1:" + server.getHttpPort()), SECRET, null));
        tokenFile = Files.writeString(directory.resolve("token"), SECRET);
    }

    /** Runs a command that needs no cluster. */
    static synchronized Execution executeOffline(Object... arguments) {
        List<String> command = Stream.of(arguments).map(Object::toString).toList();
        PrintStream standardOutput = System.out;
        PrintStream standardError = System.err;
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        ByteArrayOutputStream errorOutput = new ByteArrayOutputStream();
        System.setOut(new PrintStream(output));
        System.setErr(new PrintStream(errorOutput));
        try {
            int exitCode = Main.executeCommand(command.toArray(String[]::new));
            // The front ends log to the same stream.
            String commandOutput = output.toString(ISO_8859_1).replaceAll("(?m)^\\{\"time\".*\n", "");
            return new Execution(command, exitCode, commandOutput, errorOutput.toString(ISO_8859_1));
        } finally {
            System.setOut(standardOutput);
            System.setErr(standardError);
        }
    }

    Object[] addEndpointOptions(Object... arguments) {
        return Stream.concat(
                        Stream.of(arguments),
                        Stream.of("--url", frontend.getEndpoint().url(), "--token-file", tokenFile))
                .toArray();
    }

    Execution execute(Object... arguments) {
        return executeOffline(addEndpointOptions(arguments));
    }

    Execution executeThrough(LoadBalancer proxy, Object... arguments) {
        return executeOffline(
                Stream.concat(Stream.of(arguments), Stream.of("--url", proxy.getUrl(), "--token-file", tokenFile))
                        .toArray());
    }

    /** Returns an action that recovers the metadata to its present state. */
    Runnable createRollback() {
        return metadata.createRollback();
    }

    InMemoryMetadataTable getMetadata() {
        return metadata;
    }

    RepositoryStore getStore() {
        return store;
    }

    void setClusterVersion(int clusterVersion) {
        metadata.setClusterVersion(clusterVersion);
    }

    /** Leaves the cluster as if cluster version 2, which stored no such records, had done its imports and restores. */
    void deleteTransferRecords() {
        metadata.deletePartitions(TransferFence.PARTITION.toStringUtf8());
    }

    String run(Object... arguments) {
        return execute(arguments).expectSuccess();
    }

    /** Runs {@code hook} once, before the front end's next call of a method of the store's API. */
    void runBefore(String methodName, Executable hook) {
        changeArguments(methodName, _ -> hook.execute());
    }

    void changeArguments(String methodName, ThrowingConsumer<Object[]> hook) {
        hookByMethodName.put(methodName, hook);
    }

    static String createToken(Permission permission, String pattern) {
        return new TokenSigner(SECRET)
                .createToken(new Grant("user-1", permission, List.of(pattern)), Duration.ofHours(1));
    }

    Frontend connectAsAdminOf(String pattern) throws IOException {
        return new Frontend(new Endpoint(frontend.getEndpoint().url(), createToken(Permission.ADMIN, pattern), null));
    }

    InMemoryContentTable getChunks() {
        return chunks;
    }

    Frontend getFrontend() {
        return frontend;
    }

    ApiClient getApi() {
        return frontend.getApi();
    }

    String getGitUrl(String name) {
        return frontend.getGitUrl(new RepositoryName(name));
    }

    JsonNode getRepository(String name) throws IOException, InterruptedException {
        return getApi().getRepository(new RepositoryName(name));
    }

    String getPoolId(String name) throws IOException, InterruptedException {
        return getRepository(name).requiredAt("/pool/id").asText();
    }

    void updateRepository(String name, Map<String, ?> changes) throws IOException, InterruptedException {
        getApi().updateRepository(new RepositoryName(name), changes);
    }

    void deleteRepository(String name) throws IOException, InterruptedException {
        getApi().deleteRepository(new RepositoryName(name));
    }

    List<String> listNames() throws IOException, InterruptedException {
        return getApi().listRepositories("").stream().map(RepositoryName::value).toList();
    }

    Map<String, String> listRefs(String name) throws IOException, InterruptedException {
        return new GitTransport(getApi(), getApi().getRepository(new RepositoryName(name))).listRefs();
    }

    @Override
    public void close() {
        server.close();
        store.close();
        if (!hookByMethodName.isEmpty()) {
            throw new AssertionError("hooks never ran: " + hookByMethodName.keySet());
        }
    }

    private <T> T addHooks(Class<T> type, Object target) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    ThrowingConsumer<Object[]> hook = hookByMethodName.remove(method.getName());
                    if (hook != null) {
                        hook.accept(arguments);
                    }
                    try {
                        Object result = method.invoke(target, arguments);
                        Class<?> resultType = method.getReturnType();
                        // The store accepts only its own instances as arguments, so they are wrapped only while a hook
                        // waits.
                        return !hookByMethodName.isEmpty()
                                        && resultType.isInterface()
                                        && resultType.getPackage().equals(type.getPackage())
                                ? addHooks(resultType, result)
                                : result;
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                }));
    }
}
