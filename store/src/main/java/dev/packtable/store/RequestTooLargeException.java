package dev.packtable.store;

/** A request needs more memory than one request may have, so repeating it on this front end cannot help. */
public final class RequestTooLargeException extends RuntimeException {
    public RequestTooLargeException(String message) {
        super(message);
    }
}
