package dev.packtable.table;

import org.jspecify.annotations.Nullable;

/** A metadata write may or may not take effect. The caller must report neither success nor rejection. */
public final class UnknownOutcomeException extends RuntimeException {
    public UnknownOutcomeException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
