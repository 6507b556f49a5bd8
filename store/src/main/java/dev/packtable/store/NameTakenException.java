package dev.packtable.store;

/** Another repository has the given name. */
public final class NameTakenException extends RuntimeException {
    public NameTakenException(RepositoryName name) {
        super("repository " + name + " already exists");
    }
}
