package dev.packtable.frontend.request;

/**
 * The totals of some requests.
 *
 * @param refusalCount how many of the {@code requestCount} requests ended with 429 or 503
 */
public record Usage(long requestCount, long refusalCount, long cpuNanos, long sentBytes) {
    public static final Usage ZERO = new Usage(0, 0, 0, 0);

    /** The estimated cost of a request's connection and parsing, which its CPU time omits. */
    public static final long OVERHEAD_NANOS_PER_REQUEST = 200_000;

    public Usage plus(Usage other) {
        return new Usage(
                requestCount + other.requestCount,
                refusalCount + other.refusalCount,
                cpuNanos + other.cpuNanos,
                sentBytes + other.sentBytes);
    }
}
