package dev.packtable.frontend.protocol;

import dev.packtable.frontend.admission.Workload;
import dev.packtable.frontend.request.Heartbeats;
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
    private final Heartbeats.Sender preamble;
    private boolean isPreambleWritten;
    private volatile String phase = "Counting objects";

    /**
     * {@code preamble} writes the last line before the side band, and starts the side band. It runs as late as possible,
     * because git reports an error before that line more clearly than one after it.
     */
    PackSender(GitSession session, FetchArguments arguments, Heartbeats.Sender preamble) {
        this.session = session;
        this.writer = session.getWriter();
        this.isQuiet = arguments.getFlags().contains("no-progress");
        this.preamble = preamble;
    }

    static void writeShallowUpdate(PacketWriter writer, ShallowUpdate update) throws IOException {
        for (ObjectId id : update.shallowIds()) {
            writer.writeLine("shallow " + id.name());
        }
        for (ObjectId id : update.unshallowIds()) {
            writer.writeLine("unshallow " + id.name());
        }
    }

    void sendPack(Supplier<PackResponse> planner) throws IOException {
        session.getRequest().setKind("fetch");
        PackResponse pack;
        try (var _ = session.startHeartbeat(() -> writeProgress(phase + "...\r"))) {
            pack = planner.get();
            if (pack.getEstimatedBytes() > MAX_SMALL_PACK_BYTES) {
                session.getRequest().setKind("large_fetch");
                phase = "Queued behind other clones";
                session.getTicket().acquireSlot(Workload.LARGE);
            }
        }
        writeProgress("Counting objects: " + pack.getObjectCount() + ", done.\n");
        pack.writeTo(writer.getDataStream());
        writer.endSideBand();
    }

    private void writeProgress(String text) throws IOException {
        if (!isPreambleWritten) {
            isPreambleWritten = true;
            preamble.send();
        }
        writer.writeProgress(isQuiet ? "" : text);
    }
}
