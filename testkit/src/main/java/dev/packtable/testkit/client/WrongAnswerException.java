package dev.packtable.testkit.client;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The server completed a request with a wrong result. */
public final class WrongAnswerException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public WrongAnswerException(String message) {
        super(message);
    }

    public static void checkEqual(String subject, @Nullable Object expected, @Nullable Object actual) {
        if (!Objects.equals(expected, actual)) {
            throw new WrongAnswerException(subject + ": expected " + expected + ", actual " + actual);
        }
    }
}
