package dev.packtable.testkit.process;

import java.time.LocalTime;
import java.time.ZoneId;
import java.util.Locale;

/** Progress lines on standard error. */
public final class Progress {
    private Progress() {}

    @SuppressWarnings("AnnotateFormatMethod") // The annotation would be this module's only use of its library.
    public static void log(String format, Object... arguments) {
        System.err.printf(
                "%tT %s%n", LocalTime.now(ZoneId.systemDefault()), String.format(Locale.ROOT, format, arguments));
    }
}
