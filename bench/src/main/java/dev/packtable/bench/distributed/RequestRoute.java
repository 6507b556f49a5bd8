package dev.packtable.bench.distributed;

import static java.util.Objects.requireNonNull;

import dev.packtable.bench.host.GitServer;
import dev.packtable.bench.workload.Request;
import dev.packtable.bench.workload.RequestKind;
import dev.packtable.testkit.client.ConnectionPool;
import dev.packtable.testkit.client.Endpoint;
import dev.packtable.testkit.client.GitClient;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The front end and token of one request, and the times of its steps. Not thread-safe. */
final class RequestRoute implements GitServer {
    /** A front end, with a pool only if connections are reused. */
    record Frontend(Endpoint endpoint, @Nullable ConnectionPool pool) {}

    private final Frontend frontend;
    private RequestKind kind;
    private String token;
    private String repository = "";
    private @Nullable GitClient client;
    private long connectNanos;
    private long connectedNanos;

    RequestRoute(Frontend frontend, RequestKind kind) {
        this.frontend = frontend;
        this.kind = kind;
        token = frontend.endpoint().token();
    }

    RequestRoute setToken(String newToken) {
        token = newToken;
        return this;
    }

    /** Corrects the kind, for a request that had to differ from its schedule. */
    void setKind(RequestKind actualKind) {
        kind = actualKind;
    }

    RequestKind getKind() {
        return kind;
    }

    String getRepository() {
        return repository;
    }

    @Override
    public String getName() {
        return frontend.endpoint().url().getAuthority();
    }

    @Override
    public List<Endpoint> getEndpoints() {
        return List.of(frontend.endpoint());
    }

    @Override
    public List<Long> getProcessIds() {
        return List.of();
    }

    @Override
    public GitClient connect(String name) throws IOException {
        repository = name;
        connectNanos = System.nanoTime();
        ConnectionPool pool = frontend.pool();
        client = pool == null ? new GitClient(frontend.endpoint().withToken(token), name) : pool.connect(name, token);
        connectedNanos = System.nanoTime();
        return client;
    }

    /** Returns the duration of each {@link dev.packtable.bench.result.PhaseResult.Step} of the successful request. */
    double[] getStepMillis(long startNanos, long endNanos, Request.Transfer transfer) {
        long refsListedNanos = requireNonNull(client).getRefsListedNanos();
        long listedNanos = refsListedNanos == 0 ? connectedNanos : refsListedNanos;
        long firstByteNanos = transfer.firstByteNanos() == 0 ? endNanos : transfer.firstByteNanos();
        return new double[] {
            (connectNanos - startNanos) / 1e6,
            (connectedNanos - connectNanos) / 1e6,
            (listedNanos - connectedNanos) / 1e6,
            (firstByteNanos - listedNanos) / 1e6,
            (endNanos - firstByteNanos) / 1e6
        };
    }
}
