package dev.packtable.bench.result;

import dev.packtable.bench.workload.RequestKind;

/**
 * The measured costs from which the report counts the least time that a load could need.
 *
 * @param hashSecondsPerGigabyte of SHA-1
 * @param cipherSecondsPerGigabyte of AES-GCM
 * @param sendSecondsPerGigabyte the CPU time of the sender on a TCP socket
 * @param exchangeMicros the CPU time of one side of a small request and response on a TCP socket
 * @param roundTripMicros the shortest time to open a TCP connection to a front end
 */
public record HardwareCosts(
        double hashSecondsPerGigabyte,
        double cipherSecondsPerGigabyte,
        double sendSecondsPerGigabyte,
        double exchangeMicros,
        double roundTripMicros) {
    /** Two X25519 operations and one P-256 signature, by {@code openssl speed} on an AMD EPYC. */
    static final double HANDSHAKE_MICROS = 110;

    private static final int REPLICA_COUNT = 3;

    /** A read asks the two replicas of a quorum. */
    private static final int READ_QUORUM = 2;

    /** Returns the least CPU time of all servers for one request, with every object that it reads in a cache. */
    double getLeastCpuSeconds(RequestKind kind, double packBytes, boolean isNewConnection) {
        // Both ends of a storage call are servers.
        int storageSideCount = 2 * (READ_QUORUM + (kind.isPush() ? 2 * REPLICA_COUNT : 0));
        double hopSeconds = (cipherSecondsPerGigabyte + sendSecondsPerGigabyte) * packBytes / 1e9;
        return (isNewConnection ? HANDSHAKE_MICROS + 2 * exchangeMicros : 0) / 1e6
                + (countHttpRequests(kind) + storageSideCount) * exchangeMicros / 1e6
                + hashSecondsPerGigabyte * packBytes / 1e9
                + hopSeconds * (kind.isPush() ? 1 + 2 * REPLICA_COUNT : 1);
    }

    /** Returns the least time to the last byte: the round trips in sequence, and the pack on one core. */
    double getLeastMillis(RequestKind kind, double packBytes, boolean isNewConnection) {
        int roundTripCount = (isNewConnection ? 2 : 0) + countHttpRequests(kind) + (kind.isPush() ? 3 : 1);
        return (roundTripCount * roundTripMicros + (isNewConnection ? HANDSHAKE_MICROS : 0)) / 1e3
                + (hashSecondsPerGigabyte + cipherSecondsPerGigabyte + sendSecondsPerGigabyte) * packBytes / 1e6;
    }

    private static int countHttpRequests(RequestKind kind) {
        return kind.fetchesPack() && kind != RequestKind.BLOB ? 3 : 2;
    }
}
