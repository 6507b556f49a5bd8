package dev.packtable.store;

/** Another repository has the given name or ID. */
public final class NameTakenException extends RuntimeException {
    public NameTakenException(RepositoryName name) {
        super("repository " + name + " already exists");
    }

    public NameTakenException(RepositoryName name, String id) {
        super("repository " + name + " already exists with the ID " + id);
    }
}
