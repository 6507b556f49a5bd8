package dev.packtable.frontend.request;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What one request has used so far, and on whose behalf. Thread-safe. */
public final class RequestUsage {
    public static final String ANONYMOUS_SUBJECT = "anonymous";

    private static final int MAX_NAME_LENGTH = 255;
    private static final int CPU_NANOS_PER_SENT_BYTE = 2;

    /** Receives the usage of requests, in increments while they run. */
    @FunctionalInterface
    public interface Listener {
        /** {@code repository} is null if the request names none. */
        void addUsage(String subject, @Nullable String repository, Usage usage);
    }

    private final AtomicLong cpuNanos = new AtomicLong();
    private final AtomicLong sentBytes = new AtomicLong();
    private volatile String subject = ANONYMOUS_SUBJECT;
    private volatile @Nullable String repository;
    private volatile CpuShares.@Nullable Account account;
    private volatile boolean isExempt;
    private volatile long expectedSentBytes;
    private long reportedCpuNanos;
    private long reportedSentBytes;

    public void setSubject(String subject) {
        this.subject = subject;
    }

    /** {@code name} is as the client sent it, and need not exist. */
    public void setRepository(String name) {
        repository = name.length() <= MAX_NAME_LENGTH ? name : name.substring(0, MAX_NAME_LENGTH);
    }

    /** Counts later CPU time in {@code newAccount}. The first account also gets the time so far. */
    public void setAccount(CpuShares.Account newAccount) {
        if (account == null) {
            newAccount.addCpuNanos(cpuNanos.get());
        }
        account = newAccount;
    }

    /** Omits the request from the usage reports and the access log. */
    public void setExempt() {
        isExempt = true;
    }

    public void addSentBytes(long byteCount) {
        sentBytes.addAndGet(byteCount);
    }

    /** Announces that the response has about {@code byteCount} more bytes to send. */
    public void expectBytes(long byteCount) {
        expectedSentBytes = sentBytes.get() + byteCount;
    }

    /** A request that has announced no size is expected to need as much again as it has used. */
    long estimateRemainingCpuNanos() {
        return expectedSentBytes == 0
                ? cpuNanos.get()
                : Math.max(0, expectedSentBytes - sentBytes.get()) * CPU_NANOS_PER_SENT_BYTE;
    }

    /** Returns the recent share of the CPU time of the request's subject and pool, or 0 before it is admitted. */
    public double getCpuShare() {
        CpuShares.Account current = account;
        return current == null ? 0 : current.getShare();
    }

    /** Returns whether the subject has used most of the recent CPU time while another subject was active. */
    public boolean isSubjectDominant() {
        CpuShares.Account current = account;
        return current != null && current.isSubjectDominant();
    }

    /** Returns whether the subject has used little of the recent CPU time, and another most of it. */
    public boolean isSubjectCrowdedOut() {
        CpuShares.Account current = account;
        return current != null && current.isSubjectCrowdedOut();
    }

    /** Counts the connection of a refused request in the shares, so that a subject that is refused in bulk does not look light. */
    public void chargeRefusal() {
        CpuShares.Account current = account;
        if (current != null) {
            current.addCpuNanos(Usage.OVERHEAD_NANOS_PER_REQUEST);
        }
    }

    void recordSuccess() {
        CpuShares.Account current = account;
        if (current != null) {
            current.recordSuccess();
        }
    }

    /** Call it when the request ends. A virtual thread that outlives it, such as a poller of the JDK, then counts for nobody. */
    void clearAccount() {
        account = null;
    }

    /**
     * Offers the calling platform thread's core to other threads, if the subject crowds out another. The kernel would let
     * it finish a slice of milliseconds before a thread that wakes, and a poll wakes ten.
     */
    @SuppressWarnings("ThreadPriorityCheck") // only latency depends on the yield
    void yieldIfDominant() {
        if (isSubjectDominant()) {
            Thread.yield();
        }
    }

    void addCpuNanos(long nanos) {
        cpuNanos.addAndGet(nanos);
        CpuShares.Account current = account;
        if (current != null) {
            current.addCpuNanos(nanos);
        }
    }

    /** Passes the given counts to {@code listener}, with the CPU time and bytes since the last call. */
    synchronized void reportIncrement(Listener listener, int requestCount, int refusalCount) {
        Usage increment = new Usage(
                requestCount, refusalCount, cpuNanos.get() - reportedCpuNanos, sentBytes.get() - reportedSentBytes);
        reportedCpuNanos += increment.cpuNanos();
        reportedSentBytes += increment.sentBytes();
        if (!isExempt && !increment.equals(Usage.ZERO)) {
            listener.addUsage(subject, repository, increment);
        }
    }

    String getSubject() {
        return subject;
    }

    @Nullable
    String getRepository() {
        return repository;
    }

    boolean isExempt() {
        return isExempt;
    }

    long getCpuNanos() {
        return cpuNanos.get();
    }

    long getSentBytes() {
        return sentBytes.get();
    }
}
