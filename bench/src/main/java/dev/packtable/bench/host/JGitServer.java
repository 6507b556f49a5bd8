package dev.packtable.bench.host;

import dev.packtable.testkit.client.Endpoint;
import dev.packtable.testkit.process.Subprocess;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import javax.net.SocketFactory;
import org.eclipse.jetty.ee10.servlet.ServletContextHandler;
import org.eclipse.jetty.server.Server;
import org.eclipse.jgit.http.server.GitServlet;
import org.eclipse.jgit.storage.file.WindowCacheConfig;
import org.eclipse.jgit.transport.UploadPack;
import org.eclipse.jgit.transport.resolver.FileResolver;
import org.eclipse.jgit.util.SystemReader;

/** JGit's servlet on Jetty, in a process of its own. It serves reads from the peer's repositories. */
public final class JGitServer implements GitServer, Closeable {
    public static final String NAME = "JGit";

    private final ServerProcess process;
    private final Endpoint endpoint;

    public JGitServer(Path repositoryRoot, int port, String cpuList, Path logFile) throws IOException {
        Subprocess java = Subprocess.of(
                Path.of(System.getProperty("java.home"), "bin/java"),
                "-XX:+UseParallelGC",
                "-cp",
                System.getProperty("java.class.path"),
                JGitServer.class.getName(),
                repositoryRoot,
                port);
        process = ServerProcess.start(java.withAffinity(cpuList), port, logFile);
        endpoint = new Endpoint(URI.create("http://127.0.0.1:" + port), "none", SocketFactory.getDefault());
    }

    /** Serves the directory {@code arguments[0]} on the loopback port {@code arguments[1]}. */
    public static void main(String[] arguments) throws Exception {
        // With the bitmap of a multi-pack index that git wrote, JGit 7.8 throws or omits objects from a pack.
        SystemReader.getInstance().getUserConfig().setBoolean("core", null, "multiPackIndex", false);
        WindowCacheConfig cache = new WindowCacheConfig();
        cache.setPackedGitLimit(Runtime.getRuntime().maxMemory() / 4);
        cache.setPackedGitWindowSize(64 << 10);
        cache.setPackedGitOpenFiles(4096);
        cache.setPackedGitUseStrongRefs(true);
        cache.setDeltaBaseCacheLimit(64 << 20);
        cache.install();
        GitServlet servlet = new GitServlet();
        servlet.setRepositoryResolver(new FileResolver<>(new File(arguments[0]), true));
        servlet.setReceivePackFactory(null);
        servlet.setUploadPackFactory((_, repository) -> {
            repository.getConfig().setBoolean("uploadpack", null, "allowFilter", true);
            UploadPack uploadPack = new UploadPack(repository);
            uploadPack.setExtraParameters(List.of("version=2"));
            return uploadPack;
        });
        ServletContextHandler context = new ServletContextHandler();
        context.addServlet(servlet, "/*");
        Server server =
                new Server(new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[1])));
        server.setHandler(context);
        server.start();
    }

    @Override
    public String getName() {
        return NAME;
    }

    @Override
    public List<Endpoint> getEndpoints() {
        return List.of(endpoint);
    }

    @Override
    public List<Long> getProcessIds() {
        return List.of(process.process().pid());
    }

    @Override
    public void close() {
        process.close();
    }
}
