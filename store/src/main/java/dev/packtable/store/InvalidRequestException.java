package dev.packtable.store;

/** The client's input is wrong, and a retry cannot succeed. The message is meant for the client. */
public class InvalidRequestException extends RuntimeException {
    public InvalidRequestException(String message) {
        super(message);
    }

    public InvalidRequestException(String message, Throwable cause) {
        super(message, cause);
    }
}
