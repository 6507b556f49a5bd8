package dev.packtable.frontend.request;

import dev.packtable.store.Repository;
import dev.packtable.store.RequestContext;
import dev.packtable.store.RequestCpu;
import dev.packtable.table.DataLossException;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/** One request in progress. Its own thread changes it; any thread may ask how long it has waited for its client. */
public final class ActiveRequest {
    private static final Logger LOG = LoggerFactory.getLogger(ActiveRequest.class);
    private static final ScopedValue<ActiveRequest> CURRENT = ScopedValue.newInstance();
    private static final String REQUEST_ID_KEY = "request_id";
    private static final long NOT_STALLED = Long.MIN_VALUE;

    /** An error can quote megabytes of the request, and the log's queue is bounded only in lines. */
    private static final int MAX_LOGGED_DETAIL_LENGTH = 1_024;

    /** A read from or write to the client. */
    @FunctionalInterface
    public interface ClientIo<T> {
        T run() throws IOException, InterruptedException;
    }

    private final String id;
    private final ClientConnection connection;
    private final long arrivalNanos = System.nanoTime();
    private final RequestUsage usage = new RequestUsage();
    private final RequestExecutor executor;
    private volatile @Nullable RequestContext context;
    private Consumer<Repository> repositoryListener = _ -> {};
    private long startDelayNanos;
    private int sampledRoundTrip = -1;
    private int stalledSampleCount;
    private String kind = "other";
    private int status = 200;
    private String detail = "";
    private boolean isForwarded;
    private boolean isReportedElsewhere;

    private volatile long stallStartNanos = NOT_STALLED;
    private final AtomicLong pastStallNanos = new AtomicLong();

    public ActiveRequest(String id, ClientConnection connection) {
        this.id = id;
        this.connection = connection;
        executor = new RequestExecutor(this, usage);
    }

    /**
     * Tells the calling thread's request, if it has one, that it has read {@code repository} and may access it. That can
     * wait for a slot, and throws if the request is refused.
     */
    public static void recordRepository(Repository repository) {
        if (CURRENT.isBound()) {
            CURRENT.get().repositoryListener.accept(repository);
        }
    }

    public void setRepositoryListener(Consumer<Repository> listener) {
        repositoryListener = listener;
    }

    /** See {@link RequestContext#startCommitWait}. */
    public void setCommitWaitListener(Runnable listener) {
        RequestContext current = context;
        if (current != null) {
            current.setCommitWaitListener(listener);
        }
    }

    /**
     * Lets a lightly loaded front end run the main thread on {@code eventLoop} until it first waits, which saves waking a carrier.
     * That loop must call this method and then {@link #startThread}.
     */
    public void allowFirstRunOn(Executor eventLoop) {
        executor.allowFirstRunOn(eventLoop);
    }

    /** Runs {@code handler} on the request's main thread. The transport has already delayed it by {@code priorDelayNanos}. */
    public void startThread(long priorDelayNanos, Runnable handler) {
        long submitNanos = System.nanoTime();
        executor.startVirtualThread(() -> {
            startDelayNanos = priorDelayNanos + System.nanoTime() - submitNanos;
            handler.run();
        });
    }

    /** Returns for how long the request was queued before its handler started. */
    public long getStartDelayNanos() {
        return startDelayNanos;
    }

    /** Returns the CPU time of the request so far. Only its main thread may call it. */
    public long measureCpuNanos() {
        executor.chargeMainThread();
        return usage.getCpuNanos();
    }

    public RequestUsage getUsage() {
        return usage;
    }

    /** Returns for how many calls of this method the request has been waiting for the same storage round trip. Only one thread may call it. */
    public int sampleStorageStall() {
        RequestContext current = context;
        int roundTrip = current != null && current.isWaitingForStorage() ? current.getStorageRoundTripCount() : -1;
        stalledSampleCount = roundTrip >= 0 && roundTrip == sampledRoundTrip ? stalledSampleCount + 1 : 0;
        sampledRoundTrip = roundTrip;
        return stalledSampleCount;
    }

    void setContext(RequestContext context) {
        this.context = context;
    }

    RequestExecutor getExecutor() {
        return executor;
    }

    long getArrivalNanos() {
        return arrivalNanos;
    }

    /** Runs {@code task} with this as the calling thread's request, whose ID the log lines then have. */
    void runAsCurrent(Runnable task) {
        try (var _ = MDC.putCloseable(REQUEST_ID_KEY, id)) {
            ScopedValue.where(CURRENT, this).run(task);
        }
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

    /** Records that another front end has forwarded the request. That one repeats or counts it after an error response. */
    public void setForwarded() {
        isForwarded = true;
    }

    public boolean isForwarded() {
        return isForwarded;
    }

    /** Omits the request from the usage and the log, even if it has failed. */
    public void setReportedElsewhere() {
        isReportedElsewhere = true;
        usage.setExempt();
    }

    boolean isReportedElsewhere() {
        return isReportedElsewhere;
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
        detail = problem.detail().substring(0, Math.min(problem.detail().length(), MAX_LOGGED_DETAIL_LENGTH));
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
