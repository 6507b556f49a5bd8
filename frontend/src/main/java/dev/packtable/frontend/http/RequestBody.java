package dev.packtable.frontend.http;

import dev.packtable.frontend.request.ActiveRequest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * A request body, which the event loop appends to and the handler's thread reads. The socket is not read while the
 * handler is behind.
 */
public final class RequestBody extends InputStream {
    private static final int MAX_QUEUED_BYTES = 64 << 10;
    /** A part pins the buffer that it was read into, so a tiny one counts as this many bytes. */
    private static final int MIN_PART_BYTES = 1 << 10;

    private final HttpConnection connection;
    private final ActiveRequest request;
    private final Queue<ByteBuf> parts = new ArrayDeque<>(4);
    private int queuedBytes;
    private boolean isComplete;
    private boolean isAborted;
    private boolean isReleased;

    /** The client sends the body only after {@code 100 Continue}, which the first read triggers. */
    private boolean isContinueExpected;
    /** Only the handler's thread uses this, so small reads take no lock. */
    private ByteBuf currentPart = Unpooled.EMPTY_BUFFER;

    RequestBody(HttpConnection connection, ActiveRequest request, boolean isContinueExpected) {
        this.isContinueExpected = isContinueExpected;
        this.connection = connection;
        this.request = request;
    }

    @Override
    public int read() throws IOException {
        return advanceToData() ? currentPart.readUnsignedByte() : -1;
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
        if (length > 0 && !advanceToData()) {
            return -1;
        }
        int count = Math.min(length, currentPart.readableBytes());
        currentPart.readBytes(bytes, offset, count);
        return count;
    }

    @Override
    public synchronized int available() {
        return currentPart.readableBytes()
                + (parts.isEmpty() ? 0 : parts.element().readableBytes());
    }

    /** Waits until more of the body or its end has arrived, or for {@code timeout}. */
    public void awaitData(Duration timeout) throws IOException {
        request.waitForClient(() -> awaitPart(timeout));
    }

    /** Returns whether the client has sent the whole body. Any thread may ask. */
    public synchronized boolean isComplete() {
        return isComplete;
    }

    /** Reads and drops the rest of the body, even a truncated one, but starts no read after {@code timeout}. */
    public void skipRemaining(Duration timeout) throws IOException {
        long startNanos = System.nanoTime();
        try {
            while (System.nanoTime() - startNanos < timeout.toNanos() && !isContinueExpected() && advanceToData()) {
                currentPart.skipBytes(currentPart.readableBytes());
            }
        } catch (EOFException _) {
            // The request is already served, so its response must still be sent.
        }
    }

    synchronized void append(ByteBuf part, boolean isLast) {
        isComplete = isLast;
        isContinueExpected = false;
        if (isReleased || !part.isReadable()) {
            part.release();
        } else {
            parts.add(part);
            addQueuedBytes(Math.max(MIN_PART_BYTES, part.readableBytes()));
        }
        notifyAll();
    }

    /** Makes reads fail beyond what has arrived, unless that is the whole body. */
    synchronized void abort() {
        isAborted = true;
        notifyAll();
    }

    synchronized boolean isContinueExpected() {
        return isContinueExpected;
    }

    synchronized boolean isAborted() {
        return isAborted;
    }

    /** Frees the buffers, and drops whatever else arrives, so that the client can finish and read the response. */
    synchronized void release() {
        isReleased = true;
        currentPart.release();
        currentPart = Unpooled.EMPTY_BUFFER;
        parts.forEach(ByteBuf::release);
        parts.clear();
        addQueuedBytes(-queuedBytes);
    }

    private boolean advanceToData() throws IOException {
        if (!currentPart.isReadable()) {
            ByteBuf nextPart = request.waitForClient(this::takePart);
            currentPart.release();
            currentPart = nextPart;
        }
        return currentPart.isReadable();
    }

    private synchronized ByteBuf takePart() throws IOException, InterruptedException {
        if (isContinueExpected) {
            isContinueExpected = false;
            connection.sendContinue();
        }
        if (!awaitPart(connection.getClientTimeout())) {
            connection.disconnect();
            throw new SocketTimeoutException("the client sent nothing for " + connection.getClientTimeout());
        }
        if (parts.isEmpty()) {
            if (isComplete) {
                return Unpooled.EMPTY_BUFFER;
            }
            throw new EOFException("the request body is truncated");
        }
        ByteBuf part = parts.remove();
        addQueuedBytes(-Math.max(MIN_PART_BYTES, part.readableBytes()));
        return part;
    }

    /** Returns false if neither a part nor the end of the body arrives within {@code timeout}. */
    private synchronized boolean awaitPart(Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (parts.isEmpty() && !isComplete && !isAborted) {
            long remainingNanos = deadlineNanos - System.nanoTime();
            if (remainingNanos <= 0) {
                return false;
            }
            TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
        }
        return true;
    }

    private void addQueuedBytes(int byteCount) {
        queuedBytes += byteCount;
        connection.getChannel().config().setAutoRead(queuedBytes <= MAX_QUEUED_BYTES);
    }
}
