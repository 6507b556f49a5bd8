package dev.packtable.frontend.request;

import dev.packtable.store.RequestCpu;
import dev.packtable.table.DataLossException;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One request in progress. Its own thread changes it; any thread may ask how long it has waited for its client. */
public final class ActiveRequest {
    private static final Logger LOG = LoggerFactory.getLogger(ActiveRequest.class);
    private static final long NOT_STALLED = Long.MIN_VALUE;

    /** A read from or write to the client. */
    @FunctionalInterface
    public interface ClientIo<T> {
        T run() throws IOException, InterruptedException;
    }

    private final String id;
    private final ClientConnection connection;
    private String kind = "other";
    private int status = 200;
    private String detail = "";

    private volatile long stallStartNanos = NOT_STALLED;
    private final AtomicLong pastStallNanos = new AtomicLong();

    public ActiveRequest(String id, ClientConnection connection) {
        this.id = id;
        this.connection = connection;
    }

    public static String generateId() {
        return HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
    }

    public String getId() {
        return id;
    }

    public ClientConnection getConnection() {
        return connection;
    }

    String getKind() {
        return kind;
    }

    /** Sets the {@code kind} label of the request's metrics, which must not come from the client. */
    public void setKind(String kind) {
        this.kind = kind;
    }

    public int getStatus() {
        return status;
    }

    public void setStatus(int status) {
        this.status = status;
    }

    String getDetail() {
        return detail;
    }

    /** Records {@code failure} for metrics and logs, and returns what to tell the client. */
    public Problem recordFailure(Throwable failure) {
        Problem problem = connection.isOpen()
                ? Problem.fromFailure(failure, id)
                : new Problem(Problem.CLIENT_DISCONNECTED, "connection closed: " + failure);
        if (failure instanceof DataLossException) {
            // Every read of the cell fails alike, so a stack trace for each would only fill the disk.
            LOG.error("request {} failed: {}", id, failure.getMessage());
        } else if (problem.status() == Problem.INTERNAL_ERROR) {
            LOG.error("request {} failed", id, failure);
        }
        status = problem.status();
        detail = problem.detail();
        return problem;
    }

    /** Runs {@code io}, and counts its duration as a stall. */
    public <T> T waitForClient(ClientIo<T> io) throws IOException {
        return RequestCpu.callWithoutCpuPermit(() -> measureStall(io));
    }

    private <T> T measureStall(ClientIo<T> io) throws IOException {
        stallStartNanos = System.nanoTime();
        try {
            return io.run();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted while waiting for the client", e);
        } finally {
            long stallNanos = System.nanoTime() - stallStartNanos;
            stallStartNanos = NOT_STALLED;
            pastStallNanos.addAndGet(stallNanos);
        }
    }

    /** Returns for how long the current read or write has been blocked, or zero if none is. */
    public Duration getStallDuration() {
        long startNanos = stallStartNanos;
        return startNanos == NOT_STALLED ? Duration.ZERO : Duration.ofNanos(System.nanoTime() - startNanos);
    }

    /** Returns for how long all reads and writes together have been blocked. */
    public Duration getTotalStallDuration() {
        return getStallDuration().plusNanos(pastStallNanos.get());
    }
}
