package dev.packtable.store;

/** No repository has the given name. */
public final class RepositoryNotFoundException extends RuntimeException {
    public RepositoryNotFoundException(RepositoryName name) {
        super("repository " + name + " not found");
    }
}
