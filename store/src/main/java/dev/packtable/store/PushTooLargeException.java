package dev.packtable.store;

/** A push exceeds a limit that its history would meet if it arrived in several pushes. */
public final class PushTooLargeException extends InvalidRequestException {
    /** Ends every message. {@code packtable import} splits a push when it reads this. */
    public static final String ADVICE = "; push the history in parts";

    private final String reason;

    public PushTooLargeException(String reason) {
        super(reason + ADVICE);
        this.reason = reason;
    }

    /** Returns the error for a GC, compaction or detach, which its caller cannot split. */
    public InvalidRequestException toMaintenanceError() {
        return new InvalidRequestException(reason + "; use a front end with a larger memory_limit", this);
    }
}
