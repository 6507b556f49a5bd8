package dev.packtable.frontend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.packtable.frontend.request.IoTask;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.eclipse.jgit.util.io.TeeOutputStream;

/** A TCP proxy that can withhold responses. */
final class FaultyProxy implements AutoCloseable {
    private record Fault(String trigger, boolean mustClose) {}

    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final Set<Socket> clients = ConcurrentHashMap.newKeySet();
    private volatile int targetPort;
    private volatile Fault fault;
    private volatile boolean mustDropReport;

    FaultyProxy() throws IOException {
        startTask(() -> {
            while (true) {
                Socket client = listener.accept();
                clients.add(client);
                startTask(() -> forwardConnection(client));
            }
        });
    }

    int getPort() {
        return listener.getLocalPort();
    }

    /** Also closes the open connections. */
    void redirectTo(int port) throws IOException {
        targetPort = port;
        for (Socket client : clients) {
            client.close();
        }
    }

    /** Drops each block of a response that contains {@code trigger}, and if {@code mustClose} closes its connection. */
    void failFrom(String trigger, boolean mustClose) {
        fault = new Fault(trigger, mustClose);
    }

    /** Closes a connection in place of the first response that acknowledges a push, progress messages included. */
    void dropFirstReport() {
        mustDropReport = true;
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void forwardConnection(Socket client) throws IOException {
        try (client;
                Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
            ByteArrayOutputStream requests = new ByteArrayOutputStream();
            StringBuilder droppedText = new StringBuilder();
            startTask(() -> {
                client.getInputStream().transferTo(new TeeOutputStream(requests, server.getOutputStream()));
                server.shutdownOutput();
            });
            InputStream responses = server.getInputStream();
            byte[] block = new byte[8_192];
            for (int length = responses.read(block); length >= 0; length = responses.read(block)) {
                Fault current = fault;
                String text = new String(block, 0, length, ISO_8859_1);
                if (mustDropReport && requests.toString(ISO_8859_1).contains("report-status")) {
                    if (droppedText.append(text).indexOf("ok refs/") >= 0) {
                        mustDropReport = false;
                        return;
                    }
                } else if (current == null || !text.contains(current.trigger())) {
                    client.getOutputStream().write(block, 0, length);
                } else if (current.mustClose()) {
                    return;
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
