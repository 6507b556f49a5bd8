package dev.packtable.chaos.record;

/** How an operation ended. */
public enum Outcome {
    OK,
    /** The repository does not exist. */
    NOT_FOUND,
    /** The repository advertised no refs, so git sent no request for objects. */
    NO_REFS,
    /** The repository name is taken, or a ref does not have the expected value. */
    CONFLICT,
    /** The repository does not reach an object that the request names or relies on. */
    UNREACHABLE,
    NON_FAST_FORWARD,
    /** A concurrent request or maintenance task invalidated the request, which changed nothing. */
    PREEMPTED,
    /** A rate limit refused the request, which changed nothing. */
    LIMITED,
    /** The request was not delivered, or the server stated that it changed nothing. */
    REFUSED,
    /** There was no complete answer, or the server did not know the result. The request may take effect at any time. */
    UNKNOWN,
    /** The server reported lost data, or a pack lacked a required object. */
    MISSING_OBJECTS,
    /** Received bytes were malformed or did not hash to their ID. */
    CORRUPT_OBJECTS,
    /** A pack had an object that its wants do not reach. */
    EXCESS_OBJECTS,
    /** HTTP 500, or its equivalent in the Git protocol. */
    INTERNAL_ERROR,
    /** Another error that no fault excuses. */
    UNEXPECTED_ERROR;

    /** Returns whether the cluster was unavailable to the request. */
    public boolean isUnavailable() {
        return this == REFUSED || this == UNKNOWN;
    }

    public boolean mayHaveEffect() {
        return this == OK
                || this == UNKNOWN
                || this == INTERNAL_ERROR
                || this == UNEXPECTED_ERROR
                || this == MISSING_OBJECTS;
    }
}
