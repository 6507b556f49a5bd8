package dev.packtable.testkit.process;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Monotonic time. */
public final class Timing {
    private Timing() {}

    public static double getSecondsSince(long startNanos) {
        return (System.nanoTime() - startNanos) / 1e9;
    }

    public static double measureSeconds(Parallel.Task task) throws IOException {
        long startNanos = System.nanoTime();
        task.run();
        return getSecondsSince(startNanos);
    }

    public static void sleep(Duration duration) {
        sleepUntil(System.nanoTime() + duration.toNanos());
    }

    public static void sleepUntil(long deadlineNanos) {
        while (deadlineNanos - System.nanoTime() > 0) {
            LockSupport.parkNanos(deadlineNanos - System.nanoTime());
        }
    }

    /** Polls {@code condition}, and throws if it is still false after {@code timeout}. */
    public static void waitUntil(String description, Duration timeout, BooleanSupplier condition) throws IOException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (deadlineNanos - System.nanoTime() < 0) {
                throw new IOException("timed out after " + timeout.toSeconds() + " s waiting until " + description);
            }
            sleep(Duration.ofMillis(100));
        }
    }
}
