package dev.packtable.frontend.request;

import dev.packtable.store.RequestCpu;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes progress to clients while their requests' own threads are busy. Thread-safe. A request that ends within a
 * second costs no timer and no thread.
 */
public final class Heartbeats {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Set<Heartbeat> active = ConcurrentHashMap.newKeySet();

    /** Runs {@code sender} about once a second. Until it closes the result, the caller may use the response only in {@link Heartbeat#runExclusively}. */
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
        private @Nullable IOException sendFailure;

        private Heartbeat(IoTask sender) {
            this.sender = sender;
        }

        /** Runs {@code task} while the sender is not running. Throws if a send has failed, which can lose buffered bytes. */
        public void runExclusively(IoTask task) throws IOException {
            if (!responsePermit.tryAcquire()) {
                // The sender can be waiting for a slow client.
                RequestCpu.callWithoutCpuPermit(() -> {
                    responsePermit.acquireUninterruptibly();
                    return true;
                });
            }
            try {
                if (sendFailure != null) {
                    throw sendFailure;
                }
                task.run();
            } finally {
                responsePermit.release();
            }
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
                sendFailure = e;
                active.remove(this);
            } finally {
                responsePermit.release();
            }
        }
    }
}
