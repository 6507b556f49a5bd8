package dev.packtable.frontend.protocol;

import dev.packtable.frontend.request.Heartbeats;
import java.io.IOException;
import java.io.OutputStream;

/** The stream of a pack. Until it is closed, the client gets the buffered bytes each second, or else a keep-alive packet. */
final class KeepAliveStream extends OutputStream {
    private final PacketWriter writer;
    private final Heartbeats.Heartbeat heartbeat;
    private boolean hasNewBytes;

    KeepAliveStream(GitSession session) {
        writer = session.getWriter();
        heartbeat = session.startHeartbeat(this::writeKeepAliveIfIdle);
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        heartbeat.runExclusively(() -> {
            hasNewBytes = true;
            writer.getDataStream().write(bytes, offset, length);
        });
    }

    @Override
    public void close() {
        heartbeat.close();
    }

    private void writeKeepAliveIfIdle() throws IOException {
        if (!hasNewBytes) {
            writer.writeProgress("");
        }
        hasNewBytes = false;
    }
}
