package dev.packtable.bench.workload;

import dev.packtable.bench.host.GitServer;
import dev.packtable.testkit.client.Endpoint;
import dev.packtable.testkit.pack.ObjectId;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.SocketFactory;
import org.eclipse.jetty.ee10.servlet.ServletContextHandler;
import org.eclipse.jetty.server.Server;
import org.eclipse.jgit.http.server.GitServlet;
import org.eclipse.jgit.internal.storage.file.FileRepository;
import org.eclipse.jgit.lib.RefUpdate;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.transport.ReceiveCommand;
import org.eclipse.jgit.transport.ReceivePack;

/** Serves one repository under every name with JGit. A test can change its refs without the clients' knowledge. */
final class TestGitServer implements GitServer, AutoCloseable {
    private final Repository repository;
    private final Server jetty = new Server(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    private final Set<Integer> pushPorts = ConcurrentHashMap.newKeySet();
    private volatile boolean rejectsPushes;

    TestGitServer(Path gitDirectory) throws Exception {
        repository = new FileRepository(gitDirectory.toFile());
        repository.getConfig().setBoolean("uploadpack", null, "allowFilter", true);
        repository.getConfig().setBoolean("uploadpack", null, "allowAnySHA1InWant", true);
        repository.getConfig().setBoolean("receive", null, "autogc", false);
        repository.getConfig().save();
        GitServlet servlet = new GitServlet();
        servlet.setRepositoryResolver((_, _) -> {
            repository.incrementOpen();
            return repository;
        });
        servlet.setReceivePackFactory((request, _) -> {
            pushPorts.add(request.getRemotePort());
            ReceivePack receivePack = new ReceivePack(repository);
            receivePack.setCheckReceivedObjects(true);
            receivePack.setPreReceiveHook((_, commands) -> {
                if (rejectsPushes) {
                    ReceiveCommand.abort(commands);
                }
            });
            return receivePack;
        });
        ServletContextHandler context = new ServletContextHandler();
        context.addServlet(servlet, "/*");
        jetty.setHandler(context);
        jetty.start();
    }

    void setRejectsPushes(boolean isRejecting) {
        rejectsPushes = isRejecting;
    }

    int getPushConnectionCount() {
        return pushPorts.size();
    }

    ObjectId resolveRevision(String revision) throws IOException {
        var id = repository.resolve(revision);
        return id == null ? null : ObjectId.fromString(id.name());
    }

    void setRef(String name, String revision) throws IOException {
        RefUpdate update = repository.updateRef(name);
        update.setNewObjectId(repository.resolve(revision));
        update.forceUpdate();
    }

    @Override
    public String getName() {
        return "test";
    }

    @Override
    public List<Endpoint> getEndpoints() {
        return List.of(new Endpoint(
                URI.create("http://" + jetty.getURI().getAuthority()), "token", SocketFactory.getDefault()));
    }

    @Override
    public List<Long> getProcessIds() {
        return List.of();
    }

    @Override
    public void close() throws Exception {
        jetty.stop();
        repository.close();
    }
}
