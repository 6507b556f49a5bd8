package dev.packtable.chaos.fault;

import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Timing;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A loopback TCP proxy for each pair of a node and a storage node that it dials. Thread-safe.
 *
 * <p>A blocked direction holds its bytes, as TCP does while packets are dropped. They arrive late when the block ends,
 * unless {@link #resetConnections} discards them first.
 */
final class ProxyNetwork implements Closeable {
    private static final int BUFFER_BYTES = 128 << 10;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    /** Sees the bytes of each socket read before they are forwarded, and may change or delay them. */
    interface Filter {
        Filter NONE = (_, _, _) -> true;

        /** Returns false to hold {@code data}, which is then offered again. */
        boolean allowsTransfer(String senderId, String receiverId, ByteBuffer data);
    }

    interface PortResolver {
        int resolvePort(String nodeId) throws IOException;
    }

    private final PortResolver portResolver;
    private final Map<List<String>, ServerSocket> listeners = new HashMap<>();
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private volatile Filter filter = Filter.NONE;
    private volatile Map<String, String> redirects = Map.of();

    ProxyNetwork(PortResolver portResolver) {
        this.portResolver = portResolver;
    }

    /** Returns the address that {@code sourceId} must dial to reach {@code targetId}. */
    synchronized String getProxyAddress(String sourceId, String targetId) throws IOException {
        ServerSocket listener = listeners.get(List.of(sourceId, targetId));
        if (listener == null) {
            ServerSocket created = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
            listeners.put(List.of(sourceId, targetId), created);
            startThread(() -> {
                while (true) {
                    Socket source = created.accept();
                    startThread(() -> serveConnection(source, sourceId, redirects.getOrDefault(targetId, targetId)));
                }
            });
            listener = created;
        }
        return listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort();
    }

    void setFilter(Filter newFilter) {
        filter = newFilter;
    }

    /** Makes new connections to the address of each key of {@code newRedirects} reach the node that is its value. */
    void setRedirects(Map<String, String> newRedirects) {
        redirects = newRedirects;
    }

    void resetConnections() throws IOException {
        for (Socket socket : List.copyOf(sockets)) {
            socket.close();
        }
    }

    @Override
    public synchronized void close() throws IOException {
        for (ServerSocket listener : listeners.values()) {
            listener.close();
        }
        resetConnections();
    }

    private void serveConnection(Socket source, String sourceId, String targetId) throws IOException {
        try (source;
                Socket target = new Socket(InetAddress.getLoopbackAddress(), portResolver.resolvePort(targetId))) {
            startThread(() -> forwardBytes(target, targetId, source, sourceId));
            forwardBytes(source, sourceId, target, targetId);
        }
    }

    private void forwardBytes(Socket sender, String senderId, Socket receiver, String receiverId) throws IOException {
        sockets.add(receiver);
        try (sender;
                receiver) {
            receiver.setTcpNoDelay(true);
            byte[] buffer = new byte[BUFFER_BYTES];
            InputStream input = sender.getInputStream();
            for (int length = input.read(buffer); length > 0; length = input.read(buffer)) {
                while (!receiver.isClosed()
                        && !filter.allowsTransfer(senderId, receiverId, ByteBuffer.wrap(buffer, 0, length))) {
                    Timing.sleep(POLL_INTERVAL);
                }
                receiver.getOutputStream().write(buffer, 0, length);
            }
        } finally {
            sockets.remove(receiver);
        }
    }

    private static void startThread(Parallel.Task task) {
        Thread.startVirtualThread(() -> {
            try {
                task.run();
            } catch (IOException e) {
                // A socket was closed or refused. The task has closed its other socket, which tells the peer.
            }
        });
    }
}
