package dev.packtable.bench.host;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SocketChannel;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import org.jspecify.annotations.Nullable;

/**
 * A blocking TLS client socket, with the methods that an HTTP connection needs. Not thread-safe. An {@code SSLSocket} makes
 * one system call and five copies for each record. This one reads many records at once, and decrypts them where they are.
 */
final class TlsEngineSocket extends Socket {
    /** Holds any record. */
    private static final int RECORD_BUFFER_BYTES = 17 << 10;

    private static final int BULK_BUFFER_BYTES = 256 << 10;
    private static final int CHECKS_PER_TIMEOUT = 8;

    /** A read into a direct buffer has no timeout, so this closes the channel instead. */
    private static final ScheduledThreadPoolExecutor TIMER =
            new ScheduledThreadPoolExecutor(1, new DefaultThreadFactory("read-timeouts", /* daemon= */ true));

    static {
        TIMER.setRemoveOnCancelPolicy(true);
    }

    private final SocketChannel channel = SocketChannel.open();
    private final SSLEngine engine;
    private final ByteBuf plaintext = allocateBuffer(RECORD_BUFFER_BYTES);
    private ByteBuf ciphertext = allocateBuffer(RECORD_BUFFER_BYTES);
    private @Nullable Future<?> timeoutCheck;
    private int timeoutMillis;
    private boolean isClosed;
    private volatile boolean isReading;
    private volatile long readStartNanos;
    private volatile boolean hasTimedOut;

    TlsEngineSocket(SslContext context) throws IOException {
        engine = context.newEngine(ByteBufAllocator.DEFAULT);
    }

    /** Includes the handshake. */
    @Override
    public void connect(SocketAddress address, int connectTimeoutMillis) throws IOException {
        channel.socket().connect(address, connectTimeoutMillis);
        engine.beginHandshake();
        while (engine.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING) {
            if (engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
                writeRecord(ByteBuffer.allocate(0));
            } else if (!tryReadRecord()) {
                throw new EOFException(address + " closed the connection during the TLS handshake");
            }
        }
    }

    @Override
    public void setTcpNoDelay(boolean isEnabled) throws SocketException {
        channel.socket().setTcpNoDelay(isEnabled);
    }

    @Override
    public void setSoTimeout(int millis) {
        timeoutMillis = millis;
        if (timeoutCheck != null) {
            timeoutCheck.cancel(false);
        }
        if (millis > 0) {
            long intervalMillis = Math.ceilDiv(millis, CHECKS_PER_TIMEOUT);
            timeoutCheck = TIMER.scheduleWithFixedDelay(
                    () -> closeIfTimedOut(millis), millis, intervalMillis, TimeUnit.MILLISECONDS);
        }
    }

    @Override
    public InputStream getInputStream() {
        return new InputStream() {
            @Override
            public int read() throws IOException {
                return tryFillPlaintext() ? plaintext.readUnsignedByte() : -1;
            }

            @Override
            public int read(byte[] bytes, int offset, int length) throws IOException {
                if (length > 0 && !tryFillPlaintext()) {
                    return -1;
                }
                int count = Math.min(length, plaintext.readableBytes());
                plaintext.readBytes(bytes, offset, count);
                return count;
            }
        };
    }

    @Override
    public OutputStream getOutputStream() {
        return new OutputStream() {
            @Override
            public void write(int value) throws IOException {
                write(new byte[] {(byte) value}, 0, 1);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                for (ByteBuffer source = ByteBuffer.wrap(bytes, offset, length); source.hasRemaining(); ) {
                    writeRecord(source);
                }
            }
        };
    }

    /** Sends {@code close_notify}, as stock git does. */
    @Override
    public void close() throws IOException {
        if (isClosed) {
            return;
        }
        isClosed = true;
        setSoTimeout(0);
        try (channel) {
            if (channel.isConnected() && !engine.isOutboundDone()) {
                engine.closeOutbound();
                writeRecord(ByteBuffer.allocate(0));
            }
        } catch (IOException _) {
            // The server has closed the connection first.
        } finally {
            ReferenceCountUtil.release(engine);
            plaintext.release();
            ciphertext.release();
        }
    }

    private static ByteBuf allocateBuffer(int byteCount) {
        return ByteBufAllocator.DEFAULT.directBuffer(byteCount, byteCount);
    }

    private void writeRecord(ByteBuffer source) throws IOException {
        ByteBuf buffer = allocateBuffer(RECORD_BUFFER_BYTES);
        try {
            ByteBuffer record = buffer.nioBuffer(0, buffer.capacity());
            if (engine.wrap(source, record).getStatus() != SSLEngineResult.Status.OK && source.hasRemaining()) {
                throw new SocketException("the TLS session is closed");
            }
            channel.write(record.flip());
        } finally {
            buffer.release();
        }
    }

    private boolean tryFillPlaintext() throws IOException {
        if (isClosed) {
            throw new ClosedChannelException();
        }
        while (!plaintext.isReadable()) {
            if (!tryReadRecord()) {
                return false;
            }
        }
        return true;
    }

    /** Replaces {@link #plaintext} with the content of the next record. Returns false at the end of the stream. */
    private boolean tryReadRecord() throws IOException {
        while (true) {
            SSLEngineResult result = engine.unwrap(
                    ciphertext.internalNioBuffer(ciphertext.readerIndex(), ciphertext.readableBytes()),
                    plaintext.internalNioBuffer(0, plaintext.capacity()));
            ciphertext.skipBytes(result.bytesConsumed());
            plaintext.setIndex(0, result.bytesProduced());
            if (result.getStatus() != SSLEngineResult.Status.BUFFER_UNDERFLOW) {
                return result.getStatus() == SSLEngineResult.Status.OK;
            }
            if (!tryReadCiphertext()) {
                return false;
            }
        }
    }

    private boolean tryReadCiphertext() throws IOException {
        if (!ciphertext.isWritable() && ciphertext.capacity() < BULK_BUFFER_BYTES) {
            ByteBuf larger = allocateBuffer(BULK_BUFFER_BYTES).writeBytes(ciphertext);
            ciphertext.release();
            ciphertext = larger;
        }
        ciphertext.discardReadBytes();
        readStartNanos = System.nanoTime();
        isReading = true;
        try {
            int count =
                    channel.read(ciphertext.internalNioBuffer(ciphertext.writerIndex(), ciphertext.writableBytes()));
            ciphertext.writerIndex(ciphertext.writerIndex() + Math.max(0, count));
            return count >= 0;
        } catch (ClosedChannelException e) {
            throw hasTimedOut ? new SocketTimeoutException("received nothing for " + timeoutMillis + " ms") : e;
        } finally {
            isReading = false;
        }
    }

    private void closeIfTimedOut(int millis) {
        if (isReading && System.nanoTime() - readStartNanos >= TimeUnit.MILLISECONDS.toNanos(millis)) {
            hasTimedOut = true;
            try {
                channel.close();
            } catch (IOException _) {
                // The blocked read fails in either case.
            }
        }
    }
}
