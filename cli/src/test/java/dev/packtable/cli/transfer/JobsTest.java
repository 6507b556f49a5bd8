package dev.packtable.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.packtable.cli.client.RequestException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class JobsTest {
    private final Jobs jobs = new Jobs(2, Duration.ZERO);

    @Test
    void retriesOnlyTransientFailuresAndNotDuringAnOutage() throws Exception {
        assertThat(countAttempts(403)).isEqualTo(1);
        assertThat(countAttempts(503)).isEqualTo(8);
        assertThat(countAttempts(503)).isEqualTo(1);
        jobs.runJob(() -> "success");
        assertThat(countAttempts(504)).isEqualTo(8);
    }

    @Test
    void propagatesFailureOfNestedAction() {
        IOException failure = new IOException("no space left on device");

        assertThatThrownBy(() -> jobs.forEach(
                        List.of(1, 2, 3),
                        outer -> jobs.forEach(List.of(1, 2, 3), inner -> {
                            if (outer == 3 && inner == 3) {
                                throw failure;
                            }
                        })))
                .isSameAs(failure);
    }

    private int countAttempts(int status) {
        AtomicInteger attemptCount = new AtomicInteger();
        assertThatThrownBy(() -> jobs.runJob(() -> {
                    attemptCount.incrementAndGet();
                    throw new RequestException("HTTP " + status, status);
                }))
                .hasMessage("HTTP " + status);
        return attemptCount.get();
    }
}
