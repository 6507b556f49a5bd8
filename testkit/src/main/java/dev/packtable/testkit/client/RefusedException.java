package dev.packtable.testkit.client;

import java.io.IOException;

/** The server declined a request and said why. Unlike other I/O errors, the exchange itself completed. */
public final class RefusedException extends IOException {
    private static final long serialVersionUID = 1;

    private final int httpStatus;

    public RefusedException(int httpStatus, String message) {
        super("HTTP " + httpStatus + ": " + message.strip());
        this.httpStatus = httpStatus;
    }

    /** Returns 200 if the refusal came inside the Git protocol. */
    public int getHttpStatus() {
        return httpStatus;
    }
}
