package dev.packtable.bench.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.packtable.bench.report.Report;
import dev.packtable.testkit.client.Endpoint;
import dev.packtable.testkit.process.Directories;
import dev.packtable.testkit.process.Subprocess;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * The peer: {@code git http-backend} behind lighttpd, unreplicated. Two single-threaded lighttpd run per core, so the
 * HTTP server is not the bottleneck. The resources beside this class hold the tuning.
 */
public final class StockGitHost implements GitHost, Closeable {
    /** The fsck messages for the harmless old defects that large projects carry. */
    public static final List<String> LEGACY_DEFECTS =
            List.of("zeroPaddedFilemode", "badTimezone", "missingSpaceBeforeDate", "missingTaggerEntry");

    private static final int PUSHES_PER_REPACK = 32;

    /**
     * The settings of the peer.
     *
     * @param gitConfig settings that override those of {@code peer.gitconfig}
     */
    public record Options(
            Path directory,
            String git,
            String lighttpd,
            String cpuList,
            int basePort,
            int listenerCount,
            boolean useTls,
            Map<String, String> gitConfig) {}

    private final Options options;
    private final Subprocess git;
    private final StockGitRepositories repositories;
    private final ResponseCache cache;
    private final List<ServerProcess> listeners = new ArrayList<>();
    private final List<Endpoint> endpoints = new ArrayList<>();
    private final List<Endpoint> cachedEndpoints = new ArrayList<>();
    private final Map<String, Integer> pushCounts = new ConcurrentHashMap<>();

    /** Repacks each repository that is written to its standard input. As a server process, its CPU time counts. */
    private @Nullable Process maintenance;

    public StockGitHost(Options options) throws IOException {
        this.options = options;
        Path configFile = Files.createDirectories(options.directory()).resolve("gitconfig");
        Files.writeString(configFile, readResource("peer.gitconfig"));
        git = Subprocess.forGit(options.git())
                .withVariable("GIT_CONFIG_GLOBAL", configFile)
                .withAffinity(options.cpuList());
        Map<String, String> overrides = new HashMap<>(options.gitConfig());
        LEGACY_DEFECTS.forEach(id -> overrides.put("receive.fsck." + id, "ignore"));
        for (Map.Entry<String, String> override : overrides.entrySet()) {
            git.run("config", "--file", configFile, override.getKey(), override.getValue());
        }
        repositories = new StockGitRepositories(
                git, Files.createDirectories(options.directory().resolve("repositories")));
        cache = new ResponseCache(options.directory().resolve("pack-objects-hook"));
    }

    public void startListeners() throws IOException {
        SocketFactory socketFactory = SocketFactory.getDefault();
        String tlsConfig = "";
        if (options.useTls()) {
            Path certificate = options.directory().resolve("certificate.pem");
            Subprocess.of("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes")
                    .run(
                            "-subj",
                            "/CN=localhost",
                            "-out",
                            certificate,
                            "-keyout",
                            certificate.resolveSibling("key.pem"));
            socketFactory = new FullHandshakeSocketFactory(certificate);
            tlsConfig = readResource("lighttpd-tls.conf");
        }
        Path configFile = Files.writeString(
                options.directory().resolve("lighttpd.conf"), readResource("lighttpd.conf") + tlsConfig);
        Subprocess lighttpd = Subprocess.of(options.lighttpd(), "-D", "-f", configFile)
                .withVariable("PEER_DIRECTORY", options.directory())
                .withVariable("PEER_GIT_EXEC_PATH", git.run("--exec-path").strip())
                .withVariable("PEER_HOOK", cache.getHook())
                .withVariable("PEER_CACHE_DIRECTORY", cache.getDirectory())
                .withAffinity(options.cpuList());
        for (int port = options.basePort(); port < options.basePort() + options.listenerCount(); port++) {
            listeners.add(ServerProcess.start(
                    lighttpd.withVariable("PEER_PORT", port),
                    port,
                    options.directory().resolve("lighttpd.log")));
            String origin = (options.useTls() ? "https" : "http") + "://127.0.0.1:" + port;
            endpoints.add(new Endpoint(URI.create(origin + "/uncached"), "none", socketFactory));
            cachedEndpoints.add(new Endpoint(URI.create(origin + "/cached"), "none", socketFactory));
        }
    }

    /** Starts the periodic incremental repack. A full repack must not run on a pool that receives pushes after this. */
    public synchronized void startMaintenance() throws IOException {
        maintenance = new Subprocess(
                        List.of(
                                "xargs",
                                "-0",
                                "-r",
                                "-n1",
                                "-P4",
                                "sh",
                                "-c",
                                readResource("repack.sh"),
                                options.git()),
                        git.environment())
                .withAffinity(options.cpuList())
                .startServer(options.directory().resolve("maintenance.log"));
    }

    /** Returns the same servers with the response cache in front of pack-objects. */
    public GitServer getCachedServer() {
        return new GitServer() {
            @Override
            public String getName() {
                return Report.CACHED_PEER;
            }

            @Override
            public List<Endpoint> getEndpoints() {
                return cachedEndpoints;
            }

            @Override
            public List<Long> getProcessIds() {
                return StockGitHost.this.getProcessIds();
            }

            @Override
            public void onPush(String repository) throws IOException {
                StockGitHost.this.onPush(repository);
            }
        };
    }

    public Path getRepositoryRoot() {
        return repositories.root();
    }

    @Override
    public String getName() {
        return Report.PEER;
    }

    @Override
    public List<Endpoint> getEndpoints() {
        return endpoints;
    }

    @Override
    public synchronized List<Long> getProcessIds() {
        return Stream.concat(listeners.stream().map(ServerProcess::process), Stream.ofNullable(maintenance))
                .map(Process::pid)
                .toList();
    }

    @Override
    public synchronized void onPush(String repository) throws IOException {
        if (maintenance != null && pushCounts.merge(repository, 1, Integer::sum) % PUSHES_PER_REPACK == 0) {
            maintenance.getOutputStream().write((repositories.getGitDirectory(repository) + "\0").getBytes(UTF_8));
            maintenance.getOutputStream().flush();
        }
    }

    @Override
    public void createRepository(String name, String defaultRefName) throws IOException {
        repositories.createRepository(name, defaultRefName);
    }

    @Override
    public void forkRepository(String parent, String name) throws IOException {
        repositories.forkRepository(parent, name);
    }

    @Override
    public void deleteRepository(String name) throws IOException {
        Directories.deleteRecursively(repositories.getGitDirectory(name));
    }

    @Override
    public boolean tryCopyRepository(Path gitDirectory, String name) throws IOException {
        repositories.copyRepository(gitDirectory, name);
        return true;
    }

    @Override
    public void finishImport(String name) throws IOException {
        repositories.writeBitmaps(name);
    }

    @Override
    public void optimizePool(List<String> members) throws IOException {
        repositories.repackFully(members);
    }

    @Override
    public synchronized void close() throws IOException {
        listeners.forEach(ServerProcess::close);
        if (maintenance != null) {
            maintenance.getOutputStream().close();
            maintenance.onExit().join();
        }
        cache.close();
    }

    static String readResource(String name) throws IOException {
        try (InputStream resource = requireNonNull(StockGitHost.class.getResourceAsStream(name), name)) {
            return new String(resource.readAllBytes(), UTF_8);
        }
    }
}
