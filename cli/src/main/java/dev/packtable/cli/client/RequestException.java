package dev.packtable.cli.client;

import dev.packtable.cli.support.CommandException;
import dev.packtable.frontend.request.Problem;
import java.util.regex.Pattern;

/** A request that a front end refused or did not answer. */
public final class RequestException extends CommandException {
    private static final int NO_RESPONSE = 0;
    private static final Pattern RETRYABLE_GIT_ERROR = Pattern.compile(
            "retry later|outcome unknown|returned error: (429|50[234])"
                    + "|Failed to connect|Empty reply from server|(Recv|Send) failure|RPC failed; (curl|HTTP (429|50[234]))|early EOF");

    private final int status;
    private final boolean isFromFrontend;

    public RequestException(String message, int status) {
        this(message, status, /* isFromFrontend= */ true);
    }

    RequestException(String message, int status, boolean isFromFrontend) {
        super(message);
        this.status = status;
        this.isFromFrontend = isFromFrontend;
    }

    RequestException(String message, Throwable cause) {
        super(message, cause);
        this.status = NO_RESPONSE;
        this.isFromFrontend = false;
    }

    /** Within Git's protocol, only the text of an error tells its kind. */
    static RequestException fromGitError(String message) {
        return new RequestException(
                message.strip(),
                RETRYABLE_GIT_ERROR.matcher(message).find() ? Problem.UNAVAILABLE : Problem.BAD_REQUEST);
    }

    /** Returns the HTTP status, or 0 if no complete response arrived. */
    public int getStatus() {
        return status;
    }

    /** Returns whether a front end answered with {@code expectedStatus}. A proxy's status says nothing about the data. */
    public boolean isProblem(int expectedStatus) {
        return isFromFrontend && status == expectedStatus;
    }

    /** Returns whether the cause is overload, a rate limit or a failed node, which a later attempt may not meet. */
    public boolean isRetryable() {
        return status == NO_RESPONSE || status == Problem.TOO_MANY_REQUESTS || (status >= 502 && status <= 504);
    }
}
