package dev.packtable.cli.node;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Queues events until {@link #flush}, and never blocks the caller. Thread-safe. Logback's own asynchronous appender wakes a
 * thread and makes a system call for each event.
 */
final class BatchingAppender extends UnsynchronizedAppenderBase<ILoggingEvent> {
    static final int MAX_QUEUED_COUNT = 16_384;
    private static final int BATCH_EVENT_COUNT = 512;

    /** A write of up to this size to a pipe is atomic, so processes that share one do not mix their lines. */
    private static final int MAX_WRITE_BYTES = 4_096;

    private final PrintStream output;
    private final Runnable flushRequester;
    private final JsonLogEncoder encoder = new JsonLogEncoder();
    private final Queue<ILoggingEvent> events = new ConcurrentLinkedQueue<>();
    private final AtomicInteger queuedCount = new AtomicInteger();
    private final AtomicInteger droppedCount = new AtomicInteger();

    /** {@code flushRequester} runs when a full batch is queued, and must not block. */
    BatchingAppender(PrintStream output, Runnable flushRequester) {
        this.flushRequester = flushRequester;
        this.output = output;
    }

    @Override
    protected void append(ILoggingEvent event) {
        if (queuedCount.get() >= MAX_QUEUED_COUNT) {
            droppedCount.incrementAndGet();
            return;
        }
        event.prepareForDeferredProcessing();
        events.add(event);
        if (queuedCount.incrementAndGet() == BATCH_EVENT_COUNT) {
            flushRequester.run();
        }
    }

    /** Writes the queued events, and returns how many were dropped since the last call. */
    synchronized int flush() {
        ByteArrayOutputStream batch = new ByteArrayOutputStream();
        for (ILoggingEvent event = events.poll(); event != null; event = events.poll()) {
            queuedCount.decrementAndGet();
            byte[] line = encoder.encode(event);
            if (batch.size() + line.length > MAX_WRITE_BYTES) {
                writeBatch(batch);
            }
            batch.writeBytes(line);
        }
        writeBatch(batch);
        return droppedCount.getAndSet(0);
    }

    private void writeBatch(ByteArrayOutputStream batch) {
        output.writeBytes(batch.toByteArray());
        output.flush();
        batch.reset();
    }
}
