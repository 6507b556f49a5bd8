package dev.packtable.store.simulation;

import org.jspecify.annotations.Nullable;

/** The store has broken an invariant. */
final class Violation extends AssertionError {
    Violation(String message, @Nullable Throwable cause) {
        super(message, cause);
    }

    @SuppressWarnings("AnnotateFormatMethod") // Error Prone's annotations are not a declared dependency
    static void checkInvariant(boolean isSatisfied, String format, Object... arguments) {
        if (!isSatisfied) {
            throw new Violation(format.formatted(arguments), null);
        }
    }
}
