package dev.packtable.frontend.admission;

/**
 * The capacity of one front end.
 *
 * @param slowClientSlots how many requests that wait for their client can be set aside, to free their slots
 * @param maxQueuedRequests the queue length of small requests; each other workload's queue is a quarter as long
 * @param requestMemoryBytes what all requests together may hold of wants, haves, ref commands and parsed objects
 */
public record AdmissionLimits(
        int smallSlots,
        int largeSlots,
        int pushSlots,
        int slowClientSlots,
        int maxQueuedRequests,
        int requestMemoryBytes) {
    public AdmissionLimits {
        if (smallSlots < 1 || largeSlots < 1 || pushSlots < 1) {
            throw new IllegalArgumentException("smallSlots, largeSlots and pushSlots must each be at least 1");
        }
    }

    public static AdmissionLimits createFor(long heapBytes, int coreCount) {
        long heapMebibytes = heapBytes >> 20;
        return new AdmissionLimits(
                Math.clamp(heapMebibytes / 4, 16, 16 * coreCount),
                Math.clamp(heapMebibytes / 32, 4, 16 * coreCount),
                Math.clamp(heapMebibytes / 8, 8, 16 * coreCount),
                Math.clamp(heapMebibytes / 64, 2, 1024),
                Math.clamp(heapMebibytes * 4, 256, 16_384),
                Math.clamp(heapBytes / 6, 1 << 20, 1 << 30));
    }

    FairQueue<AdmissionPermit> createQueue(Workload workload) {
        return switch (workload) {
            case SMALL -> new FairQueue<>(smallSlots, maxQueuedRequests, System::nanoTime);
            case LARGE -> new FairQueue<>(largeSlots, maxQueuedRequests / 4, System::nanoTime);
            case PUSH -> new FairQueue<>(pushSlots, maxQueuedRequests / 4, System::nanoTime);
        };
    }
}
