package dev.packtable.frontend.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

final class CpuPermitTest {
    private final ActiveRequest request = new ActiveRequest("id", null);

    @Test
    void releasesPermitWhileWaitingForClientAndOnFailure() {
        Semaphore permits = new Semaphore(1);
        IoTask task = () -> {
            assertThat(request.waitForClient(permits::availablePermits)).isEqualTo(1);
            assertThat(permits.availablePermits()).isZero();
            request.waitForClient(() -> {
                throw new IOException("disconnected");
            });
        };

        assertThatThrownBy(() -> request.runWithCpuPermit(permits, task)).hasMessage("disconnected");
        assertThat(permits.availablePermits()).isEqualTo(1);
    }

    @Test
    void continuesWithoutPermitAfterTimeout() throws IOException {
        Semaphore permits = new Semaphore(0);
        AtomicBoolean hasRun = new AtomicBoolean();

        request.runWithCpuPermit(permits, () -> hasRun.set(request.waitForClient(() -> true)));

        assertThat(hasRun).isTrue();
        assertThat(permits.availablePermits()).isZero();
    }
}
