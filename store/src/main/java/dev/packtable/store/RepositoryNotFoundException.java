package dev.packtable.store;

/** No repository has the given name. */
public final class RepositoryNotFoundException extends RuntimeException {
    public RepositoryNotFoundException(RepositoryName name) {
        this(name, "");
    }

    /** {@code advice} is appended to the message. */
    public RepositoryNotFoundException(RepositoryName name, String advice) {
        super("repository " + name + " not found" + advice);
    }
}
