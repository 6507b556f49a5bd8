package dev.packtable.frontend.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.packtable.store.InvalidRequestException;
import org.junit.jupiter.api.Test;

final class ActiveRequestTest {
    private final ActiveRequest request = new ActiveRequest("test", new ClientConnection() {
        @Override
        public boolean isOpen() {
            return true;
        }

        @Override
        public void disconnect() {}
    });

    @Test
    void truncatesDetailForTheLogButNotForTheClient() {
        String message = "unknown ref " + "x".repeat(1 << 20);

        Problem problem = request.recordFailure(new InvalidRequestException(message));

        assertThat(problem.detail()).hasSameSizeAs(message);
        assertThat(request.getDetail()).hasSize(1_024).startsWith("unknown ref x");
    }
}
