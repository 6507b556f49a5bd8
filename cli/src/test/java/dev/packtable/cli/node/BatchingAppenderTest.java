package dev.packtable.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class BatchingAppenderTest {
    @Test
    void keepsOrderAndContextAndDropsWhatExceedsTheQueue() {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        AtomicInteger flushRequestCount = new AtomicInteger();
        BatchingAppender appender =
                new BatchingAppender(new PrintStream(output, false, UTF_8), flushRequestCount::incrementAndGet);
        LoggerContext context = new LoggerContext();
        context.setMDCAdapter(new LogbackMDCAdapter());
        appender.setContext(context);
        appender.start();
        Logger logger = context.getLogger("test");
        logger.addAppender(appender);

        for (int i = 0; i < BatchingAppender.MAX_QUEUED_COUNT + 3; i++) {
            context.getMDCAdapter().put("request_id", "id-" + i);
            logger.info("request");
        }

        assertThat(output.size()).isZero();
        assertThat(flushRequestCount).hasValue(1);
        assertThat(appender.flush()).isEqualTo(3);
        List<String> lines = output.toString(UTF_8).lines().toList();
        assertThat(lines.size()).isEqualTo(BatchingAppender.MAX_QUEUED_COUNT);
        assertThat(lines.getFirst()).endsWith("\"id-0\"}");
        assertThat(lines.getLast()).endsWith("\"id-" + (lines.size() - 1) + "\"}");
        logger.info("later");
        assertThat(appender.flush()).isZero();
        assertThat(output.toString(UTF_8).lines().toList().getLast()).contains("later");
    }
}
