package dev.packtable.frontend.request;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;

/** For how long a thread has run, and for how long it has waited in the kernel's run queue. */
record SchedulerTimes(long runNanos, long delayNanos) {
    static final SchedulerTimes ZERO = new SchedulerTimes(0, 0);

    /** Returns the times of the calling platform thread, or {@link #ZERO} if the kernel does not report them. */
    static SchedulerTimes readCurrentThread() {
        try (InputStream input = new FileInputStream("/proc/thread-self/schedstat")) {
            String[] fields = new String(input.readNBytes(64), US_ASCII).split(" ", -1);
            return new SchedulerTimes(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
        } catch (IOException _) {
            return ZERO;
        }
    }
}
