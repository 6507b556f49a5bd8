package dev.packtable.frontend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.packtable.frontend.request.IoTask;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.eclipse.jgit.util.io.TeeOutputStream;

/** A TCP proxy that closes a connection in place of the first response that acknowledges a push. */
final class ReportDroppingProxy implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private volatile boolean hasDroppedReport;

    ReportDroppingProxy(int targetPort) throws IOException {
        startTask(() -> {
            while (true) {
                Socket client = listener.accept();
                startTask(() -> forwardConnection(client, targetPort));
            }
        });
    }

    int getPort() {
        return listener.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void forwardConnection(Socket client, int targetPort) throws IOException {
        try (client;
                Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
            ByteArrayOutputStream requests = new ByteArrayOutputStream();
            startTask(
                    () -> client.getInputStream().transferTo(new TeeOutputStream(requests, server.getOutputStream())));
            InputStream responses = server.getInputStream();
            StringBuilder droppedText = new StringBuilder();
            byte[] block = new byte[8_192];
            for (int length = responses.read(block); length >= 0; length = responses.read(block)) {
                String text = new String(block, 0, length, ISO_8859_1);
                if (!hasDroppedReport && requests.toString(ISO_8859_1).contains("report-status")) {
                    if (droppedText.append(text).indexOf("ok refs/") >= 0) {
                        hasDroppedReport = true;
                        return;
                    }
                } else {
                    client.getOutputStream().write(block, 0, length);
                }
            }
        }
    }

    private static void startTask(IoTask task) {
        Thread.startVirtualThread(() -> {
            try {
                task.run();
            } catch (IOException _) {
                // Closing a socket is how each task is ended.
            }
        });
    }
}
