package dev.packtable.bench.host;

import dev.packtable.testkit.process.Subprocess;
import dev.packtable.testkit.process.Timing;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** A child process that listens on a loopback port. */
record ServerProcess(Process process) implements Closeable {
    static ServerProcess start(Subprocess command, int port, Path logFile) throws IOException {
        if (isListening(port)) {
            throw new IOException("port " + port + " is in use; choose another --base-port");
        }
        Process process = command.startServer(logFile);
        Timing.waitUntil(
                "port " + port + " is open", Duration.ofMinutes(1), () -> !process.isAlive() || isListening(port));
        if (!process.isAlive()) {
            throw new IOException(command.command() + " exited: " + Files.readString(logFile));
        }
        return new ServerProcess(process);
    }

    @Override
    public void close() {
        List<ProcessHandle> descendants = process.descendants().toList();
        process.destroy();
        descendants.forEach(ProcessHandle::destroy);
        process.onExit().join();
    }

    private static boolean isListening(int port) {
        try (Socket _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
