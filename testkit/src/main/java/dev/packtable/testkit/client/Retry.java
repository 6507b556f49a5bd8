package dev.packtable.testkit.client;

import dev.packtable.testkit.process.Parallel;
import dev.packtable.testkit.process.Progress;
import dev.packtable.testkit.process.Timing;
import java.io.IOException;
import java.time.Duration;
import javax.net.ssl.SSLHandshakeException;

/** Retries refused set-up requests. Measured requests are never retried. */
public final class Retry {
    private static final int MAX_ATTEMPTS = 30;

    public interface Call<T> {
        T call() throws IOException;
    }

    private Retry() {}

    public static <T> T callUntilAccepted(Call<T> call) throws IOException {
        for (int attempt = 1; ; attempt++) {
            try {
                return call.call();
            } catch (RefusedException | SSLHandshakeException e) {
                // An overloaded front end closes connections before their handshake.
                if (attempt == MAX_ATTEMPTS
                        || (e instanceof RefusedException refusal && refusal.getHttpStatus() / 100 == 4)) {
                    throw e;
                }
                Progress.log("retrying a refused set-up request: %s", e.toString());
                Timing.sleep(Duration.ofMillis(100L * attempt));
            }
        }
    }

    public static void runUntilAccepted(Parallel.Task task) throws IOException {
        callUntilAccepted(() -> {
            task.run();
            return true;
        });
    }
}
