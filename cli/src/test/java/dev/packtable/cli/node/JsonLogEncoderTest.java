package dev.packtable.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.LoggingEvent;
import com.fasterxml.jackson.databind.JsonNode;
import dev.packtable.cli.support.Json;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.slf4j.event.KeyValuePair;

class JsonLogEncoderTest {
    @Test
    void keepsUserTextAndStackTraceOnOneLine() throws IOException {
        String userText = "a\"}\n{\"level\":\"ERROR";
        LoggingEvent event = new LoggingEvent(
                "",
                new LoggerContext().getLogger("test"),
                Level.WARN,
                "ref {}",
                new IOException("disk full"),
                new Object[] {userText});
        event.setMDCPropertyMap(Map.of("request_id", "42"));
        event.addKeyValuePair(new KeyValuePair("status", 503));

        String line = new String(new JsonLogEncoder().encode(event), UTF_8);

        assertThat(line).hasLineCount(1).endsWith("\n");
        JsonNode fields = Json.MAPPER.readTree(line);
        assertThat(fields.path("message").asText()).isEqualTo("ref " + userText);
        assertThat(fields.path("request_id").asText()).isEqualTo("42");
        assertThat(fields.path("status").intValue()).isEqualTo(503);
        assertThat(fields.path("exception").asText()).contains("disk full");
    }
}
