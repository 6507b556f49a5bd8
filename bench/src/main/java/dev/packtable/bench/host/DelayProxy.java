package dev.packtable.bench.host;

import dev.packtable.testkit.process.Timing;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/** Forwards loopback connections to one port, and delays each direction by half of a round trip. Thread-safe. */
public final class DelayProxy implements Closeable {
    private static final int BUFFER_BYTES = 256 << 10;
    private static final int MAX_DELAYED_BUFFER_COUNT = 64;

    /** The bytes of one socket read. An empty array marks the end of the stream. */
    private record Delivery(long dueNanos, byte[] bytes) {}

    private interface BlockingTask {
        void run() throws IOException, InterruptedException;
    }

    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final long delayNanos;

    public DelayProxy(int targetPort, Duration roundTripTime) throws IOException {
        delayNanos = roundTripTime.toNanos() / 2;
        startThread(() -> {
            while (true) {
                Socket source = listener.accept();
                startThread(() -> serveConnection(source, targetPort));
            }
        });
    }

    public int getPort() {
        return listener.getLocalPort();
    }

    /** Stops listening. An open connection ends when either side closes it. */
    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void serveConnection(Socket source, int targetPort) throws IOException, InterruptedException {
        try (source;
                Socket target = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
            startThread(() -> forwardBytes(target, source));
            forwardBytes(source, target);
        }
    }

    private void forwardBytes(Socket sender, Socket receiver) throws IOException, InterruptedException {
        BlockingQueue<Delivery> deliveries = new ArrayBlockingQueue<>(MAX_DELAYED_BUFFER_COUNT);
        Thread reader = startThread(() -> readBytes(sender, deliveries));
        try (sender;
                receiver) {
            receiver.setTcpNoDelay(true);
            for (Delivery next = deliveries.take(); next.bytes().length > 0; next = deliveries.take()) {
                Timing.sleepUntil(next.dueNanos());
                receiver.getOutputStream().write(next.bytes());
            }
        } finally {
            reader.interrupt();
        }
    }

    private void readBytes(Socket sender, BlockingQueue<Delivery> deliveries) throws IOException, InterruptedException {
        byte[] buffer = new byte[BUFFER_BYTES];
        try {
            InputStream input = sender.getInputStream();
            for (int length = input.read(buffer); length > 0; length = input.read(buffer)) {
                deliveries.put(new Delivery(System.nanoTime() + delayNanos, Arrays.copyOf(buffer, length)));
            }
        } finally {
            deliveries.put(new Delivery(System.nanoTime(), new byte[0]));
        }
    }

    private static Thread startThread(BlockingTask task) {
        return Thread.ofPlatform().daemon().start(() -> {
            try {
                task.run();
            } catch (IOException | InterruptedException _) {
                // A socket was closed or refused. The task has closed its other socket, which tells the peer.
            }
        });
    }
}
