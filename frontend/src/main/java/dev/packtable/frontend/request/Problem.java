package dev.packtable.frontend.request;

import dev.packtable.store.InvalidRequestException;
import dev.packtable.store.NameTakenException;
import dev.packtable.store.RepositoryNotFoundException;
import dev.packtable.store.RequestCancellation;
import dev.packtable.store.RequestTooLargeException;
import dev.packtable.table.DataLossException;
import dev.packtable.table.UnavailableException;
import dev.packtable.table.UnknownOutcomeException;
import java.io.EOFException;
import java.util.zip.ZipException;

/**
 * A failure as the client sees it.
 *
 * @param status an HTTP status code, on SSH too
 */
public record Problem(int status, String detail) {
    public static final int BAD_REQUEST = 400;
    public static final int UNAUTHORIZED = 401;
    public static final int FORBIDDEN = 403;
    public static final int NOT_FOUND = 404;
    public static final int METHOD_NOT_ALLOWED = 405;
    public static final int CONFLICT = 409;
    public static final int CONTENT_TOO_LARGE = 413;
    public static final int UNSUPPORTED_MEDIA_TYPE = 415;
    public static final int TOO_MANY_REQUESTS = 429;
    /** Appears only in metrics and logs, as in nginx. */
    public static final int CLIENT_DISCONNECTED = 499;

    public static final int INTERNAL_ERROR = 500;
    /** Nothing changed, and a later retry can succeed. */
    public static final int UNAVAILABLE = 503;
    /** The change may or may not take effect. */
    public static final int UNKNOWN_OUTCOME = 504;

    /** Returns whether {@code status} tells the client to repeat the request later. */
    public static boolean isRetryable(int status) {
        return status == TOO_MANY_REQUESTS || status == UNAVAILABLE;
    }

    /** A request that has changed something is never reported as refused. */
    static Problem fromFailure(Throwable failure, String requestId) {
        Problem problem = classifyFailure(failure, requestId);
        return problem.isRefusal() && RequestCancellation.hasCommitted()
                ? new Problem(
                        UNKNOWN_OUTCOME,
                        "outcome unknown: the request failed after a change had taken effect: " + failure.getMessage())
                : problem;
    }

    /** Returns whether the status promises that nothing changed. */
    public boolean isRefusal() {
        return status < INTERNAL_ERROR || status == UNAVAILABLE;
    }

    private static Problem classifyFailure(Throwable failure, String requestId) {
        String message = String.valueOf(failure.getMessage());
        return switch (failure) {
            case ProblemException exception -> new Problem(exception.getStatus(), message);
            case InvalidRequestException _ -> new Problem(BAD_REQUEST, message);
            case RequestTooLargeException _ -> new Problem(CONTENT_TOO_LARGE, message);
            case ZipException _ -> new Problem(BAD_REQUEST, "the request body is not valid gzip: " + message);
            case EOFException _ -> new Problem(BAD_REQUEST, "the request is truncated");
            case RepositoryNotFoundException _ -> new Problem(NOT_FOUND, message);
            case NameTakenException _ -> new Problem(CONFLICT, message);
            case UnavailableException _ -> new Problem(UNAVAILABLE, "temporarily unavailable, retry later: " + message);
            case UnknownOutcomeException _ ->
                new Problem(
                        UNKNOWN_OUTCOME,
                        "outcome unknown: storage did not confirm the update, which may still take effect");
            case DataLossException _ -> new Problem(INTERNAL_ERROR, "data loss: " + message);
            default -> new Problem(INTERNAL_ERROR, "internal error in request " + requestId);
        };
    }
}
