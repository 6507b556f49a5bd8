package dev.packtable.store.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.PrintStream;

/**
 * Redirects the store's log, which slf4j-simple prints to {@link System#err}, into the trace of the run that wrote it.
 * A background task reports an internal error only there, so a line at the ERROR level is a violation.
 */
final class LogCapture extends PrintStream {
    private static final ThreadLocal<Violation> LAST_VIOLATION = new ThreadLocal<>();

    private final PrintStream original;

    private LogCapture(PrintStream original) {
        super(original, true, UTF_8);
        this.original = original;
    }

    static LogCapture install() {
        LogCapture capture = new LogCapture(System.err);
        System.setErr(capture);
        return capture;
    }

    @Override
    public void println(String line) {
        Scheduler.findCurrent().ifPresentOrElse(scheduler -> recordLine(scheduler, line), () -> original.println(line));
    }

    /** {@link Throwable#printStackTrace} passes the exception itself, and then the lines of its stack trace. */
    @Override
    public void println(Object value) {
        if (Scheduler.findCurrent().isEmpty()) {
            original.println(value);
        } else if (value instanceof Throwable cause && LAST_VIOLATION.get() != null) {
            LAST_VIOLATION.get().addSuppressed(cause);
        }
    }

    @Override
    public void close() {
        System.setErr(original);
    }

    private void recordLine(Scheduler scheduler, String line) {
        // The name of a task can have an identity hash code, which differs between runs.
        scheduler.recordEvent(() -> line.replaceAll("@\\p{XDigit}+", ""));
        if (line.contains(" ERROR ")) {
            LAST_VIOLATION.set(new Violation("the store logged an error: " + line, null));
            scheduler.reportFailure(LAST_VIOLATION.get());
        }
    }
}
