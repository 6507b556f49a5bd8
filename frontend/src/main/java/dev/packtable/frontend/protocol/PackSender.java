package dev.packtable.frontend.protocol;

import dev.packtable.frontend.admission.AdmissionPermit;
import dev.packtable.frontend.admission.Workload;
import dev.packtable.frontend.request.IoTask;
import dev.packtable.store.FetchRequest;
import dev.packtable.store.ObjectFilter;
import dev.packtable.store.ObjectId;
import dev.packtable.store.PackResponse;
import dev.packtable.store.Repository;
import dev.packtable.store.RequestCpu;
import dev.packtable.store.ShallowUpdate;
import java.io.IOException;
import java.io.OutputStream;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Admits, plans and streams one pack. The client gets keep-alives until the pack starts. */
final class PackSender {
    /** A pack of this size takes a few milliseconds to send, and bounds the heap that a small request prefetches. */
    private static final long MAX_SMALL_PACK_BYTES = 2 << 20;

    /** The clone of a repository with more objects is admitted before it is planned. */
    private static final int MAX_SMALL_PLAN_OBJECT_COUNT = 100_000;

    private final GitSession session;
    private final Repository repository;
    private final FetchRequest request;
    private final Workload workload;
    private final AdmissionPermit permit;
    private final PacketWriter writer;
    private final boolean isQuiet;
    private final IoTask preamble;
    private Supplier<PackResponse> planner;
    private boolean isPreambleWritten;
    private boolean isLarge;
    private boolean hasSlot;
    private long heapBytes;

    /** A plan takes megabytes, so a queued request holds none. */
    private @Nullable PackResponse admittedPack;

    private volatile String phase = "Counting objects";

    /**
     * {@code preamble} writes the last line before the side band, and starts the side band. It runs as late as possible,
     * because git reports an error before that line more clearly than one after it.
     */
    PackSender(
            GitSession session,
            FetchArguments arguments,
            Repository repository,
            FetchRequest request,
            IoTask preamble) {
        this.repository = repository;
        this.request = request;
        this.permit = session.getPermit();
        this.workload = request.haves().isEmpty() && !arguments.isDeepening() ? Workload.LARGE : Workload.FETCH;
        this.session = session;
        this.writer = session.getWriter();
        this.isQuiet = arguments.getFlags().contains("no-progress");
        this.preamble = preamble;
        planner = () -> repository.planPack(request);
    }

    /** Makes the pack that of {@code remainderPlanner}, because the client downloads the other objects. */
    void setPlanner(Supplier<PackResponse> remainderPlanner) {
        planner = remainderPlanner;
    }

    /** As from stock git, these lines have no LF. libgit2 refuses one. */
    static void writeShallowUpdate(PacketWriter writer, ShallowUpdate update) throws IOException {
        for (ObjectId id : update.shallowIds()) {
            writer.writePacket("shallow " + id.name());
        }
        for (ObjectId id : update.unshallowIds()) {
            writer.writePacket("unshallow " + id.name());
        }
    }

    /** Does not queue, so the result can precede the keep-alives. */
    ShallowUpdate computeShallowUpdate() {
        planUnlessQueued();
        return admittedPack == null ? repository.computeShallowUpdate(request) : admittedPack.getShallowUpdate();
    }

    void sendPack() throws IOException {
        PackResponse pack;
        try (var _ = session.startHeartbeat(() -> writeProgress(phase + "...\r"))) {
            planUnlessQueued();
            pack = admittedPack == null ? planAfterQueueing() : admittedPack;
        }
        writeProgress("Counting objects: " + pack.getObjectCount() + ", done.\n");
        try (OutputStream output = new KeepAliveStream(session)) {
            if (pack.getEstimatedBytes() > MAX_SMALL_PACK_BYTES) {
                permit.runWithCpuPermit(() -> pack.writeTo(permit.trackProgress(output, pack.getEstimatedBytes())));
            } else {
                pack.writeTo(output);
            }
        }
        writer.endSideBand();
    }

    /** Idempotent. A filtered request is planned first, since it is often a partial clone's fetch of a few blobs. */
    private void planUnlessQueued() {
        if (admittedPack != null || isLarge) {
            return;
        }
        session.getRequest().setKind("fetch");
        if (request.haves().isEmpty()
                && request.filter().equals(ObjectFilter.NONE)
                && repository.hasMoreObjectsThan(MAX_SMALL_PLAN_OBJECT_COUNT)
                && !tryAcquireSlot()) {
            return;
        }
        PackResponse pack = planPack();
        heapBytes = pack.estimateHeapBytes();
        if (pack.getEstimatedBytes() <= MAX_SMALL_PACK_BYTES
                || (tryAcquireSlot() && permit.tryReservePackMemory(workload, heapBytes))) {
            admittedPack = pack;
        }
    }

    private PackResponse planAfterQueueing() {
        phase = "Queued behind other clones";
        if (!hasSlot) {
            permit.acquireSlot(workload);
        }
        PackResponse pack = heapBytes == 0 ? planIfMemoryIsFree() : null;
        if (pack == null) {
            permit.reservePackMemory(workload, heapBytes);
            pack = planPack();
        }
        return pack;
    }

    private @Nullable PackResponse planIfMemoryIsFree() {
        PackResponse pack = planPack();
        heapBytes = pack.estimateHeapBytes();
        return permit.tryReservePackMemory(workload, heapBytes) ? pack : null;
    }

    private PackResponse planPack() {
        return isLarge ? RequestCpu.callOnPlatformThread(planner::get) : planner.get();
    }

    private boolean tryAcquireSlot() {
        isLarge = true;
        session.getRequest().setKind("large_fetch");
        hasSlot = hasSlot || permit.tryAcquireSlot(workload);
        return hasSlot;
    }

    private void writeProgress(String text) throws IOException {
        if (!isPreambleWritten) {
            isPreambleWritten = true;
            preamble.run();
        }
        writer.writeProgress(isQuiet ? "" : text);
    }
}
