package dev.packtable.cli.support;

/** A failure whose message is all that the operator needs. It is printed without a stack trace. */
public class CommandException extends RuntimeException {
    public CommandException(String message) {
        super(message);
    }

    public CommandException(String message, Throwable cause) {
        super(message, cause);
    }
}
