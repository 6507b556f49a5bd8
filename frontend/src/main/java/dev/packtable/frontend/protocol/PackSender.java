package dev.packtable.frontend.protocol;

import dev.packtable.frontend.admission.Workload;
import dev.packtable.frontend.request.IoTask;
import dev.packtable.store.PackResponse;
import dev.packtable.store.ShallowUpdate;
import java.io.IOException;
import java.util.function.Supplier;
import org.eclipse.jgit.lib.ObjectId;

/** Plans one pack, queues it if it is large, and streams it. The client gets keep-alives until the pack starts. */
final class PackSender {
    /** A pack of this size takes a few milliseconds to send, and bounds the heap that a small request prefetches. */
    private static final long MAX_SMALL_PACK_BYTES = 2 << 20;

    private final GitSession session;
    private final PacketWriter writer;
    private final boolean isQuiet;
    private final IoTask preamble;
    private boolean isPreambleWritten;
    private volatile String phase = "Counting objects";

    /**
     * {@code preamble} writes the last line before the side band, and starts the side band. It runs as late as possible,
     * because git reports an error before that line more clearly than one after it.
     */
    PackSender(GitSession session, FetchArguments arguments, IoTask preamble) {
        this.session = session;
        this.writer = session.getWriter();
        this.isQuiet = arguments.getFlags().contains("no-progress");
        this.preamble = preamble;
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

    void sendPack(Supplier<PackResponse> planner) throws IOException {
        session.getRequest().setKind("fetch");
        PackResponse pack;
        boolean isLarge;
        try (var _ = session.startHeartbeat(() -> writeProgress(phase + "...\r"))) {
            pack = planner.get();
            isLarge = pack.getEstimatedBytes() > MAX_SMALL_PACK_BYTES;
            if (isLarge) {
                session.getRequest().setKind("large_fetch");
                phase = "Queued behind other clones";
                session.getPermit().acquireSlot(Workload.LARGE);
            }
        }
        writeProgress("Counting objects: " + pack.getObjectCount() + ", done.\n");
        if (isLarge) {
            session.runBulkTask(() -> pack.writeTo(writer.getDataStream()));
        } else {
            pack.writeTo(writer.getDataStream());
        }
        writer.endSideBand();
    }

    private void writeProgress(String text) throws IOException {
        if (!isPreambleWritten) {
            isPreambleWritten = true;
            preamble.run();
        }
        writer.writeProgress(isQuiet ? "" : text);
    }
}
