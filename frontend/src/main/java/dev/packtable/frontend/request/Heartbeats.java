package dev.packtable.frontend.request;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Writes progress to clients while their requests' own threads are busy. Thread-safe. A request that ends within a
 * second costs no timer and no thread.
 */
public final class Heartbeats {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Set<Heartbeat> active = ConcurrentHashMap.newKeySet();

    /** Runs {@code sender} about once a second. The caller must not use the response until it has closed the result. */
    public Heartbeat start(IoTask sender) {
        Heartbeat heartbeat = new Heartbeat(sender);
        active.add(heartbeat);
        return heartbeat;
    }

    /** Starts each sender that is due. Does not block. Call it a few times a second, from one thread. */
    public void sendDue() {
        long nowNanos = System.nanoTime();
        for (Heartbeat heartbeat : active) {
            if (nowNanos - heartbeat.lastSendNanos >= INTERVAL_NANOS && heartbeat.responsePermit.tryAcquire()) {
                heartbeat.lastSendNanos = nowNanos;
                Thread.startVirtualThread(heartbeat::sendOnce);
            }
        }
    }

    /** One request's registration. */
    public final class Heartbeat implements AutoCloseable {
        private final IoTask sender;
        private final Semaphore responsePermit = new Semaphore(1);
        private long lastSendNanos = System.nanoTime();

        private Heartbeat(IoTask sender) {
            this.sender = sender;
        }

        /** Returns once the sender is not running and will not run again. */
        @Override
        public void close() {
            active.remove(this);
            responsePermit.acquireUninterruptibly();
        }

        private void sendOnce() {
            try {
                sender.run();
            } catch (IOException e) {
                // The connection is closed, which the request's thread finds out on its next write.
                active.remove(this);
            } finally {
                responsePermit.release();
            }
        }
    }
}
