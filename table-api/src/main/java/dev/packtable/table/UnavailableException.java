package dev.packtable.table;

import org.jspecify.annotations.Nullable;

/** The only failure that means "retry later": a lost quorum, overload, a full disk or an expired deadline. */
public class UnavailableException extends RuntimeException {
    public UnavailableException(String message) {
        super(message);
    }

    public UnavailableException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
