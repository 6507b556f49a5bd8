package dev.packtable.frontend.request;

/** The transport under a request. Thread-safe, and no method blocks. */
public interface ClientConnection {
    boolean isOpen();

    /** Closes the connection, or only the channel of a shared SSH connection, which fails the request's blocked and later reads and writes. */
    void disconnect();
}
