package dev.packtable.testkit.client;

import java.io.IOException;
import java.time.Duration;
import java.util.Deque;
import java.util.concurrent.LinkedBlockingDeque;

/** Reuses the connections to one server for later git commands, as a proxy in front of it would. Thread-safe. */
public final class ConnectionPool {
    /** Well below the 75 s after which a front end closes an idle connection. */
    private static final Duration MAX_IDLE_TIME = Duration.ofSeconds(30);

    private record IdleConnection(HttpConnection connection, long releasedNanos) {}

    private final Endpoint endpoint;
    private final Deque<IdleConnection> idleConnections;

    /** Closes a released connection while {@code maxIdleCount} others are idle. */
    public ConnectionPool(Endpoint endpoint, int maxIdleCount) {
        idleConnections = new LinkedBlockingDeque<>(maxIdleCount);
        this.endpoint = endpoint;
    }

    public GitClient connect(String repository, String token) throws IOException {
        HttpConnection connection = acquireConnection();
        connection.setToken(token);
        return new GitClient(
                connection,
                repository,
                released -> idleConnections.offerFirst(new IdleConnection(released, System.nanoTime())));
    }

    private HttpConnection acquireConnection() throws IOException {
        for (IdleConnection idle = idleConnections.poll(); idle != null; idle = idleConnections.poll()) {
            if (System.nanoTime() - idle.releasedNanos() < MAX_IDLE_TIME.toNanos()) {
                return idle.connection();
            }
            idle.connection().close();
        }
        return new HttpConnection(endpoint);
    }
}
