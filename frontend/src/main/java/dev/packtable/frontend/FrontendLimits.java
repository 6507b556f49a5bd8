package dev.packtable.frontend;

import dev.packtable.frontend.admission.AdmissionLimits;
import dev.packtable.store.MemoryLayout;
import java.time.Duration;

/**
 * The resources that one front end may use.
 *
 * @param maxConnections the limit of HTTP connections; further ones are closed at once
 * @param clientTimeout how long one read or write may wait for a client; a client may compress a pack for minutes
 */
public record FrontendLimits(
        int ioThreadCount,
        int maxConnections,
        Duration clientTimeout,
        long advertisementCacheBytes,
        AdmissionLimits admission) {
    /** An SSH connection buffers up to 1 MiB of input, 16 times as much as an HTTP one. */
    int getMaxSshConnections() {
        return Math.ceilDiv(maxConnections, 16);
    }

    /** Returns limits that fit this JVM's heap and cores. */
    public static FrontendLimits createDefault() {
        MemoryLayout layout = MemoryLayout.forCurrentHeap();
        long heapBytes = layout.heapBytes();
        int coreCount = Runtime.getRuntime().availableProcessors();
        return new FrontendLimits(
                // Handshakes and sockets are half of the CPU time of small pushes.
                Math.clamp(heapBytes / (128 << 20), 1, Math.max(1, coreCount * 3 / 4)),
                Math.clamp(heapBytes / (64 << 10), 1_024, 65_536),
                Duration.ofMinutes(10),
                layout.getAdvertisementCacheBytes(),
                AdmissionLimits.createFor(heapBytes, coreCount));
    }
}
