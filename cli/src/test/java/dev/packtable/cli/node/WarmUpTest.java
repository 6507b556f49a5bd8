package dev.packtable.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
    /** A front end only logs a failed warm-up, so nothing else notices if the server starts to refuse its requests. */
    @Test
    void serverAcceptsEveryRequest(@TempDir Path directory) throws IOException {
        assertThat(WarmUp.runRounds(directory, Duration.ZERO)).isEqualTo(2);
        assertThat(directory).isEmptyDirectory();
    }
}
