package dev.packtable.cli.node;

import ch.qos.logback.classic.Level;
import dev.packtable.frontend.request.AccessLog;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the access log to standard error from a thread of its own, whatever the log level. */
final class AccessLogWriter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AccessLogWriter.class);
    private static final Duration FLUSH_INTERVAL = Duration.ofMillis(100);

    private final BatchingAppender appender = new BatchingAppender(System.err);
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("access-log").daemon().factory());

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
