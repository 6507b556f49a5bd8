package dev.packtable.cli.node;

import ch.qos.logback.classic.Level;
import dev.packtable.frontend.request.AccessLog;
import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the access log to standard error from a thread of its own, whatever the log level. */
final class AccessLogWriter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AccessLogWriter.class);

    /** On a lightly loaded front end, a wake-up of the thread costs more than ten lines. */
    private static final Duration FLUSH_INTERVAL = Duration.ofSeconds(1);

    private final ScheduledExecutorService timer = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("access-log").daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());

    private final BatchingAppender appender = new BatchingAppender(System.err, () -> timer.execute(this::flush));

    AccessLogWriter() {
        var logger = (ch.qos.logback.classic.Logger) LoggerFactory.getLogger(AccessLog.class);
        appender.setContext(logger.getLoggerContext());
        appender.start();
        logger.addAppender(appender);
        logger.setAdditive(false);
        logger.setLevel(Level.INFO);
        var _ = timer.scheduleWithFixedDelay(this::flush, 0, FLUSH_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        timer.shutdown();
        flush();
    }

    private void flush() {
        int droppedCount = appender.flush();
        if (droppedCount > 0) {
            LOG.warn("dropped {} lines of the access log, because standard error was not read in time", droppedCount);
        }
    }
}
