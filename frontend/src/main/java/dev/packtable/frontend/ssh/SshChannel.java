package dev.packtable.frontend.ssh;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.packtable.frontend.protocol.GitStreams;
import dev.packtable.frontend.request.ActiveRequest;
import dev.packtable.frontend.request.ClientConnection;
import dev.packtable.frontend.request.ResponseStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.sshd.common.io.IoInputStream;
import org.apache.sshd.common.io.IoOutputStream;
import org.apache.sshd.common.io.IoWriteFuture;
import org.apache.sshd.common.util.buffer.ByteArrayBuffer;
import org.apache.sshd.server.Environment;
import org.apache.sshd.server.ExitCallback;
import org.apache.sshd.server.channel.ChannelSession;
import org.apache.sshd.server.channel.PipeDataReceiver;
import org.apache.sshd.server.command.AsyncCommandStreamsAware;
import org.apache.sshd.server.command.Command;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@link GitCommand} on a virtual thread, with blocking streams. Output goes through MINA's asynchronous
 * streams, because its blocking ones queue as much as the client's window allows, which can be 4 GiB.
 */
final class SshChannel implements Command, AsyncCommandStreamsAware, ClientConnection {
    private final ChannelSession channel;
    private final Duration clientTimeout;
    private final GitCommand command;
    private final ActiveRequest request = new ActiveRequest(ActiveRequest.generateId(), this);
    private final InputStream input;
    private final Semaphore inputArrivals = new Semaphore(0);
    private volatile CountDownLatch writeEnd = new CountDownLatch(0);
    private @Nullable IoOutputStream output;
    private @Nullable IoOutputStream errorOutput;
    private @Nullable ExitCallback exitCallback;

    SshChannel(ChannelSession channel, Duration clientTimeout, GitCommand command) {
        this.channel = channel;
        this.clientTimeout = clientTimeout;
        this.command = command;
        PipeDataReceiver receiver = new PipeDataReceiver(channel, channel.getLocalWindow()) {
            @Override
            public int data(ChannelSession session, byte[] bytes, int offset, int length) throws IOException {
                int consumedBytes = super.data(session, bytes, offset, length);
                inputArrivals.release();
                return consumedBytes;
            }
        };
        channel.setDataReceiver(receiver);
        input = receiver.getIn();
    }

    @Override
    public void start(ChannelSession session, Environment environment) {
        request.startThread(
                0, () -> command.run(this, request, environment.getEnv().get("GIT_PROTOCOL")));
    }

    GitStreams createStreams() {
        InputStream timedInput = new FilterInputStream(input) {
            @Override
            public int read(byte[] bytes, int offset, int length) throws IOException {
                return waitForClient(() -> in.read(bytes, offset, length));
            }
        };
        ResponseStream response = new ResponseStream() {
            @Override
            protected void send(ByteBuf content) throws IOException {
                byte[] bytes = ByteBufUtil.getBytes(content);
                content.release();
                request.getUsage().addSentBytes(bytes.length);
                writeBytes(requireNonNull(output), bytes);
            }
        };
        return new GitStreams(
                new BufferedInputStream(timedInput), response, () -> true, () -> waitForClient(this::awaitInput));
    }

    void writeErrorOutput(String text) throws IOException {
        writeBytes(requireNonNull(errorOutput), text.getBytes(UTF_8));
    }

    void exit(int exitCode) {
        requireNonNull(exitCallback).onExit(exitCode);
    }

    @Override
    public boolean isOpen() {
        return channel.isOpen();
    }

    @Override
    public void disconnect() {
        if (GitChannelSession.countChannels(channel.getSession()) <= 1) {
            // Closing only the channel needs a packet, which a stalled client does not read.
            channel.getSession().close(true);
            return;
        }
        // A graceful close of the channel would wait for a pending write.
        requireNonNull(output).close(true);
        requireNonNull(errorOutput).close(true);
        channel.close(false);
        // MINA does not fail a write whose packet waits for the socket.
        writeEnd.countDown();
    }

    @Override
    public void setInputStream(InputStream unused) {}

    @Override
    public void setIoInputStream(IoInputStream unused) {}

    @Override
    public void setIoOutputStream(IoOutputStream output) {
        this.output = output;
    }

    @Override
    public void setIoErrorStream(IoOutputStream errorOutput) {
        this.errorOutput = errorOutput;
    }

    @Override
    public void setExitCallback(ExitCallback exitCallback) {
        this.exitCallback = exitCallback;
    }

    @Override
    public void setOutputStream(OutputStream unused) {}

    @Override
    public void setErrorStream(OutputStream unused) {}

    /** MINA has closed the streams, which ends the command at its next read or write. */
    @Override
    public void destroy(ChannelSession session) {}

    private boolean awaitInput() throws IOException, InterruptedException {
        inputArrivals.drainPermits();
        return input.available() > 0
                || inputArrivals.tryAcquire(GitStreams.MIN_INPUT_PAUSE.toNanos(), TimeUnit.NANOSECONDS);
    }

    private void writeBytes(IoOutputStream stream, byte[] bytes) throws IOException {
        waitForClient(() -> {
            CountDownLatch end = new CountDownLatch(1);
            writeEnd = end;
            IoWriteFuture write = stream.writeBuffer(new ByteArrayBuffer(bytes));
            write.addListener(_ -> end.countDown());
            if (!end.await(clientTimeout.toNanos(), TimeUnit.NANOSECONDS) || !write.isWritten()) {
                throw new IOException("the client did not read " + bytes.length + " bytes", write.getException());
            }
            return write;
        });
    }

    private <T> T waitForClient(ActiveRequest.ClientIo<T> io) throws IOException {
        try {
            return request.waitForClient(io);
        } catch (IOException e) {
            if (isOpen()) {
                disconnect();
            }
            throw e;
        }
    }
}
