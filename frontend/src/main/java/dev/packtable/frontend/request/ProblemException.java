package dev.packtable.frontend.request;

/** Ends a request with one of the statuses of {@link Problem}. The message is meant for the client. */
public final class ProblemException extends RuntimeException {
    private final int status;

    public ProblemException(int status, String detail) {
        // No stack trace: git starts each authenticated operation with a request that gets 401.
        super(detail, null, false, false);
        this.status = status;
    }

    int getStatus() {
        return status;
    }
}
