package dev.packtable.frontend.browse;

import java.util.Collection;
import java.util.List;

/** A merge needs a person's decision. */
public final class MergeConflictException extends Exception {
    private final List<String> paths;

    MergeConflictException(String message, Collection<String> paths) {
        super(message);
        this.paths = List.copyOf(paths);
    }

    /** Returns the conflicting paths as byte strings. */
    public List<String> getPaths() {
        return paths;
    }
}
