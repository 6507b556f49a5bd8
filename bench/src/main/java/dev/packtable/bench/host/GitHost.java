package dev.packtable.bench.host;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A server that owns its repositories. */
public interface GitHost extends GitServer {
    void createRepository(String name, String defaultRefName) throws IOException;

    void forkRepository(String parent, String name) throws IOException;

    void deleteRepository(String name) throws IOException;

    /** Returns the servers that take imports and other large pushes. */
    default GitHost getImportHost() {
        return this;
    }

    /**
     * Gives the empty repository {@code name} the refs and the pack of {@code gitDirectory} without a push, and returns
     * whether this host can do that.
     */
    default boolean tryCopyRepository(Path gitDirectory, String name) throws IOException {
        return false;
    }

    /** Does the least work after which a newly pushed repository clones at full speed. */
    default void finishImport(String name) throws IOException {}

    /** Does an operator's full offline repack of a repository, first in {@code members}, and its forks. */
    default void optimizePool(List<String> members) throws IOException {}
}
