package dev.packtable.frontend.admission;

import dev.packtable.store.MemoryLayout;
import dev.packtable.store.MemoryUse;

/**
 * The capacity of one front end.
 *
 * @param largeSlots the slots of clones; fetches, browsing, downloads and maintenance each have half as many
 * @param slowClientSlots how many requests that wait for their client can be set aside, to free their slots
 * @param maxQueuedRequests the queue length of small requests; each other workload's queue is a quarter as long
 * @param maxRequestBytes what one request may hold of wants, haves and ref commands, or of parsed objects
 */
public record AdmissionLimits(
        int smallSlots,
        int largeSlots,
        int pushSlots,
        int slowClientSlots,
        int maxQueuedRequests,
        int maxRequestBytes) {
    public AdmissionLimits {
        if (smallSlots < 1 || largeSlots < 1 || pushSlots < 1) {
            throw new IllegalArgumentException("smallSlots, largeSlots and pushSlots must each be at least 1");
        }
    }

    public static AdmissionLimits createFor(long heapBytes, int coreCount) {
        long heapMebibytes = heapBytes >> 20;
        return new AdmissionLimits(
                Math.clamp(heapMebibytes / 4, 16, 64 * coreCount),
                Math.clamp(heapMebibytes / 32, 4, 16 * coreCount),
                Math.clamp(heapMebibytes / 8, 8, 32 * coreCount),
                Math.clamp(heapMebibytes / 4, 2, 1024),
                Math.clamp(heapMebibytes * 4, 256, 16_384),
                Math.clamp(MemoryLayout.forHeap(heapBytes).getLimitBytes(MemoryUse.REQUESTS), 1 << 20, 1 << 30));
    }

    /** See {@link StorageStalls}. A maintenance call keeps its slot, since little else bounds its memory. */
    int getMaxSuspendedWeight(Workload workload) {
        return switch (workload) {
            case SMALL -> maxQueuedRequests;
            case MAINTENANCE, COMMIT -> 0;
            default -> maxQueuedRequests / 4;
        };
    }

    FairQueue<AdmissionPermit> createQueue(Workload workload) {
        return switch (workload) {
            case SMALL -> new FairQueue<>(smallSlots, maxQueuedRequests, System::nanoTime);
            case LARGE -> new FairQueue<>(largeSlots, maxQueuedRequests / 4, System::nanoTime);
            case FETCH, BROWSE, CALLBACK, DOWNLOAD, MAINTENANCE ->
                new FairQueue<>(
                        Math.max(Math.min(4, largeSlots), largeSlots / 2), maxQueuedRequests / 4, System::nanoTime);
            case COMMIT -> new FairQueue<>(maxQueuedRequests / 2, 0, System::nanoTime);
            case PUSH -> new FairQueue<>(pushSlots, maxQueuedRequests / 4, System::nanoTime);
        };
    }
}
