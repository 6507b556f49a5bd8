package dev.packtable.bench.workload;

import java.io.IOException;

/** A prepared git command. Only its execution is timed, and it must be executed exactly once. */
public interface Request {
    /**
     * The size of the pack that was sent or received, if any.
     *
     * @param firstByteNanos the {@link System#nanoTime} of a received pack's first byte, or 0
     */
    record Transfer(long packBytes, long firstByteNanos) {}

    /** Runs the command on a new connection, and checks the answer. */
    Transfer execute() throws IOException;
}
